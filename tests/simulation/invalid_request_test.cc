// Requests that a faulty client with a write token can send, and their effect on other clients.

#include "node/data/version_validator.h"
#include "protocol/lease_messages.h"
#include "simulation/scripted_test_fixture.h"

namespace stripecache {
namespace {

class InvalidRequestTest : public ScriptedTestFixture {
 protected:
  template <typename Request>
  StatusCode SendRequest(const SimulatedNode* node, Request request) {
    if constexpr (requires { request.header; }) {
      request.header = {node->GetGroups().GetParameters().cluster_id, node->member.incarnation, 0,
                        GetConfiguration().epoch};
    }
    if (sender_ == nullptr) sender_ = &GetNetwork().AddProcess(Role::kWrite);
    return sender_->CallAndWait(node->member.address, request).status.GetCode();
  }

  // Sends every request that carries a version.
  void ExpectWritesToReturn(StatusCode expected, const std::string& key, const Version& version) {
    const Record tombstone{version, RecordKind::kDeleted};
    for (const SimulatedNode* node : members) {
      EXPECT_EQ(SendRequest(node, ReserveRequest{{}, key, version}), expected);
      EXPECT_EQ(SendRequest(node, UploadRequest{{}, key, version}), expected);
      EXPECT_EQ(SendRequest(node, CommitRequest{{}, key, tombstone}), expected);
      EXPECT_EQ(SendRequest(node, WriteBackRequest{{}, key, tombstone}), expected);
    }
  }

  // The second round follows a checkpoint.
  void ExpectWritesToTakeEffect() {
    for (const char* value : {"v2", "v3"}) {
      EXPECT_EQ(SetValue(value), StatusCode::kOk);
      EXPECT_EQ(GetValue(), value);
      EXPECT_EQ(DeleteKey(), StatusCode::kOk);
      EXPECT_EQ(GetValue(), "miss");
      ClearRules();
      ExpectConvergence();
    }
  }

 private:
  SimulatedProcess* sender_ = nullptr;
};

TEST_F(InvalidRequestTest, HighestCounterIsRejected) {
  StartCluster();
  ExpectWritesToReturn(StatusCode::kInvalidArgument, kKey, {.counter = UINT64_MAX});
  ExpectWritesToTakeEffect();
}

TEST_F(InvalidRequestTest, LargeStepTowardTheCounterLimitIsRejected) {
  StartCluster();
  ExpectWritesToReturn(StatusCode::kNotReady, kKey, {.counter = kMaxCounter});
  ExpectWritesToTakeEffect();
}

TEST_F(InvalidRequestTest, MembersCatchUpWithAClockThatRoseInSmallSteps) {
  StartCluster();
  AddRule<ProbeRequest>(kDrop);  // A checkpoint would also spread the clock.
  for (uint64_t step = 0; step < 10; ++step) {
    const Version version{.counter = kMaxFreeCounter + step * kMaxCounterStep};
    ASSERT_EQ(SendRequest(members[0], ReserveRequest{{}, kKey, version}), StatusCode::kOk);
  }
  AddRule<ReserveRequest>(kDrop, {members[2]});
  ExpectWritesToTakeEffect();
}

TEST_F(InvalidRequestTest, UnreservedVersionDoesNotOverrideLaterWrites) {
  StartCluster();
  const Record tombstone{{.counter = kMaxFreeCounter}, RecordKind::kDeleted};
  for (const SimulatedNode* node : members) {
    ASSERT_EQ(SendRequest(node, WriteBackRequest{{}, kKey, tombstone}), StatusCode::kOk);
  }
  ExpectWritesToTakeEffect();
}

TEST_F(InvalidRequestTest, WriteBackOfAnotherGenerationIsRejected) {
  StartCluster();
  const Record tombstone{{.generation = UINT32_MAX}, RecordKind::kDeleted};
  for (const SimulatedNode* node : members) {
    EXPECT_EQ(SendRequest(node, WriteBackRequest{{}, kKey, tombstone}), StatusCode::kFenced);
  }
  ExpectWritesToTakeEffect();
}

TEST_F(InvalidRequestTest, FalseNoticesFreeNoChunkOfTheCurrentValue) {
  StartCluster();
  ASSERT_EQ(SetValue("v2"), StatusCode::kOk);
  GetNetwork().RunFor(10ms);
  for (const SimulatedNode* node : members) {
    SendRequest(node, SavedNotice{0, kKey, {.counter = kMaxFreeCounter}});
    SendRequest(node, AbandonNotice{0, kKey, GetRecord(node).stripe.id});
  }
  GetNetwork().RunFor(60s);  // Exceeds the grace period of superseded chunks.
  EXPECT_EQ(GetValue(), "v2");
}

TEST_F(InvalidRequestTest, KeyOfAnotherGroupIsRejected) {
  options.parameters.group_count = 2;
  StartCluster();
  std::string key = "other";
  while (GetGroupIndex(key, 2) == 0) key += "x";
  ExpectWritesToReturn(StatusCode::kInvalidArgument, key, {.counter = kMaxFreeCounter});
  EXPECT_EQ(SendRequest(members[0], ReadRequest{{}, key}), StatusCode::kInvalidArgument);
  EXPECT_EQ(SendRequest(members[0], LeaseRequest{{}, key, LeaseMode::kCandidate, 1, 1s}),
            StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace stripecache
