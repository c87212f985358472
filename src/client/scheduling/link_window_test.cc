#include "client/scheduling/link_window.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

// A reader that always has more to request, on an idealized path, by default of 4 Gbit/s.
class LinkWindowTest : public testing::Test {
 protected:
  static constexpr uint64_t kPieceBytes = 32 * kKiB;

  Duration GetLinkTime(uint64_t size_bytes) const {
    return Duration(size_bytes * 1000 / bytes_per_microsecond_);
  }

  // Delivers `count` windows, each of which takes at least a round trip plus `stall_time`. Returns
  // the link's mean utilization.
  double DeliverWindows(int count, Duration stall_time = 0s) {
    double utilization = 0;
    for (int index = 0; index < count; ++index) {
      const uint64_t piece_count = std::max<uint64_t>(window_.GetSize() / kPieceBytes, 1);
      const Duration link_time = GetLinkTime(piece_count * kPieceBytes);
      const Duration window_time =
          std::max(link_time, round_trip_time_ + stall_time + sender_delay_);
      const Duration min_reply_delay =
          link_time < window_time ? round_trip_time_ + stall_time : window_time - sender_delay_;
      const Duration piece_time = (window_time - stall_time) / piece_count;
      for (uint64_t piece = 0; piece < piece_count; ++piece) {
        window_.RecordBacklog();
        window_.RecordFullWindow();
        window_.RecordReplyDelay(min_reply_delay);
        if (window_.IsUnqueuedDelay(min_reply_delay)) window_.RecordUnqueuedReply();
        window_.RecordDelivery(kPieceBytes, piece_time + (piece == 0 ? stall_time : 0s));
      }
      utilization += ToSeconds(link_time) / ToSeconds(window_time) / count;
    }
    return utilization;
  }

  void RecordBackloggedReplies(int replies_per_short_queue) {
    for (int index = 0; index < 1000; ++index) {
      const Duration queue_delay = index % replies_per_short_queue == 0 ? 100us : 800us;
      window_.RecordBackloggedReply(round_trip_time_ + queue_delay);
    }
  }

  void SetRoundTripTime(Duration round_trip_time) {
    round_trip_time_ = round_trip_time;
    window_.RecordIdleRoundTrip(round_trip_time);
  }

  LinkWindow window_{std::nullopt, /*is_uplink=*/false};
  uint64_t bytes_per_microsecond_ = 500;
  Duration round_trip_time_{0};
  Duration sender_delay_{0};  // Of all but the fastest sender.
};

TEST_F(LinkWindowTest, BusyLinkKeepsAShortQueue) {
  SetRoundTripTime(500us);
  DeliverWindows(10);
  EXPECT_GT(DeliverWindows(200), 0.99);
  EXPECT_LT(GetLinkTime(window_.GetSize()), 3ms);
  EXPECT_EQ(window_.GetAllowance().stall_bytes, 0);
}

TEST_F(LinkWindowTest, GrowsWhileStallsIdleTheLinkAndShrinksAfterwards) {
  SetRoundTripTime(2ms);
  DeliverWindows(50);
  const uint64_t normal_bytes = window_.GetSize();
  DeliverWindows(20, 20ms);
  EXPECT_GT(DeliverWindows(30, 20ms), 0.8);
  DeliverWindows(300);
  EXPECT_LT(window_.GetSize(), normal_bytes * 5 / 4);
}

TEST_F(LinkWindowTest, CoversTheMeanReplyTimeIfTheFastestReplyShowsNoQueue) {
  SetRoundTripTime(2ms);
  sender_delay_ = 10ms;
  DeliverWindows(10);
  EXPECT_GT(DeliverWindows(40), 0.9);
  sender_delay_ = 0s;
  DeliverWindows(40);
  EXPECT_LT(GetLinkTime(window_.GetSize()), 5ms);
}

