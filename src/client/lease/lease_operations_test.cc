#include "client/lease/lease_operations.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "client/read/read_operation.h"
#include "client/write/delete_prefix_operation.h"
#include "client/write/write_operation.h"
#include "node/data/lease_table.h"
#include "node/membership/group_table.h"
#include "node/membership/membership_service.h"
#include "node/node.h"
#include "node/store/object_store.h"
#include "placement/configuration.h"
#include "simulation/simulated_network.h"

namespace stripecache {
namespace {

// One group, whose configurations the test installs in place of a controller.
class LeaseTest : public testing::Test {
 protected:
  LeaseTest() {
    for (int index = 0; index < 32; ++index) {
      SimulatedProcess& process = *processes_.emplace_back(&network_.AddProcess());
      NodeOptions options{std::to_string(index), process.GetAddress()};
      options.membership.transfer_page_key_count = 2;
      Node& node = *nodes_.emplace_back(std::make_unique<Node>(process, std::move(options)));
      node.GetContext().groups.SetParameters(parameters_);
      process.ServeRequests(node);
    }
    Reconfigure(0, 16, 10);
  }
  void TearDown() override { network_.CrashAllProcesses(); }

  // The members become the nodes from `first_index` to `end_index` - 1. Paused nodes miss it.
  void Reconfigure(int first_index, int end_index, uint8_t quorum_size) {
    configuration_.epoch.configuration_number += 2;
    configuration_.current = BuildMemberSet(first_index, end_index, quorum_size);
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (processes_[index]->IsPaused()) continue;
      nodes_[index]->GetContext().groups.InstallConfiguration(configuration_);
    }
    UpdateClientMap();
  }

  MemberSet BuildMemberSet(int first_index, int end_index, uint8_t quorum_size) const {
    MemberSet members{.quorum_size = quorum_size};
    for (int index = first_index; index < end_index; ++index) {
      const Member& member = nodes_[index]->GetContext().self;
      const Slot* old_slot = FindSlot(configuration_.current, member.incarnation);
      members.slots.push_back(old_slot != nullptr ? *old_slot : Slot{member, configuration_.epoch});
    }
    return members;
  }

  // Like Reconfigure, but with a joint epoch and its transfers. The client learns nothing.
  void ChangeMembers(int first_index, int end_index, uint8_t quorum_size) {
    const uint64_t number = configuration_.epoch.configuration_number;
    configuration_.epoch = {.configuration_number = number + 1, .attempt = 1};
    configuration_.next = BuildMemberSet(first_index, end_index, quorum_size);
    PublishConfiguration();
    configuration_.epoch = {.configuration_number = number + 2};
    configuration_.current = *std::exchange(configuration_.next, std::nullopt);
    PublishConfiguration();
  }

  void PublishConfiguration() {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (processes_[index]->IsPaused()) continue;
      const MapUpdate update{.parameters = parameters_, .groups = {{configuration_}}};
      ASSERT_TRUE(nodes_[index]->GetMembership().GetConfigurations().ApplyMapUpdate(update).IsOk());
    }
    network_.RunFor(200ms);
  }

  void UpdateClientMap() {
    ASSERT_TRUE(
        state_.view.MergeMap({.parameters = parameters_, .groups = {configuration_}}).IsOk());
  }

  template <typename OperationType, typename... Arguments>
  auto RunOperation(Arguments... arguments) {
    OperationType operation({client_, state_}, std::move(arguments)...);
    operation.Start();
    CHECK(network_.RunUntil([&] { return operation.IsDone(); }));
    return operation.TakeOutcome();
  }

