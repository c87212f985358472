// Nodes that continue their incarnations after a crash or a stop, and those that must not.

#include <gtest/gtest-spi.h>

#include "node/membership/membership_service.h"
#include "node/reload/memory_handover.h"
#include "protocol/exit_messages.h"
#include "protocol/lease_messages.h"
#include "simulation/populated_cluster_fixture.h"
#include "simulation/simulated_predecessor.h"

namespace stripecache {
namespace {

class ResumptionTest : public PopulatedClusterFixture {
 protected:
  void CrashNodes(size_t node_count) {
    while (predecessors.size() < node_count) {
      predecessors.push_back(GetNode(predecessors.size()).CrashWithRecords());
    }
  }
  void RestartNodes() {
    for (size_t index = 0; index < predecessors.size(); ++index) {
      cluster->RestartNode(GetNode(index), predecessors[index]);
    }
    predecessors.clear();
  }
  uint64_t GetResetCount() { return GetNetwork().GetCounter("controller.group_reset"); }

  // Adds 7 nodes in place of the 7 that have ended, and declares those dead.
  void ReplaceAllNodes() {
    DeclareDeadRequest request;
    for (size_t index = 0; index < 7; ++index) {
      request.node_ids.push_back(GetNode(index).id);
      cluster->AddNode();
    }
    GetNetwork().RunFor(5s);
    CallController(request);
  }
  // Returns whether `reader` gets any value.
  bool HasHit(SimulatedClient& reader) {
    const auto outcome = cluster->RunOperation<ReadOperation>(reader, "key-0", ReadOptions());
    return outcome.IsOk() && outcome->record.IsValue();
  }

  // Resets the group of the 7 crashed nodes, and deletes a key. They then restart with a
  // controller, while the new members are paused. Returns whether a client that knows only them
  // gets the value.
  bool HasStaleReadAfterReset(const std::optional<std::string>& old_state) {
    EXPECT_TRUE(WaitUntil([&] { return GetResetCount() == 1; }, 2min));
    WriteObject(0, "");
    GetController().Crash();
    for (size_t index = 7; index < 14; ++index) GetNode(index).process->Pause();
    if (old_state) cluster->GetStoredState() = *old_state;
    RestartNodes();
    cluster->RestartController(GetController());
    GetNetwork().RunFor(5min);
    return HasHit(cluster->AddClient());
  }

  std::vector<Predecessor> predecessors;

  static void FailRenewals(MemoryStateStore& store) {
    store.SetLeadership(Status(StatusCode::kUnavailable, "no reply"));
  }
  void InterruptRenewals(MemoryStateStore& store) {
    FailRenewals(store);
    GetNetwork().RunFor(30s);
    store.SetLeadership(true);
  }

  // Restarts the members while the leader's connections to 7 other running nodes are refused.
  bool HasHitBehindRejectingFirewall(const std::function<void(MemoryStateStore&)>& change_store) {
    StartCluster(7, 1);
    CrashNodes(7);
    while (cluster->GetNodes().size() < 14) cluster->AddNode();
    GetNetwork().RunFor(30s);
    change_store(*GetController().store);
    for (size_t index = 7; index < 14; ++index) {
      GetNode(index).process->Pause();
      GetNetwork().RejectLink(GetController().process->GetAddress(), GetNode(index).member.address,
                              ConnectionError::kRefused);
    }
    GetNetwork().RunFor(30s);
    RestartNodes();
    return HasHit(*client);
  }
};

using ResumptionKnownIssueTest = ResumptionTest;

// Crashes nodes in the middle of their callbacks.
class InterruptionTest : public ResumptionTest {
 protected:
  static constexpr size_t kMaxFaultyRestartCount = 200;

  struct Interruption : std::exception {
    explicit Interruption(SimulatedNode& interrupted_node) : node(&interrupted_node) {}
    SimulatedNode* node;
  };

