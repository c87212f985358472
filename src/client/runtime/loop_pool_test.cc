#include "client/runtime/loop_pool.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

class LoopPoolTest : public testing::Test {
 protected:
  static constexpr size_t kMaxLoopCount = 3;
  static constexpr size_t kNodeCount = 10;

  LoopPoolTest() { CreatePool({kMaxLoopCount, 1000, 0.5, 1h}); }

  void CreatePool(LoopPool::Limits limits) {
    pool_ = std::make_shared<LoopPool>(CreateMainLoop(), EventLoopOptions(), limits,
                                       [this](const EventLoop&) { return utilization_; });
    main_state_ = pool_->GetMainLoop().state.get();
    MoveToCluster(1);
  }

  static ClientLoop CreateMainLoop() {
    auto runtime = std::make_shared<ClientRuntime>(*EventLoop::Create());
    const std::vector seeds = {*ResolveAddress("127.0.0.1:1")};
    return ClientLoop::Create(runtime,
                              std::make_unique<ClientState>(runtime->GetLoop(), seeds, 1s));
  }

  void MoveToCluster(uint64_t cluster_id) {
    ClusterMap map;
    map.nodes.resize(kNodeCount);
    map.parameters.cluster_id = ClusterId{cluster_id};
    main_state_->view.ReplaceCluster(map);
    pool_->UpdateExtraLoops();
  }

  // Returns the state of the call's loop. The call lasts until the end of the test.
  const ClientState* StartCall() {
    calls_.push_back(pool_->AssignCall());
    pool_->UpdateExtraLoops();
    return calls_.back()->state.get();
  }

  std::map<const ClientState*, int> StartCalls(int call_count) {
    std::map<const ClientState*, int> call_counts;
    for (int count = 0; count < call_count; ++count) ++call_counts[StartCall()];
    return call_counts;
  }

  double utilization_ = 1;
  std::shared_ptr<LoopPool> pool_;
  ClientState* main_state_ = nullptr;
  std::vector<std::shared_ptr<const ClientLoop>> calls_;
};

TEST_F(LoopPoolTest, UsesExtraLoopsOnlyWhileTheMainLoopIsOverloaded) {
  utilization_ = 0.1;
  EXPECT_EQ(StartCalls(10)[main_state_], 10);
  calls_.clear();

  utilization_ = 1;
  const auto call_counts = StartCalls(30);
  EXPECT_EQ(call_counts.size(), kMaxLoopCount);
  for (const auto& [state, call_count] : call_counts) EXPECT_EQ(call_count, 10);

  utilization_ = 0.1;
  EXPECT_EQ(StartCalls(10)[main_state_], 10);
}

TEST_F(LoopPoolTest, SequentialCallsAddNoLoop) {
  for (int count = 0; count < 10; ++count, calls_.clear()) EXPECT_EQ(StartCall(), main_state_);
  EXPECT_EQ(pool_->GetCounters()["client.loop_added"], 0);
}

TEST_F(LoopPoolTest, AllLoopsFitWithinTheConnectionLimit) {
  CreatePool({kMaxLoopCount, 5 * kNodeCount, 0.5, 1h});
  EXPECT_EQ(StartCalls(30).size(), 2);
}

TEST_F(LoopPoolTest, IdleLoopIsRemovedAndItsCountsAreKept) {
  CreatePool({kMaxLoopCount, 1000, 0.5, 50ms});
  while (StartCall() == main_state_) continue;
  const std::weak_ptr<ClientRuntime> runtime = calls_.back()->runtime;
  calls_.clear();
  const uint64_t expected_count = pool_->GetCounters()["client.loop_added"];

  utilization_ = 0;
  for (; !runtime.expired(); calls_.clear()) ASSERT_EQ(StartCall(), main_state_);
  EXPECT_EQ(pool_->GetCounters()["client.loop_added"], expected_count);
}

TEST_F(LoopPoolTest, ExtraLoopsHaveNoSeedsAndFollowTheMainLoopToAnotherCluster) {
  StartCalls(2);
  ASSERT_TRUE(StartCall()->seeds.GetAddresses().empty());

  MoveToCluster(2);

  EXPECT_EQ(StartCall()->view.GetParameters(), main_state_->view.GetParameters());
  calls_.clear();
  const auto call_counts = StartCalls(30);
  EXPECT_EQ(call_counts.size(), kMaxLoopCount);
  for (const auto& [state, call_count] : call_counts)
    EXPECT_EQ(state->view.GetParameters(), main_state_->view.GetParameters());
}

}  // namespace
}  // namespace stripecache