  Result<LeaseGrant> AcquireLease() { return RunOperation<AcquireLeaseOperation>("key"); }
  StatusCode RenewLease(const LeaseGrant& grant) {
    return RunOperation<RenewLeaseOperation>(grant).GetCode();
  }
  ComputationState QueryLease(Duration wait_time = 1s) {
    network_.RunFor(10ms);  // The previous operation reaches the members beyond its quorum.
    return *RunOperation<QueryLeaseOperation>("key", wait_time);
  }
  StatusCode DeleteKey() { return RunOperation<WriteOperation>(Write{"key"}).GetCode(); }
  StatusCode StoreResult(const LeaseGrant& grant) {
    const Write write{"key", Segments(1, AsBytes("result")), {}, grant.lease_id};
    return RunOperation<WriteOperation>(write).GetCode();
  }

  // Applies `fault` to the requests to the nodes from `first_index` to `end_index` - 1.
  void InjectRequestFault(int first_index, int end_index, const MessageFault& fault) {
    network_.SetMessageFilter([=, this](const SentMessage& message) {
      for (int index = first_index; index < end_index; ++index) {
        if (message.destination == processes_[index]->GetAddress()) return fault;
      }
      return MessageFault();
    });
  }

  void EndRequestFaults() {
    network_.SetMessageFilter(nullptr);
    network_.ReleaseHeldMessages();
    network_.RunFor(10ms);
  }

  const ClusterParameters parameters_{.cluster_id = ClusterId{1}, .group_count = 1};
  GroupConfiguration configuration_;
  SimulatedNetwork network_;
  std::vector<SimulatedProcess*> processes_;
  std::vector<std::unique_ptr<Node>> nodes_;
  SimulatedProcess& client_ = network_.AddProcess(Role::kWrite);
  ClientState state_{client_, {client_.GetAddress()}, 10s};
};

TEST_F(LeaseTest, ElectsOneOf1000WithEveryMemberAsWitness) {
  std::vector<std::unique_ptr<AcquireLeaseOperation>> operations;
  std::vector<LeaseGrant> grants;
  int conflict_count = 0;
  for (int index = 0; index < 1000; ++index) {
    operations.push_back(
        std::make_unique<AcquireLeaseOperation>(ClientContext{client_, state_}, "key"));
    operations.back()->Start([&](const Result<LeaseGrant>& grant) {
      if (grant.IsOk()) grants.push_back(*grant);
      if (grant.GetCode() == StatusCode::kConflict) ++conflict_count;
    });
  }
  network_.RunFor(1s);
  EXPECT_EQ(conflict_count, 999);
  ASSERT_EQ(grants.size(), 1U);
  for (int index = 0; index < 6; ++index) processes_[index]->Crash();
  EXPECT_EQ(StoreResult(grants[0]), StatusCode::kOk);
}

TEST_F(LeaseTest, RenewedLeaseExcludesOthersUntilReleased) {
  processes_[0]->Pause();
  const LeaseGrant grant = *AcquireLease();
  for (Duration elapsed = 0s; elapsed < 3 * kLeaseDuration; elapsed += kLeaseRenewalInterval) {
    network_.RunFor(kLeaseRenewalInterval);
    ASSERT_EQ(AcquireLease().GetCode(), StatusCode::kConflict);
    ASSERT_EQ(RenewLease(grant), StatusCode::kOk);
  }
  ASSERT_TRUE(RunOperation<ReleaseLeaseOperation>(grant).IsOk());
  EXPECT_EQ(StoreResult(*AcquireLease()), StatusCode::kOk);
}

TEST_F(LeaseTest, ExpiredLeaseStoresItsResultUnlessReplaced) {
  const LeaseGrant replaced = *AcquireLease();
  network_.RunFor(kLeaseDuration);
  const LeaseGrant successor = *AcquireLease();
  EXPECT_EQ(RenewLease(replaced), StatusCode::kConflict);
  network_.RunFor(6 * kLeaseDuration);
  EXPECT_EQ(StoreResult(replaced), StatusCode::kRefused);
  EXPECT_EQ(StoreResult(successor), StatusCode::kOk);
}

