// The controller and m members are cut off from the other nodes, and only they receive a change.
// The client reaches every node.

#include <gtest/gtest-spi.h>

#include "client/listing/entry_list_operation.h"
#include "simulation/populated_cluster_fixture.h"

namespace stripecache {
namespace {

class MinorityEpochTest : public PopulatedClusterFixture {
 protected:
  void SetUp() override {
    constexpr size_t kNodeCount = 20;
    constexpr size_t kMinorityCount = 3;
    StartCluster(kNodeCount);
    ExpectConvergence();
    std::vector<Address> minority = {GetController().process->GetAddress()};
    for (size_t index = 0; index < kMinorityCount; ++index) {
      minority.push_back(GetNode(index).member.address);
    }
    for (size_t index = kMinorityCount; index < kNodeCount; ++index) {
      for (const Address& address : minority) {
        GetNetwork().BlockLink(address, GetNode(index).member.address);
        GetNetwork().BlockLink(GetNode(index).member.address, address);
      }
    }
    // The replies of the minority arrive first.
    GetNetwork().SetMessageFilter([minority](const SentMessage& message) {
      return MessageFault{.extra_delay =
                              std::ranges::count(minority, message.source) > 0 ? 0ms : 5ms};
    });
    CallController(DrainRequest{{GetNode(0).id}});
    GetNetwork().RunFor(1s);
    ASSERT_GT(GetNetwork().GetCounter("controller.change_proposed"), 0);
  }
};

TEST_F(MinorityEpochTest, SetsAndDeletesSucceed) {
  for (size_t index = 0; index < 8; ++index) WriteObject(index, index % 2 == 0 ? "second" : "");
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(MinorityEpochTest, ListingSucceeds) {
  const auto listing = cluster->RunOperation<EntryListOperation>(*client, ListOptions());
  ASSERT_EQ(listing.GetStatus().GetMessage(), "");
  EXPECT_EQ(listing->entries.size(), kObjectCount);
}

using MinorityEpochKnownIssueTest = MinorityEpochTest;

TEST_F(MinorityEpochKnownIssueTest, SetsDoNotAwaitAMapRefresh) {
  constexpr int kSetCount = 8;
  const TimePoint start_time = client->process.GetTime();
  for (int index = 0; index < kSetCount; ++index) WriteObject(index, "second");
  const Duration mean_duration = (client->process.GetTime() - start_time) / kSetCount;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(mean_duration, kRefreshInterval), "mean_duration");
}

}  // namespace
}  // namespace stripecache
