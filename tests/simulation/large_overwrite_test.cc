// Overwrites of a value whose chunks exceed the memory that substitutes leave free on a node. See
// journal/bugs/overwrites-evict-after-outage.md.

#include <gtest/gtest-spi.h>

#include "simulation/full_cache_fixture.h"

namespace stripecache {
namespace {

class OutageOverwriteTest : public FullCacheFixture {
 protected:
  void OverwriteValueFor(Duration duration) {
    const std::string value(kDataChunkCount * kMemoryBytes / 24, 'x');
    for (const TimePoint end_time = GetNetwork().GetTime() + duration;
         GetNetwork().GetTime() < end_time; GetNetwork().RunFor(500ms)) {
      Write write{.key = "large", .value = Segments(1, AsBytes(value))};
      ASSERT_TRUE(cluster->RunOperation<WriteOperation>(*client, std::move(write)).IsOk());
    }
  }

  // Three nodes are absent until substitutes fill the others. The first returns without its memory.
  void RunOutage() {
    maintenance_options.repair_bytes_per_second = kMemoryBytes;
    StartCluster(0.74, 18, 18);
    OverwriteValueFor(5s);
    PauseRacks(0, 3);
    GetNetwork().RunFor(3min);
    ASSERT_EQ(CountEvictions(), 0);
    ResumeNodes();
    cluster->RestartNode(GetNode(0));
  }
};

TEST_F(OutageOverwriteTest, RestartWithoutMemoryEvictsNothing) {
  RunOutage();
  OverwriteValueFor(20s);
  EXPECT_EQ(CountEvictions(), 0);
}

TEST_F(OutageOverwriteTest, SetsBeyondTheCapacityStillEvict) {
  RunOutage();
  GetNetwork().RunFor(1s);
  client = &cluster->AddClient(1s, {.data_chunk_count = kDataChunkCount});
  WriteObjects(0.4, 0s);
  EXPECT_GT(GetNetwork().GetCounter("eviction.postponed"), 0);
  EXPECT_GT(CountEvictions(), 0);
}

using OutageOverwriteKnownIssueTest = FullCacheFixture;

TEST_F(OutageOverwriteKnownIssueTest, OverwritesThatExceedTheRemainingNodesEvictNothing) {
  StartCluster(0.86, 16, 16);
  PauseRacks(0, 3);
  GetNetwork().RunFor(20s);
  object_count = 0;
  WriteObjects(0.86, 20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(CountEvictions(), 0), "CountEvictions");
}

}  // namespace
}  // namespace stripecache
