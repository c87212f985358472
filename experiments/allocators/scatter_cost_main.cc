// Measures what the length of a scatter list costs a node on loopback TCP.
//
// For each segment size, prints the CPU seconds per GB of one thread that sends 1 MiB chunks with
// writev, sends them with vmsplice, or receives them with one call per segment. The segments lie in
// random order in 1 GiB of huge pages.
#include <fcntl.h>
#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <random>
#include <thread>

#include "storage/arena.h"

namespace stripecache {
namespace {

enum class Method { kWritev, kVmsplice, kReceive };

double GetThreadSeconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

std::array<int, 2> ConnectLoopbackPair() {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int client = socket(AF_INET, SOCK_STREAM, 0);
  CHECK(bind(listener, generic, size) == 0 && listen(listener, 1) == 0 &&
        getsockname(listener, generic, &size) == 0 && connect(client, generic, size) == 0);
  return {accept(listener, nullptr, nullptr), client};
}

void TransferBatch(Method method, std::span<const iovec> batch, int socket,
                   const std::array<int, 2>& pipe_ends) {
  const auto size = static_cast<ssize_t>(batch.size() * batch[0].iov_len);
  if (method == Method::kWritev) {
    CHECK(writev(socket, batch.data(), batch.size()) == size);
  } else if (method == Method::kVmsplice) {
    CHECK(vmsplice(pipe_ends[1], batch.data(), batch.size(), 0) == size);
    CHECK(splice(pipe_ends[0], nullptr, socket, nullptr, size, 0) == size);
  } else {
    for (const iovec& segment : batch) {
      CHECK(recv(socket, segment.iov_base, segment.iov_len, MSG_WAITALL) > 0);
    }
  }
}

void MeasureScatterCosts() {
  Arena arena(kGiB, kHugePageBytes, 4 * kKiB);
  std::byte* base = arena.GetBytes(arena.Allocate(kGiB, kHugePageBytes, kGiB)->front()).data();
  const std::array<int, 2> sockets = ConnectLoopbackPair();
  std::array<int, 2> pipe_ends{};
  CHECK(pipe(pipe_ends.data()) == 0 && fcntl(pipe_ends[0], F_SETPIPE_SZ, kMiB) > 0);

  fmt::print("| segment bytes | writev | vmsplice | receive |\n");
  for (uint64_t segment_bytes = 256; segment_bytes <= kMiB; segment_bytes *= 4) {
    std::vector<iovec> segments;
    for (uint64_t offset = 0; offset < kGiB; offset += segment_bytes) {
      segments.push_back({base + offset, segment_bytes});
    }
    std::shuffle(segments.begin(), segments.end(), std::mt19937_64());
    // Each segment occupies at least one of the pipe's page slots.
    const size_t batch_size = kMiB / std::max(segment_bytes, 4 * kKiB);
    fmt::print("| {} |", segment_bytes);
    for (const Method method : {Method::kWritev, Method::kVmsplice, Method::kReceive}) {
      const std::jthread peer([&] {
        std::vector<char> buffer(kMiB);
        for (uint64_t count = 0; count < kGiB / kMiB; ++count) {
          CHECK((method == Method::kReceive
                     ? send(sockets[1], buffer.data(), kMiB, 0)
                     : recv(sockets[1], buffer.data(), kMiB, MSG_WAITALL)) > 0);
        }
      });
      const double start = GetThreadSeconds();
      for (size_t index = 0; index < segments.size(); index += batch_size) {
        TransferBatch(method, std::span(segments).subspan(index, batch_size), sockets[0],
                      pipe_ends);
      }
      fmt::print(" {:.3f} |", (GetThreadSeconds() - start) / (kGiB * 1e-9));
    }
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace stripecache

int main() { stripecache::MeasureScatterCosts(); }