  // Applies `install_fault` to the processes of each node, and restarts the node after an
  // Interruption. Returns their number. Finally reloads all nodes, which removes the faults.
  size_t RunWithFault(Duration duration, absl::FunctionRef<void(SimulatedNode&)> install_fault) {
    for (SimulatedNode& node : cluster->GetNodes()) install_fault(node);
    size_t crash_count = 0;
    for (const TimePoint end = GetNetwork().GetTime() + duration; GetNetwork().GetTime() < end;) {
      try {
        GetNetwork().RunFor(end - GetNetwork().GetTime());
      } catch (const Interruption& interruption) {
        SimulatedNode& node = *interruption.node;
        const IncarnationId incarnation = node.member.incarnation;
        cluster->RestartNode(node, node.node->HasCrashState()
                                       ? node.CrashWithRecords()
                                       : node.StopWithMemory(/*is_reload=*/false));
        new_incarnation_count += node.member.incarnation != incarnation;
        if (++crash_count < kMaxFaultyRestartCount) install_fault(node);
      }
    }
    for (SimulatedNode& node : cluster->GetNodes()) {
      cluster->RestartNode(node, node.StopWithMemory(/*is_reload=*/true));
    }
    return crash_count;
  }

  // Each process ends after `change_count` changes of its GroupTable, before the last is complete.
  size_t RunWithFaultyListener(Duration duration, int change_count) {
    return RunWithFault(duration, [=](SimulatedNode& node) {
      node.node->GetContext().groups.AddListener([&node, count = change_count](GroupIndex) mutable {
        if (--count == 0) throw Interruption(node);
      });
    });
  }

  // Each process ends when it counts `event`.
  size_t RunWithFaultAfterEvent(Duration duration, std::string_view event) {
    return RunWithFault(duration, [=](SimulatedNode& node) {
      node.process->SetCounterListener([&node, event](std::string_view name) {
        if (name == event) throw Interruption(node);
      });
    });
  }

  void ExpectNoLoss() {
    ExpectConvergence();
    EXPECT_EQ(new_incarnation_count, 0);
    EXPECT_EQ(CountUnreadableObjects(), 0);
    EXPECT_EQ(GetResetCount(), 0);
  }

  // Starts to move both groups from 7 nodes to 7 others.
  void StartReplacement() {
    controller_options.max_slot_count = 7;
    StartCluster(7, 2);
    WriteObject(0, "second");
    WriteObject(1, "");
    DrainRequest request;
    for (size_t index = 0; index < 7; ++index) {
      request.node_ids.push_back(GetNode(index).id);
      cluster->AddNode();
    }
    GetNetwork().RunFor(100ms);
    CallController(request);
  }

