#include "gateway/buffer_budget.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

namespace stripecache {
namespace {

class BufferBudgetTest : public testing::Test {
 protected:
  // Returns once the reservation waits.
  std::future<Result<std::shared_ptr<void>>> StartWaiter(BudgetAccount& account,
                                                         uint64_t size_bytes) {
    auto result = std::async(std::launch::async, &BudgetAccount::ReserveWorkingMemory, &account,
                             size_bytes, 60s);
    while (!budget_.HasWaiters()) std::this_thread::sleep_for(1ms);
    return result;
  }

  BufferBudget budget_{100};
  BudgetAccount first_{budget_};
  BudgetAccount second_{budget_};
  BudgetAccount third_{budget_};
};

TEST(BufferBudgetSizeTest, LargestSetFitsBesideTheInputThatWasReadAhead) {
  constexpr uint64_t kValueBytes = 200 * kMiB;
  // The recommended --memory, without the part for the client's threads.
  BufferBudget budget(16 * kMiB + kValueBytes / 5 * 12);
  BudgetAccount read_ahead(budget);
  BudgetAccount connection(budget);
  const auto input = *read_ahead.ReserveWorkingMemory(budget.GetReadAheadLimitBytes(), 0s);
  const uint64_t working_bytes = GetSetWorkingBytes(kValueBytes);
  const Result<Buffer> value = connection.AllocateBuffer(kValueBytes, working_bytes, 0s);
  ASSERT_TRUE(value.IsOk());
  EXPECT_TRUE(connection.ReserveWorkingMemory(working_bytes, 0s).IsOk());
}

// The client of that waiter may have stalled, so that its buffer is never filled.
TEST(BufferBudgetSizeTest, TimeoutContinuesIfAnEarlierWaiterGetsOnlyItsBuffer) {
  BufferBudget budget(3 * kMiB / 2);
  BudgetAccount first(budget);
  BudgetAccount second(budget);
  BudgetAccount third(budget);
  std::shared_ptr<void> held = *first.ReserveWorkingMemory(kMiB, 0s);
  auto earlier =
      std::async(std::launch::async, [&] { return second.AllocateBuffer(kMiB, 0, 60s); });
  while (!budget.HasWaiters()) std::this_thread::sleep_for(1ms);
  third.SetWaitCallback([&] {
    std::this_thread::sleep_for(2ms);
    held = nullptr;
    if (earlier.valid()) held = earlier.get()->owner;
    return false;
  });
  EXPECT_EQ(third.ReserveWorkingMemory(kMiB, 1ms).GetCode(), StatusCode::kOverloaded);
}

TEST_F(BufferBudgetTest, LaterAllocationsUseOnlyTheMemoryThatAWaiterLeaves) {
  std::shared_ptr<void> earlier = *first_.ReserveWorkingMemory(30, 0s);
  auto large = StartWaiter(second_, 80);
  const auto small = third_.ReserveWorkingMemory(15, 0s);
  EXPECT_TRUE(small.IsOk());
  // 55 bytes are free, but 25 in later allocations would leave the waiter only 75.
  BudgetAccount fourth(budget_);
  EXPECT_EQ(fourth.ReserveWorkingMemory(10, 1ms).GetCode(), StatusCode::kOverloaded);
  earlier = nullptr;
  EXPECT_TRUE(large.get().IsOk());
}

TEST_F(BufferBudgetTest, TimeoutRestartsWhenAnEarlierWaiterGetsItsMemory) {
  std::shared_ptr<void> held = *first_.ReserveWorkingMemory(100, 0s);
  auto earlier = StartWaiter(second_, 100);
  third_.SetWaitCallback([&] {
    std::this_thread::sleep_for(2ms);
    held = nullptr;
    if (earlier.valid()) held = *earlier.get();
    return false;
  });
  EXPECT_TRUE(third_.ReserveWorkingMemory(100, 1ms).IsOk());
}

TEST_F(BufferBudgetTest, AccountWhoseMemoryAWaiterNeedsPassesIt) {
  std::shared_ptr<void> held = *first_.ReserveWorkingMemory(30, 0s);
  auto large = StartWaiter(second_, 80);
  EXPECT_TRUE(first_.ReserveWorkingMemory(40, 1s).IsOk());
  held = nullptr;
  EXPECT_TRUE(large.get().IsOk());
}

TEST_F(BufferBudgetTest, OneOfTwoAccountsThatWaitForEachOtherFails) {
  std::shared_ptr<void> first_held = *first_.ReserveWorkingMemory(40, 0s);
  std::shared_ptr<void> second_held = *second_.ReserveWorkingMemory(40, 0s);
  const auto finish_command = [](BudgetAccount& account, std::shared_ptr<void>& held) {
    const bool is_ok = account.ReserveWorkingMemory(50, 24h).IsOk();
    held = nullptr;
    return is_ok;
  };
  auto first = std::async(std::launch::async, [&] { return finish_command(first_, first_held); });
  const bool is_second_ok = finish_command(second_, second_held);
  EXPECT_NE(first.get(), is_second_ok);
}

TEST_F(BufferBudgetTest, DeadlockEndsTheWaitThatHasAFallback) {
  std::shared_ptr<void> first_held = *first_.ReserveWorkingMemory(40, 0s);
  const std::shared_ptr<void> second_held = *second_.ReserveWorkingMemory(40, 0s);
  first_.SetFallback(true);
  auto first = StartWaiter(first_, 50);
  auto second = StartWaiter(second_, 50);
  EXPECT_EQ(first.get().GetCode(), StatusCode::kOverloaded);
  first_held = nullptr;
  EXPECT_TRUE(second.get().IsOk());
}

TEST_F(BufferBudgetTest, WaitCallbackCanFreeTheAccountsOwnMemory) {
  std::shared_ptr<void> reply = *first_.ReserveWorkingMemory(60, 0s);
  int call_count = 0;
  first_.SetWaitCallback([&] {
    if (++call_count == 2) reply = nullptr;
    return reply != nullptr;
  });
  EXPECT_TRUE(first_.ReserveWorkingMemory(60, 60s).IsOk());
}

}  // namespace
}  // namespace stripecache
