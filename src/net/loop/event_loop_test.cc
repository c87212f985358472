// Timers, threads, signals, fork, reconnection, the connection limit and fault injection.
#include "net/loop/event_loop.h"

#include <malloc.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>

#include "net/connection/socket.h"
#include "net/loopback_test_fixture.h"

namespace stripecache {
namespace {

using testing::ElementsAre;
using EventLoopTest = LoopbackTest;

ptrdiff_t CountOpenDescriptors() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

TEST_F(EventLoopTest, TimersRunInDeadlineOrderUnlessCancelled) {
  std::vector<int> order;
  const Handle first = client->StartTimer(-1s, [&] { order.push_back(1); });
  const Handle never = client->StartTimer(Duration::max(), [&] { order.push_back(4); });
  Handle cancelled = client->StartTimer(1ms, [&] { order.push_back(3); });
  const Handle second = client->StartTimer(2ms, [&] { order.push_back(2); });
  cancelled = {};
  client->RunUntil([&] { return order.size() >= 2; });
  EXPECT_THAT(order, ElementsAre(1, 2));
}

TEST_F(EventLoopTest, PostAndSignalsWakeTheLoop) {
  std::vector<int> signal_numbers;
  bool is_posted = false;
  for (const int number : {SIGUSR1, SIGUSR2}) {
    client->HandleSignal(number, [&, number] { signal_numbers.push_back(number); });
  }
  raise(SIGUSR2);
  raise(SIGUSR1);
  const std::jthread thread([&] { client->Post([&] { is_posted = true; }); });
  client->RunUntil([&] { return is_posted && signal_numbers.size() == 2; });
  EXPECT_THAT(signal_numbers, ElementsAre(SIGUSR2, SIGUSR1));
}

TEST_F(EventLoopTest, ListenErrorsNameTheCause) {
  EXPECT_THAT(
      client->Listen(address, EchoRequest).GetStatus(),
      IsError(StatusCode::kSystemError, FormatAddress(address) + ": Address already in use"));
  EXPECT_THAT(client->Listen(*ResolveAddress("0.0.0.0:0"), EchoRequest).GetStatus(),
              IsError(StatusCode::kInvalidArgument, "without credentials"));
}

TEST_F(EventLoopTest, CallToStoppedServerIsUnavailable) {
  ASSERT_THAT(CallServer(), IsOk());
  server = CreateLoop();
  EXPECT_THAT(CallServer(), IsError(StatusCode::kRefused, "Connection refused"));
}

TEST_F(EventLoopTest, ConnectionClosedWhileIdleDoesNotFailTheNextCall) {
  ASSERT_THAT(CallServer(), IsOk());
  server = CreateLoop();
  ASSERT_TRUE(server->Listen(address, EchoRequest).IsOk());
  const auto call = StartCall("", MakePayload("payload"));
  ASSERT_THAT(WaitForCall(*call), IsOk());
  EXPECT_EQ(call->sink->GetBytes(), "payload");
}

TEST_F(EventLoopTest, RunUntilSendsNoticesAndCancelledRequestsBeforeItReturns) {
  ASSERT_THAT(CallServer(), IsOk());
  const TimePoint first_receive_time = client->GetLastReceiveTime(address);
  client->RunUntil([&] {
    client->SendNotice(address, {1, "notice"});
    StartCall("cancelled");
    return true;
  });
  PollUntil({server.get()}, [&] { return request_count == 3; });
  PollUntil([&] { return client->GetLastReceiveTime(address) > first_receive_time; });
}

TEST_F(EventLoopTest, ReplyChannelMayOutliveItsLoop) {
  std::shared_ptr<ReplyChannel> saved_channel;
  handler = [&](const IncomingMessage&, auto channel) {
    saved_channel = std::move(channel);
    return PayloadReceiver();
  };
  const auto call = StartCall("");
  PollUntil([&] { return saved_channel != nullptr; });
  server = CreateLoop();
  saved_channel->SendReply({});
  EXPECT_THAT(WaitForCall(*call), IsError(StatusCode::kUnavailable, "closed by the peer"));
}

TEST_F(EventLoopTest, CallsWaitWhileAllAllowedConnectionsAreBusy) {
  constexpr size_t kLimit = 32;
  StartClient({.connection_limit = CreateConnectionLimit(kLimit)});
  std::vector<std::unique_ptr<EventLoop>> servers(kLimit + 8);
  std::vector<EventLoop*> loops = {client.get()};
  std::vector<std::unique_ptr<TestCall>> calls;
  for (auto& loop : servers) {
    loop = CreateLoop();
    loops.push_back(loop.get());
    calls.push_back(StartCall(*client, ListenOnFreePort(*loop), {}));
  }
  EXPECT_EQ(client->GetConnectionCount(), kLimit);
  for (const auto& call : calls) {
    PollUntil(loops, [&] { return call->status.has_value(); });
    EXPECT_THAT(*call->status, IsOk());
  }
}

TEST_F(EventLoopTest, AddedRoundTripDelaysReplies) {
  StartServer({.added_round_trip = 20ms});
  const TimePoint start_time = client->GetTime();
  ASSERT_THAT(CallServer(), IsOk());
  EXPECT_GE(client->GetTime() - start_time, 20ms);
}

TEST_F(EventLoopTest, IsolatedLoopExchangesNothingUntilHealed) {
  for (EventLoop* loop : {client.get(), server.get()}) {
    request_count = 0;
    loop->SetIsolated(true);
    const auto call = StartCall("");
    bool has_timer_run = false;
    const Handle timer = loop->StartTimer(50ms, [&] { has_timer_run = true; });
    PollUntil([&] { return has_timer_run; });
    EXPECT_EQ(request_count, 0);
    EXPECT_FALSE(call->status.has_value());
    loop->Post([&] { loop->SetIsolated(false); });
    EXPECT_THAT(WaitForCall(*call), IsOk());
  }
}

TEST_F(EventLoopTest, IsolatedLoopClosesOnlyItsStalledOutgoingConnections) {
  StartServer({.stall_timeout = 200ms});
  ASSERT_THAT(CallServer(), IsOk());
  const auto peer = CreateLoop();
  server->SetIsolated(true);
  const auto incoming_call = StartCall("");
  const auto outgoing_call = StartCall(*server, ListenOnFreePort(*peer), {});
  EXPECT_THAT(WaitForCall(*outgoing_call), IsError(StatusCode::kUnavailable, "timeout"));
  EXPECT_EQ(server->GetConnectionCount(), 1);
  EXPECT_FALSE(incoming_call->status.has_value());
  server->SetIsolated(false);
  EXPECT_THAT(WaitForCall(*incoming_call), IsOk());
}

TEST_F(EventLoopTest, IgnoresConnectionsThatTheirClientsAbandonedDuringPause) {
  StartServer({.stall_timeout = 2s});
  server->SetIsolated(true);
  const auto short_timeout_client = CreateLoop({.stall_timeout = 300ms});
  const auto abandoned_call = StartCall(*short_timeout_client, address, {});
  const auto waiting_call = StartCall("");
  PollUntil({short_timeout_client.get()}, [&] { return abandoned_call->status.has_value(); });
  EXPECT_THAT(*abandoned_call->status, IsError(StatusCode::kUnavailable, "handshake"));
  server->SetIsolated(false);
  EXPECT_THAT(WaitForCall(*waiting_call), IsOk());
  EXPECT_EQ(request_count, 1);
  EXPECT_EQ(server->GetCounters()["net.connection_abandoned"], 1);
}

TEST_F(EventLoopTest, ConnectionLimitClosesTheLeastRecentlyUsedConnectionOfAnotherLoop) {
  const EventLoopOptions options{.connection_limit = CreateConnectionLimit(2)};
  const std::array loops = {CreateLoop(options), CreateLoop(options), CreateLoop(options)};
  for (const size_t index : {0, 1, 0, 2, 0, 1}) {
    const auto call = StartCall(*loops[index], address, {});
    PollUntil({loops[index].get(), server.get()},
              [&] { return call->status.has_value() && server->GetConnectionCount() <= 2; });
    EXPECT_THAT(*call->status, IsOk());
  }
  EXPECT_EQ(GetCounter(*loops[0], "net.connection_opened"), 1);
  EXPECT_EQ(GetCounter(*loops[1], "net.connection_opened"), 2);
}

// If the timer of the waiting calls outlived the table of jobs, cancelling it would probe that
// table's freed memory without end. Only optimized builds keep the pointer to that memory.
TEST_F(EventLoopTest, LoopCanBeDestroyedAfterCallsWaitedForAConnection) {
  StartClient({.connection_limit = CreateConnectionLimit(1)});
  std::vector<std::unique_ptr<EventLoop>> servers(40);
  std::vector<EventLoop*> loops = {client.get()};
  std::vector<std::unique_ptr<TestCall>> calls;
  std::vector<Handle> jobs;
  for (std::unique_ptr<EventLoop>& loop : servers) {
    loop = CreateLoop();
    loops.push_back(loop.get());
    calls.push_back(StartCall(*client, ListenOnFreePort(*loop), {}));
    jobs.push_back(client->StartTasks(/*task_count=*/1, /*call_bytes=*/1, [](size_t) {}, [] {}));
  }
  ASSERT_GT(GetCounter(*client, "net.connection_wait"), 0);
  for (const std::unique_ptr<TestCall>& call : calls) {
    PollUntil(loops, [&] { return call->status.has_value(); });
    EXPECT_THAT(*call->status, IsOk());
  }
  calls.clear();
  jobs.clear();
  mallopt(M_PERTURB, 0x55);  // Freed memory then has no empty slot.
  client.reset();
  mallopt(M_PERTURB, 0);
}

class SharedLimitTest : public LoopbackTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(CanPark, SharedLimitTest, testing::Bool());

TEST_P(SharedLimitTest, ThreadsLoseNoCall) {
  const EventLoopOptions options{.connection_limit = GetParam() ? CreateDescriptorLimit(2)
                                                                : CreateConnectionLimit(1)};
  int finished_count = 0;
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      const auto loop = CreateLoop(options);
      for (int count = 0; count < 200; ++count) {
        const auto call = StartCall(*loop, address, {});
        loop->RunUntil([&] { return call->status.has_value(); });
        EXPECT_THAT(*call->status, IsOk());
        std::this_thread::yield();
      }
      if (GetParam()) {
        EXPECT_EQ(GetCounter(*loop, "net.connection_opened"), 1);
      }
      server->Post([&] { ++finished_count; });
    });
  }
  server->RunUntil([&] { return finished_count == std::ssize(threads); });
}