TEST_F(LeaseTest, GrantOfADoneAcquisitionCanBeReleasedWithoutItsOutcome) {
  AcquireLeaseOperation operation({client_, state_}, "key");
  operation.Start();
  ASSERT_TRUE(network_.RunUntil([&] { return operation.IsDone(); }));
  const LeaseGrant grant = operation.GetPartialGrant().value_or(LeaseGrant{"key"});
  ASSERT_TRUE(RunOperation<ReleaseLeaseOperation>(grant).IsOk());
  EXPECT_TRUE(AcquireLease().IsOk());
}

TEST_F(LeaseTest, ReleaseFromAnOlderEpochEndsTheLease) {
  const LeaseGrant grant = *AcquireLease();
  configuration_.epoch.configuration_number += 2;
  for (const auto& node : nodes_) node->GetContext().groups.InstallConfiguration(configuration_);
  ASSERT_TRUE(RunOperation<ReleaseLeaseOperation>(grant).IsOk());
  Reconfigure(0, 16, 10);
  EXPECT_TRUE(AcquireLease().IsOk());
}

TEST_F(LeaseTest, SetEndsTheWait) {
  const LeaseGrant grant = *AcquireLease();
  EXPECT_EQ(QueryLease(), ComputationState::kInProgress);
  ASSERT_EQ(StoreResult(LeaseGrant()), StatusCode::kOk);
  EXPECT_EQ(QueryLease(), ComputationState::kEnded);
  EXPECT_EQ(StoreResult(grant), StatusCode::kRefused);
}

TEST_F(LeaseTest, DeleteEndsTheLeaseAndRenewalDoesNotRestoreIt) {
  const LeaseGrant ended = *AcquireLease();
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  EXPECT_EQ(QueryLease(), ComputationState::kEnded);
  EXPECT_EQ(RenewLease(ended), StatusCode::kConflict);
  const Result<LeaseGrant> successor = AcquireLease();
  ASSERT_TRUE(successor.IsOk());
  EXPECT_EQ(StoreResult(ended), StatusCode::kRefused);
  EXPECT_EQ(StoreResult(*successor), StatusCode::kOk);
}

TEST_F(LeaseTest, UnstorableResultEndsOnlyTheWaitsThatBeganBeforeIt) {
  LeaseGrant grant = *AcquireLease();
  grant.is_result_unstorable = true;
  ASSERT_TRUE(RunOperation<ReleaseLeaseOperation>(grant).IsOk());
  ASSERT_TRUE(RunOperation<ReleaseLeaseOperation>(*AcquireLease()).IsOk());
  ASSERT_TRUE(AcquireLease().IsOk());
  network_.RunFor(2s);
  EXPECT_EQ(QueryLease(5s), ComputationState::kResultUnstorable);
  EXPECT_EQ(QueryLease(1s), ComputationState::kInProgress);
}

// Twelve members have a grant and saw no write after it, but six of them granted too late.
TEST_F(LeaseTest, LateGrantsDoNotHideDelete) {
  InjectRequestFault(10, 16, {.is_held = true});
  const LeaseGrant grant = *AcquireLease();
  InjectRequestFault(0, 6, {.is_dropped = true});
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  EndRequestFaults();
  EXPECT_EQ(RenewLease(grant), StatusCode::kConflict);
  EXPECT_EQ(StoreResult(grant), StatusCode::kRefused);
}

TEST_F(LeaseTest, RecreatedGrantsDoNotHideDelete) {
  const LeaseGrant grant = *AcquireLease();
  network_.RunFor(3 * LeaseTable::kExpiredGrantRetention);
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  EXPECT_EQ(RenewLease(grant), StatusCode::kConflict);
  EXPECT_EQ(StoreResult(grant), StatusCode::kRefused);
}

TEST_F(LeaseTest, DeleteThatHasOnlyReservedInvalidatesLease) {
  const LeaseGrant grant = *AcquireLease();
  network_.SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.is_held = message.IsRequest<CommitRequest>()};
  });
  ASSERT_EQ(DeleteKey(), StatusCode::kOutcomeUnknown);
  network_.SetMessageFilter(nullptr);
  EXPECT_EQ(StoreResult(grant), StatusCode::kRefused);
}

