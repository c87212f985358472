// A change of N gives every key another permutation, so chunks move between healthy members.

#include "simulation/full_cache_fixture.h"

namespace stripecache {
namespace {

class SlotCountChangeTest : public FullCacheFixture {
 protected:
  // As on small real nodes, one round can move all the chunks.
  SlotCountChangeTest() { maintenance_options = {}; }

  uint64_t SumChunkBytes() {
    uint64_t size_bytes = 0;
    for (const SimulatedNode& node : cluster->GetNodes()) {
      if (!paused_nodes.contains(node.id)) size_bytes += node.GetStore().GetTotals().chunk_bytes;
    }
    return size_bytes;
  }
  uint64_t MeasurePeakChunkBytes(Duration duration) {
    uint64_t peak_bytes = 0;
    for (; duration > 0s; duration -= 100ms) {
      GetNetwork().RunFor(100ms);
      peak_bytes = std::max(peak_bytes, SumChunkBytes());
    }
    return peak_bytes;
  }
};

TEST_F(SlotCountChangeTest, MovesAddNoMemory) {
  StartCluster(0.5, 16, 16);
  const uint64_t coded_bytes = SumChunkBytes();
  PauseRacks(0, 1);
  EXPECT_LE(MeasurePeakChunkBytes(1min), coded_bytes * 101 / 100);
  ASSERT_EQ(cluster->GetLatestConfiguration(0).current.slots.size(), 15);
  EXPECT_GT(GetNetwork().GetCounter("repair.copied_chunk"), object_count);
  ResumeNodes();
  ExpectRecovery();
}

TEST_F(SlotCountChangeTest, WritesDuringAPauseEvictNothing) {
  StartCluster(0.85, 16, 16);
  PauseRacks(0, 1);
  GetNetwork().RunFor(40s);
  WriteObjects(0.05, 40s);
  ResumeNodes();
  WriteObjects(0.01, 40s);
  ExpectRecovery();
}

}  // namespace
}  // namespace stripecache
