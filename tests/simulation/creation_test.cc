// Creations of one key that race with each other, and with sets.
#include <gtest/gtest-spi.h>

#include "client/lease/create_operation.h"
#include "simulation/random_client.h"
#include "simulation/scripted_test_fixture.h"

namespace stripecache {
namespace {

class CreationTest : public ScriptedTestFixture {
 protected:
  struct Creation {
    SimulatedClient& client;
    CreateOperation operation;
    std::string outcome;  // "created", "exists" or the name of the error. Empty while it runs.

    Creation(SimulatedClient& creator, const char* value)
        : client(creator), operation(client.GetContext(), {kKey, Segments(1, AsBytes(value))}) {
      operation.Start([this](const Result<bool>& is_created) {
        outcome = is_created.IsOk() ? (*is_created ? "created" : "exists")
                                    : GetStatusCodeName(is_created.GetCode());
      });
    }
  };

  void StartWithoutValue(Duration fence_delay = MaintenanceOptions().fence_delay) {
    options.node.maintenance.fence_delay = fence_delay;
    StartCluster();
    ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  }

  Creation& StartCreation(const char* value) { return creations_.emplace_back(AddClient(), value); }
  std::string FinishCreation(Creation& creation) {
    WaitUntil([&] { return !creation.outcome.empty(); });
    return creation.outcome;
  }
  std::string CreateValue(const char* value) { return FinishCreation(StartCreation(value)); }

  // Pauses the creator once `receivers`, or all members, have a Request of it in the network.
  template <typename Request>
  Creation& PauseCreationAt(const char* value, const std::vector<SimulatedNode*>& receivers = {}) {
    AddRule<Request>(kHold, receivers);
    Creation& creation = StartCreation(value);
    PauseAfterHeldMessages(creation.client);
    return creation;
  }
  void PauseAfterHeldMessages(SimulatedClient& writer) {
    WaitUntil([&] { return held_count > 0; });
    GetNetwork().RunFor(5ms);
    writer.process.Pause();
    ClearRules();
  }
  void ResumeClient(SimulatedClient& writer) {
    writer.process.Resume();
    ReleaseMessages();
  }

  static constexpr Duration kLongFenceDelay = 10min;

