// Reads of a key whose record had a bit error before a member computed the checksum of its row.
#include <gtest/gtest-spi.h>

#include <list>

#include "client/client_test_fixture.h"
#include "client/read/get_operation.h"

namespace stripecache {
namespace {

using Corruption = void (*)(Record&);

void CorruptSize(Record& record) { record.stripe.size_bytes ^= 2; }
void CorruptStripeId(Record& record) {
  record.stripe.id = StripeId{static_cast<uint64_t>(record.stripe.id) ^ 1};
}
void CorruptKind(Record& record) { record.kind = RecordKind::kDeleted; }
void CorruptVersion(Record& record) { ++record.version.writer_id; }
void CorruptExtension(Record& record) {
  RecordExtension extension = ParseRecordExtension(record.extension);
  extension.uncompressed_bytes ^= 1;
  record.extension = Serialize(extension);
}

constexpr std::array kCorruptions = {CorruptSize, CorruptExtension, CorruptStripeId, CorruptKind,
                                     CorruptVersion};

// Returns `record` as a client of release 0.3.1 writes it.
Record RemoveWriterChecksum(Record record) {
  record.extension.pop_back();
  return record;
}

class WriterChecksumTest : public ClientTest {
 protected:
  WriterChecksumTest() { network_.RunFor(10ms); }

  ObjectStore& GetStore(size_t position) {
    return std::ranges::find(cluster_.GetNodes(), &GetMember(position), &SimulatedNode::process)
        ->GetStore();
  }

  void DelayOtherMembers(size_t position) {
    network_.SetMessageFilter(
        [address = GetMember(position).GetAddress()](const SentMessage& message) {
          const bool is_delayed = message.IsReplyTo<ReadRequest>() && message.source != address;
          return MessageFault{.extra_delay = is_delayed ? 100us : 0us};
        });
  }

  const std::string value_ = StoreValue(kSmallSize);
  Record original_ = LocateChunks().record;
};

TEST_F(WriterChecksumTest, MemberRejectsACorruptRecord) {
  ObjectStore& store = GetStore(0);
  store.DiscardRecords(0);
  for (const Corruption corrupt : kCorruptions) {
    Record record = original_;
    corrupt(record);
    EXPECT_EQ(store.MergeRecord(0, kKey, record).GetCode(), StatusCode::kCorrupt);
  }
  EXPECT_EQ(store.MergeRecord(0, "kez", original_).GetCode(), StatusCode::kCorrupt);
  EXPECT_TRUE(store.MergeRecord(0, kKey, original_).IsOk());
}

// No member has the writer's checksum, so only a comparison of the copies finds an error.
class CorruptRecordTest : public WriterChecksumTest {
 protected:
  CorruptRecordTest() {
    original_ = RemoveWriterChecksum(original_);
    for (size_t position = 0; position < 16; ++position) CorruptCopy(position, [](Record&) {});
  }

