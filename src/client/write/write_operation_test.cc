#include "client/write/write_operation.h"

#include <list>

#include "client/client_test_fixture.h"
#include "client/listing/entry_list_operation.h"
#include "client/write/bulk_delete_operation.h"
#include "client/write/delete_prefix_operation.h"

namespace stripecache {
namespace {

class WriteOperationTest : public ClientTest {
 protected:
  void ExpectCompleteStripe(int data_chunk_count) {
    const ReadOutcome outcome = LocateChunks();
    EXPECT_EQ(outcome.record.stripe.data_chunk_count, data_chunk_count);
    EXPECT_EQ(outcome.record.stripe.parity_chunk_count, 3);
    std::set<int> indexes;
    for (const HeldChunk& chunk : outcome.chunks) indexes.insert(chunk.index);
    EXPECT_EQ(indexes.size(), data_chunk_count + 3);
    EXPECT_EQ(outcome.chunks.size(), indexes.size());
  }

  template <typename Request>
  void DropRequests() {
    network_.SetMessageFilter([](const SentMessage& message) {
      return MessageFault{.is_dropped = message.IsRequest<Request>()};
    });
  }
};

TEST_F(WriteOperationTest, CheckpointDoesNotFenceTheCommitOfASlowUpload) {
  client_.process.SetLink({.bytes_per_second = 100'000});
  network_.SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.extra_delay = message.IsRequest<CommitRequest>() ? 1s : 0s};
  });
  for (int count = 0; count < 20; ++count) {
    ASSERT_EQ(SetValue(MakeValue(kMiB)).GetCode(), StatusCode::kOk) << count;
  }
}

TEST_F(WriteOperationTest, HealthySetTakesTwoRoundTrips) {
  StoreValue(kLargeSize);
  EXPECT_LT(latency_, 2500us);
  ExpectCompleteStripe(10);
}

TEST_F(WriteOperationTest, FirstSetOfAClientClaimsMemoryDuringTheReservation) {
  SimulatedClient& client = AddWarmClient();
  const std::string value = MakeValue(kLargeSize);
  const TimePoint start_time = network_.GetTime();
  ASSERT_TRUE(
      cluster_.RunOperation<WriteOperation>(client, Write{kKey, Segments{AsBytes(value)}}).IsOk());
  EXPECT_LT(network_.GetTime() - start_time, 3500us);
  EXPECT_EQ(network_.GetCounter("set.claimed_memory"), 1);
}

TEST_F(WriteOperationTest, UploadThatOvertakesTheReservationIsNoConflict) {
  network_.SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.extra_delay = message.IsRequest<ReserveRequest>() ? 5ms : 0s};
  });
  const std::string value = StoreValue(kSmallSize);
  EXPECT_EQ(network_.GetCounter("set.second_reserve_round"), 0);
  EXPECT_EQ(ReadValue(client_, value), "hit");
}

TEST_F(WriteOperationTest, CompleteUploadWaitsForTheReservation) {
  const std::string value = StoreValue(kSmallSize);
  DropRequests<ReserveRequest>();
  EXPECT_EQ(SetValue("new").GetCode(), StatusCode::kRefused);
  EXPECT_EQ(ReadValue(client_, value), "hit");
}

TEST_F(WriteOperationTest, SecondRoundUploadsAgainAndStopsEarlyUploads) {
  // Another writer's clock is an hour ahead.
  for (SimulatedNode& node : cluster_.GetNodes()) {
    Version clock = node.GetStore().GetVersions(0).clock;
    clock.counter += 1h / 1us;
    node.GetStore().RaiseVersions(0, {.clock = clock});
  }
  uint64_t sent_bytes = 0;
  network_.SetMessageFilter([&](const SentMessage& message) {
    if (message.IsRequest<UploadRequest>()) sent_bytes += message.payload_size;
    return MessageFault();
  });
  std::string value;
  for (int count = 0; count < 10; ++count) value = StoreValue(kSmallSize);
  EXPECT_LT(latency_, 3500us);
  EXPECT_EQ(sent_bytes, 11 * 13 * GetChunkSize(kSmallSize, 10));
  network_.SetMessageFilter(nullptr);
  network_.RunFor(1min);
  ExpectCompleteStripe(10);
  EXPECT_EQ(ReadValue(client_, value), "hit");
}

TEST_F(WriteOperationTest, SendsTheChunksOfFailedHoldersToSpares) {
  GetMember(0).Pause();
  GetMember(5).Crash();
  network_.IsolateAddress(GetMember(12).GetAddress());
  const std::string value = StoreValue(kLargeSize);
  EXPECT_LT(latency_, 5ms);
  ExpectCompleteStripe(10);
  EXPECT_EQ(ReadValue(client_, value), "hit");
}

