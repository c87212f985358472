#include "net/loop/stall_meter.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

TEST(StallMeterTest, ReportsLongestRecentStallAndIgnoresWaits) {
  StallMeter meter;
  TimePoint now = TimePoint() + 1h;
  const auto run_iteration = [&](Duration wait_time, Duration work_time) {
    meter.RecordWakeup(now += wait_time);
    meter.RecordPoll(now += work_time);
    return meter.GetLongestStall();
  };
  meter.RecordPoll(now);
  EXPECT_EQ(run_iteration(1s, 1ms), 1ms);
  EXPECT_EQ(run_iteration(1s, 9ms), 9ms);
  EXPECT_EQ(run_iteration(StallMeter::kWindow / 2, 4ms), 9ms);
  EXPECT_EQ(run_iteration(StallMeter::kWindow / 2, 2ms), 4ms);
}

}  // namespace
}  // namespace stripecache