class PrefixDeleteTest : public LeaseTest {
 protected:
  // Starts to store the result of a new lease, up to its first Request.
  template <typename Request>
  void StartResultUpTo(ClientState* writer_state = nullptr) {
    const LeaseGrant grant = *AcquireLease();
    network_.SetMessageFilter([](const SentMessage& message) {
      return MessageFault{.is_held = message.IsRequest<Request>()};
    });
    write_.emplace(ClientContext{client_, writer_state != nullptr ? *writer_state : state_},
                   Write{"key", Segments(1, AsBytes("result")), {}, grant.lease_id});
    write_->Start();
    network_.RunFor(5ms);
    network_.SetMessageFilter(nullptr);
  }

  void DeletePrefix() {
    std::optional<Status> status;
    DeletePrefixOperation operation({client_, state_}, "k");
    operation.Start([&](const Result<uint64_t>& count) { status = count.GetStatus(); });
    ASSERT_TRUE(network_.RunUntil([&] { return status.has_value(); }));
    EXPECT_TRUE(status->IsOk());
  }

  bool HasValue() { return RunOperation<ReadOperation>("key")->record.IsValue(); }

  bool DoesResultAppear() {
    EndRequestFaults();
    CHECK(network_.RunUntil([&] { return write_->IsDone(); }));
    return HasValue();
  }

  // The holders of its stripes need not intersect a quorum.
  ClientState narrow_state_{client_, {client_.GetAddress()}, 10s, {.data_chunk_count = 1}};
  std::optional<WriteOperation> write_;
};

TEST_F(PrefixDeleteTest, ResultAppearsWithoutIt) {
  StartResultUpTo<CommitRequest>();
  EXPECT_TRUE(DoesResultAppear());
}

TEST_F(PrefixDeleteTest, StopsAResultThatIsUploading) {
  StartResultUpTo<UploadRequest>();
  DeletePrefix();
  EXPECT_FALSE(DoesResultAppear());
}

TEST_F(PrefixDeleteTest, SupersedesAResultThatIsCommitting) {
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  StartResultUpTo<CommitRequest>();
  DeletePrefix();
  EXPECT_FALSE(DoesResultAppear());
}

TEST_F(PrefixDeleteTest, SupersedesACommittingResultWithoutAnAnswerFromItsHolders) {
  ASSERT_TRUE(
      narrow_state_.view.MergeMap({.parameters = parameters_, .groups = {configuration_}}).IsOk());
  StartResultUpTo<CommitRequest>(&narrow_state_);
  std::vector<SimulatedProcess*> holders;
  for (size_t index = 0; index < 16; ++index) {
    if (!nodes_[index]->GetContext().store.GetChunkStore().GetChunks(0, "key").empty())
      holders.push_back(processes_[index]);
  }
  ASSERT_EQ(holders.size(), 4);
  for (SimulatedProcess* holder : holders) holder->Pause();
  DeletePrefix();
  for (SimulatedProcess* holder : holders) holder->Resume();
  EXPECT_FALSE(DoesResultAppear());
}

TEST_F(PrefixDeleteTest, SupersedesACommittingResultAfterAnInterruptedPrefixDeleteAndATakeover) {
  StartResultUpTo<CommitRequest>();
  const ListOptions options{
      .prefix = "k", .scope = ListScope::kEntries, .invalidates_leases = true};
  ASSERT_TRUE(RunOperation<EntryListOperation>(options).IsOk());
  ASSERT_TRUE(AcquireLease().IsOk());
  DeletePrefix();
  EXPECT_FALSE(DoesResultAppear());
}

TEST_F(PrefixDeleteTest, SupersedesACommittingResultAfterItsWitnessesHaveLeft) {
  StartResultUpTo<CommitRequest>();
  network_.SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.is_held = message.IsRequest<CommitRequest>()};
  });
  ChangeMembers(16, 32, 10);
  network_.SetMessageFilter(nullptr);
  UpdateClientMap();
  DeletePrefix();
  EXPECT_FALSE(DoesResultAppear());
}

