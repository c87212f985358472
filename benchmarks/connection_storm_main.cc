// Opens many connections to one daemon at once, as the clients do after its restart. See tls.py.
//
// Usage: connection_storm PORT TOKEN_FILE MODE CONNECTION_COUNT
// The daemon listens on 0.0.0.0. Prints one line of JSON, and keeps the connections until the end
// of standard input.
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <iostream>
#include <latch>
#include <thread>

#include "protocol/blocking_call.h"
#include "protocol/daemon_messages.h"

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kThreadCount = 6;
constexpr Duration kRetryDelay = 100ms;

// A loop has one connection for each address, so each connection has its own loopback address.
Address MakeAddress(size_t index, std::string_view port) {
  return *ResolveAddress(fmt::format("127.1.{}.{}:{}", index / 250, index % 250 + 1, port));
}

// Repeats a call to each address until it succeeds, and returns the number of failures.
size_t ConnectToAll(EventLoop& loop, const std::vector<Address>& addresses) {
  std::vector<Handle> handles(addresses.size());
  size_t success_count = 0;
  size_t failure_count = 0;
  const std::function<void(size_t)> start_call = [&](size_t index) {
    handles[index] = StartCall(loop, addresses[index], DescribeDaemonRequest(),
                               [&, index](const Response<DescribeDaemonRequest>& response) {
                                 ++(response.status.IsOk() ? success_count : failure_count);
                                 if (response.status.IsOk()) return;
                                 handles[index] =
                                     loop.StartTimer(kRetryDelay, std::bind(start_call, index));
                               });
  };
  for (size_t index = 0; index < addresses.size(); ++index) start_call(index);
  loop.RunUntil([&] { return success_count == addresses.size(); });
  return failure_count;
}

// Each loop has its own credentials, so no connection of the storm has a pre-shared key.
void RunStorm(std::string_view port, const std::function<Credentials()>& load_credentials,
              size_t connection_count) {
  const auto create_loop = [&] {
    return *EventLoop::Create({.credentials = load_credentials(),
                               .connection_limit = CreateConnectionLimit(connection_count)});
  };
  const std::unique_ptr<EventLoop> probe_loop = create_loop();
  const Address probe_address = MakeAddress(connection_count, port);
  ConnectToAll(*probe_loop, {probe_address});

  const TimePoint start_time = Clock::now();
  std::atomic<size_t> failure_count = 0;
  std::latch connected(kThreadCount);
  std::vector<std::unique_ptr<EventLoop>> loops;
  std::vector<std::jthread> threads;
  for (size_t first_index = 0; first_index < kThreadCount; ++first_index) {
    threads.emplace_back([&, first_index, loop = loops.emplace_back(create_loop()).get()] {
      // These threads stand for other machines, so they must not delay the probe or the daemon.
      setpriority(PRIO_PROCESS, gettid(), 19);
      std::vector<Address> addresses;
      for (size_t index = first_index; index < connection_count; index += kThreadCount)
        addresses.push_back(MakeAddress(index, port));
      failure_count += ConnectToAll(*loop, addresses);
      connected.count_down();
    });
  }
  // An established client must still get timely replies.
  std::vector<double> probe_ms;
  do {
    const TimePoint call_time = Clock::now();
    CHECK(CallAndWait(*probe_loop, probe_address, DescribeDaemonRequest(), 60s).IsOk());
    probe_ms.push_back(ToSeconds(Clock::now() - call_time) * 1e3);
    std::this_thread::sleep_for(1ms);
  } while (!connected.try_wait());
  std::ranges::sort(probe_ms);
  std::cout
      << fmt::format(
             R"({{"seconds": {}, "failure_count": {}, "probe_p50_ms": {}, "probe_p99_ms": {}}})",
             ToSeconds(Clock::now() - start_time), failure_count.load(),
             probe_ms[probe_ms.size() / 2], probe_ms[probe_ms.size() * 99 / 100])
      << std::endl;
  std::getchar();
}

}  // namespace
}  // namespace stripecache

int main(int argument_count, char** arguments) {
  CHECK(argument_count == 5, "usage: connection_storm PORT TOKEN_FILE MODE CONNECTION_COUNT");
  const auto load_credentials = [&] {
    return *stripecache::Credentials::LoadForClient(arguments[2],
                                                    {*stripecache::ParseTlsMode(arguments[3])});
  };
  stripecache::RunStorm(arguments[1], load_credentials, std::stoul(arguments[4]));
}
