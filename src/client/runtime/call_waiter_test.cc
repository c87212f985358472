#include "client/runtime/call_waiter.h"

#include <gtest/gtest.h>

#include <stdexcept>

#include "common/status.h"

namespace stripecache {
namespace {

TEST(CallWaiterTest, ExceptionOfAStepEndsTheCallBeforeItPropagates) {
  CallWaiter waiter([] {});
  StatusCode step_code = StatusCode::kOk;
  bool is_done = false;
  const auto start_call = [&] {
    waiter.DelegateStep(
        []() -> Status { throw std::runtime_error("failed"); },
        Callback<Status>([&](const Status& status) { step_code = status.GetCode(); }));
    return Call([&] {
      is_done = true;
      waiter.MarkDone();
    });
  };
  EXPECT_THROW(waiter.RunCall(start_call, nullptr), std::runtime_error);
  EXPECT_EQ(step_code, StatusCode::kInterrupted);
  EXPECT_TRUE(is_done);
}

TEST(CallWaiterTest, ExceptionOfTheInterruptionCheckFollowsTheEndOfTheCall) {
  CallWaiter waiter([] {});
  bool is_done = false;
  const auto start_call = [&] {
    return Call([&] {
      is_done = true;
      waiter.MarkDone();
    });
  };
  const auto is_interrupted = []() -> bool { throw std::runtime_error("failed"); };
  EXPECT_THROW(waiter.RunCall(start_call, is_interrupted), std::runtime_error);
  EXPECT_TRUE(is_done);
}

}  // namespace
}  // namespace stripecache