TEST_F(WriteOperationTest, ReplacesAHolderThatStallsDuringTheUpload) {
  network_.SetMessageFilter([address = GetMember(2).GetAddress()](const SentMessage& message) {
    return message.destination == address ? MessageFault{.stall_offset = 1000} : MessageFault();
  });
  StoreValue(kLargeSize);
  EXPECT_LT(latency_, 10ms);
  ExpectCompleteStripe(10);
}

TEST_F(WriteOperationTest, LowersKButNotMWhenSparesRunOut) {
  for (size_t position = 0; position < 5; ++position) GetMember(position).Pause();
  const std::string value = StoreValue(kSmallSize);
  ExpectCompleteStripe(8);
  EXPECT_EQ(ReadValue(client_, value), "hit");
}

TEST_F(WriteOperationTest, LowersKWhenAMemberNeverGetsTheGroupsState) {
  for (size_t position = 0; position < 3; ++position) GetMember(position).Pause();
  GetMember(3).SetRequestCallback(
      [](const IncomingMessage&, const std::shared_ptr<ReplyChannel>& channel) {
        SendErrorReply(*channel, {StatusCode::kNotReady, "the node does not have the state"});
        return PayloadReceiver();
      });
  StoreValue(kSmallSize);
  ExpectCompleteStripe(9);
}

TEST_F(WriteOperationTest, LowersKWhenAMinorityRejectsTheToken) {
  const auto reject_token = [](const IncomingMessage&,
                               const std::shared_ptr<ReplyChannel>& channel) {
    SendErrorReply(*channel, {StatusCode::kUnauthenticated, "the token is unknown"});
    return PayloadReceiver();
  };
  for (size_t position = 0; position < 4; ++position)
    GetMember(position).SetRequestCallback(reject_token);
  const std::string value = MakeValue(kSmallSize);
  ASSERT_EQ(SetValue(value).GetCode(), StatusCode::kOk);
  ExpectCompleteStripe(9);
  for (size_t position = 4; position < 7; ++position)
    GetMember(position).SetRequestCallback(reject_token);
  EXPECT_EQ(SetValue(value).GetCode(), StatusCode::kUnauthenticated);
}

TEST_F(WriteOperationTest, OutageOfTheOwnLinkDoesNotLowerK) {
  const std::string value = MakeValue(kLargeSize);
  SimulatedClient& client = AddWarmClient();  // Its first set sends bytes after the reservation.
  WriteOperation write(client.GetContext(), Write{kKey, Segments{AsBytes(value)}});
  write.Start();
  network_.RunFor(1200us);
  const Address& address = client.process.GetAddress();
  for (size_t position = 0; position < 16; ++position)
    network_.BlockLink(address, GetMember(position).GetAddress());
  network_.RunFor(6s);
  // Each connection recovers at its own retransmission.
  for (size_t position = 0; position < 16; ++position) {
    network_.HealLink(address, GetMember(position).GetAddress());
    network_.RunFor(50ms);
  }
  ASSERT_TRUE(network_.RunUntil([&] { return write.IsDone(); }));
  ASSERT_TRUE(write.TakeOutcome().IsOk());
  EXPECT_EQ(network_.GetCounter("set.too_few_members"), 1);
  EXPECT_EQ(LocateChunks().record.stripe.data_chunk_count, 10);
}

TEST_F(WriteOperationTest, ChunkThatIsTooLargeOnlyWithALowerKIsRefused) {
  for (size_t position = 0; position < 5; ++position) GetMember(position).Pause();
  StoreValue(kSmallSize);
  for (size_t position = 5; position < 16; ++position) {
    Node& node =
        *std::ranges::find(cluster_.GetNodes(), &GetMember(position), &SimulatedNode::process)
             ->node;
    GetMember(position).SetRequestCallback(
        [&node](const IncomingMessage& message, std::shared_ptr<ReplyChannel> channel) {
          if (message.type != UploadRequest::kType)
            return node.HandleRequest(message, std::move(channel));
          SendErrorReply(*channel, {StatusCode::kInvalidArgument, "the value is too large"});
          return PayloadReceiver();
        });
  }
  EXPECT_EQ(SetValue(MakeValue(kSmallSize)).GetCode(), StatusCode::kRefused);
}

TEST_F(WriteOperationTest, BulkDeleteOutlastsItsWaitForAdmission) {
  const std::string value = StoreValue(kSmallSize);
  std::list<AdmissionQueue::Ticket> tickets;
  while (tickets.emplace_back(client_.state.write_admission, 0, [] {}).IsAdmitted()) continue;
  BulkDeleteOperation deletes(client_.GetContext(), {kKey});
  deletes.Start();
  network_.RunFor(2 * client_.state.timeout);
  tickets.clear();
  ASSERT_TRUE(network_.RunUntil([&] { return deletes.IsDone(); }));
  EXPECT_TRUE(deletes.TakeOutcome().IsOk());
  EXPECT_NE(ReadValue(client_, value), "hit");
}

