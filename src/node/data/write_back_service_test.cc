#include "node/data/write_back_service.h"

#include "node/single_group_test_fixture.h"

namespace stripecache {
namespace {

class WriteBackServiceTest : public SingleGroupTest {
 protected:
  StatusCode WriteBackAsReader(const Record& record) {
    return network.AddProcess(Role::kRead)
        .CallAndWait(processes[0]->GetAddress(), WriteBackRequest{MakeHeader(0), "key", record})
        .status.GetCode();
  }
};

TEST_F(WriteBackServiceTest, ReadTokenCannotDeleteEvictOrOverwrite) {
  const Record record = MakeValue();
  ASSERT_TRUE(SaveObject("key", record).IsOk());
  EXPECT_EQ(WriteBackAsReader({{.counter = 99}, RecordKind::kDeleted}), StatusCode::kFenced);
  EXPECT_EQ(WriteBackAsReader(MakeEvictionRecord(record.version, RecordKind::kExpired)),
            StatusCode::kFenced);
  processes[1]->Pause();
  EXPECT_EQ(WriteBackAsReader(MakeValue()), StatusCode::kFenced);
  EXPECT_EQ(GetStore(0).GetRecord(0, "key").version, record.version);
}

TEST_F(WriteBackServiceTest, StoresWhatAnotherMemberReports) {
  const Record record = MakeValue();
  ASSERT_TRUE(GetStore(5).MergeRecord(0, "key", record).IsOk());
  processes[1]->Pause();
  EXPECT_EQ(WriteBackAsReader({record.version, RecordKind::kDeleted}), StatusCode::kOk);
  EXPECT_EQ(GetStore(0).GetRecord(0, "key").stripe, record.stripe);
}

}  // namespace
}  // namespace stripecache
