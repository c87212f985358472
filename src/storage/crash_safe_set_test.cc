#include "storage/crash_safe_set.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace stripecache {
namespace {

TEST(CrashSafeSetTest, AgreesWithAStandardSetWhileItGrowsAndShrinks) {
  UndoLog undo_log;
  CrashSafeSet<uint64_t, std::less<>> set(undo_log);
  std::set<uint64_t> expected;
  std::mt19937_64 random(1);
  for (const uint64_t insert_percentage : {90, 50, 10, 100, 0, 0, 50}) {
    for (int step = 0; step < 20'000; ++step) {
      const uint64_t key = random() % 4000;
      const auto position = set.FindLowerBound(key);
      const auto bound = expected.lower_bound(key);
      ASSERT_EQ(position == set.end(), bound == expected.end());
      ASSERT_EQ(set.IsAboveAllElements(key), bound == expected.end());
      ASSERT_TRUE(bound == expected.end() || *position == *bound);
      if (random() % 100 < insert_percentage) {
        if (expected.insert(key).second) set.InsertElement(position, key);
      } else if (expected.erase(key) > 0) {
        set.EraseElement(position);
      }
    }
    std::vector<uint64_t> iterated;
    for (const uint64_t element : set) iterated.push_back(element);
    std::vector<uint64_t> visited;
    set.VisitElements([&](uint64_t element) { visited.push_back(element); });
    ASSERT_EQ(iterated, std::vector(expected.begin(), expected.end()));
    ASSERT_EQ(visited, iterated);
    ASSERT_EQ(set.size(), expected.size());
  }
}

}  // namespace
}  // namespace stripecache