 private:
  std::list<Creation> creations_;
};

TEST_F(CreationTest, OneOfManyCreatorsSucceedsWithoutWaitingForATimeout) {
  StartWithoutValue();
  std::vector<Creation*> creations(20);
  for (Creation*& creation : creations) creation = &StartCreation("first");
  GetNetwork().RunFor(1s);
  EXPECT_EQ(std::ranges::count(creations, "created", &Creation::outcome), 1);
  EXPECT_EQ(std::ranges::count(creations, "exists", &Creation::outcome), 19);
}

TEST_F(CreationTest, SuccessorWaitsForAPendingCommit) {
  StartWithoutValue(kLongFenceDelay);
  Creation& first = PauseCreationAt<CommitRequest>("first");
  Creation& second = StartCreation("second");
  GetNetwork().RunFor(2 * kLeaseDuration);
  ResumeClient(first.client);
  EXPECT_EQ(FinishCreation(first), "created");
  EXPECT_EQ(FinishCreation(second), "exists");
  EXPECT_EQ(GetValue(), "first");
}

TEST_F(CreationTest, SuccessorWaitsForACommitThatItsReadMisses) {
  StartWithoutValue(kLongFenceDelay);
  Creation& first = PauseCreationAt<CommitRequest>("first", {members[1], members[2]});
  AddRule<ReadRequest>(kDrop, {members[0]});
  AddRule<InstallRecordsRequest>(kDrop);
  EXPECT_EQ(CreateValue("second"), "refused");
  ResumeClient(first.client);
  EXPECT_EQ(FinishCreation(first), "created");
  EXPECT_EQ(GetValue(), "first");
}

TEST_F(CreationTest, NewMemberKnowsThePendingCommitAfterItsRestart) {
  StartWithoutValue(kLongFenceDelay);
  AddRule<ReserveRequest>(kDrop, {members[2]});
  Creation& first = PauseCreationAt<CommitRequest>("first");
  DrainMember(members[0]);
  SimulatedNode& new_member = *FindNewMembers().at(0);
  cluster->RestartNode(new_member, new_member.CrashWithRecords());
  AddRule<LeaseRequest>(kDrop, {members[1]});
  Creation& second = StartCreation("second");
  GetNetwork().RunFor(2 * kLeaseDuration);
  EXPECT_GT(GetNetwork().GetCounter("create.undecided_write"), 0);
  ResumeClient(first.client);
  EXPECT_EQ(FinishCreation(first), "created");
  EXPECT_EQ(FinishCreation(second), "exists");
}

TEST_F(CreationTest, FencedCreatorDoesNotSucceedAfterItsSuccessor) {
  StartWithoutValue();
  Creation& first = PauseCreationAt<CommitRequest>("first");
  const TimePoint start_time = GetNetwork().GetTime();
  EXPECT_EQ(CreateValue("second"), "created");
  EXPECT_LT(GetNetwork().GetTime() - start_time, 25s);
  ResumeClient(first.client);
  EXPECT_EQ(first.outcome, "outcome_unknown");  // It does not wait for its timeout.
  EXPECT_EQ(GetValue(), "second");
}

TEST_F(CreationTest, FencedCreatorDoesNotSucceedAfterAnOverwriteOfItsSuccessor) {
  StartWithoutValue();
  Creation& first = PauseCreationAt<CommitRequest>("first");
  EXPECT_EQ(CreateValue("second"), "created");
  EXPECT_EQ(SetValue("third"), StatusCode::kOk);
  ResumeClient(first.client);
  EXPECT_EQ(FinishCreation(first), "outcome_unknown");
}

TEST_F(CreationTest, CreatorThatPausesDuringItsUploadFindsTheValueOfItsSuccessor) {
  StartWithoutValue(kLongFenceDelay);
  Creation& first = PauseCreationAt<UploadRequest>("first", {members[0]});
  EXPECT_EQ(CreateValue("second"), "created");
  ResumeClient(first.client);
  EXPECT_EQ(FinishCreation(first), "exists");
  EXPECT_EQ(GetValue(), "second");
}

TEST_F(CreationTest, DeleteEndsTheWaitForAPendingCommit) {
  StartWithoutValue(kLongFenceDelay);
  PauseCreationAt<CommitRequest>("first");
  EXPECT_EQ(CreateValue("second"), "refused");
  EXPECT_EQ(DeleteKey(), StatusCode::kOk);
  EXPECT_EQ(CreateValue("third"), "created");
}

TEST_F(CreationTest, CancellationAtAnyStepDelaysNoSuccessor) {
  StartWithoutValue(kLongFenceDelay);
  // As on a connection, a release does not overtake an earlier request.
  GetNetwork().GetOptions().max_delay = GetNetwork().GetOptions().min_delay;
  for (Duration delay = 0s; delay < 3ms; delay += 25us) {
    Creation& first = StartCreation("first");
    GetNetwork().RunFor(delay);
    if (first.outcome.empty()) first.operation.Abort({StatusCode::kInterrupted, "cancelled"});
    FinishCreation(first);
    const bool has_sent_commit = first.operation.GetCommittedRecord() != nullptr;
    GetNetwork().RunFor(5ms);
    Creation& second = StartCreation("second");
    GetNetwork().RunFor(1s);
    ASSERT_EQ(second.outcome, has_sent_commit ? "exists" : "created") << ToSeconds(delay);
    ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  }
}

TEST_F(CreationTest, ValueWhoseHoldersSendNoChunksExists) {
  StartCluster();
  for (SimulatedNode* node : {members[0], members[1]}) {
    for (const ChunkInfo& chunk : node->GetStore().GetChunkStore().GetChunks(0, kKey))
      node->GetStore().GetChunkStore().FreeChunk(0, kKey, chunk.id);
  }
  EXPECT_EQ(CreateValue("second"), "exists");
}

TEST_F(CreationTest, SetThatUploadsAfterACreationReplacesIt) {
  StartWithoutValue(kLongFenceDelay);
  AddRule<UploadRequest>(kHold);
  WriteOperation& write = StartWrite("set");
  WaitUntil([&] { return held_count == 3; });
  ClearRules();
  EXPECT_EQ(CreateValue("created"), "created");
  ReleaseMessages();
  EXPECT_EQ(FinishWrite(write), StatusCode::kOk);
  EXPECT_EQ(GetValue(), "set");
}

TEST_F(CreationTest, SetThatUploadsDuringACreationPrecedesIt) {
  StartWithoutValue(kLongFenceDelay);
  const Address setter = client->process.GetAddress();
  AddRule<UploadRequest>(kHold);
  WriteOperation& write = StartWrite("set");
  WaitUntil([&] { return held_count == 3; });
  Creation& creation = StartCreation("created");
  WaitUntil([&] { return held_count == 6; });
  creation.client.process.Pause();
  ClearRules();
  AddRule(kHold, [setter](const SentMessage& message) {
    return message.IsRequest<CommitRequest>() && message.source == setter;
  });
  GetNetwork().ReleaseHeldMessages();
  WaitUntil([&] { return held_count == 9; });
  creation.client.process.Resume();
  GetNetwork().RunFor(100ms);
  ReleaseMessages();
  EXPECT_EQ(FinishWrite(write), StatusCode::kOk);
  EXPECT_EQ(FinishCreation(creation), "exists");
}

TEST_F(CreationTest, CreationWaitsForASetThatHasUploaded) {
  StartWithoutValue(kLongFenceDelay);
  AddRule<CommitRequest>(kHold);
  WriteOperation& write = StartWrite("set");
  PauseAfterHeldMessages(*client);
  Creation& creation = StartCreation("created");
  GetNetwork().RunFor(1s);
  ResumeClient(*client);
  EXPECT_EQ(FinishWrite(write), StatusCode::kOk);
  EXPECT_EQ(FinishCreation(creation), "exists");
}

TEST_F(CreationTest, FencedSetDoesNotSucceedAfterACreation) {
  StartWithoutValue();
  AddRule<CommitRequest>(kHold);
  WriteOperation& write = StartWrite("set");
  PauseAfterHeldMessages(*client);
  EXPECT_EQ(CreateValue("created"), "created");
  ResumeClient(*client);
  EXPECT_EQ(FinishWrite(write), StatusCode::kOutcomeUnknown);
}

using CreationKnownIssueTest = CreationTest;

TEST_F(CreationKnownIssueTest, DelayedSetSucceedsAfterADeleteAndACreation) {
  StartWithoutValue(kLongFenceDelay);
  AddRule<CommitRequest>(kHold);
  WriteOperation& write = StartWrite("set");
  PauseAfterHeldMessages(*client);
  ASSERT_TRUE(cluster->RunOperation<WriteOperation>(AddClient(), Write{.key = kKey}).IsOk());
  ASSERT_EQ(CreateValue("created"), "created");
  ResumeClient(*client);
  // The set could precede the delete, but the members know only that it precedes a creation.
  const StatusCode code = FinishWrite(write);
  EXPECT_EQ(GetValue(), "created");
  EXPECT_TRUE(code == StatusCode::kOk || code == StatusCode::kOutcomeUnknown);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, StatusCode::kOk), "code");
}

