#include <gtest/gtest-spi.h>

#include "client/read/read_test_fixture.h"

namespace stripecache {
namespace {

class LinkSchedulerTest : public LinkReadTest {
 protected:
  static constexpr LinkOptions kSlowLink{.bytes_per_second = 50 * kBytesPerSecondPerMbit};
  static constexpr LinkOptions kGigabitLink{.bytes_per_second = 1000 * kBytesPerSecondPerMbit};

  static double GetLinkSeconds(const LinkOptions& link, uint64_t size_bytes) {
    return static_cast<double>(size_bytes) / static_cast<double>(link.bytes_per_second);
  }

  // Returns whether the get has succeeded. `clock_offset` applies to the other readers.
  bool RunGetAmongOverwrittenGets(Duration clock_offset) {
    const std::string value = MakeValue(kLargeSize);
    const std::vector<std::string> keys = {"a", "b", "c", "d"};
    const auto write_keys = [&] {
      for (const std::string& key : keys) {
        const Write write{key, Segments{AsBytes(value)}};
        ASSERT_TRUE(cluster_.RunOperation<WriteOperation>(client_, write).IsOk());
      }
    };
    write_keys();
    const LinkOptions link{.bytes_per_second = 10 * kBytesPerSecondPerMbit};
    const Get& slow_get = StartGet(AddLinkClient(link), keys.back());
    std::vector<std::pair<SimulatedClient*, const Get*>> readers(keys.size() - 1);
    for (auto& [client, get] : readers) {
      client = &AddLinkClient(link);
      client->process.JumpWallClock(clock_offset);
    }
    for (int round = 0; round < 40 && !slow_get.status; ++round) {
      for (size_t index = 0; index < readers.size(); ++index) {
        auto& [client, get] = readers[index];
        if (get == nullptr || get->status) get = &StartGet(*client, keys[index]);
      }
      network_.RunFor(500ms);
      write_keys();
    }
    return slow_get.status && WaitForValue(slow_get, value);
  }
};

TEST_F(LinkSchedulerTest, GetsThatQueueBeyondTheTimeoutFillTheLinkWithoutWaste) {
  const std::string value = StoreValue(kMiB);
  constexpr int kGetCount = 70;
  for (const Duration delay : {0ms, 15ms}) {
    LinkOptions link = kSlowLink;
    link.delay = delay;
    SimulatedClient& client = AddLinkClient(link);
    gets_.clear();
    for (int count = 0; count < kGetCount; ++count) StartGet(client);
    Duration max_latency{0};
    for (const Get& get : gets_) {
      ASSERT_TRUE(WaitForValue(get, value));
      max_latency = std::max(max_latency, get.latency);
    }
    EXPECT_GT(max_latency, 10s);
    EXPECT_LT(ToSeconds(max_latency), 1.1 * GetLinkSeconds(link, kGetCount * kMiB));
    EXPECT_LT(client.process.GetIncomingLink().GetByteCount(), kGetCount * kMiB * 103 / 100);
    EXPECT_EQ(client.state.scheduler.GetOutstandingBytes(), 0);
  }
}

TEST_F(LinkSchedulerTest, ShortGetPassesLongOnes) {
  DisableRandomPieces();
  const std::string long_value = StoreValue(kLargeSize);
  const std::string short_value = MakeValue(kMiB);
  ASSERT_TRUE(
      cluster_.RunOperation<WriteOperation>(client_, Write{"short", Segments{AsBytes(short_value)}})
          .IsOk());
  SimulatedClient& client = AddLinkClient(kGigabitLink);
  for (int count = 0; count < 4; ++count) StartGet(client);
  network_.RunFor(15ms);
  const Get& short_get = StartGet(client, "short");
  ASSERT_TRUE(WaitForValue(short_get, short_value));
  // It waits for the queue on the link, which is at most 1 MiB.
  EXPECT_LT(ToSeconds(short_get.latency), GetLinkSeconds(kGigabitLink, 2 * kMiB));
  EXPECT_TRUE(WaitForValue(gets_.front(), long_value));
}

TEST_F(LinkSchedulerTest, GetUsesLargerRequestsUnlessGetsHaveRecentlyOverlapped) {
  DisableRandomPieces();
  const std::string value = StoreValue(30 * kMiB);
  SimulatedClient& client = AddLinkClient({.bytes_per_second = 4000 * kBytesPerSecondPerMbit});
  const auto count_requests = [&] {
    const uint64_t initial_count = network_.GetCounter("get.block_request");
    EXPECT_EQ(ReadValue(client, value), "hit");
    return network_.GetCounter("get.block_request") - initial_count;
  };
  for (int count = 0; count < 2; ++count) StartGet(client);
  for (const Get& get : gets_) ASSERT_TRUE(WaitForValue(get, value));
  const uint64_t small_request_count = count_requests();
  network_.RunFor(1s);
  EXPECT_LT(count_requests(), small_request_count * 2 / 3);
}

TEST_F(LinkSchedulerTest, ShortGetsCannotStarveALongOne) {
  const std::string long_value = StoreValue(2 * kMiB);
  const std::string short_value = MakeValue(512 * kKiB);
  ASSERT_TRUE(
      cluster_.RunOperation<WriteOperation>(client_, Write{"short", Segments{AsBytes(short_value)}})
          .IsOk());
  SimulatedClient& client = AddLinkClient(kGigabitLink);
  const Get& long_get = StartGet(client);
  for (int count = 0; count < 4; ++count) StartGet(client, "short");
  for (int count = 0; count < 100 && !long_get.status; ++count) {
    ASSERT_TRUE(WaitForValue(*std::next(gets_.begin()), short_value));
    gets_.erase(std::next(gets_.begin()));
    StartGet(client, "short");
  }
  EXPECT_TRUE(long_get.status && long_get.buffer == long_value);
}

TEST_F(LinkSchedulerTest, CancelledGetReturnsItsGrants) {
  const std::string value = StoreValue(kLargeSize);
  SimulatedClient& client = AddLinkClient(kGigabitLink);
  Get& cancelled_get = StartGet(client);
  const Get& get = StartGet(client);
  network_.RunFor(10ms);
  cancelled_get.operation.reset();
  EXPECT_TRUE(WaitForValue(get, value));
  EXPECT_LT(ToSeconds(get.latency), 1.5 * GetLinkSeconds(kGigabitLink, kLargeSize));
}

TEST_F(LinkSchedulerTest, QueuedGetsFailTogetherWhenTheClusterStops) {
  StoreValue(kMiB);
  SimulatedClient& client = AddLinkClient(kSlowLink);
  for (int count = 0; count < 20; ++count) StartGet(client);
  network_.RunFor(20ms);
  for (SimulatedNode& node : cluster_.GetNodes()) node.process->Pause();
  network_.RunFor(14s);
  for (const Get& get : gets_) {
    EXPECT_TRUE(get.status && get.status->GetCode() == StatusCode::kUnavailable);
  }
}

TEST_F(LinkSchedulerTest, AvoidsDistantAndSlowHolders) {
  const std::string value = StoreValue(2 * kMiB);
  for (const MessageFault& fault :
       {MessageFault{.extra_delay = 100ms},
        MessageFault{.max_piece_bytes = 4 * kKiB, .piece_interval = 2ms}}) {
    SimulatedClient& client = AddLinkClient(kGigabitLink);
    network_.SetMessageFilter(
        [address = GetMember(2).GetAddress(), fault](const SentMessage& message) {
          return message.source == address ? fault : MessageFault();
        });
    int slow_get_count = 0;
    for (int count = 0; count < 60; ++count) {
      ASSERT_EQ(ReadValue(client, value), "hit");
      EXPECT_LT(latency_, 60ms);
      if (ToSeconds(latency_) > 1.2 * GetLinkSeconds(kGigabitLink, value.size())) ++slow_get_count;
      network_.RunFor(200ms);
    }
    EXPECT_LE(slow_get_count, 6);
  }
}

TEST_F(LinkSchedulerTest, LateRequestsAtMostDoubleALongSilenceMargin) {
  LinkScheduler& scheduler = client_.state.scheduler;
  for (int count = 0; count < 100; ++count) scheduler.RecordRequestOutcome(/*is_late=*/true);
  EXPECT_GE(scheduler.GetSilenceMargin(1ms), 32ms);
  EXPECT_EQ(scheduler.GetSilenceMargin(100ms), 200ms);
}

TEST_F(LinkSchedulerTest, OverwritesDoNotRestartASlowGet) {
  const std::string value = StoreValue(kLargeSize);
  const Get& get = StartGet(AddLinkClient({.bytes_per_second = 10 * kBytesPerSecondPerMbit}));
  network_.RunFor(10ms);
  StoreValue(kLargeSize);
  EXPECT_TRUE(WaitForValue(get, value));
  EXPECT_GT(get.latency, 4s);
}

TEST_F(LinkSchedulerTest, RangeReadsOfOthersDoNotLetAnOverwriteRestartASlowGet) {
  const std::string value = StoreValue(kLargeSize);
  const Get& get = StartGet(AddLinkClient({.bytes_per_second = 10 * kBytesPerSecondPerMbit}));
  network_.RunFor(10ms);
  std::byte last_byte{};
  const Stripe stripe = LocateChunks().record.stripe;
  for (uint64_t index = 1; index < stripe.data_chunk_count; ++index) {
    std::vector<ValueRange> ranges = {{index * stripe.GetChunkSize() - 1, {&last_byte, 1}}};
    const ReadOptions options{.select_ranges = [&](const Record&) { return ranges; }};
    ASSERT_TRUE(cluster_.RunOperation<ReadOperation>(client_, kKey, options).IsOk());
  }
  StoreValue(kLargeSize);
  EXPECT_TRUE(WaitForValue(get, value));
}

// A holder has room for the overwritten chunks of only two of these gets.
TEST_F(LinkSchedulerTest, OverwritesStarveNoGetWhenHoldersCannotKeepEveryChunk) {
  EXPECT_TRUE(RunGetAmongOverwrittenGets(0s));
}

using ClockSkewKnownIssueTest = LinkSchedulerTest;

// See journal/bugs/clock-skew-starves-get.md.
TEST_F(ClockSkewKnownIssueTest, ReadersWhoseClocksAreBehindStarveNoGet) {
  const bool has_succeeded = RunGetAmongOverwrittenGets(-5min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_succeeded), "has_succeeded");
}

// The read requests chunk 0 last, which on the slower link is later than a holder's reader timeout.
TEST_F(LinkSchedulerTest, OverwritesDoNotStarveARangeThatStartsAtTheEndOfAChunk) {
  const std::string value = StoreValue(2 * kMiB);
  const uint64_t offset = LocateChunks().record.stripe.GetChunkSize() - 1;
  for (const auto& [megabits_per_second, needs_decoding] :
       {std::pair(8U, false), std::pair(1U, false), std::pair(1U, true)}) {
    SimulatedClient& client =
        AddLinkClient({.bytes_per_second = megabits_per_second * kBytesPerSecondPerMbit});
    if (needs_decoding) {
      network_.RejectLink(client.process.GetAddress(), GetMember(0).GetAddress(),
                          ConnectionError::kRefused);
    }
    std::string buffer(value.size() - offset, 'x');
    std::vector<ValueRange> ranges = {{offset, std::as_writable_bytes(std::span(buffer))}};
    ReadOperation read(client.GetContext(), kKey,
                       {.select_ranges = [&](const Record&) { return ranges; }});
    read.Start();
    for (int round = 0; round < 60 && !read.IsDone(); ++round) {
      network_.RunFor(900ms);
      ASSERT_TRUE(SetValue(value).IsOk());
    }
    EXPECT_TRUE(read.IsDone() && read.TakeOutcome().IsOk() && buffer == value.substr(offset))
        << megabits_per_second << " Mbit/s, needs_decoding = " << needs_decoding;
  }
}

using SlowLinkKnownIssueTest = LinkReadTest;

TEST_F(SlowLinkKnownIssueTest, GetsWhoseRecordsQueueBeyondTheTimeoutSucceed) {
  const std::string value = StoreValue(100);
  SimulatedClient& client = AddLinkClient({.bytes_per_second = kBytesPerSecondPerMbit});
  for (int count = 0; count < 1000; ++count) StartGet(client);
  int timeout_count = 0;
  for (const Get& get : gets_) {
    if (WaitForValue(get, value)) continue;
    ASSERT_EQ(get.status.value().GetCode(), StatusCode::kUnavailable);
    ++timeout_count;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(timeout_count, 0), "timeout_count");
}

}  // namespace
}  // namespace stripecache
