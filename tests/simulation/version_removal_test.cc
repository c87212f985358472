// The removal of one version of a key, with which the file system moves a file.

#include "client/listing/entry_list_operation.h"
#include "client/write/remove_version_operation.h"
#include "simulation/scripted_test_fixture.h"

namespace stripecache {
namespace {

class VersionRemovalTest : public ScriptedTestFixture {
 protected:
  VersionRemovalTest() {
    StartCluster();
    first_version = GetRecord(members[0]).version;
  }

  StatusCode RemoveFirstVersion(RecordKind kind = RecordKind::kDeleted) {
    RemoveVersionOperation removal(client->GetContext(), {kKey, first_version, kind});
    removal.Start();
    WaitUntil([&] { return removal.IsDone(); });
    return removal.TakeOutcome().GetCode();
  }
  std::vector<ListEntry> ListEntries() {
    return cluster
        ->RunOperation<EntryListOperation>(*client, ListOptions{kKey, ListScope::kOneEntry})
        ->entries;
  }
  void ExpectNoEntryInAnyQuorum() {
    for (SimulatedNode* member : members) {
      AddRule<ListRequest>(kDrop, {member});
      EXPECT_TRUE(ListEntries().empty());
      ClearRules();
    }
  }

  Version first_version;
};

TEST_F(VersionRemovalTest, DeletesTheVersionAndFreesItsChunks) {
  ASSERT_EQ(RemoveFirstVersion(), StatusCode::kOk);
  EXPECT_EQ(GetValue(), "miss");
  ExpectConvergence();
  ExpectNoEntryInAnyQuorum();
  for (SimulatedNode* member : members)
    EXPECT_TRUE(member->GetStore().GetChunkStore().GetChunks(0, kKey).empty());
}

TEST_F(VersionRemovalTest, KeepsALaterValueBelowTheFloor) {
  ASSERT_EQ(SetValue("v2"), StatusCode::kOk);
  ASSERT_EQ(DeleteKey("starts a checkpoint"), StatusCode::kOk);
  ExpectConvergence();
  ASSERT_GT(GetVersions(members[0]).floor, GetRecord(members[0]).version);
  ASSERT_EQ(RemoveFirstVersion(RecordKind::kExpired), StatusCode::kOk);
  ASSERT_EQ(RemoveFirstVersion(), StatusCode::kOk);
  ExpectConvergence();
  EXPECT_EQ(GetValue(), "v2");
}

TEST_F(VersionRemovalTest, KeepsASetThatWasReservedEarlierAndCommitsLater) {
  AddRule<UploadRequest>(kHold);
  WriteOperation& write = StartWrite("v2");
  WaitUntil([&] { return held_count > 0; });
  ASSERT_EQ(RemoveFirstVersion(RecordKind::kExpired), StatusCode::kOk);
  ASSERT_EQ(RemoveFirstVersion(), StatusCode::kOk);
  ReleaseMessages();
  ASSERT_EQ(FinishWrite(write), StatusCode::kOk);
  ExpectConvergence();
  EXPECT_EQ(GetValue(), "v2");
}

TEST_F(VersionRemovalTest, DeletesAKeyOfTheLossTable) {
  ASSERT_EQ(RemoveFirstVersion(RecordKind::kExpired), StatusCode::kOk);
  ExpectConvergence();
  ASSERT_EQ(GetRecord(members[0]).kind, RecordKind::kNoRecord);
  ASSERT_EQ(ListEntries().at(0).kind, RecordKind::kExpired);
  ASSERT_EQ(RemoveFirstVersion(), StatusCode::kOk);
  ExpectConvergence();
  ExpectNoEntryInAnyQuorum();
}

TEST_F(VersionRemovalTest, DeletesAKeyThatOnlyOneMemberHasMovedToItsLossTable) {
  ASSERT_EQ(RemoveFirstVersion(RecordKind::kExpired), StatusCode::kOk);
  ASSERT_EQ(DeleteKey("raises the next floor"), StatusCode::kOk);
  AddRule<DropRequest>(kHold, {members[1], members[2]});
  WaitUntil([&] { return GetRecord(members[0]).kind == RecordKind::kNoRecord; });
  ClearRules();
  AddRule<ListRequest>(kDrop, {members[0]});
  AddRule<CommitRequest>(kDrop, {members[0]});
  AddRule<WriteBackRequest>(kDrop, {members[0]});
  const Handle timer =
      client->process.StartTimer(50ms, [this] { GetNetwork().ReleaseHeldMessages(); });
  ASSERT_EQ(RemoveFirstVersion(), StatusCode::kOk);
  ReleaseMessages();
  ExpectConvergence();
  ExpectNoEntryInAnyQuorum();
}

TEST_F(VersionRemovalTest, DeletesTheVersionWhileNoCheckpointCompletes) {
  AddRule<DropRequest>(kHold);
  ASSERT_EQ(DeleteKey("starts a checkpoint"), StatusCode::kOk);
  WaitUntil([&] { return held_count > 0; });
  ASSERT_GT(GetVersions(members[0]).fence, GetVersions(members[0]).floor);
  ASSERT_EQ(RemoveFirstVersion(RecordKind::kExpired), StatusCode::kOk);
  ASSERT_EQ(RemoveFirstVersion(), StatusCode::kOk);
  EXPECT_EQ(GetValue(), "miss");
  ReleaseMessages();
  ExpectConvergence();
  ExpectNoEntryInAnyQuorum();
}

TEST_F(VersionRemovalTest, FailureIsARefusalOnlyBeforeTheCommit) {
  AddRule<ListRequest>(kDrop);
  EXPECT_EQ(RemoveFirstVersion(), StatusCode::kRefused);
  ClearRules();
  AddRule<CommitRequest>(kDrop);
  EXPECT_EQ(RemoveFirstVersion(), StatusCode::kOutcomeUnknown);
}

}  // namespace
}  // namespace stripecache
