// A lower bound for the CPU time and the latency of a small get: the same wakeups and TCP messages,
// but no protocol, index or checksum. See journal/cpu-per-message.md.
#include <poll.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <deque>
#include <numeric>
#include <random>
#include <span>
#include <thread>

#include "common/bytes.h"
#include "net/connection/socket.h"

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kServerCount = 200;
constexpr int kClientCount = 16;
constexpr int kDataChunkCount = 4;
constexpr int kSpareServerCount = 2;
constexpr uint32_t kRecordBytes = 128;
// A quarter of the mean value of the `scaled` profile.
constexpr uint32_t kChunkBytes = 15 * kKiB;

struct ProbeOptions {
  int calls_per_second = 2500;
  int duration_seconds = 5;
  int asked_server_count = 12;
  int delay_microseconds = 500;
};

// A request is the size of its reply.
[[noreturn]] void RunServer(int listener, Duration delay) {
  struct Reply {
    TimePoint time;
    int socket = -1;
    uint32_t size_bytes = 0;
  };
  const int epoll = epoll_create1(0);
  const auto watch_socket = [epoll](int socket) {
    epoll_event event{.events = EPOLLIN, .data = {.fd = socket}};
    CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, socket, &event) == 0);
  };
  watch_socket(listener);
  const std::string bytes(kChunkBytes, 'x');
  for (std::deque<Reply> replies;;) {
    const Duration timeout =
        replies.empty() ? 500ms : std::max<Duration>(replies.front().time - Clock::now(), 0s);
    const timespec wait_time{.tv_nsec = timeout.count()};
    if (epoll_event event{}; epoll_pwait2(epoll, &event, 1, &wait_time, nullptr) == 1) {
      Reply reply{Clock::now() + delay, event.data.fd};
      if (reply.socket == listener) {
        watch_socket(accept(listener, nullptr, nullptr));
      } else if (recv(reply.socket, &reply.size_bytes, sizeof reply.size_bytes, 0) > 0) {
        replies.push_back(reply);
      } else {
        close(reply.socket);
      }
    }
    for (; !replies.empty() && replies.front().time <= Clock::now(); replies.pop_front())
      send(replies.front().socket, bytes.data(), replies.front().size_bytes, MSG_NOSIGNAL);
  }
}

// Makes one call for each of `latencies`, which omit the wait for the previous call, and end when
// at most kSpareServerCount replies have not started.
[[noreturn]] void RunClient(const std::vector<Address>& addresses, const ProbeOptions& options,
                            std::span<Duration> latencies) {
  std::vector<FileDescriptor> sockets;
  for (const Address& address : addresses) {
    pollfd event{sockets.emplace_back(*StartConnection(address)).Get(), POLLOUT};
    poll(&event, 1, -1);
  }
  std::minstd_rand random(getpid());
  std::exponential_distribution<> gap_seconds(1.0 * options.calls_per_second / kClientCount);
  std::string buffer(kChunkBytes, '\0');
  TimePoint start_time = Clock::now();
  for (Duration& latency : latencies) {
    start_time += std::chrono::duration_cast<Duration>(gap_seconds(random) * 1s);
    const TimePoint call_time = std::max(start_time, Clock::now());
    std::this_thread::sleep_until(start_time);
    std::vector<pollfd> events;
    int64_t missing_bytes = 0;
    for (int index = 0; index < options.asked_server_count; ++index) {
      std::swap(sockets[index], sockets[index + random() % (sockets.size() - index)]);
      const uint32_t size_bytes = index < kDataChunkCount ? kChunkBytes : kRecordBytes;
      CHECK(send(sockets[index].Get(), &size_bytes, sizeof size_bytes, 0) > 0);
      events.push_back({sockets[index].Get(), POLLIN});
      missing_bytes += size_bytes;
    }
    std::vector<bool> is_silent(events.size(), true);
    while (missing_bytes > 0 && poll(events.data(), events.size(), -1) > 0) {
      for (size_t index = 0; index < events.size(); ++index) {
        if (events[index].revents == 0) continue;
        missing_bytes -= recv(events[index].fd, buffer.data(), buffer.size(), 0);
        is_silent[index] = false;
        if (latency == 0s && std::ranges::count(is_silent, true) <= kSpareServerCount)
          latency = Clock::now() - call_time;
      }
    }
  }
  _exit(EXIT_SUCCESS);
}

pid_t StartProcess(const std::function<void()>& run) {
  const pid_t pid = fork();
  CHECK(pid >= 0);
  if (pid > 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_TIMERSLACK, 1);
  setsid();
  run();
  _exit(EXIT_FAILURE);
}

double WaitForCpuMicroseconds(pid_t pid) {
  rusage usage{};
  CHECK(wait4(pid, nullptr, 0, &usage) == pid);
  const auto convert = [](const timeval& time) { return 1e6 * time.tv_sec + time.tv_usec; };
  return convert(usage.ru_utime) + convert(usage.ru_stime);
}

void RunProbe(const ProbeOptions& options) {
  std::vector<Address> addresses;
  std::vector<pid_t> servers;
  for (int index = 0; index < kServerCount; ++index) {
    const Listener listener = *OpenListener(*ResolveAddress("127.0.0.1:0"));
    addresses.push_back(listener.address);
    servers.push_back(
        StartProcess([&] { RunServer(listener.socket.Get(), options.delay_microseconds * 1us); }));
  }
  std::vector<pid_t> clients(kClientCount);
  const size_t call_count =
      std::max(options.calls_per_second * options.duration_seconds / kClientCount, 1);
  void* memory = mmap(nullptr, kClientCount * call_count * sizeof(Duration), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(memory != MAP_FAILED);
  const std::span latencies(static_cast<Duration*>(memory), kClientCount * call_count);
  for (size_t index = 0; index < clients.size(); ++index) {
    clients[index] = StartProcess(
        [&] { RunClient(addresses, options, latencies.subspan(index * call_count, call_count)); });
  }
  const auto get_time_per_call = [&](const std::vector<pid_t>& pids) {
    return std::transform_reduce(pids.begin(), pids.end(), 0.0, std::plus(),
                                 WaitForCpuMicroseconds) /
           (options.calls_per_second * options.duration_seconds);
  };
  const double client_time = get_time_per_call(clients);
  for (const pid_t pid : servers) kill(pid, SIGKILL);
  fmt::print("CPU time per call: {:.0f} us in clients, {:.0f} us in servers\n", client_time,
             get_time_per_call(servers));
  std::ranges::sort(latencies);
  fmt::print("Latency: p50 {} us, p99 {} us\n", latencies[latencies.size() / 2] / 1us,
             latencies[latencies.size() * 99 / 100] / 1us);
}

}  // namespace
}  // namespace stripecache

int main(int argument_count, char** arguments) {
  stripecache::ProbeOptions options;
  CLI::App app("Measures the CPU time and latency of asking 200 idle processes for small replies");
  app.add_option("--rate", options.calls_per_second)->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.duration_seconds)->check(CLI::PositiveNumber);
  app.add_option("--asked", options.asked_server_count)->check(CLI::Range(1, 200));
  app.add_option("--delay-us", options.delay_microseconds)->check(CLI::Range(0, 500'000));
  CLI11_PARSE(app, argument_count, arguments);
  stripecache::RunProbe(options);
}
