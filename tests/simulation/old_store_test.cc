// A controller that restarts on an old store must not move the slots of running nodes.
#include "simulation/scripted_test_fixture.h"

namespace stripecache {
namespace {

class OldStoreTest : public ScriptedTestFixture {
 protected:
  // Returns a store with a drain of members[0], which that node does not hear of until ClearRules.
  std::string StoreDrain() {
    StartCluster(/*slot_count=*/3, /*node_count=*/4);
    AddRule(kDrop, [this](const SentMessage& message) {
      return message.IsRequest<ConfigureRequest>() ||
             (message.IsReplyTo<HeartbeatRequest>() &&
              message.destination == members[0]->member.address);
    });
    CallController(DrainRequest{{members[0]->id}});
    GetNetwork().RunFor(1s);
    return cluster->GetStoredState();
  }

  void RestartController(const std::string& stored_state) {
    cluster->GetStoredState() = stored_state;
    cluster->RestartController(cluster->GetControllers()[0]);
  }

  void ExpectNoChangeAfterRestart(const std::string& stored_state) {
    ExpectConvergence();
    const uint64_t change_count = GetNetwork().GetCounter("controller.change_proposed");
    RestartController(stored_state);
    GetNetwork().RunFor(30s);
    EXPECT_EQ(GetNetwork().GetCounter("controller.change_proposed"), change_count);
  }
};

TEST_F(OldStoreTest, DoesNotResumeADrainThatWasCancelledBeforeItsNodeHeardOfIt) {
  const std::string stored_state = StoreDrain();
  CallController(DrainRequest{{members[0]->id}, /*is_cancellation=*/true});
  ClearRules();
  GetNetwork().RunFor(10s);
  ExpectNoChangeAfterRestart(stored_state);
  for (const NodeStatus& entry : cluster->GetControllers()[0].controller->GetStatus().nodes) {
    EXPECT_EQ(entry.node.state, NodeState::kUp);
  }
}

TEST_F(OldStoreTest, ResumesADrainOfWhichItsNodeHasNotHeardYet) {
  RestartController(StoreDrain());
  ClearRules();
  EXPECT_TRUE(GetNetwork().RunUntil([&] { return !HasSlot(members[0]); }));
}

TEST_F(OldStoreTest, DoesNotForgetALaterDrain) {
  StartCluster(/*slot_count=*/4, /*node_count=*/4);
  GetNetwork().RunFor(1s);
  const std::string stored_state = cluster->GetStoredState();
  DrainMember(members[0]);
  GetNetwork().RunFor(2s);
  ExpectNoChangeAfterRestart(stored_state);
}

// With two incarnations, the first node's rack would be large enough for a slot of every group.
TEST_F(OldStoreTest, DeadIncarnationDoesNotLowerTheRackLimit) {
  options.rack_count = 2;
  options.single_node_rack_count = 1;
  StartCluster(/*slot_count=*/3, /*node_count=*/5);
  GetNetwork().RunFor(1s);
  const std::string stored_state = cluster->GetStoredState();
  SimulatedNode& node = cluster->GetNodes()[0];
  node.Crash();
  ExpectConvergence();
  cluster->RestartNode(node);
  GetNetwork().RunFor(30s);
  ASSERT_FALSE(HasSlot(&node));
  AddRule<IdentifyRequest>(kDrop, {&node});
  // Each term's plan would choose either incarnation at random.
  for (int count = 0; count < 8; ++count) ExpectNoChangeAfterRestart(stored_state);
}

TEST_F(OldStoreTest, DeadIncarnationDoesNotCountAsAShortRun) {
  StartCluster();
  GetNetwork().RunFor(1s);
  const std::string stored_state = cluster->GetStoredState();
  const auto restart_node = [this] {
    cluster->RestartNode(*other_nodes[0]);
    GetNetwork().RunFor(3s);
  };
  restart_node();
  RestartController(stored_state);
  GetNetwork().RunFor(3s);
  // A third short run would make the node unstable.
  restart_node();
  restart_node();
  EXPECT_TRUE(cluster->GetControllers()[0].controller->GetStatus().diagnoses.empty());
}

}  // namespace
}  // namespace stripecache
