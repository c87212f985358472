// Nodes that answer every peer, but cannot open connections to some. See
// journal/bug-blocked-outgoing-links.md.

#include <gtest/gtest-spi.h>

#include "placement/configuration.h"
#include "simulation/full_cache_fixture.h"

namespace stripecache {
namespace {

using OutgoingLinkKnownIssueTest = FullCacheFixture;

TEST_F(OutgoingLinkKnownIssueTest, ChangeCompletesIfItsNewMemberReadsTooFewSources) {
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
  const bool is_changing = cluster->GetLatestConfiguration(0).next.has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_changing), "is_changing");
  ExpectRecovery();
}

TEST_F(OutgoingLinkKnownIssueTest, OverwritesEvictNothingWhileARackReachesNoPeer) {
  StartCluster(0.84, 18);
  std::map<Address, std::string> racks;
  for (const SimulatedNode& node : cluster->GetNodes()) racks[node.member.address] = node.rack;
  GetNetwork().SetMessageFilter([racks, rack = GetNode(0).rack](const SentMessage& message) {
    return MessageFault{.is_dropped = !message.is_reply && racks.contains(message.destination) &&
                                      racks.contains(message.source) &&
                                      racks.at(message.source) == rack};
  });
  GetNetwork().RunFor(1min);
  for (size_t index = 0; index < object_count && CountEvictions() == 0; ++index) {
    const std::string value = MakeValue(index);
    Write write{.key = std::to_string(index), .value = Segments(1, AsBytes(value))};
    ASSERT_TRUE(cluster->RunOperation<WriteOperation>(*client, std::move(write)).IsOk());
    GetNetwork().RunFor(50ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(CountEvictions(), 0), "CountEvictions");
}

}  // namespace
}  // namespace stripecache
