// A controller whose store is a backup from before a second `init`.

#include "controller/controller_test_fixture.h"

namespace stripecache {
namespace {

class ForeignStoreTest : public ControllerTestFixture {
 protected:
  // Leaves the state of the first cluster in other_stored_state.
  void FormSecondCluster(bool keeps_addresses) {
    FormCluster(8);
    other_stored_state = stored_state;
    leader->process.Crash();
    stored_state.clear();
    for (TestNode& node : nodes) {
      node.process->Crash();
      StartNode(node,
                keeps_addresses ? network.RestartProcess(*node.process) : network.AddProcess(),
                node.node->GetContext().options);
    }
    FormCluster(8);
  }
};

TEST_F(ForeignStoreTest, LeaderRecoversTheClusterThatRunsAtItsAddresses) {
  FormSecondCluster(/*keeps_addresses=*/true);
  const ClusterParameters expected = FetchMap().parameters;
  StartController(other_stored_state);
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(FetchMap().parameters, expected);
}

TEST_F(ForeignStoreTest, NodeWithoutAMapDoesNotJoinTheStoredCluster) {
  options.controllers.resize(1);
  FormSecondCluster(/*keeps_addresses=*/true);
  const ClusterParameters expected = FetchMap().parameters;
  leader->process.Crash();
  RestartNode(nodes[0]);
  network.RunFor(1s);
  StartController(other_stored_state);
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(FetchMap().parameters, expected);
  EXPECT_EQ(nodes[0].GetTable().GetParameters(), expected);
}

TEST_F(ForeignStoreTest, NoControllerServesAMapThatOnlyTheStoreKnows) {
  FormSecondCluster(/*keeps_addresses=*/false);
  StartController(other_stored_state);
  StartController(other_stored_state, 1).store.SetLeadership(false);
  network.RunFor(30s);
  for (const Address& address : options.controllers) {
    EXPECT_EQ(client.CallAndWait(address, GetMapRequest{}).status.GetCode(), StatusCode::kNotReady);
  }
}

}  // namespace
}  // namespace stripecache
