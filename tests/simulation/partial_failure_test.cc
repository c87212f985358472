// Nodes that keep answering the controller, but are useless, slow or unstable.

#include <gmock/gmock.h>

#include <set>

#include "protocol/membership_messages.h"
#include "simulation/populated_cluster_fixture.h"

namespace stripecache {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

class PartialFailureTest : public PopulatedClusterFixture {
 protected:
  std::map<std::string, NodeProblem> GetProblems() {
    std::map<std::string, NodeProblem> problems;
    for (const auto& [node_id, problem] : GetController().controller->GetStatus().diagnoses) {
      problems[node_id] = problem;
    }
    return problems;
  }
  void ExpectProblemOfFirstNode(NodeProblem problem) {
    EXPECT_THAT(GetProblems(), ElementsAre(Pair(GetNode(0).id, problem)));
  }
  uint64_t GetChangeCount() { return GetNetwork().GetCounter("controller.change_proposed"); }

  // Only the controller and the first `count` nodes can then send requests to those nodes.
  void DropRequestsToFirstNodes(size_t count) {
    std::set<Address> addresses;
    for (size_t index = 0; index < count; ++index) addresses.insert(GetNode(index).member.address);
    GetNetwork().SetMessageFilter([addresses, this](const SentMessage& message) {
      return MessageFault{.is_dropped = !message.is_reply &&
                                        addresses.contains(message.destination) &&
                                        !addresses.contains(message.source) &&
                                        message.source != GetController().process->GetAddress()};
    });
  }

  // Pauses the first node for nine tenths of each `period`.
  void PauseRepeatedly(Duration period, Duration duration) {
    for (Duration elapsed{0}; elapsed + period <= duration; elapsed += period) {
      GetNode(0).process->Pause();
      GetNetwork().RunFor(period * 9 / 10);
      GetNode(0).process->Resume();
      GetNetwork().RunFor(period / 10);
    }
  }

  void RestartRepeatedly(Duration period, Duration duration) {
    for (Duration elapsed{0}; elapsed + period <= duration; elapsed += period) {
      cluster->RestartNode(GetNode(0));
      GetNetwork().RunFor(period);
    }
  }