  size_t new_incarnation_count = 0;
};

TEST_F(InterruptionTest, CrashesOfAllNodesDuringMembershipChangesLoseNothing) {
  for (const int change_count : {1, 2, 3}) {
    SCOPED_TRACE(change_count);
    StartReplacement();
    EXPECT_GE(RunWithFaultyListener(20s, change_count), 7);
    ExpectNoLoss();
  }
}

TEST_F(InterruptionTest, CrashesWhileMembersJoinOrLeaveLoseNothing) {
  for (const char* event : {"membership.transfer_completed", "membership.records_discarded",
                            "membership.group_dropped"}) {
    SCOPED_TRACE(event);
    StartReplacement();
    EXPECT_GT(RunWithFaultAfterEvent(1min, event), 0);
    ExpectNoLoss();
  }
}

TEST_F(InterruptionTest, MemberThatHasStartedToDiscardItsRecordsDoesNotVoteAgain) {
  StartReplacement();
  const size_t crash_count = RunWithFault(20s, [](SimulatedNode& node) {
    for (const GroupIndex group : node.GetGroups().GetHeldGroups()) {
      EXPECT_FALSE(node.GetGroups().IsVoter(group) &&
                   node.GetStore().GetSummary(group).objects.object_count == 0);
    }
    node.node->GetContext().groups.AddListener([&node](GroupIndex group) {
      if (node.GetGroups().GetRole(group) < GroupRole::kJoining) throw Interruption(node);
    });
  });
  EXPECT_GT(crash_count, 0);
  ExpectNoLoss();
}

TEST_F(InterruptionTest, CrashOfAllNodesDuringALeaseRequestLosesNothing) {
  StartCluster(7, 1);
  constexpr size_t kKeyBytes = 1000;
  constexpr size_t kMinGrantBytes = kKeyBytes + 185;
  for (size_t index = 0; index < LeaseTable::kMaxSizeBytes / kMinGrantBytes; ++index) {
    const std::string key = fmt::format("{:-<{}}", index, kKeyBytes);
    for (SimulatedNode& node : cluster->GetNodes()) {
      const GroupTable& groups = node.GetGroups();
      const GroupHeader header{groups.GetParameters().cluster_id, node.member.incarnation, 0,
                               groups.GetEpoch(0)};
      SendNotice(client->process, node.member.address,
                 LeaseRequest{header, key, LeaseMode::kHolder, /*lease_id=*/1, kMaxLeaseDuration});
    }
  }
  EXPECT_GE(RunWithFaultAfterEvent(1s, "lease.table_full"), 7);
  ExpectNoLoss();
}

TEST_F(InterruptionTest, AcceptanceOfAResetOutlastsItsInterruption) {
  StartCluster(7, 1);
  for (size_t index = 0; index < 4; ++index) cluster->RestartNode(GetNode(index));
  std::set<std::string> started_ids;
  const size_t crash_count = RunWithFault(20s, [&](SimulatedNode& node) {
    const DurableState& state = node.node->GetMembership().GetConfigurations().GetDurableState();
    if (!started_ids.insert(node.id).second) {
      EXPECT_FALSE(node.GetGroups().IsVoter(0));
      EXPECT_NE(state.FindAcceptedReset(0), nullptr);
    }
    node.node->GetContext().groups.AddListener([&node, &state](GroupIndex group) {
      if (state.FindAcceptedReset(group) != nullptr) throw Interruption(node);
    });
  });
  EXPECT_EQ(crash_count, 3);
  ExpectConvergence();
  EXPECT_EQ(new_incarnation_count, 0);
  EXPECT_EQ(GetResetCount(), 1);
}

TEST_F(ResumptionTest, CrashOfMostOrAllNodesLosesNothing) {
  for (const auto& [node_count, crash_count] : {std::pair(7, 4), {7, 7}, {16, 10}, {24, 24}}) {
    for (const Duration outage : {0s, 50s}) {
      SCOPED_TRACE(fmt::format("{} of {} nodes, {} s", crash_count, node_count, ToSeconds(outage)));
      StartCluster(node_count);
      WriteObject(0, "second");
      WriteObject(1, "");
      CrashNodes(crash_count);
      if (outage > 0s) cluster->RestartController(GetController());
      GetNetwork().RunFor(outage);
      RestartNodes();
      ExpectConvergence();
      EXPECT_EQ(CountUnreadableObjects(), 0);
      EXPECT_EQ(GetResetCount(), 0);
    }
  }
}

TEST_F(ResumptionTest, RepeatedCrashesOfAllNodesNeedNoController) {
  StartCluster(7);
  GetController().Crash();
  for (size_t round = 0; round < 10; ++round) {
    CrashNodes(7);
    GetNetwork().RunFor(round * 2s);
    RestartNodes();
    WriteObject(round, round % 2 == 0 ? "second" : "");
  }
  client = &cluster->AddClient();
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(ResumptionTest, OneRunningMemberConfirmsTheOthersAfterALongOutage) {
  StartCluster(7);
  GetController().Crash();
  CrashNodes(6);
  GetNetwork().RunFor(50s);
  RestartNodes();
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(ResumptionTest, CrashesOfAllNodesThroughoutAGrowthLoseNothing) {
  StartCluster(7);
  for (int count = 0; count < 12; ++count) cluster->AddNode();
  GetNetwork().RunFor(1s);
  for (size_t round = 0; round < 200; ++round) {
    GetNetwork().RunFor(round % 20 * 10ms + 100ms);
    CrashNodes(19);
    RestartNodes();
  }
  ExpectConvergence();
  EXPECT_EQ(CountUnreadableObjects(), 0);
  EXPECT_EQ(GetResetCount(), 0);
}

TEST_F(ResumptionTest, CrashStateHasEverythingThatASnapshotHas) {
  StartCluster(7);
  for (int count = 0; count < 3; ++count) cluster->AddNode();
  const Node& node = *GetNode(0).node;
  for (int step = 0; step < 2000; ++step) {
    ASSERT_EQ(DecodeCrashState(EncodeCrashState(node))->snapshot,
              MemoryHandover::SplitSnapshot(node.EncodeSnapshot()).fields);
    GetNetwork().RunFor(2ms);
  }
}

TEST_F(ResumptionTest, TruncatedMembershipStateIsRejected) {
  StartCluster(7);
  const std::string crash_state = EncodeCrashState(*GetNode(0).node);
  for (size_t size = 0; size < crash_state.size(); size += 7) {
    EXPECT_EQ(DecodeCrashState(crash_state.substr(0, size)).GetStatus().GetCode(),
              StatusCode::kCorrupt);
  }
}

TEST_F(ResumptionTest, RecordsThatDifferFromTheirChecksumsEndTheIncarnation) {
  const std::vector<std::function<void(ObjectStore&)>> changes = {
      [](ObjectStore& store) { store.DropGroup(0); },
      [](ObjectStore& store) { store.DiscardRecords(0); },
      [](ObjectStore& store) { store.RaiseVersions(0, {.floor = {.counter = UINT64_MAX / 8}}); },
      [](ObjectStore& store) {
        store.GetGroups().FindGroup(0)->EraseEntry("key-3", *store.FindEntry(0, "key-3"));
      },
      [](ObjectStore& store) {
        const Version version = store.GetRecord(0, "key-3").version;
        CHECK(store.MergeRecord(0, "key-3", MakeEvictionRecord(version, RecordKind::kEvicted))
                  .IsOk());
      }};
  for (const auto& change_store : changes) {
    StartCluster(7, 1);
    SimulatedNode& node = GetNode(0);
    const IncarnationId incarnation = node.member.incarnation;
    const CrashSnapshot intact = *DecodeCrashState(EncodeCrashState(*node.node));
    change_store(node.GetStore());
    Predecessor predecessor = node.CrashWithRecords();
    predecessor.record_checksums = intact.record_checksums;
    cluster->RestartNode(node, predecessor);
    EXPECT_NE(node.member.incarnation, incarnation);
    EXPECT_EQ(node.node->GetStatistics().record_count, 0);
    ExpectConvergence();
    EXPECT_EQ(CountUnreadableObjects(), 0);
  }
}

TEST_F(ResumptionTest, CrashLoopMakesANodeUnstableAndReloadsDoNot) {
  StartCluster(20);
  for (int round = 0; round < 5; ++round) {
    CrashNodes(1);
    RestartNodes();
    cluster->RestartNode(GetNode(1), GetNode(1).StopWithMemory(/*is_reload=*/true));
    GetNetwork().RunFor(1s);
  }
  const auto diagnoses = GetController().controller->GetStatus().diagnoses;
  ASSERT_EQ(diagnoses.size(), 1);
  EXPECT_EQ(diagnoses[0].node_id, GetNode(0).id);
  EXPECT_EQ(diagnoses[0].problem, NodeProblem::kUnstable);
}

// Each restart is after the reset, and as early as that allows.
TEST_F(ResumptionTest, NodesThatWereDeclaredDeadFormNoSecondQuorum) {
  for (const bool has_crash : {false, true}) {
    SCOPED_TRACE(has_crash);
    StartCluster(7, 1);
    SimulatedClient& idle_client = cluster->AddClient();
    ASSERT_TRUE(HasHit(idle_client));
    for (SimulatedNode& node : cluster->GetNodes()) {
      predecessors.push_back(has_crash ? node.CrashWithRecords()
                                       : node.StopWithMemory(/*is_reload=*/true));
    }
    ReplaceAllNodes();
    ASSERT_TRUE(WaitUntil([&] { return GetResetCount() == 1; }, 2min));
    GetNetwork().RunFor(1s);
    WriteObject(0, "");
    GetController().Crash();
    RestartNodes();
    EXPECT_FALSE(HasHit(idle_client));
    // Another process does not make the outage any shorter.
    CrashNodes(7);
    RestartNodes();
    EXPECT_FALSE(HasHit(idle_client));

    cluster->RestartController(GetController());
    ExpectConvergence();
    EXPECT_FALSE(HasHit(idle_client));
  }
}

TEST_F(ResumptionTest, ControllerWithAStoreFromBeforeTheResetConfirmsNoDeclaredNode) {
  StartCluster(7, 1);
  SimulatedClient& idle_client = cluster->AddClient(/*timeout=*/1s);
  ASSERT_TRUE(HasHit(idle_client));
  GetNetwork().RunFor(15s);
  const std::string old_state = cluster->GetStoredState();
  CrashNodes(7);
  ReplaceAllNodes();
  ASSERT_TRUE(WaitUntil([&] { return GetResetCount() == 1; }, 2min));
  GetNetwork().RunFor(1s);
  WriteObject(0, "");
  GetController().Crash();
  RestartNodes();
  // The nodes of the new generation reach the controller last.
  for (size_t index = 7; index < 14; ++index) GetNode(index).process->Pause();
  cluster->GetStoredState() = old_state;
  cluster->RestartController(GetController());
  for (int count = 0; count < 2; ++count) EXPECT_FALSE(HasHit(idle_client));
  for (size_t index = 7; index < 14; ++index) GetNode(index).process->Resume();
  for (int count = 0; count < 10; ++count) EXPECT_FALSE(HasHit(idle_client));
}

TEST_F(ResumptionTest, ResetOnDeclarationsOutlastsAnImmediateCrashOfTheController) {
  controller_options.failure_detection.dead_timeout = 20s;  // Dead nodes delay no confirmation.
  StartCluster(7, 1);
  CrashNodes(7);
  ReplaceAllNodes();
  GetNetwork().RunFor(18s);
  // The next periodic save of the groups is then after the reset.
  CallController(DrainRequest{{GetNode(7).id}, /*is_cancellation=*/true});
  EXPECT_FALSE(HasStaleReadAfterReset(std::nullopt));
}

TEST_F(ResumptionTest, OldStoreConfirmsNoNodeWhileEnoughForAResetAreSilent) {
  StartCluster(7, 1);
  CrashNodes(7);
  ReplaceAllNodes();
  EXPECT_FALSE(HasStaleReadAfterReset(std::string(cluster->GetStoredState())));
}

// See journal/bugs/old-store-confirms-declared-nodes.md.
TEST_F(ResumptionKnownIssueTest, StoreFromBeforeTheNewMembersExistedCausesNoStaleRead) {
  StartCluster(7, 1);
  const std::string old_state = cluster->GetStoredState();
  CrashNodes(7);
  ReplaceAllNodes();
  const bool is_stale = HasStaleReadAfterReset(old_state);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_stale), "is_stale");
}

// The controller has the same inputs as in NodesThatDrainedAfterSigtermDelayNoConfirmation.
TEST_F(ResumptionKnownIssueTest, StoreFromBeforeTheRestartOfDrainedNodesCausesNoStaleRead) {
  StartCluster(7, 1);
  while (cluster->GetNodes().size() < 14) cluster->AddNode();
  ExpectConvergence();
  DeclareDeadRequest request;
  for (size_t index = 7; index < 14; ++index) {
    bool is_drained = false;
    GetNode(index).node->GetMembership().StartDrain(
        [&](const Status& status) { is_drained = status.IsOk(); }, 5min);
    ASSERT_TRUE(WaitUntil([&] { return is_drained; }, 5min));
    GetNode(index).Crash();
    request.node_ids.push_back(GetNode(index - 7).id);
  }
  GetNetwork().RunFor(30s);
  const std::string old_state = cluster->GetStoredState();
  CrashNodes(7);
  for (size_t index = 7; index < 14; ++index) cluster->RestartNode(GetNode(index));
  GetNetwork().RunFor(5s);
  CallController(request);
  const bool is_stale = HasStaleReadAfterReset(old_state);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_stale), "is_stale");
}

