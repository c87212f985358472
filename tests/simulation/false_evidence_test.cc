// Executions in which an operator or a disk tells the controller something false. No process can
// tell them from executions in which the group must be reset; journal/bugs/false-evidence.md.

#include <gtest/gtest-spi.h>

#include "simulation/populated_cluster_fixture.h"

namespace stripecache {
namespace {

class FalseEvidenceKnownIssueTest : public PopulatedClusterFixture {
 protected:
  static constexpr size_t kMemberCount = 7;

  FalseEvidenceKnownIssueTest() {
    controller_options.max_slot_count = kMemberCount;
    StartCluster(kMemberCount, 1);
  }

  // Cuts a new reader and the kMemberCount nodes from `first_index` on off from the other
  // processes.
  void StartPartition(size_t first_index) {
    reader = &cluster->AddClient();
    ASSERT_TRUE(HasHit());
    side = {reader->process.GetAddress()};
    for (size_t index = 0; index < kMemberCount; ++index) {
      side.insert(GetNode(first_index + index).member.address);
    }
    GetNetwork().SetMessageFilter([this](const SentMessage& message) {
      return MessageFault{.is_dropped =
                              side.contains(message.source) != side.contains(message.destination)};
    });
  }
  void DeleteKeyAfterReset() {
    ASSERT_TRUE(
        WaitUntil([&] { return GetNetwork().GetCounter("controller.group_reset") > 0; }, 5min));
    GetNetwork().RunFor(5s);
    client = &cluster->AddClient();
    WriteObject(0, "");
  }
  bool HasHit() {
    const auto outcome = cluster->RunOperation<ReadOperation>(*reader, "key-0", ReadOptions());
    return outcome.IsOk() && outcome->record.IsValue();
  }

  SimulatedClient* reader = nullptr;
  std::set<Address> side;
};

TEST_F(FalseEvidenceKnownIssueTest, DeclarationOfRunningNodesCausesNoStaleRead) {
  StartPartition(0);
  DeclareDeadRequest request;
  for (size_t index = 0; index < kMemberCount; ++index) {
    request.node_ids.push_back(GetNode(index).id);
    cluster->AddNode();
  }
  GetNetwork().RunFor(10s);
  CallController(request);
  ASSERT_NO_FATAL_FAILURE(DeleteKeyAfterReset());
  const bool is_stale = HasHit();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_stale), "is_stale");
}

TEST_F(FalseEvidenceKnownIssueTest, RestoredStateFilesOfAllMembersCauseNoStaleRead) {
  GetNetwork().RunFor(15s);
  const std::string old_store = cluster->GetStoredState();
  std::vector<std::string> old_files;
  DrainRequest request;
  for (size_t index = 0; index < kMemberCount; ++index) {
    old_files.push_back(GetNode(index).state_file.contents);
    request.node_ids.push_back(GetNode(index).id);
    cluster->AddNode();
  }
  GetNetwork().RunFor(5s);
  CallController(request);
  ExpectConvergence();
  StartPartition(kMemberCount);
  for (size_t index = 0; index < kMemberCount; ++index) {
    GetNode(index).state_file.contents = old_files[index];
    cluster->RestartNode(GetNode(index));
  }
  cluster->GetStoredState() = old_store;
  cluster->RestartController(GetController());
  ASSERT_NO_FATAL_FAILURE(DeleteKeyAfterReset());
  const bool is_stale = HasHit();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_stale), "is_stale");
}

}  // namespace
}  // namespace stripecache
