// Named tokens across failures of controllers, stores and nodes.
#include "controller/controller_test_fixture.h"

namespace stripecache {
namespace {

class AccessReplicationTest : public ControllerTestFixture {
 protected:
  TokenId CreateToken(const std::string& name) {
    const CreateTokenRequest request{{name, {}, {name + "/"}}, GenerateToken().keys};
    EXPECT_EQ(CallController(request).GetMessage(), "");
    return ComputeTokenId(request.keys.stored_key);
  }

  void RevokeToken(const std::string& name, const TokenId& id) {
    EXPECT_EQ(CallController(RevokeTokenRequest{name, {id}}).GetMessage(), "");
  }

  size_t CountAcceptingNodes(const TokenId& id) const {
    return absl::c_count_if(nodes, [&](const TestNode& node) {
      return node.node->GetContext().access.FindToken(id) != nullptr;
    });
  }

  // Returns the first listing that the leader is ready to give.
  std::vector<std::string> ListNames() {
    ResponseWithPayload<ListAccessRequest> response;
    EXPECT_TRUE(WaitUntil([&] {
      response = client.CallAndWait(leader->process.GetAddress(), ListAccessRequest());
      return response.status.IsOk();
    }));
    std::vector<std::string> names;
    for (const ListedToken& token : response.reply.tokens) names.push_back(token.grant.name);
    return names;
  }
};

TEST_F(AccessReplicationTest, OldOrEmptyStoreNeitherRevivesNorLosesAToken) {
  FormCluster(8);
  const TokenId revoked = CreateToken("revoked");
  network.RunFor(2s);
  const std::string old_state = stored_state;
  ASSERT_EQ(DecodeStoredState(old_state)->access.entries.size(), 1);
  RevokeToken("revoked", revoked);
  const TokenId kept = CreateToken("kept");
  for (const std::string& state : {old_state, std::string()}) {
    leader->process.Crash();
    StartController(stored_state = state);
    EXPECT_THAT(ListNames(), testing::ElementsAre("kept"));
    ASSERT_TRUE(WaitUntilStable());
    EXPECT_EQ(CountAcceptingNodes(revoked), 0);
    EXPECT_EQ(CountAcceptingNodes(kept), nodes.size());
    EXPECT_EQ(DecodeStoredState(stored_state)->access.entries.size(), 2);
  }
}

TEST_F(AccessReplicationTest, StoreRestoresTheTokensOfEmptyNodes) {
  FormCluster(8);
  const TokenId id = CreateToken("team");
  network.RunFor(2s);
  leader->process.Crash();
  for (TestNode& node : nodes) RestartNode(node);
  ASSERT_EQ(CountAcceptingNodes(id), 0);
  StartController(stored_state);
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(CountAcceptingNodes(id), nodes.size());
}

TEST_F(AccessReplicationTest, NodeLearnsAMissedRevocationFromPeersWithoutAController) {
  FormCluster(8);
  const TokenId id = CreateToken("team");
  network.SetMessageFilter([&](const SentMessage& message) {
    return MessageFault{.is_dropped = message.IsRequest<SyncAccessRequest>() &&
                                      message.destination == nodes[3].GetMember().address};
  });
  RevokeToken("team", id);
  ASSERT_EQ(CountAcceptingNodes(id), 1);
  leader->process.Crash();
  network.RunFor(15s);
  EXPECT_EQ(CountAcceptingNodes(id), 0);
}

TEST_F(AccessReplicationTest, ChangeThatMostNodesLackIsNotConfirmed) {
  FormCluster(8);
  DropRequests<SyncAccessRequest>();
  const CreateTokenRequest request{{"team"}, GenerateToken().keys};
  EXPECT_EQ(CallController(request).GetCode(), StatusCode::kOutcomeUnknown);
  network.SetMessageFilter(nullptr);
  network.RunFor(options.call_timeout);  // The dropped calls end.
  EXPECT_TRUE(CallController(request).IsOk());
  EXPECT_EQ(CountAcceptingNodes(ComputeTokenId(request.keys.stored_key)), nodes.size());
}

TEST_F(AccessReplicationTest, NeitherAChangeNorAFailoverTransfersATable) {
  FormCluster(16);
  CreateToken("first");
  const uint64_t transfer_count = network.GetCounter("access.table_transferred");
  const uint64_t entry_count = network.GetCounter("access.entries_sent");
  constexpr uint64_t kTokenCount = 200;
  for (uint64_t index = 0; index < kTokenCount; ++index) CreateToken(std::to_string(index));
  network.RunFor(2s);
  leader->process.Crash();
  StartController(stored_state);
  EXPECT_EQ(ListNames().size(), kTokenCount + 1);
  EXPECT_EQ(network.GetCounter("access.table_transferred"), transfer_count);
  // A heartbeat that a change overtakes causes a repetition.
  EXPECT_LT(network.GetCounter("access.entries_sent") - entry_count,
            2 * kTokenCount * nodes.size());
}

TEST_F(AccessReplicationTest, StandbyControllerLearnsOfARevocation) {
  FormCluster(8);
  TestController* first = leader;
  options.access_table = std::make_shared<AccessTable>();
  StartController(other_stored_state, 1).store.SetLeadership(false);
  leader = first;
  const TokenId id = CreateToken("team");
  EXPECT_TRUE(WaitUntil([&] { return options.access_table->FindToken(id) != nullptr; }, 5s));
  RevokeToken("team", id);
  EXPECT_TRUE(WaitUntil([&] { return options.access_table->FindToken(id) == nullptr; }, 5s));
}

TEST_F(AccessReplicationTest, NoRequestToTheControllerWithATeamsTokenChangesTheCluster) {
  FormCluster(8);
  const std::set<uint16_t> keyless_types{GetMapRequest::kType, GetClusterStatusRequest::kType,
                                         SilentNodesNotice::kType};
  for (const auto& [type, role] : leader->controller.GetDispatcher().ListRoutes())
    EXPECT_EQ(role < Role::kAdmin, keyless_types.contains(type)) << type;
  client.SetToken(nodes[0].node->GetContext().access.FindToken(CreateToken("team")));
  EXPECT_EQ(CallController(CreateTokenRequest{{.name = "own", .is_admin = true}}).GetCode(),
            StatusCode::kUnauthenticated);
  EXPECT_EQ(CallController(SyncAccessRequest()).GetCode(), StatusCode::kUnauthenticated);
}

}  // namespace
}  // namespace stripecache
