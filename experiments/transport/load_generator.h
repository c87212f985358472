// Server processes and closed-loop client threads, shared by the transport experiments.
#pragma once

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <barrier>
#include <csignal>
#include <cstring>
#include <functional>
#include <thread>
#include <vector>

#include "common/bytes.h"
#include "common/status.h"
#include "common/time.h"
#include "net/address.h"

namespace stripecache {

struct LoadOptions {
  void AddFlags(CLI::App& app) {
    app.add_option("--servers", server_count)->check(CLI::PositiveNumber);
    app.add_option("--clients", client_count)->check(CLI::PositiveNumber);
    app.add_option("--object-size", object_bytes)->transform(CLI::AsSizeValue(false));
    app.add_option("--chunks", chunk_count, "Servers that transfer a part of the object")
        ->check(CLI::PositiveNumber);
    app.add_option("--fan-out", fan_out, "Servers that get a request")->check(CLI::PositiveNumber);
    app.add_option("--seconds", seconds);
  }
  uint64_t GetChunkBytes() const { return object_bytes / chunk_count; }

  size_t server_count = 32;
  size_t client_count = 1;
  uint64_t object_bytes = 64 * kMiB;
  size_t chunk_count = 10;
  size_t fan_out = 11;
  double seconds = 1;
};

// Returns resident huge pages, which live until the process exits.
inline MutableByteSpan AllocateResidentBytes(size_t size) {
  void* bytes = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(bytes != MAP_FAILED);
  madvise(bytes, size, MADV_HUGEPAGE);
  std::memset(bytes, 7, size);
  return {static_cast<std::byte*>(bytes), size};
}

class ServerProcesses {
 public:
  // `serve` runs in each process. It reports its address once it is ready, and never returns.
  using ReportAddress = std::function<void(const Address&)>;
  ServerProcesses(size_t count, const std::function<void(const ReportAddress&)>& serve)
      : addresses_(count) {
    std::array<int, 2> channel{};
    CHECK(pipe(channel.data()) == 0);
    while (process_ids_.size() < count) {
      process_ids_.push_back(fork());
      CHECK(process_ids_.back() >= 0);
      if (process_ids_.back() > 0) continue;
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      serve(
          [&](const Address& address) { CHECK(write(channel[1], &address, sizeof address) > 0); });
    }
    for (Address& address : addresses_) CHECK(read(channel[0], &address, sizeof address) > 0);
  }
  ~ServerProcesses() {
    for (const pid_t process_id : process_ids_) kill(process_id, SIGKILL);
    for (const pid_t process_id : process_ids_) waitpid(process_id, nullptr, 0);
  }

  const std::vector<Address>& GetAddresses() const { return addresses_; }
  const std::vector<pid_t>& GetProcessIds() const { return process_ids_; }

 private:
  std::vector<Address> addresses_;
  std::vector<pid_t> process_ids_;
};

inline double GetCpuSeconds(const std::vector<pid_t>& process_ids) {
  double seconds = 0;
  for (const pid_t process_id : process_ids) {
    clockid_t clock{};
    timespec time{};
    CHECK(clock_getcpuclockid(process_id, &clock) == 0 && clock_gettime(clock, &time) == 0);
    seconds += ToSeconds(time.tv_sec * 1s + time.tv_nsec * 1ns);
  }
  return seconds;
}

// Each client thread calls `create_operation` once and repeats its result. Prints one line.
inline void MeasureLoad(const LoadOptions& options, const ServerProcesses& servers,
                        const std::function<std::function<void()>()>& create_operation) {
  constexpr int kWarmUpCount = 20;
  const auto get_time = std::chrono::steady_clock::now;
  std::barrier barrier(static_cast<ptrdiff_t>(options.client_count + 1));
  std::vector<std::vector<Duration>> client_latencies(options.client_count);
  std::vector<std::jthread> threads;
  threads.reserve(options.client_count);
  for (std::vector<Duration>& latencies : client_latencies) {
    threads.emplace_back([&] {
      const std::function<void()> operation = create_operation();
      for (int count = 0; count < kWarmUpCount; ++count) operation();
      barrier.arrive_and_wait();
      for (const TimePoint start = get_time(); ToSeconds(get_time() - start) < options.seconds;) {
        const TimePoint operation_start = get_time();
        operation();
        latencies.push_back(get_time() - operation_start);
      }
    });
  }
  barrier.arrive_and_wait();
  const TimePoint start = get_time();
  const double client_start = GetCpuSeconds({getpid()});
  const double server_start = GetCpuSeconds(servers.GetProcessIds());
  threads.clear();
  const double seconds = ToSeconds(get_time() - start);
  const double client_seconds = GetCpuSeconds({getpid()}) - client_start;
  const double server_seconds = GetCpuSeconds(servers.GetProcessIds()) - server_start;

  std::vector<Duration> latencies;
  for (const auto& part : client_latencies) {
    latencies.insert(latencies.end(), part.begin(), part.end());
  }
  std::ranges::sort(latencies);
  const auto count = static_cast<double>(latencies.size());
  fmt::print(
      "{:.2f} GB/s  {:.0f} operations/s  p50 {:.1f} us  p99 {:.1f} us  CPU per operation: client "
      "{:.1f} us  servers {:.1f} us\n",
      count * static_cast<double>(options.object_bytes) / seconds / 1e9, count / seconds,
      ToSeconds(latencies[latencies.size() / 2]) * 1e6,
      ToSeconds(latencies[latencies.size() * 99 / 100]) * 1e6, client_seconds / count * 1e6,
      server_seconds / count * 1e6);
}

}  // namespace stripecache