TEST_F(PrefixDeleteTest, RepeatsADeleteThatReachedOnlySomeMembers) {
  ASSERT_TRUE(RunOperation<WriteOperation>(Write{"key", Segments(1, AsBytes("value"))}).IsOk());
  network_.SetMessageFilter([this](const SentMessage& message) {
    return MessageFault{.is_dropped = message.IsRequest<CommitRequest>() &&
                                      message.destination != processes_[0]->GetAddress()};
  });
  write_.emplace(ClientContext{client_, state_}, Write{"key"});
  write_->Start();
  network_.RunFor(5ms);
  write_.reset();
  InjectRequestFault(10, 16, {.is_dropped = true});
  DeletePrefix();
  InjectRequestFault(0, 1, {.is_dropped = true});
  EXPECT_FALSE(HasValue());
}

TEST_F(PrefixDeleteTest, SupersedesASetThatReachedOnlyAMemberOutsideItsQuorum) {
  network_.SetMessageFilter([this](const SentMessage& message) {
    return MessageFault{.is_dropped = message.IsRequest<CommitRequest>() &&
                                      message.destination != processes_[0]->GetAddress()};
  });
  write_.emplace(ClientContext{client_, state_}, Write{"key", Segments(1, AsBytes("value"))});
  write_->Start();
  network_.RunFor(5ms);
  write_.reset();
  InjectRequestFault(0, 1, {.is_dropped = true});
  DeletePrefix();
  InjectRequestFault(10, 16, {.is_dropped = true});
  EXPECT_FALSE(HasValue());
}

TEST_F(PrefixDeleteTest, SupersedesAPartialSetWhoseHoldersAreOutsideItsQuorum) {
  ASSERT_TRUE(
      narrow_state_.view.MergeMap({.parameters = parameters_, .groups = {configuration_}}).IsOk());
  const MemberList members = GetPermutedMembers("key", configuration_.current);
  const auto drop_requests = [&](std::span<const Member> receivers) {
    network_.SetMessageFilter([receivers](const SentMessage& message) {
      return MessageFault{
          .is_dropped = std::ranges::count(receivers, message.destination, &Member::address) > 0};
    });
  };
  network_.SetMessageFilter([&](const SentMessage& message) {
    return MessageFault{.is_dropped = message.IsRequest<CommitRequest>() &&
                                      message.destination != members[0].address};
  });
  write_.emplace(ClientContext{client_, narrow_state_},
                 Write{"key", Segments(1, AsBytes("value"))});
  write_->Start();
  network_.RunFor(5ms);
  write_.reset();
  drop_requests(std::span(members).first(4));
  DeletePrefix();
  drop_requests(std::span(members).last(6));
  EXPECT_FALSE(HasValue());
  network_.SetMessageFilter(nullptr);
}

TEST_F(PrefixDeleteTest, ResultIsRefusedIfTheNodesStoreNoPendingCommit) {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    processes_[index]->SetRequestCallback(
        [&node = *nodes_[index]](IncomingMessage message, std::shared_ptr<ReplyChannel> channel) {
          // Removes precedes_commit and the later fields, which release 0.3.0 does not read.
          if (message.type == ReserveRequest::kType) message.body.remove_suffix(1 + 8 + 1);
          return node.HandleRequest(message, std::move(channel));
        });
  }
  EXPECT_EQ(StoreResult(*AcquireLease()), StatusCode::kRefused);
  EXPECT_FALSE(HasValue());
}

TEST_F(LeaseTest, SurvivesReplacementOfSixMembers) {
  const LeaseGrant grant = *AcquireLease();
  Reconfigure(6, 22, 10);
  EXPECT_EQ(RenewLease(grant), StatusCode::kOk);
  EXPECT_EQ(StoreResult(grant), StatusCode::kOk);
}

