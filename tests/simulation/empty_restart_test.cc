// A node of a full cache that restarts without its memory, while clients write.

#include "simulation/full_cache_fixture.h"

namespace stripecache {
namespace {

using EmptyRestartTest = FullCacheFixture;

TEST_F(EmptyRestartTest, WritesEvictAboutTheirOwnSizeDuringTheRefill) {
  group_count = 96;
  StartCluster(1.1);
  const size_t initial_count = object_count;
  GetNode(0).Crash();
  cluster->RestartNode(GetNode(0));
  WriteObjects(0.02, 10min);
  GetNetwork().RunFor(2s);
  // The bound of the fault check.
  ExpectRecovery(
      (object_count - initial_count) * 13 / 10 + (initial_count - initial_eviction_count) / 100,
      1h);
}

}  // namespace
}  // namespace stripecache
