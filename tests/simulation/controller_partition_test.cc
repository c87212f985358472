// Partitions between the controller and nodes that still reach each other.

#include "protocol/membership_messages.h"
#include "protocol/relay_messages.h"
#include "simulation/populated_cluster_fixture.h"

namespace stripecache {
namespace {

constexpr size_t kNodeCount = 20;

// Without an error as the parameter, the links drop messages silently.
class ControllerPartitionTest : public PopulatedClusterFixture,
                                public testing::WithParamInterface<std::optional<ConnectionError>> {
 protected:
  void SetUp() override {
    StartCluster(kNodeCount);
    ExpectConvergence();
  }

  void CutLink(const Address& source, const Address& destination) {
    GetParam() ? GetNetwork().RejectLink(source, destination, *GetParam())
               : GetNetwork().BlockLink(source, destination);
  }
  void CutOffFirstNodes(size_t count) {
    const Address controller = GetController().process->GetAddress();
    for (size_t index = 0; index < count; ++index) {
      CutLink(controller, GetNode(index).member.address);
      CutLink(GetNode(index).member.address, controller);
    }
  }

  size_t CountRelayedNodes() {
    return std::ranges::count(GetController().controller->GetStatus().diagnoses,
                              NodeProblem::kUnreachableByController, &NodeDiagnosis::problem);
  }
  uint64_t GetChangeCount() { return GetNetwork().GetCounter("controller.change_proposed"); }
};

TEST_P(ControllerPartitionTest, NodesKeepTheirSlotsAndNoChunkMoves) {
  const uint64_t repaired_bytes = GetNetwork().GetCounter("repair.read_bytes");
  for (const size_t count : {1, 8, 14, 19, 20}) {
    SCOPED_TRACE(count);
    CutOffFirstNodes(count);
    GetNetwork().RunFor(45s);
    EXPECT_EQ(CountRelayedNodes(), count < kNodeCount ? count : 0);
    EXPECT_EQ(CountUnreadableObjects(), 0);
    GetNetwork().HealAllLinks();
    GetNetwork().RunFor(5s);
    const uint64_t relayed_count = GetNetwork().GetCounter("membership.call_relayed");
    GetNetwork().RunFor(5s);
    EXPECT_EQ(GetNetwork().GetCounter("membership.call_relayed"), relayed_count);
    EXPECT_TRUE(GetController().controller->GetStatus().diagnoses.empty());
    EXPECT_EQ(GetChangeCount(), 0);
  }
  EXPECT_EQ(GetNetwork().GetCounter("repair.read_bytes"), repaired_bytes);
}

TEST_P(ControllerPartitionTest, NodeKeepsItsSlotsWhileNoRelayAnswers) {
  GetNetwork().SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.is_dropped = message.IsRequest<RelayRequest>()};
  });
  CutOffFirstNodes(1);
  GetNetwork().RunFor(1min);
  EXPECT_EQ(GetNodeStatus(0).node.state, NodeState::kUnreachable);
  EXPECT_EQ(GetChangeCount(), 0);
}

TEST_P(ControllerPartitionTest, FaultInOneDirectionChangesNoGroup) {
  const Address controller = GetController().process->GetAddress();
  CutLink(controller, GetNode(0).member.address);
  CutLink(GetNode(1).member.address, controller);
  GetNetwork().RunFor(30s);
  EXPECT_EQ(CountRelayedNodes(), 2);
  EXPECT_EQ(GetChangeCount(), 0);
}

TEST_P(ControllerPartitionTest, RestartedControllerChangesNoGroup) {
  CutOffFirstNodes(14);
  for (const bool keeps_store : {true, false}) {
    if (!keeps_store) cluster->GetStoredState().clear();
    cluster->RestartController(GetController());
    GetNetwork().RunFor(45s);
    EXPECT_TRUE(GetController().controller->GetStatus().IsServing());
    EXPECT_EQ(CountRelayedNodes(), 14);
    EXPECT_EQ(GetChangeCount(), 0);
  }
}

TEST_P(ControllerPartitionTest, DrainsAndReplacementsCompleteThroughRelays) {
  CutOffFirstNodes(17);
  GetNetwork().RunFor(10s);
  // Two of the three relays fail, as does a relayed node.
  GetNode(17).Crash();
  GetNode(18).process->Pause();
  GetNode(0).Crash();
  cluster->RestartNode(GetNode(1), GetNode(1).StopWithMemory(/*is_reload=*/false));
  GetNetwork().RunFor(10s);
  CallController(DrainRequest{{GetNode(2).id}});
  GetNetwork().RunFor(90s);
  for (size_t index = 0; index < kNodeCount; ++index) {
    const bool has_left = index == 0 || index == 2 || index == 17 || index == 18;
    EXPECT_EQ(GetNodeStatus(index).IsDrained(), has_left) << index;
  }
  EXPECT_FALSE(GetController().controller->GetStatus().IsRebalancing());
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_P(ControllerPartitionTest, ResetCompletesThroughRelays) {
  CutOffFirstNodes(12);
  for (SimulatedNode& node : cluster->GetNodes()) cluster->RestartNode(node);
  GetNetwork().RunFor(30s);
  EXPECT_EQ(GetNetwork().GetCounter("controller.group_reset"), 4);
  WriteObject(0, "second");
}

TEST_P(ControllerPartitionTest, RelayReportsFailuresAndRejectsOtherRequests) {
  const Address relay = GetNode(0).member.address;
  const Address destination = GetNode(1).member.address;
  const RelayedRequest identify(destination, IdentifyRequest{});
  SimulatedProcess& caller = GetNetwork().AddProcess();
  EXPECT_EQ(caller.CallAndWait(relay, identify).reply.node.member, GetNode(1).member);
  EXPECT_EQ(client->process.CallAndWait(relay, identify).status.GetCode(),
            StatusCode::kUnauthenticated);
  EXPECT_EQ(
      caller.CallAndWait(relay, RelayedRequest(destination, PingRequest{})).status.GetMessage(),
      "nodes do not relay message type 88");
  CutLink(relay, destination);
  EXPECT_EQ(caller.CallAndWait(relay, identify).status.GetCode(), RelayRequest::kUnreachableCode);
}

constexpr std::array kErrorNames = {"Silence", "NoRoute", "Refusal"};
INSTANTIATE_TEST_SUITE_P(ConnectionErrors, ControllerPartitionTest,
                         testing::Values(std::nullopt, ConnectionError::kNoRoute,
                                         ConnectionError::kRefused),
                         [](const auto& info) { return kErrorNames.at(info.index); });

}  // namespace
}  // namespace stripecache
