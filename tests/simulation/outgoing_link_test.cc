// Nodes that answer every peer, but cannot open connections to some. See
// journal/bugs/blocked-outgoing-links.md.

#include <gtest/gtest-spi.h>

#include "placement/configuration.h"
#include "simulation/full_cache_fixture.h"

namespace stripecache {
namespace {

class OutgoingLinkTest : public FullCacheFixture {
 protected:
  // Drops the requests from `sources` to nodes. With `has_internal_links`, they reach each other.
  void BlockNodes(const std::set<Address>& sources, bool has_internal_links = false) {
    std::set<Address> destinations;
    for (const SimulatedNode& node : cluster->GetNodes()) {
      if (!has_internal_links || !sources.contains(node.member.address))
        destinations.insert(node.member.address);
    }
    GetNetwork().SetMessageFilter([sources, destinations](const SentMessage& message) {
      return MessageFault{.is_dropped = !message.is_reply && sources.contains(message.source) &&
                                        destinations.contains(message.destination)};
    });
  }
  void BlockFirstRack(bool has_internal_links = false) {
    std::set<Address> addresses;
    for (const SimulatedNode& node : cluster->GetNodes()) {
      if (node.rack == GetNode(0).rack) addresses.insert(node.member.address);
    }
    BlockNodes(addresses, has_internal_links);
  }

  void OverwriteObjects() {
    for (size_t index = 0; index < object_count && CountEvictions() == 0; ++index) {
      const std::string value = MakeValue(index);
      Write write{.key = std::to_string(index), .value = Segments(1, AsBytes(value))};
      ASSERT_TRUE(cluster->RunOperation<WriteOperation>(*client, std::move(write)).IsOk());
      GetNetwork().RunFor(50ms);
    }
  }