TEST_F(LeaseTest, IsLostAfterReplacementOfSevenMembers) {
  const LeaseGrant grant = *AcquireLease();
  Reconfigure(7, 23, 10);
  EXPECT_EQ(RenewLease(grant), StatusCode::kConflict);
  EXPECT_EQ(StoreResult(grant), StatusCode::kRefused);
}

TEST_F(LeaseTest, OutlastsEveryWitnessWhileEachRenewalStartsInAnOldEpoch) {
  InjectRequestFault(13, 16, {.is_dropped = true});  // These sources are no witnesses.
  const LeaseGrant grant = *AcquireLease();
  EndRequestFaults();
  for (int index = 1; index <= 16; ++index) {
    ChangeMembers(index, index + 16, 10);
    network_.RunFor(kLeaseRenewalInterval);
    ASSERT_EQ(RenewLease(grant), StatusCode::kOk);
  }
  EXPECT_EQ(AcquireLease().GetCode(), StatusCode::kConflict);
  for (int index = 16; index < 22; ++index) processes_[index]->Crash();
  EXPECT_EQ(StoreResult(grant), StatusCode::kOk);
}

TEST_F(LeaseTest, NewMembersInheritSeveralPagesOfLeasesWithTheirExpiry) {
  const std::vector<std::string> keys = {"a", "b", "c", "d", "e"};
  for (const std::string& key : keys) ASSERT_TRUE(RunOperation<AcquireLeaseOperation>(key).IsOk());
  network_.RunFor(kLeaseDuration / 2);
  ChangeMembers(16, 32, 10);
  UpdateClientMap();
  for (const StatusCode expected : {StatusCode::kConflict, StatusCode::kOk}) {
    for (const std::string& key : keys)
      EXPECT_EQ(RunOperation<AcquireLeaseOperation>(key).GetCode(), expected);
    network_.RunFor(kLeaseDuration / 2);
  }
}

TEST_F(LeaseTest, OutlastsShrinkingAndGrowth) {
  const LeaseGrant grant = *AcquireLease();
  ChangeMembers(0, 10, 6);
  ChangeMembers(0, 7, 4);
  ChangeMembers(0, 16, 10);
  EXPECT_EQ(RenewLease(grant), StatusCode::kOk);
  EXPECT_EQ(StoreResult(grant), StatusCode::kOk);
}

TEST_F(LeaseTest, ReleaseFromAnOlderEpochReachesNewMembers) {
  const LeaseGrant grant = *AcquireLease();
  ChangeMembers(16, 32, 10);
  ASSERT_TRUE(RunOperation<ReleaseLeaseOperation>(grant).IsOk());
  EXPECT_TRUE(AcquireLease().IsOk());
}

TEST_F(LeaseTest, NewMembersDoNotHideDelete) {
  const LeaseGrant grant = *AcquireLease();
  InjectRequestFault(0, 6, {.is_dropped = true});
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  // The witnesses that missed the delete answer first.
  InjectRequestFault(6, 16, {.extra_delay = 10ms});
  ChangeMembers(16, 32, 10);
  EndRequestFaults();
  EXPECT_EQ(StoreResult(grant), StatusCode::kRefused);
}

TEST_F(LeaseTest, ShrinkingDoesNotHideDelete) {
  const LeaseGrant grant = *AcquireLease();
  InjectRequestFault(0, 6, {.is_dropped = true});
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  EndRequestFaults();
  ChangeMembers(0, 7, 4);
  EXPECT_EQ(StoreResult(grant), StatusCode::kRefused);
}

TEST_F(LeaseTest, MembersThatLeftAndReturnedDoNotHideDelete) {
  const LeaseGrant grant = *AcquireLease();
  for (int index = 0; index < 6; ++index) processes_[index]->Pause();
  Reconfigure(6, 22, 10);
  InjectRequestFault(6, 12, {.is_dropped = true});
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  for (int index = 0; index < 6; ++index) processes_[index]->Resume();
  EndRequestFaults();
  Reconfigure(0, 16, 10);
  EXPECT_EQ(StoreResult(grant), StatusCode::kRefused);
}

