// Bit errors in the memory that holds a member's records and versions.
#include "simulation/scripted_test_fixture.h"

namespace stripecache {
namespace {

class MemoryErrorDeathTest : public ScriptedTestFixture {
 protected:
  static constexpr const char* kMessage = "checksum; the machine's memory may be faulty";

  MemoryErrorDeathTest() {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    StartCluster();
  }

  GroupStore& GetGroupStore() { return *members[0]->GetStore().GetGroups().FindGroup(0); }

  GroupHeader GetHeader() {
    return {members[0]->GetGroups().GetParameters().cluster_id, members[0]->member.incarnation, 0,
            GetConfiguration().epoch};
  }
  void CallMember(const auto& request) {
    GetNetwork().AddProcess().CallAndWait(members[0]->member.address, request);
  }

  // Raises the version of the record of kKey on members[0].
  void CorruptRecord() {
    constexpr size_t kCounterHighByteOffset = 8;
    GetGroupStore().VisitRecords(0, [](const RecordView& record) {
      const_cast<char&>(record.row[kCounterHighByteOffset]) ^= 1;
    });
  }

  void ExpectRecoveryAfterRestart() { ExpectRecoveryAfterRestart(members[0]->CrashWithRecords()); }

  void ExpectRecoveryAfterRestart(const Predecessor& predecessor) {
    SimulatedNode& node = *members[0];
    const IncarnationId incarnation = node.member.incarnation;
    cluster->RestartNode(node, predecessor);
    EXPECT_NE(node.member.incarnation, incarnation);
    EXPECT_EQ(GetValue(), "v1");
    GetNetwork().RunFor(30s);
    EXPECT_EQ(GetValue(), "v1");
    ASSERT_TRUE(HasSlot(&node));
    EXPECT_EQ(GetRecord(&node).version, GetRecord(members[1]).version);
  }
};

TEST_F(MemoryErrorDeathTest, MemberNeitherServesNorCopiesACorruptRecord) {
  CorruptRecord();
  EXPECT_DEATH(CallMember(ReadRequest{.header = GetHeader(), .key = kKey}), kMessage);
  EXPECT_DEATH(CallMember(ListRequest{GetHeader()}), kMessage);
  EXPECT_DEATH(CallMember(ReadStateRequest{GetHeader()}), kMessage);
  EXPECT_DEATH(CallMember(CollectRequest{GetHeader()}), kMessage);
  EXPECT_DEATH(members[0]->node->EncodeSnapshot(), kMessage);
  ExpectRecoveryAfterRestart();
}

TEST_F(MemoryErrorDeathTest, MemberDetectsAnErrorThatPrecedesTheChecksumOfTheRow) {
  const std::optional<Entry> entry = GetGroupStore().FindEntry(kKey);
  EntryHeader header{
      .version = entry->header.version, .kind = entry->header.kind, .stripe = entry->header.stripe};
  ++header.version.writer_id;
  ASSERT_TRUE(GetGroupStore().ReplaceEntry(kKey, entry, header, entry->extension));
  EXPECT_DEATH(CallMember(ReadRequest{.header = GetHeader(), .key = kKey}), kMessage);
  EXPECT_DEATH(CallMember(ReadStateRequest{GetHeader()}), kMessage);
  EXPECT_DEATH(CallMember(CollectRequest{GetHeader()}), kMessage);
  ExpectRecoveryAfterRestart();
}

TEST_F(MemoryErrorDeathTest, MemberDoesNotUseACorruptClockFenceOrFloor) {
  auto& versions = const_cast<GroupVersions&>(GetGroupStore().GetVersions());
  for (Version* version : {&versions.clock, &versions.fence, &versions.floor}) {
    version->counter ^= 1;
    EXPECT_DEATH(GetVersions(members[0]), kMessage);
    version->counter ^= 1;
  }
  versions.floor.counter ^= uint64_t{1} << 60;
  EXPECT_DEATH(GetGroupStore().RaiseVersions({.clock = versions.floor}), kMessage);
  EXPECT_DEATH(members[0]->node->EncodeSnapshot(), kMessage);
  ExpectRecoveryAfterRestart();
}

using HandoverMemoryErrorTest = MemoryErrorDeathTest;

TEST_F(HandoverMemoryErrorTest, SuccessorRejectsARecordThatChangedAfterTheSnapshot) {
  const std::string snapshot = members[0]->node->EncodeSnapshot();
  CorruptRecord();
  Predecessor predecessor = members[0]->StopWithMemory(/*is_reload=*/false);
  predecessor.snapshot = snapshot;
  ExpectRecoveryAfterRestart(predecessor);
}

}  // namespace
}  // namespace stripecache
