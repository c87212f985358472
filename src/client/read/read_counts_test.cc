// The nodes' counts of the outcomes of gets.
#include "client/client_test_fixture.h"

namespace stripecache {
namespace {

class ReadCountsTest : public ClientTest {
 protected:
  // Lets paused nodes handle the requests that they have received.
  void ExpectOneCount(RecordKind kind) {
    for (size_t position = 0; position < 16; ++position) GetMember(position).Resume();
    network_.RunFor(1s);
    ReadCounts read_counts{};
    for (const SimulatedNode& node : cluster_.GetNodes()) {
      std::ranges::transform(read_counts, node.node->GetStatistics().read_counts,
                             read_counts.begin(), std::plus());
    }
    ReadCounts expected_counts{};
    expected_counts[static_cast<size_t>(kind)] = 1;
    EXPECT_EQ(read_counts, expected_counts);
  }

  const std::string value_ = StoreValue(kSmallSize);
};

TEST_F(ReadCountsTest, LostValueCountsAsOneMiss) {
  for (size_t position = 1; position <= 4; ++position) GetMember(position).Pause();
  ASSERT_EQ(ReadValue(client_, value_), "lost");
  ExpectOneCount(RecordKind::kLost);
}

TEST_F(ReadCountsTest, HitCountsOnceIfTheFirstMemberIsPaused) {
  GetMember(0).Pause();
  ASSERT_EQ(ReadValue(client_, value_), "hit");
  ExpectOneCount(RecordKind::kValue);
}

TEST_F(ReadCountsTest, MissCountsIfTheFirstMemberIsCutOff) {
  ASSERT_TRUE(cluster_.RunOperation<WriteOperation>(client_, Write{kKey}).IsOk());
  network_.SetMessageFilter([address = GetMember(0).GetAddress()](const SentMessage& message) {
    return MessageFault{.is_dropped = message.destination == address};
  });
  ASSERT_EQ(ReadValue(client_, value_), "deleted");
  ExpectOneCount(RecordKind::kDeleted);
}

}  // namespace
}  // namespace stripecache
