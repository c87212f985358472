// The nodes' counts of the outcomes of gets.
#include <gtest/gtest-spi.h>

#include "client/client_test_fixture.h"

namespace stripecache {
namespace {

using ReadCountsKnownIssueTest = ClientTest;

TEST_F(ReadCountsKnownIssueTest, LostValueCountsAsOneMiss) {
  const std::string value = StoreValue(kSmallSize);
  for (size_t position = 1; position <= 4; ++position) GetMember(position).Pause();
  ASSERT_EQ(ReadValue(client_, value), "lost");
  ReadCounts read_counts{};
  for (const SimulatedNode& node : cluster_.GetNodes()) {
    std::ranges::transform(read_counts, node.node->GetStatistics().read_counts, read_counts.begin(),
                           std::plus());
  }
  ReadCounts expected_counts{};
  expected_counts[static_cast<size_t>(RecordKind::kLost)] = 1;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_counts, expected_counts), "read_counts");
}

}  // namespace
}  // namespace stripecache
