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

}  // namespace
}  // namespace stripecache