TEST_F(EventLoopTest, AcceptWaitsWhileDescriptorsAreExhausted) {
  ASSERT_THAT(CallServer(), IsOk());
  const auto second_client = CreateLoop();
  const auto call = StartCall(*second_client, address, {});
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit exhausted_limit{0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &exhausted_limit);
  server->RunUntil([&] { return GetCounter(*server, "net.accept_failed") == 1; });
  const TimePoint first_failure_time = server->GetTime();
  server->RunUntil([&] { return GetCounter(*server, "net.accept_failed") == 3; });
  setrlimit(RLIMIT_NOFILE, &limit);

  EXPECT_GE(server->GetTime() - first_failure_time, 100ms);
  PollUntil({second_client.get(), server.get()}, [&] { return call->status.has_value(); });
  EXPECT_THAT(*call->status, IsOk());
}

TEST_F(EventLoopTest, ForkedChildStartsFreshAndLeavesTheParentIntact) {
  ASSERT_THAT(CallServer(), IsOk());
  const uint64_t parent_fork_count = EventLoop::GetForkCount();
  const ptrdiff_t parent_descriptor_count = CountOpenDescriptors();
  const pid_t child = fork();
  if (child == 0) {
    // Each loop has an epoll set, an eventfd and a connection, and the server has a listener.
    if (CountOpenDescriptors() > parent_descriptor_count - 7) _exit(1);
    if (EventLoop::GetForkCount() == parent_fork_count) _exit(2);
    const auto loop = CreateLoop();
    const auto call = StartCall(*loop, address, {});
    loop->RunUntil([&] { return call->status.has_value(); });
    _exit(call->status->IsOk() ? 0 : 3);
  }
  int wait_status = 0;
  PollUntil([&] { return waitpid(child, &wait_status, WNOHANG) == child; });
  EXPECT_EQ(wait_status, 0);
  EXPECT_THAT(CallServer(), IsOk());
  EXPECT_EQ(GetCounter(*client, "net.connection_opened"), 1);
}

}  // namespace
}  // namespace stripecache
