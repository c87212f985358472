#include <gmock/gmock.h>

#include "client/client_test_fixture.h"

namespace stripecache {
namespace {

using ::testing::HasSubstr;

class SeedVerifierTest : public ClientTest {
 protected:
  SeedVerifierTest() {
    dispatcher_.RegisterHandler<GetMapRequest>([this](const auto&, const auto& responder) {
      ClusterMap map = map_;
      map.parameters.cluster_id = ClusterId{2};
      responder.SendReply(map);
    });
    foreign_.ServeRequests(dispatcher_);
  }

  SimulatedProcess& GetNodeProcess(size_t index) { return *cluster_.GetNodes()[index].process; }

  void SetSeeds(const std::vector<Address>& seeds) { state_.emplace(client_.process, seeds, 10s); }

  // Returns the status of a read of an absent key by the client with `client_number`.
  Status ReadKey(uint64_t client_number) {
    ReadOperation read({client_.process, *state_, 10s, nullptr, 0, client_number}, "absent");
    const TimePoint start_time = network_.GetTime();
    read.Start();
    EXPECT_TRUE(network_.RunUntil([&] { return read.IsDone(); }));
    latency_ = network_.GetTime() - start_time;
    return read.TakeOutcome().GetStatus();
  }
  Status ReadKeyAsNewClient() { return ReadKey(state_->seed_verifier.RegisterClient()); }

  const ClusterMap map_ =
      client_.process.CallAndWait(GetNodeProcess(0).GetAddress(), GetMapRequest()).reply;
  Dispatcher dispatcher_;
  SimulatedProcess& foreign_ = network_.AddProcess();
  std::optional<ClientState> state_;
};

TEST_F(SeedVerifierTest, SlowSeedConflictsWithAFastOneOfAnotherCluster) {
  SetSeeds({GetNodeProcess(0).GetAddress(), foreign_.GetAddress()});
  GetNodeProcess(0).Pause();
  const Handle timer = client_.process.StartTimer(400ms, [this] { GetNodeProcess(0).Resume(); });

  EXPECT_THAT(ReadKeyAsNewClient().GetMessage(), HasSubstr("different clusters"));
}

TEST_F(SeedVerifierTest, SilentSeedDelaysOnlyTheFirstClientAndOnlyBriefly) {
  foreign_.Pause();
  for (const auto& [answering_count, max_latency] : {std::pair(1, 700ms), std::pair(2, 200ms)}) {
    std::vector<Address> seeds = {foreign_.GetAddress()};
    for (int index = 0; index < answering_count; ++index) {
      seeds.push_back(GetNodeProcess(index).GetAddress());
    }
    SetSeeds(seeds);

    EXPECT_NE(ReadKeyAsNewClient().GetCode(), StatusCode::kUnavailable);
    EXPECT_LT(latency_, max_latency);
    EXPECT_NE(ReadKeyAsNewClient().GetCode(), StatusCode::kUnavailable);
    EXPECT_LT(latency_, 20ms);
  }
}

TEST_F(SeedVerifierTest, ClientMovesToAMinorityOfItsSeedsOnlyAfterALongSilence) {
  SimulatedProcess& reused = GetNodeProcess(1);
  SetSeeds({GetNodeProcess(0).GetAddress(), reused.GetAddress()});
  const uint64_t client_number = state_->seed_verifier.RegisterClient();
  ASSERT_NE(ReadKey(client_number).GetCode(), StatusCode::kUnavailable);
  for (SimulatedNode& node : cluster_.GetNodes()) {
    if (node.process != &reused) node.process->Pause();
  }
  for (auto& controller : cluster_.GetControllers()) controller.process->Pause();
  reused.ServeRequests(dispatcher_);
  const TimePoint start_time = network_.GetTime();
  const auto has_moved = [this] { return state_->view.GetParameters() != map_.parameters; };

  while (!has_moved() && network_.GetTime() - start_time < 2min) {
    std::ignore = ReadKey(client_number);
  }

  EXPECT_TRUE(has_moved());
  EXPECT_GE(network_.GetTime() - start_time, 30s);
}

}  // namespace
}  // namespace stripecache