  size_t CountJointGroups() {
    size_t count = 0;
    for (GroupIndex group = 0; group < group_count; ++group)
      count += cluster->GetLatestConfiguration(group).next.has_value();
    return count;
  }
};

TEST_F(OutgoingLinkTest, ChangeCompletesIfItsNewMemberReadsTooFewSources) {
  group_count = 1;
  StartCluster(0.01, 18, 18);
  const MemberSet members = cluster->GetLatestConfiguration(0).current;
  // The first replacement reaches the peers that it pings, so it is not quarantined.
  std::optional<Address> blocked_address;
  GetNetwork().SetMessageFilter([&](const SentMessage& message) {
    if (!message.IsRequest<ReadStateRequest>()) return MessageFault();
    if (!blocked_address) blocked_address = message.source;
    return MessageFault{.is_dropped = message.source == blocked_address};
  });
  cluster->FindNode(members.slots[0].member.incarnation)->Crash();
  GetNetwork().RunFor(2min);
  GetNetwork().SetMessageFilter(nullptr);
  ASSERT_TRUE(blocked_address);
  EXPECT_EQ(CountJointGroups(), 0);
  ExpectRecovery();
}

TEST_F(OutgoingLinkTest, OverwritesEvictNothingWhileARackReachesNoPeer) {
  StartCluster(0.84, 18);
  BlockFirstRack();
  GetNetwork().RunFor(1min);
  OverwriteObjects();
  EXPECT_EQ(CountEvictions(), 0);
}

TEST_F(OutgoingLinkTest, RackThatReachesNoPeerKeepsItsSlotsAfterItHasStalledChanges) {
  StartCluster(0.8, 18);
  BlockFirstRack();
  GetNode(1).process->Pause();
  GetNetwork().RunFor(1min);
  GetNode(1).process->Resume();
  GetNetwork().RunFor(1min);
  EXPECT_EQ(CountJointGroups(), 0);
  OverwriteObjects();
  EXPECT_EQ(CountEvictions(), 0);
  GetNetwork().SetMessageFilter(nullptr);
  GetNetwork().RunFor(1min);
  ExpectRecovery();
}

// No relay connects the rack to the other nodes.
TEST_F(OutgoingLinkTest, RackThatReachesOnlyItselfStopsNoRepair) {
  maintenance_options.repair_bytes_per_second = kMemoryBytes;
  StartCluster(0.1);
  BlockFirstRack(/*has_internal_links=*/true);
  for (const size_t index : {1, 2, 3}) GetNode(index).Crash();
  GetNetwork().RunFor(80s);
  EXPECT_EQ(ListKeysBelow(3).size(), 0);
}

TEST_F(OutgoingLinkTest, HeldBackNodesStopNoGrowth) {
  group_count = 16;
  maintenance_options.repair_bytes_per_second = kMemoryBytes;
  StartCluster(0.2, 17);
  BlockFirstRack();
  for (const size_t index : {1, 7, 13}) GetNode(index).Crash();
  GetNetwork().RunFor(20s);
  for (const size_t index : {1, 7, 13}) cluster->RestartNode(GetNode(index));
  GetNetwork().RunFor(100s);
  size_t slot_count = 0;
  for (GroupIndex group = 0; group < group_count; ++group)
    slot_count += cluster->GetLatestConfiguration(group).current.slots.size();
  EXPECT_EQ(slot_count, 16 * group_count);
  EXPECT_EQ(ListKeysBelow(3).size(), 0);
}

// Without the node, fewer remain than a stripe has chunks, so it is not held back.
TEST_F(OutgoingLinkTest, NodeThatKeepsAChangeOverdueIsQuarantined) {
  group_count = 1;
  StartCluster(0.01, 13, 13);
  BlockFirstRack();
  cluster->RestartNode(GetNode(0));
  GetNetwork().RunFor(1min);
  EXPECT_EQ(GetNetwork().GetCounter("controller.node_quarantined"), 1);
  EXPECT_FALSE(GetNetwork().RunUntil([&] { return CountJointGroups() > 0; }, 2min));
  GetNetwork().SetMessageFilter(nullptr);
  GetNetwork().RunFor(1min);
  ExpectRecovery();
  EXPECT_TRUE(GetNode(0).GetGroups().IsVoter(0));
}

// See journal/bugs/full-node-without-peers-blocks-sets.md.
TEST_F(OutgoingLinkTest, SetsOmitAFullNodeThatCannotEvict) {
  group_count = 8;
  StartCluster(0.7, 13, 13);
  GetNode(0).memory_bytes = kMemoryBytes * 4 / 5;
  cluster->RestartNode(GetNode(0), GetNode(0).StopWithMemory(/*is_reload=*/true));
  GetNetwork().RunFor(5s);
  BlockFirstRack();
  WriteObjects(0.5, 20s);
  const uint64_t lowered_count = GetNetwork().GetCounter("set.lowered_k");
  EXPECT_GT(lowered_count, 0);
  GetNetwork().SetMessageFilter(nullptr);
  GetNetwork().RunFor(1min);
  WriteObjects(0.3, 10s);
  EXPECT_EQ(GetNetwork().GetCounter("set.lowered_k"), lowered_count);
}

TEST_F(OutgoingLinkTest, SetsWaitForBrieflyStalledEvictions) {
  group_count = 8;
  StartCluster(1.05, 13, 1);
  GetNetwork().SetMessageFilter([this, end_time = GetNetwork().GetTime() +
                                                  3s](const SentMessage& message) {
    if (!message.IsRequest<InstallRecordsRequest>()) return MessageFault();
    return MessageFault{.extra_delay = std::max<Duration>(end_time - GetNetwork().GetTime(), 0s)};
  });
  WriteObjects(0.2, 0s);
  EXPECT_EQ(GetNetwork().GetCounter("set.lowered_k"), 0);
}

using OutgoingLinkKnownIssueTest = OutgoingLinkTest;

// See journal/bugs/blocked-rack-stalls-drain.md.
TEST_F(OutgoingLinkKnownIssueTest, DrainCompletesIfOnlyBlockedNodesCanTakeAChunk) {
  group_count = 4;
  maintenance_options.repair_bytes_per_second = kMemoryBytes;
  StartCluster(0.1, 14);
  BlockFirstRack();
  CallController(DrainRequest{{GetNode(1).id}});
  const auto is_drained = [&] { return GetNode(1).GetGroups().GetHeldGroups().empty(); };
  const bool has_completed = GetNetwork().RunUntil(is_drained, 10min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_completed), "has_completed");
  EXPECT_EQ(ListKeysBelow(3).size(), 0);
  GetNetwork().SetMessageFilter(nullptr);
  EXPECT_TRUE(GetNetwork().RunUntil(is_drained, 5min));
}

}  // namespace
}  // namespace stripecache