TEST_F(LeaseTest, SmallerQuorumDoesNotHideDelete) {
  const LeaseGrant grant = *AcquireLease();
  InjectRequestFault(0, 6, {.is_dropped = true});
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  EndRequestFaults();
  Reconfigure(0, 7, 4);
  EXPECT_EQ(StoreResult(grant), StatusCode::kRefused);
}

using LeaseKnownIssueTest = LeaseTest;

// See journal/bugs/lease-omits-returned-members.md.
TEST_F(LeaseKnownIssueTest, FailuresAtDifferentTimesDoNotAddUp) {
  InjectRequestFault(0, 5, {.is_dropped = true});
  const LeaseGrant grant = *AcquireLease();
  EndRequestFaults();
  for (int count = 0; count < 3; ++count) ASSERT_EQ(RenewLease(grant), StatusCode::kOk);
  InjectRequestFault(11, 16, {.is_dropped = true});
  const bool is_stored = StoreResult(grant) == StatusCode::kOk;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_stored), "is_stored");
}

TEST_F(LeaseTest, WriteThatFirstReachesOnlyReturnedMembersRefusesTheResult) {
  const auto reserve_version = [this](int first_index, int end_index) {
    for (int index = first_index; index < end_index; ++index) {
      const Member& member = nodes_[index]->GetContext().self;
      const ReserveRequest request{
          {parameters_.cluster_id, member.incarnation, 0, configuration_.epoch},
          "key",
          {.counter = 1}};
      ASSERT_TRUE(client_.CallAndWait(member.address, request).status.IsOk());
    }
  };
  InjectRequestFault(0, 6, {.is_dropped = true});
  const LeaseGrant grant = *AcquireLease();
  EndRequestFaults();
  reserve_version(0, 6);
  for (int count = 0; count < 3; ++count) ASSERT_EQ(RenewLease(grant), StatusCode::kOk);
  reserve_version(6, 10);
  EXPECT_EQ(StoreResult(grant), StatusCode::kRefused);
}

TEST_F(LeaseTest, PendingCommitsOfDeadWritersLeaveRoomForGrants) {
  // A checkpoint would end the pending commits, but needs every member.
  processes_[15]->Pause();
  for (size_t node_index = 0; node_index < 7; ++node_index) {
    const Member& member = nodes_[node_index]->GetContext().self;
    for (size_t index = 0; index < LeaseTable::kMaxSizeBytes / kMaxKeyBytes; ++index) {
      const ReserveRequest request{
          .header = {parameters_.cluster_id, member.incarnation, 0, configuration_.epoch},
          .key = fmt::format("{:1024}", index),
          .version = {.counter = 1},
          .precedes_commit = true};
      ASSERT_EQ(client_.CallAndWait(member.address, request).status.GetMessage(), "");
    }
  }
  const Result<LeaseGrant> grant = AcquireLease();
  ASSERT_EQ(grant.GetStatus().GetMessage(), "");
  EXPECT_EQ(StoreResult(*grant), StatusCode::kOk);
}

TEST_F(LeaseTest, FullTableRejectsGrantsUntilSomeExpire) {
  const Member& member = nodes_[0]->GetContext().self;
  const auto request_grant = [&](size_t index) {
    const LeaseRequest request{
        {parameters_.cluster_id, member.incarnation, 0, configuration_.epoch},
        fmt::format("{:1024}", index),
        LeaseMode::kHolder,
        1,
        kMaxLeaseDuration};
    return client_.CallAndWait(member.address, request).status.GetCode();
  };
  size_t grant_count = 0;
  while (request_grant(grant_count) == StatusCode::kOk) {
    ASSERT_LT(++grant_count * kMaxKeyBytes, LeaseTable::kMaxSizeBytes);
  }
  EXPECT_EQ(request_grant(grant_count), StatusCode::kOverloaded);
  network_.RunFor(kMaxLeaseDuration);
  EXPECT_EQ(request_grant(grant_count), StatusCode::kOk);
}

}  // namespace
}  // namespace stripecache
