// The order of files and unnamed losses while wall clocks are skewed or stepped.

#include <gtest/gtest-spi.h>

#include "client/datasets/file_listing.h"
#include "client/listing/entry_list_operation.h"
#include "simulation/populated_cluster_fixture.h"

namespace stripecache {
namespace {

class LossClockTest : public PopulatedClusterFixture {
 protected:
  static constexpr size_t kNodeCount = 7;

  void WriteFile(const std::string& key) {
    Write write{key, Segments(1, AsBytes("rows"))};
    ASSERT_TRUE(cluster->RunOperation<WriteOperation>(*client, std::move(write)).IsOk());
    GetNetwork().RunFor(1s);
  }
  // Stores the record of release 0.3.1, which has only the time of the writer's clock.
  void WriteOldFile(const std::string& key) {
    GetNetwork().SetMessageFilter([this](const SentMessage& message) {
      if (!message.IsRequest<CommitRequest>()) return MessageFault();
      CommitRequest commit = *Deserialize<CommitRequest>(message.body);
      commit.record.extension = Serialize(
          RecordExtension{.creation_time = client->process.GetWallTime().time_since_epoch()});
      // The message then finds its version stored.
      for (SimulatedNode& node : cluster->GetNodes())
        EXPECT_TRUE(node.GetStore().MergeRecord(0, commit.key, commit.record).IsOk());
      return MessageFault();
    });
    WriteFile(key);
    GetNetwork().SetMessageFilter(nullptr);
  }
  // Loses files in so many directories that a merged marker covers all those of "jobs/".
  void MergeMarkers() {
    for (SimulatedNode& node : cluster->GetNodes()) {
      LossTracker& losses = node.GetStore().GetLossTracker();
      for (int job = 0; job < 12'000; ++job) {
        losses.RecordLoss(0, fmt::format("jobs/{:05}/part", job * 7919 % 10'000 * 10 + 1),
                          RecordKind::kEvicted);
      }
    }
    GetNetwork().RunFor(1s);
  }
  // Leaves what a member stores of a reset, without the loss of this cluster's only group.
  void ReportReset() {
    for (SimulatedNode& node : cluster->GetNodes()) {
      LossTracker& losses = node.GetStore().GetLossTracker();
      losses.RecordReset(0, {losses.GetLossTime()});
    }
    GetNetwork().RunFor(1s);
  }
  void StepAllClocks(Duration step) {
    for (SimulatedNode& node : cluster->GetNodes()) node.process->JumpWallClock(step);
    GetController().process->JumpWallClock(step);
    client->process.JumpWallClock(step);
    GetNetwork().RunFor(3s);
  }
  void ReloadAllNodes() {
    for (SimulatedNode& node : cluster->GetNodes())
      cluster->RestartNode(node, node.StopWithMemory(/*is_reload=*/true));
    GetNetwork().RunFor(3s);
  }
  void ReplaceAllNodes() {
    for (SimulatedNode& node : cluster->GetNodes()) {
      cluster->RestartNode(node);
      GetNetwork().RunFor(30s);
      ExpectConvergence();
    }
  }

  Listing ListEntries(const std::string& prefix) {
    return *cluster->RunOperation<EntryListOperation>(*client,
                                                      ListOptions{prefix, ListScope::kEntries});
  }
  WriteMoment GetWriteMoment(const std::string& prefix) {
    const ListEntry entry = ListEntries(prefix).entries.at(0);
    return {entry.details.creation_time - entry.clock_lead, entry.map_stamp};
  }
  // Returns whether a file of `directory` predates a loss that may have been in it.
  bool MayLackFiles(const std::string& directory) {
    const Listing listing = ListEntries(directory);
    const FileListing files{.loss_times = listing.loss_times, .resets = listing.resets};
    EXPECT_TRUE(files.HasLossTime()) << directory;
    return files.MayHaveLossAfter(GetWriteMoment(directory));
  }
};

TEST_F(LossClockTest, MarkerFollowsEarlierFilesAndPrecedesLaterOnesAfterAStepOfAllClocks) {
  for (const Duration step : {-1h, 1h}) {
    StartCluster(kNodeCount, /*group_count=*/1);
    WriteFile("jobs/00002/old");
    StepAllClocks(step);
    MergeMarkers();
    WriteFile("jobs/00003/new");
    EXPECT_TRUE(MayLackFiles("jobs/00002/"));
    EXPECT_FALSE(MayLackFiles("jobs/00003/"));
  }
}

TEST_F(LossClockTest, MarkerFollowsAFileThatWasWrittenWhileAllClocksWereAhead) {
  StartCluster(kNodeCount, /*group_count=*/1);
  StepAllClocks(1h);
  WriteFile("jobs/00002/old");
  StepAllClocks(-1h);
  MergeMarkers();
  WriteFile("jobs/00003/new");
  EXPECT_TRUE(MayLackFiles("jobs/00002/"));
  EXPECT_FALSE(MayLackFiles("jobs/00003/"));
}

TEST_F(LossClockTest, FileOfAWriterWhoseClockIsBehindFollowsAMarker) {
  StartCluster(kNodeCount, /*group_count=*/1);
  MergeMarkers();
  client->process.JumpWallClock(-1h);
  WriteFile("jobs/00003/new");
  EXPECT_FALSE(MayLackFiles("jobs/00003/"));
}

TEST_F(LossClockTest, OrderSurvivesAReloadOfAllProcessesWhoseClocksAreBehind) {
  StartCluster(kNodeCount, /*group_count=*/1);
  StepAllClocks(1h);
  WriteFile("jobs/00002/old");
  // A restarted process has the right time again.
  cluster->RestartController(GetController());
  ReloadAllNodes();
  MergeMarkers();
  EXPECT_TRUE(MayLackFiles("jobs/00002/"));
}

TEST_F(LossClockTest, ForwardStepOfTheControllerPostponesEarlierMarkers) {
  StartCluster(kNodeCount, /*group_count=*/1);
  MergeMarkers();
  const Duration loss_time = ListEntries("jobs/00002/").loss_times.direct_time;
  GetController().process->JumpWallClock(1h);
  GetNetwork().RunFor(3s);
  // Another group may have dated a file by the new time before these nodes dated the marker.
  EXPECT_GE(ListEntries("jobs/00002/").loss_times.direct_time, loss_time + 59min);
  WriteFile("jobs/00003/new");
  EXPECT_FALSE(MayLackFiles("jobs/00003/"));
}

TEST_F(LossClockTest, ReaderCorrectsTheMarkerOfANodeThatHasMissedAForwardStep) {
  StartCluster(kNodeCount, /*group_count=*/1);
  // Only nodes 0 to 2 are cut off from the controller, and only they know of the loss.
  GetNetwork().SetMessageFilter([this](const SentMessage& message) {
    bool is_dropped = false;
    for (size_t index = 0; index < 3; ++index) {
      is_dropped |= message.IsReplyTo<HeartbeatRequest>() &&
                    message.destination == GetNode(index).member.address;
    }
    return MessageFault{.is_dropped = is_dropped};
  });
  GetController().process->JumpWallClock(1h);
  GetNetwork().RunFor(1500ms);
  for (size_t index = 0; index < 3; ++index) GetNode(index).process->Pause();
  WriteFile("jobs/00002/old");
  for (size_t index = 0; index < 3; ++index) {
    GetNode(index).process->Resume();
    LossTracker& losses = GetNode(index).GetStore().GetLossTracker();
    losses.MergeLosses(0,
                       {.markers = {{.prefix = "\4jobs", .subtree_time = losses.GetLossTime()}}});
  }
  GetNode(6).process->Pause();
  ASSERT_GT(GetWriteMoment("jobs/00002/").time,
            GetNode(0).GetStore().GetLossTracker().GetLossTime());
  EXPECT_TRUE(MayLackFiles("jobs/00002/"));
}

TEST_F(LossClockTest, OldFilePrecedesLossesAfterAllClocksWereSetBack) {
  for (const bool is_reset : {true, false}) {
    StartCluster(kNodeCount, /*group_count=*/1);
    WriteOldFile("jobs/00002/old");
    StepAllClocks(-1h);
    is_reset ? ReportReset() : MergeMarkers();
    EXPECT_TRUE(MayLackFiles("jobs/00002/"));
  }
}

TEST_F(LossClockTest, OldFileOfAWriterWhoseClockIsAheadPrecedesLossesAlsoOnLaterMembers) {
  for (const bool is_reset : {true, false}) {
    StartCluster(kNodeCount, /*group_count=*/1);
    client->process.JumpWallClock(1h);
    WriteOldFile("jobs/00002/old");
    is_reset ? ReportReset() : MergeMarkers();
    WriteOldFile("jobs/00003/new");
    EXPECT_TRUE(MayLackFiles("jobs/00002/"));
    EXPECT_FALSE(MayLackFiles("jobs/00003/"));
    ReloadAllNodes();
    ReplaceAllNodes();
    EXPECT_TRUE(MayLackFiles("jobs/00002/"));
    EXPECT_FALSE(MayLackFiles("jobs/00003/"));
  }
}

TEST_F(LossClockTest, OldFileFollowsEarlierLossesIfClocksAreRight) {
  StartCluster(kNodeCount, /*group_count=*/1);
  ReportReset();
  MergeMarkers();
  WriteOldFile("jobs/00003/new");
  cluster->RestartController(GetController());
  ReloadAllNodes();
  EXPECT_FALSE(MayLackFiles("jobs/00003/"));
}

using LossClockKnownIssueTest = LossClockTest;

TEST_F(LossClockKnownIssueTest, OldFilePrecedesALossThatAnOldNodeHasDatedByASlowClock) {
  StartCluster(kNodeCount, /*group_count=*/1);
  WriteOldFile("jobs/00002/old");
  const LossPage old_page{.reset_time = client->process.GetWallTime().time_since_epoch() - 1h};
  for (SimulatedNode& node : cluster->GetNodes())
    node.GetStore().GetLossTracker().MergeLosses(0, old_page);
  const bool may_lack_files = MayLackFiles("jobs/00002/");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(may_lack_files), "may_lack_files");
}

TEST_F(LossClockKnownIssueTest, OldFileFollowsALossAfterAllClocksWereSetBack) {
  StartCluster(kNodeCount, /*group_count=*/1);
  StepAllClocks(-1h);
  ReportReset();
  WriteOldFile("jobs/00003/new");
  const bool may_lack_files = MayLackFiles("jobs/00003/");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(may_lack_files), "may_lack_files");
}

}  // namespace
}  // namespace stripecache