// See journal/bugs/resumption-after-declaration.md.
TEST_F(ResumptionKnownIssueTest, NodesServeAfterALongOutageWithoutAController) {
  StartCluster(7, 1);
  GetController().Crash();
  CrashNodes(7);
  GetNetwork().RunFor(30s);
  RestartNodes();
  GetNetwork().RunFor(1min);
  const bool has_hit = HasHit(*client);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_hit), "has_hit");
}

TEST_F(ResumptionTest, SilentNodesThatCannotHaveAResetDelayNoConfirmation) {
  for (const bool is_drained : {false, true}) {
    SCOPED_TRACE(is_drained);
    controller_options.max_slot_count = 7;
    StartCluster(7, 1);
    DrainRequest request;
    for (size_t index = 7; index < 14; ++index) request.node_ids.push_back(cluster->AddNode().id);
    GetNetwork().RunFor(1s);
    if (is_drained) CallController(request);
    for (size_t index = 7; index < 14; ++index) GetNode(index).process->Pause();
    GetNetwork().RunFor(15s);
    CrashNodes(7);
    // Otherwise the leader has heard from those nodes, and has led ever since.
    if (is_drained) cluster->RestartController(GetController());
    GetNetwork().RunFor(30s);
    RestartNodes();
    EXPECT_TRUE(HasHit(*client));
  }
}