TEST_F(LinkWindowTest, IsolatedStallsDoNotEnlargeTheWindow) {
  SetRoundTripTime(100us);
  DeliverWindows(50);
  for (int count = 0; count < 10; ++count) {
    DeliverWindows(1, 10ms);
    EXPECT_LT(window_.GetSize(), kMiB * 5 / 4);
    DeliverWindows(100);
  }
}

TEST_F(LinkWindowTest, StallsOnALocalLinkKeepTheWindowWithinASwitchBuffer) {
  SetRoundTripTime(100us);
  DeliverWindows(50);
  DeliverWindows(50, 20ms);
  EXPECT_GT(window_.GetSize(), kMiB * 5 / 4);
  EXPECT_LT(window_.GetSize(), 2'000'000);
}

TEST_F(LinkWindowTest, ProcessingAllowanceFollowsTheShareOfRepliesWithAShortQueue) {
  bytes_per_microsecond_ = 1250;
  SetRoundTripTime(100us);
  DeliverWindows(50);
  const uint64_t normal_bytes = window_.GetSize();
  const uint64_t normal_request_bytes = window_.GetRequestSize(normal_bytes);
  RecordBackloggedReplies(/*replies_per_short_queue=*/4);
  EXPECT_GT(window_.GetSize(), normal_bytes + 512 * kKiB);
  EXPECT_LT(window_.GetSize(), 2 * kMiB);
  EXPECT_GT(window_.GetRequestSize(window_.GetSize()), normal_request_bytes);
  RecordBackloggedReplies(/*replies_per_short_queue=*/100);
  EXPECT_LT(window_.GetSize(), normal_bytes + 64 * kKiB);
}

TEST_F(LinkWindowTest, EncryptionRaisesTheAllowanceButNotTheRequestSize) {
  bytes_per_microsecond_ = 1250;
  SetRoundTripTime(100us);
  DeliverWindows(50);
  const uint64_t normal_bytes = window_.GetSize();
  RecordBackloggedReplies(/*replies_per_short_queue=*/1);
  const uint64_t plain_bytes = window_.GetSize();
  const uint64_t plain_request_bytes = window_.GetRequestSize(plain_bytes);
  window_.SetEncrypted(true);
  RecordBackloggedReplies(/*replies_per_short_queue=*/1);
  EXPECT_EQ(window_.GetSize(), plain_bytes + 384 * kKiB);
  EXPECT_EQ(window_.GetRequestSize(window_.GetSize()), plain_request_bytes);
  RecordBackloggedReplies(/*replies_per_short_queue=*/100);
  RecordBackloggedReplies(/*replies_per_short_queue=*/100);
  EXPECT_LT(window_.GetSize(), normal_bytes + 64 * kKiB);
}

TEST_F(LinkWindowTest, SlowLinkGetsNoProcessingAllowance) {
  bytes_per_microsecond_ = 125;
  SetRoundTripTime(100us);
  DeliverWindows(50);
  RecordBackloggedReplies(/*replies_per_short_queue=*/1);
  EXPECT_EQ(window_.GetAllowance().processing_bytes, 0);
}

TEST_F(LinkWindowTest, PauseAddsNoBytesForStalls) {
  SetRoundTripTime(500us);
  DeliverWindows(50);
  DeliverWindows(5, 200ms);
  EXPECT_EQ(window_.GetAllowance().stall_bytes, 0);
}

TEST_F(LinkWindowTest, FillsALongPathWithin30RoundTrips) {
  SetRoundTripTime(30ms);
  DeliverWindows(30);
  EXPECT_GT(DeliverWindows(100), 0.95);
  EXPECT_LT(GetLinkTime(window_.GetSize()), 30ms * 3 / 2);
}

TEST_F(LinkWindowTest, IgnoresAnAllowanceOutOfRange) {
  window_.SetAllowance({kGiB, kGiB, kGiB});
  EXPECT_LE(window_.GetSize(), kMiB);
}

}  // namespace
}  // namespace stripecache