  void ExpectRecovery() {
    EXPECT_TRUE(WaitUntil([&] { return GetNodeStatus(0).slot_count > 0; }, 1min));
    GetNetwork().RunFor(15s);
    ExpectConvergence();
    EXPECT_THAT(GetProblems(), IsEmpty());
    EXPECT_EQ(CountUnreadableObjects(), 0);
  }
};

TEST_F(PartialFailureTest, PingThatReachesAnotherNodeFails) {
  StartCluster(7);
  SimulatedProcess& sender = GetNetwork().AddProcess();
  const auto ping_first_address = [&](size_t receiver_index) {
    const PingRequest request{GetNode(receiver_index).member.incarnation};
    return sender.CallAndWait(GetNode(0).member.address, request).status.GetCode();
  };
  EXPECT_EQ(ping_first_address(0), StatusCode::kOk);
  EXPECT_EQ(ping_first_address(1), StatusCode::kNotMember);
}

TEST_F(PartialFailureTest, NodeThatOnlyTheControllerReachesIsReplacedAndBlocksNoDrain) {
  StartCluster(20);
  DropRequestsToFirstNodes(1);
  CallController(DrainRequest{{GetNode(5).id}});
  GetNetwork().RunFor(15s);
  ExpectProblemOfFirstNode(NodeProblem::kUnreachableByPeers);
  GetNetwork().RunFor(45s);
  EXPECT_TRUE(GetNodeStatus(0).IsDrained());
  EXPECT_TRUE(GetNodeStatus(5).IsDrained());
  GetNetwork().SetMessageFilter(nullptr);
  ExpectRecovery();
}

TEST_F(PartialFailureTest, NodeThatReachesNoPeerKeepsItsSlotsAndBlocksNoDrain) {
  StartCluster(17);
  const Address controller = GetController().process->GetAddress();
  GetNetwork().SetMessageFilter([&](const SentMessage& message) {
    return MessageFault{.is_dropped = !message.is_reply &&
                                      message.source == GetNode(0).member.address &&
                                      message.destination != controller};
  });
  const auto slot_count = GetNodeStatus(0).slot_count;
  CallController(DrainRequest{{GetNode(5).id}});
  GetNetwork().RunFor(90s);
  ExpectProblemOfFirstNode(NodeProblem::kUnreachableByPeers);
  EXPECT_EQ(GetNodeStatus(0).slot_count, slot_count);
  EXPECT_EQ(GetNodeStatus(0).chunk_source_count, 0);
  EXPECT_EQ(GetController().controller->GetStatus().changing_group_count, 0);
  EXPECT_TRUE(GetNodeStatus(5).IsDrained());
  GetNetwork().SetMessageFilter(nullptr);
  ExpectRecovery();
}

TEST_F(PartialFailureTest, ReplacementOfMoreThanMNodesLosesNothing) {
  StartCluster(24);
  DropRequestsToFirstNodes(6);
  GetNetwork().RunFor(1min);
  for (size_t index = 0; index < 24; ++index) {
    EXPECT_EQ(GetNodeStatus(index).slot_count == 0, index < 6) << index;
  }
  GetNetwork().RunFor(2min);
  GetNetwork().SetMessageFilter(nullptr);
  ExpectRecovery();
}

TEST_F(PartialFailureTest, NodeThatIsMostlyPausedIsNamedAndReplaced) {
  for (const Duration period : {300ms, 1000ms, 3000ms, 7000ms}) {
    SCOPED_TRACE(ToSeconds(period));
    StartCluster(20);
    PauseRepeatedly(period, 15s);
    ExpectProblemOfFirstNode(NodeProblem::kSlow);
    PauseRepeatedly(period, 45s);
    EXPECT_EQ(GetNodeStatus(0).slot_count, 0);
    ExpectRecovery();
  }
}

TEST_F(PartialFailureTest, LongPausesAreNamedInAnyPhaseOfThePings) {
  for (seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    StartCluster(8, /*group_count=*/1);
    PauseRepeatedly(7s, 15s);
    ExpectProblemOfFirstNode(NodeProblem::kSlow);
  }
}

TEST_F(PartialFailureTest, NodeWithShortDelaysIsOnlyNamed) {
  StartCluster(20);
  PauseRepeatedly(100ms, 15s);
  ExpectProblemOfFirstNode(NodeProblem::kSlow);
  PauseRepeatedly(100ms, 2min);
  EXPECT_EQ(GetChangeCount(), 0);
}

TEST_F(PartialFailureTest, OccasionalPausesAndBrokenLinksBlameNobody) {
  StartCluster(20);
  for (size_t index = 2; index < 20; index += 2) {
    GetNetwork().BlockLink(GetNode(index).member.address, GetNode(index + 1).member.address);
  }
  for (int round = 0; round < 8; ++round) {
    GetNode(0).process->Pause();
    GetNetwork().RunFor(5s);
    GetNode(0).process->Resume();
    EXPECT_FALSE(WaitUntil([&] { return !GetProblems().empty(); }, 15s));
  }
  EXPECT_EQ(GetChangeCount(), 0);
}

TEST_F(PartialFailureTest, FaultThatAffectsEveryNodeRemovesNone) {
  StartCluster(20);
  GetNetwork().SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.is_dropped = message.IsRequest<PingRequest>()};
  });
  GetNetwork().RunFor(2min);
  EXPECT_EQ(GetChangeCount(), 0);
}

TEST_F(PartialFailureTest, CrashLoopIsHeldBackAndBlocksNoGrowth) {
  for (const Duration period : {1s, 4s, 20s}) {
    SCOPED_TRACE(ToSeconds(period));
    StartCluster(20, 10);
    RestartRepeatedly(period, 3 * period);
    ExpectProblemOfFirstNode(NodeProblem::kUnstable);
    cluster->AddNode();
    RestartRepeatedly(period, 80s);
    EXPECT_EQ(GetNodeStatus(20).slot_count, 8);
    const uint64_t change_count = GetChangeCount();
    RestartRepeatedly(period, 40s);
    EXPECT_EQ(GetChangeCount(), change_count);
    ExpectRecovery();
  }
}