TEST_F(ResumptionTest, LeaderThatHasLostItsStoreConfirmsNoNodeWhileEnoughForAResetAreSilent) {
  StartCluster(7, 1);
  CrashNodes(7);
  while (cluster->GetNodes().size() < 14) cluster->AddNode();
  GetNetwork().RunFor(30s);
  for (size_t index = 7; index < 14; ++index) GetNode(index).process->Pause();
  GetController().store->SetLeadership(Status(StatusCode::kUnavailable, "no reply"));
  GetNetwork().RunFor(5s);
  RestartNodes();
  EXPECT_FALSE(HasHit(*client));
}

// Another controller may have reset the group on the silent nodes.
TEST_F(ResumptionTest, LeaderThatMayHaveHadARivalConfirmsNoNodeWhileEnoughForAResetAreSilent) {
  const std::map<std::string, std::function<void(MemoryStateStore&)>> faults = {
      {"no election", [](MemoryStateStore& store) { store.DisableElection(); }},
      {"unanswered renewal", [](MemoryStateStore& store) { store.SetLeadershipDelay(1h); }},
      {"gap between renewals", [this](MemoryStateStore& store) { InterruptRenewals(store); }}};
  for (const auto& [name, apply_fault] : faults) {
    SCOPED_TRACE(name);
    StartCluster(7, 1);
    CrashNodes(7);
    while (cluster->GetNodes().size() < 14) cluster->AddNode();
    GetNetwork().RunFor(30s);
    for (size_t index = 7; index < 14; ++index) GetNode(index).process->Pause();
    apply_fault(*GetController().store);
    GetNetwork().RunFor(5s);
    RestartNodes();
    EXPECT_FALSE(HasHit(*client));
  }
}