// The keys of the simulator's scenarios are rarely absent. The fixture checks the history.
class ContendedCreationTest : public ScriptedTestFixture,
                              public testing::WithParamInterface<int> {};

TEST_P(ContendedCreationTest, NoCreationReplacesAValue) {
  const Scenario scenario{.round_duration = 1h,
                          .has_unlimited_faults = true,
                          .key_count = 1,
                          .max_value_bytes = 100,
                          .max_call_interval = 300ms,
                          .set_probability = 0.8,
                          .delete_probability = 0.3,
                          .lease_probability = 0.7,
                          .abandon_probability = 0.02};
  options.seed = GetParam();
  StartCluster(/*slot_count=*/3 + GetParam() % 3);
  SimulatedNetwork& network = GetNetwork();
  // A writer's commit is often late, by less or by more than the lease and the fence.
  for (const Duration delay : {Duration(200ms), Duration(11s), Duration(20s)}) {
    AddRule({.extra_delay = delay}, [delay](const SentMessage& message) {
      if (!message.IsRequest<CommitRequest>()) return false;
      const Version version = Deserialize<CommitRequest>(message.body)->record.version;
      return version.counter % 97 < (delay < 1s ? 20 : delay < 15s ? 22 : 23);
    });
  }
  int filler_count = 0;
  std::list<RandomClient> callers;
  for (int index = 0; index < 4; ++index) {
    callers.emplace_back(scenario, *cluster, *checker, AddClient(), /*is_read_only=*/false)
        .StartCalls(/*has_writes=*/true, filler_count);
  }
  for (int round = 0; round < 20; ++round) {
    if (round % 10 == 5) CallController(DrainRequest{{members[round / 10]->id}});
    SimulatedProcess& paused = network.DrawElement(cluster->GetClients()).process;
    const Address isolated = network.DrawElement(cluster->GetNodes()).member.address;
    if (round % 4 == 3) network.IsolateAddress(isolated);
    paused.Pause();
    network.RunFor(network.DrawDuration(0s, 2 * kLeaseDuration));
    paused.Resume();
    network.HealAddress(isolated);
    network.RunFor(1s);
  }
  for (RandomClient& caller : callers) caller.StopCalls();
  WaitUntil([&] { return std::ranges::all_of(callers, &RandomClient::IsIdle); });
  EXPECT_GT(network.GetCounter("create.saved"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ContendedCreationTest, testing::Range(1, 7));

}  // namespace
}  // namespace stripecache