TEST_F(PartialFailureTest, ClusterThatNeedsAnUnstableNodeUsesIt) {
  for (const uint32_t node_count : {7, 13}) {
    StartCluster(node_count);
    RestartRepeatedly(5s, 30s);
    ExpectProblemOfFirstNode(NodeProblem::kUnstable);
    EXPECT_EQ(GetNodeStatus(0).slot_count, 4);
  }
}

TEST_F(PartialFailureTest, ReportsOfTwoClientsNameANodeButNeverRemoveIt) {
  StartCluster(16);
  const auto run_all_clients = [&](Duration duration) {
    for (Duration elapsed{0}; elapsed < duration; elapsed += 1s) {
      for (SimulatedClient& reader : cluster->GetClients()) {
        client = &reader;
        GetNetwork().BlockLink(reader.process.GetAddress(), GetNode(0).member.address);
        // A get of a small value has spare chunks, and so never waits for the node.
        for (size_t index = 0; index < 5; ++index) WriteObject(index, "second");
        EXPECT_EQ(CountUnreadableObjects(), 0);
      }
      GetNetwork().RunFor(1s);
    }
  };
  run_all_clients(20s);
  EXPECT_THAT(GetProblems(), IsEmpty());
  cluster->AddClient();
  run_all_clients(12s);
  ExpectProblemOfFirstNode(NodeProblem::kUnreachableByClients);
  run_all_clients(40s);
  EXPECT_EQ(GetChangeCount(), 0);
  GetNetwork().RunFor(21s);
  EXPECT_THAT(GetProblems(), IsEmpty());
}

TEST_F(PartialFailureTest, SetsAvoidASlowLinkAndNameItsNode) {
  StartCluster(16, /*group_count=*/1);
  cluster->AddClient(10s, {.data_chunk_count = 10});
  const std::string value(100'000, 'x');
  int upload_count = 0;
  GetNetwork().SetMessageFilter([&](const SentMessage& message) {
    upload_count +=
        message.IsRequest<UploadRequest>() && message.destination == GetNode(0).member.address;
    return MessageFault();
  });
  // Returns how many chunks the sets sent to the first node.
  const auto run_sets = [&](Duration duration) {
    upload_count = 0;
    for (int round = 0; round < duration / 250ms; ++round) {
      for (SimulatedClient& writer : cluster->GetClients()) {
        const Write write{fmt::format("large-{}", round % 8), Segments{AsBytes(value)}};
        EXPECT_TRUE(cluster->RunOperation<WriteOperation>(writer, write).IsOk());
      }
      GetNetwork().RunFor(250ms);
    }
    return upload_count;
  };
  EXPECT_GT(run_sets(10s), 40);
  EXPECT_THAT(GetProblems(), IsEmpty());

  GetNode(0).process->SetLink({.bytes_per_second = 100'000});
  run_sets(35s);
  EXPECT_LE(run_sets(10s), 2);
  ExpectProblemOfFirstNode(NodeProblem::kSlowForClients);

  GetNode(0).process->SetLink({});
  run_sets(50s);
  EXPECT_GT(run_sets(10s), 40);
  EXPECT_THAT(GetProblems(), IsEmpty());
  EXPECT_EQ(GetChangeCount(), 0);
  EXPECT_EQ(CountUnreadableObjects(), 0);
  GetNetwork().SetMessageFilter(nullptr);
}

TEST_F(PartialFailureTest, NodeWhoseHeartbeatsFailIsNamed) {
  StartCluster(7);
  GetNetwork().SetMessageFilter([&](const SentMessage& message) {
    return MessageFault{.is_dropped = message.IsRequest<HeartbeatRequest>() &&
                                      message.source == GetNode(0).member.address};
  });
  GetNetwork().RunFor(15s);
  ExpectProblemOfFirstNode(NodeProblem::kNoHeartbeats);
}

}  // namespace
}  // namespace stripecache