TEST_F(ResumptionTest, SlowLeaderDoesNotCountOldReportsAsAnswers) {
  StartCluster(7, 1);
  CrashNodes(7);
  while (cluster->GetNodes().size() < 14) cluster->AddNode();
  GetNetwork().RunFor(30s);
  GetController().store->DisableElection();
  for (size_t index = 7; index < 14; ++index) GetNode(index).process->Pause();
  GetNetwork().RunFor(10ms);
  SimulatedProcess& controller = *GetController().process;
  controller.Pause();
  GetNetwork().RunFor(30s);
  RestartNodes();
  for (int count = 0; count < 30; ++count) {
    controller.Pause();
    GetNetwork().RunFor(500ms);
    controller.Resume();
    GetNetwork().RunFor(10ms);
  }
  EXPECT_FALSE(HasHit(*client));
}

TEST_F(ResumptionTest, FormerLeaderBehindARejectingFirewallConfirmsNoNode) {
  EXPECT_FALSE(HasHitBehindRejectingFirewall(FailRenewals));
}

TEST_F(ResumptionTest, FormerLeaderWithAStateFileConfirmsNoNode) {
  EXPECT_FALSE(HasHitBehindRejectingFirewall(&MemoryStateStore::DisableElection));
  cluster->RestartController(GetController());
  GetController().store->DisableElection();
  EXPECT_FALSE(HasHit(*client));
  // The other 6 are too few for a reset.
  CallController(DeclareDeadRequest{{GetNode(7).id}});
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(ResumptionTest, FormerLeaderCountsReplacementsWhoseIdsTheMembersTakeBack) {
  for (const bool has_controller_restart : {false, true}) {
    SCOPED_TRACE(has_controller_restart);
    EXPECT_FALSE(HasHitBehindRejectingFirewall([this](MemoryStateStore& store) {
      store.DisableElection();
      for (size_t index = 7; index < 14; ++index) {
        GetNode(index).id = GetNode(index - 7).id;
        cluster->RestartNode(GetNode(index));
      }
      GetNetwork().RunFor(5s);
    }));
    if (has_controller_restart) cluster->RestartController(GetController());
    GetController().store->DisableElection();
    EXPECT_FALSE(HasHit(*client));
    const auto node_ids = GetController().controller->GetStatus().node_ids_blocking_confirmation;
    EXPECT_EQ(node_ids.size(), 7);
    CallController(DeclareDeadRequest{node_ids});
    EXPECT_EQ(CountUnreadableObjects(), 0);
    EXPECT_TRUE(GetController().controller->GetStatus().node_ids_blocking_confirmation.empty());
  }
}

TEST_F(ResumptionTest, FormerLeaderCountsAReplacementWhoseMemberReturnsWithoutMemory) {
  EXPECT_FALSE(HasHitBehindRejectingFirewall([this](MemoryStateStore& store) {
    store.DisableElection();
    for (size_t index = 7; index < 14; ++index) {
      GetNode(index).id = GetNode(index - 7).id;
      cluster->RestartNode(GetNode(index));
    }
    predecessors[0] = {};
    GetNetwork().RunFor(5s);
  }));
  const auto node_ids = GetController().controller->GetStatus().node_ids_blocking_confirmation;
  ASSERT_EQ(node_ids.size(), 7);
  CallController(DeclareDeadRequest{node_ids});
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(ResumptionTest, NodesThatDrainedAfterSigtermDelayNoConfirmation) {
  for (const bool has_controller_restart : {false, true}) {
    SCOPED_TRACE(has_controller_restart);
    StartCluster(20, 1);
    for (size_t index = 13; index < 20; ++index) {
      bool is_drained = false;
      GetNode(index).node->GetMembership().StartDrain(
          [&](const Status& status) { is_drained = status.IsOk(); }, 5min);
      ASSERT_TRUE(WaitUntil([&] { return is_drained; }, 5min));
      GetNode(index).Crash();
    }
    CrashNodes(13);
    GetNetwork().RunFor(30s);
    if (has_controller_restart) cluster->RestartController(GetController());
    GetController().store->DisableElection();
    RestartNodes();
    EXPECT_TRUE(HasHit(*client));
  }
}

TEST_F(ResumptionTest, RemovalTimeoutOfDeadNodesConfirmsNoNode) {
  controller_options.failure_detection.removal_timeout = 1min;
  EXPECT_FALSE(HasHitBehindRejectingFirewall(FailRenewals));
  GetNetwork().RunFor(3min);
  EXPECT_FALSE(HasHit(*client));
}

TEST_F(ResumptionTest, DeadNodesDelayNoConfirmationOnceTheStoreHasReturned) {
  EXPECT_TRUE(HasHitBehindRejectingFirewall([this](auto& store) { InterruptRenewals(store); }));
}

// The store may have a rival's reset.
TEST_F(ResumptionTest, ReelectedLeaderConfirmsNoNodeUntilItHasSavedItsState) {
  EXPECT_FALSE(HasHitBehindRejectingFirewall([this](MemoryStateStore& store) {
    InterruptRenewals(store);
    store.SetSaveStatus({StatusCode::kUnavailable, "no reply"});
  }));
}

// See journal/bugs/former-leader-confirms-declared-nodes.md.
TEST_F(ResumptionKnownIssueTest, NodesServeWithoutAnElectionWhileEnoughForAResetAreDead) {
  StartCluster(16, 1);
  GetController().store->DisableElection();
  CrashNodes(16);
  GetNetwork().RunFor(30s);
  predecessors.resize(9);
  RestartNodes();
  GetNetwork().RunFor(1min);
  const bool is_available =
      cluster->RunOperation<ReadOperation>(*client, "key-0", ReadOptions()).IsOk();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_available), "is_available");
}