  // Replaces the member's copy with the original record after `corrupt`.
  void CorruptCopy(size_t position, Corruption corrupt) {
    ObjectStore& store = GetStore(position);
    const GroupVersions versions = store.GetVersions(0);
    GroupPage page = store.ReadPage(0, "", SIZE_MAX);
    store.DiscardRecords(0);
    for (auto& [key, record] : page.records) {
      if (key == kKey) corrupt(record = original_);
      ASSERT_TRUE(store.MergeRecord(0, key, record).IsOk());
    }
    store.RaiseVersions(0, versions);
  }
};

TEST_F(CorruptRecordTest, GetIgnoresOneCorruptCopyThatArrivesFirst) {
  DelayOtherMembers(0);
  for (const Corruption corrupt : kCorruptions) {
    CorruptCopy(0, corrupt);
    std::list<std::string> buffers;
    const AsyncBufferAllocator allocator = [&](const ObjectInfo& info,
                                               const BufferCallback& provide_buffer) {
      provide_buffer(std::as_writable_bytes(std::span(buffers.emplace_back(info.size_bytes, 'x'))));
    };
    std::optional<Result<Value>> result;
    GetOperation get(client_.GetContext(), kKey, allocator);
    get.Start([&](Result<Value> value) { result = std::move(value); });
    ASSERT_TRUE(network_.RunUntil([&] { return result.has_value(); }));
    EXPECT_TRUE(result->IsOk() && !buffers.empty() && buffers.back() == value_)
        << result->GetStatus().GetMessage();
    EXPECT_EQ(GetStore(1).GetRecord(0, kKey).version, original_.version);
  }
}

TEST_F(CorruptRecordTest, ReadWaitsForAThirdCopyIfTwoDiffer) {
  Record newer = original_;
  ++newer.version.counter;
  CorruptStripeId(newer);
  Record corrupt = newer;
  CorruptSize(corrupt);
  ASSERT_TRUE(GetStore(0).MergeRecord(0, kKey, corrupt).IsOk());
  ASSERT_TRUE(GetStore(1).MergeRecord(0, kKey, newer).IsOk());
  ASSERT_TRUE(GetStore(15).MergeRecord(0, kKey, newer).IsOk());
  network_.SetMessageFilter([&](const SentMessage& message) {
    if (message.source == GetMember(15).GetAddress()) return MessageFault{.extra_delay = 5ms};
    const bool is_first =
        message.source == GetMember(0).GetAddress() || message.source == GetMember(1).GetAddress();
    return MessageFault{.extra_delay = is_first ? 0us : 100us};
  });
  const auto outcome = cluster_.RunOperation<ReadOperation>(client_, kKey);
  network_.SetMessageFilter(nullptr);
  ASSERT_TRUE(outcome.IsOk());
  EXPECT_EQ(outcome->record.stripe, newer.stripe);
}

using CorruptRecordKnownIssueTest = CorruptRecordTest;

TEST_F(CorruptRecordKnownIssueTest, GetDetectsThatTheOnlyCopyIsCorrupt) {
  network_.SetMessageFilter([address = GetMember(0).GetAddress()](const SentMessage& message) {
    return MessageFault{.is_dropped =
                            message.IsRequest<CommitRequest>() && message.destination != address};
  });
  const std::string value = MakeValue(kSmallSize);
  WriteOperation set(client_.GetContext(), Write{kKey, Segments{AsBytes(value)}});
  set.Start();
  network_.RunFor(10ms);
  original_ = RemoveWriterChecksum(GetStore(0).GetRecord(0, kKey));
  CorruptCopy(0, CorruptSize);
  network_.SetMessageFilter([address = GetMember(0).GetAddress()](const SentMessage& message) {
    return MessageFault{.is_dropped = message.IsRequest<CommitRequest>(),
                        .extra_delay = message.source == address ? 0us : 100us};
  });
  std::string buffer;
  const auto outcome = cluster_.RunOperation<ReadOperation>(client_, kKey, MakeGetOptions(buffer));
  const bool is_wrong =
      outcome.IsOk() && outcome->record.IsValue() && buffer != value && buffer != value_;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_wrong), "is_wrong");
}

TEST_F(CorruptRecordKnownIssueTest, MaintenanceReplacesACorruptCopy) {
  CorruptCopy(0, CorruptStripeId);
  network_.RunFor(60s);
  EXPECT_EQ(ReadValue(client_, value_), "hit");
  const Stripe stripe = GetStore(0).GetRecord(0, kKey).stripe;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stripe, original_.stripe), "original_.stripe");
}

TEST_F(CorruptRecordKnownIssueTest, CheckpointDoesNotSpreadACorruptVersion) {
  CorruptCopy(0, CorruptVersion);
  network_.RunFor(60s);
  const std::string outcome = ReadValue(client_, value_);
  EXPECT_NE(outcome, "wrong");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "hit"), "outcome");
}

}  // namespace
}  // namespace stripecache
