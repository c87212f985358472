#include "admin/call_batch.h"

#include <gtest/gtest.h>

#include <thread>

#include "protocol/storage_messages.h"

namespace stripecache {
namespace {

TEST(CallBatchTest, OwnComputationDoesNotEndTheBatch) {
  constexpr Duration kTimeout = 3s;
  Dispatcher dispatcher;
  dispatcher.RegisterHandler<GetStatisticsRequest>(
      [](const auto&, const auto& responder) { responder.SendReply({}); });
  const std::unique_ptr<EventLoop> loop = *EventLoop::Create();
  const Address address = *loop->Listen(*ResolveAddress("127.0.0.1:0"),
                                        std::bind_front(&Dispatcher::HandleRequest, &dispatcher));
  CallBatch batch(*loop, kTimeout);
  bool has_reply = false;
  batch.AddCall(address, GetStatisticsRequest(),
                [&](auto response) { has_reply = response.status.IsOk(); });
  loop->Post([&] {
    const TimePoint deadline = std::chrono::steady_clock::now() + kTimeout;
    const std::clock_t start_cpu_time = std::clock();
    while (std::clock() - start_cpu_time < CLOCKS_PER_SEC) {
    }
    std::this_thread::sleep_until(deadline);
  });

  batch.WaitForResponses();

  EXPECT_TRUE(has_reply);
}

}  // namespace
}  // namespace stripecache