TEST_F(WriteOperationTest, PrefixDeleteIsUnauthenticatedOnlyWithoutAnEffect) {
  // A node's requests are the listing, the reservation, the commit and the removal of losses.
  for (int accepted_count = 0; accepted_count <= 3; ++accepted_count) {
    const std::string value = StoreValue(1);
    const auto is_revoking = std::make_shared<bool>(true);
    for (SimulatedNode& node : cluster_.GetNodes()) {
      node.process->SetRequestCallback(
          [&node, is_revoking, remaining_count = accepted_count](
              const IncomingMessage& message, std::shared_ptr<ReplyChannel> channel) mutable {
            const bool is_counted =
                message.type == ListRequest::kType || message.type == ListGroupsRequest::kType ||
                message.type == ReserveRequest::kType || message.type == CommitRequest::kType;
            if (!*is_revoking || !is_counted || remaining_count-- > 0)
              return node.node->HandleRequest(message, std::move(channel));
            SendErrorReply(*channel, {StatusCode::kUnauthenticated, "the token was revoked"});
            return PayloadReceiver();
          });
    }
    std::optional<StatusCode> code;
    DeletePrefixOperation operation(client_.GetContext(), kKey);
    operation.Start([&](const Result<uint64_t>& count) { code = count.GetCode(); });
    ASSERT_TRUE(network_.RunUntil([&] { return code.has_value(); }));
    *is_revoking = false;
    EXPECT_EQ(ReadValue(client_, value) == "hit", accepted_count < 3);
    EXPECT_EQ(code,
              accepted_count < 2 ? StatusCode::kUnauthenticated : StatusCode::kOutcomeUnknown);
  }
}

TEST_F(WriteOperationTest, BulkDeleteIsNotUnauthenticatedOnceACommitIsSent) {
  for (SimulatedNode& node : cluster_.GetNodes()) {
    node.process->SetRequestCallback(
        [&node, has_commit = false](const IncomingMessage& message,
                                    std::shared_ptr<ReplyChannel> channel) mutable {
          has_commit |= message.type == CommitRequest::kType;
          if (!has_commit || message.type != ReserveRequest::kType)
            return node.node->HandleRequest(message, std::move(channel));
          SendErrorReply(*channel, {StatusCode::kUnauthenticated, "the token was revoked"});
          return PayloadReceiver();
        });
  }
  std::vector<std::string> keys(100);
  for (size_t index = 0; index < keys.size(); ++index) keys[index] = std::to_string(index);
  EXPECT_EQ(cluster_.RunOperation<BulkDeleteOperation>(client_, keys).GetCode(),
            StatusCode::kOutcomeUnknown);
}

TEST_F(WriteOperationTest, SlowLinkThatKeepsDeliveringDoesNotTimeOut) {
  network_.GetOptions().max_piece_bytes = 8 * kKiB;
  network_.GetOptions().piece_interval = 120ms;
  StoreValue(kLargeSize);
  EXPECT_GT(latency_, client_.state.timeout);
}

TEST_F(WriteOperationTest, RefusedSetLeavesTheOldValue) {
  const std::string value = StoreValue(kSmallSize);
  DropRequests<UploadRequest>();
  EXPECT_EQ(SetValue("new").GetCode(), StatusCode::kRefused);
  EXPECT_EQ(ReadValue(client_, value), "hit");
}

TEST_F(WriteOperationTest, OutcomeIsUnknownOnceACommitIsSent) {
  DropRequests<CommitRequest>();
  EXPECT_EQ(SetValue("new").GetCode(), StatusCode::kOutcomeUnknown);
}

TEST_F(WriteOperationTest, ListsAndDeletesMoreKeysThanOnePageHolds) {
  std::vector<std::string> keys;
  for (size_t index = 0; index < kMaxListedKeyCount + 50; ++index) {
    keys.push_back(fmt::format("prefix/{:04}", index));
    ASSERT_TRUE(
        cluster_.RunOperation<WriteOperation>(client_, Write{keys.back(), Segments()}).IsOk());
  }
  StoreValue(1);
  const auto list_keys = [&](const char* prefix) {
    const auto listing = cluster_.RunOperation<EntryListOperation>(client_, ListOptions{prefix});
    std::vector<std::string> listed_keys;
    for (const ListEntry& entry : listing->entries) listed_keys.push_back(entry.key);
    return listed_keys;
  };
  EXPECT_EQ(list_keys("prefix/"), keys);
  EXPECT_EQ(*cluster_.RunOperation<BulkDeleteOperation>(client_, keys), keys.size());
  EXPECT_EQ(list_keys(""), std::vector<std::string>{kKey});
}

}  // namespace
}  // namespace stripecache