// See journal/bugs/old-store-confirms-declared-nodes.md.
TEST_F(ResumptionKnownIssueTest, StoreFromBeforeAResetAllowsNoSecondResetOnEmptyNodes) {
  StartCluster(7, 1);
  CrashNodes(7);
  ReplaceAllNodes();
  predecessors.assign(7, {});
  EXPECT_FALSE(HasStaleReadAfterReset(std::string(cluster->GetStoredState())));
  const uint64_t reset_count = GetResetCount();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reset_count, 1), "reset_count");
}

// The paused nodes may have formed a new generation under another leader.
TEST_F(ResumptionTest, HeartbeatsQueuedDuringAPauseConfirmNoNode) {
  StartCluster(7, 1);
  CrashNodes(7);
  while (cluster->GetNodes().size() < 14) cluster->AddNode();
  GetNetwork().RunFor(30s);
  GetController().store->DisableElection();
  GetController().process->Pause();
  GetNetwork().RunFor(1500ms);
  for (size_t index = 7; index < 14; ++index) GetNode(index).process->Pause();
  GetNetwork().RunFor(30s);
  RestartNodes();
  GetController().process->Resume();
  GetNetwork().RunFor(1400ms);
  GetNetwork().SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.extra_delay = message.is_reply ? 2400ms : 0ms};
  });
  GetNetwork().RunFor(1s);
  GetNetwork().SetMessageFilter(nullptr);
  EXPECT_FALSE(HasHit(*client));
}

