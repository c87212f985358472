// An upper bound for read throughput over loopback TCP: striped reads with a zero-copy send and a
// checksum, but no protocol, index, quorum or decoding. Prints JSON in the format of `bench`.
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <random>
#include <thread>

#include "bench/value_pattern.h"
#include "coding/checksum.h"
#include "net/connection/socket.h"

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kServerCount = 32;
constexpr int kChunkCount = 10;
constexpr uint64_t kArenaBytes = 256 * kMiB;
constexpr uint64_t kMaxObjectBytes = 64 * kMiB;
constexpr uint64_t kReceiveBytes = 512 * kKiB;  // Stays in the L2 cache until it is checksummed.
constexpr std::byte kFillByte{0x5a};
constexpr Duration kWarmUp = 2s;

struct ProbeOptions {
  unsigned client_count = std::thread::hardware_concurrency();
  int duration_seconds = 5;
  std::string congestion_control;
  bool compare_values = false;
};

void ConfigureSocket(int socket, const ProbeOptions& options) {
  fcntl(socket, F_SETFL, 0);
  const std::string& name = options.congestion_control;
  CHECK(name.empty() ||
        setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0);
}

// A request is the size of a chunk.
void ServeChunks(int socket, MutableByteSpan arena) {
  std::array<int, 2> pipe_ends{};
  CHECK(pipe(pipe_ends.data()) == 0);
  fcntl(pipe_ends[1], F_SETPIPE_SZ, kMiB);
  std::minstd_rand random(socket);
  for (uint64_t size = 0; recv(socket, &size, sizeof size, MSG_WAITALL) == sizeof size;) {
    MutableByteSpan chunk = arena.subspan(random() % (arena.size() - size) & ~uint64_t{4095}, size);
    for (ssize_t queued_bytes = 0; !chunk.empty();) {
      const iovec pages{chunk.data(), chunk.size()};
      if (queued_bytes == 0) queued_bytes = vmsplice(pipe_ends[1], &pages, 1, 0);
      const ssize_t sent_bytes = splice(pipe_ends[0], nullptr, socket, nullptr, queued_bytes, 0);
      CHECK(sent_bytes > 0);
      queued_bytes -= sent_bytes;
      chunk = chunk.subspan(sent_bytes);
    }
  }
}

[[noreturn]] void RunServer(int listener) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const MappedBuffer arena(kArenaBytes, MappedBuffer::kPrivate);
  std::ranges::fill(arena.GetBytes(), kFillByte);
  raise(SIGSTOP);  // Tells the parent that the arena is ready.
  while (true)
    std::thread(ServeChunks, accept(listener, nullptr, nullptr), arena.GetBytes()).detach();
}

void ReadStripe(std::span<const FileDescriptor> sockets, MutableByteSpan object) {
  const uint64_t chunk_size = object.size() / kChunkCount;
  std::array<pollfd, kChunkCount> events{};
  std::array<MutableByteSpan, kChunkCount> unfilled;
  for (int i = 0; i < kChunkCount; ++i) {
    events[i] = {sockets[i].Get(), POLLIN};
    unfilled[i] = object.subspan(i * chunk_size, chunk_size);
    CHECK(send(events[i].fd, &chunk_size, sizeof chunk_size, 0) > 0);
  }
  while (GetTotalSize(unfilled) > 0) {
    poll(events.data(), events.size(), -1);
    for (int i = 0; i < kChunkCount; ++i) {
      if (events[i].revents == 0) continue;
      const ssize_t size =
          recv(events[i].fd, unfilled[i].data(), std::min(unfilled[i].size(), kReceiveBytes), 0);
      CHECK(size > 0);
      ExtendChecksum(0, unfilled[i].first(size));
      unfilled[i] = unfilled[i].subspan(size);
    }
  }
}

// Returns the bytes of the objects that arrived during the measurement.
uint64_t RunClient(const ProbeOptions& options, const std::vector<Address>& addresses,
                   TimePoint start_time, unsigned seed) {
  std::vector<FileDescriptor> sockets;
  for (const Address& address : addresses) {
    ConfigureSocket(sockets.emplace_back(*StartConnection(address)).Get(), options);
  }
  const MappedBuffer buffer(kMaxObjectBytes, MappedBuffer::kPrivate);
  const std::vector<std::byte> period(64 * kKiB, kFillByte);
  std::mt19937 random(seed);
  for (uint64_t total_bytes = 0;;) {
    const auto size =
        static_cast<uint64_t>(std::exp2(std::uniform_real_distribution<>(20, 26)(random)));
    const MutableByteSpan object = buffer.GetBytes().first(size - size % (64 * kChunkCount));
    std::ranges::shuffle(sockets, random);
    ReadStripe(sockets, object);
    if (options.compare_values) CHECK(IsRepetition(object, period));
    const TimePoint now = Clock::now();
    if (now >= start_time + options.duration_seconds * 1s) return total_bytes;
    if (now >= start_time) total_bytes += object.size();
  }
}

void RunProbe(const ProbeOptions& options) {
  std::vector<Address> addresses;
  std::vector<pid_t> server_pids;
  for (int i = 0; i < kServerCount; ++i) {
    const Listener listener = *OpenListener(*ResolveAddress("127.0.0.1:0"));
    ConfigureSocket(listener.socket.Get(), options);
    addresses.push_back(listener.address);
    CHECK(server_pids.emplace_back(fork()) >= 0);
    if (server_pids.back() == 0) RunServer(listener.socket.Get());
  }
  for (const pid_t pid : server_pids) {
    waitpid(pid, nullptr, WUNTRACED);
    kill(pid, SIGCONT);
  }
  const TimePoint start_time = Clock::now() + kWarmUp;
  std::atomic<uint64_t> total_bytes = 0;
  std::vector<std::jthread> clients;
  for (unsigned i = 0; i < options.client_count; ++i) {
    clients.emplace_back([&, i] { total_bytes += RunClient(options, addresses, start_time, i); });
  }
  clients.clear();
  for (const pid_t pid : server_pids) kill(pid, SIGKILL);
  for (const pid_t pid : server_pids) waitpid(pid, nullptr, 0);
  fmt::print("{{\"get\":{{\"bytes_per_second\":{}}}}}\n", total_bytes / options.duration_seconds);
}

}  // namespace
}  // namespace stripecache

int main(int argument_count, char** arguments) {
  stripecache::ProbeOptions options;
  CLI::App app("Reads objects of 1 to 64 MiB, log-uniform, from 10 of 32 server processes");
  app.add_option("--clients", options.client_count)->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.duration_seconds)->check(CLI::PositiveNumber);
  app.add_option("--congestion-control", options.congestion_control, "Default: as stripecache");
  app.add_flag("--compare", options.compare_values,
               "Compare each object afterwards, as bench does");
  CLI11_PARSE(app, argument_count, arguments);
  stripecache::RunProbe(options);
}