TEST_F(ResumptionTest, DeclaredMembersThatReturnDuringAPollKeepEveryObject) {
  for (Duration delay = 0s; delay < 1s; delay += 100ms) {
    SCOPED_TRACE(ToSeconds(delay));
    StartCluster(16, 1);
    CrashNodes(10);
    DeclareDeadRequest request;
    for (size_t index = 0; index < 10; ++index) request.node_ids.push_back(GetNode(index).id);
    CallController(request);
    GetNetwork().RunFor(1s + delay);
    RestartNodes();
    ExpectConvergence();
    EXPECT_EQ(GetResetCount(), 0);
    EXPECT_EQ(CountUnreadableObjects(), 0);
  }
}

TEST_F(ResumptionTest, NodesThatReturnSoonAfterTheirDeclarationKeepEveryObject) {
  StartCluster(7, 1);
  CrashNodes(7);
  ReplaceAllNodes();
  GetNetwork().RunFor(15s);
  RestartNodes();
  GetNetwork().RunFor(1min);
  ExpectConvergence();
  EXPECT_EQ(CountUnreadableObjects(), 0);
  EXPECT_EQ(GetResetCount(), 0);
}

TEST_F(ResumptionTest, NodesVoteAfterALongOutageOnceAControllerAnswers) {
  StartCluster(7);
  CrashNodes(7);
  GetController().process->Pause();
  GetNetwork().RunFor(10min);
  RestartNodes();
  EXPECT_FALSE(HasHit(*client));
  EXPECT_FALSE(GetNode(0).node->GetMembership().HasGroupStates());
  // `status` and the check before an exit count these votes.
  EXPECT_TRUE(GetNode(0).node->GetStatistics().groups.empty());
  const GetExitStateRequest request{.lists_votes = true};
  const auto response =
      GetNetwork().AddProcess(Role::kNode).CallAndWait(GetNode(0).member.address, request);
  EXPECT_TRUE(response.reply.votes && response.reply.votes->empty());
  GetController().process->Resume();
  EXPECT_EQ(CountUnreadableObjects(), 0);
  EXPECT_TRUE(WaitUntil([&] { return GetNode(0).node->GetMembership().HasGroupStates(); }, 5s));
}

}  // namespace
}  // namespace stripecache
