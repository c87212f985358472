#include "net/loop/utilization_meter.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

TEST(UtilizationMeterTest, ApproachesTheBusyFractionAndDecaysWithoutWork) {
  UtilizationMeter meter;
  TimePoint now = TimePoint() + 1h;
  for (int count = 0; count < 1000; ++count, now += 1ms) meter.RecordWork(now, now + 300us);

  EXPECT_NEAR(meter.GetUtilization(now), 0.3, 0.01);
  EXPECT_LT(meter.GetUtilization(now + 1s), 0.001);
}

}  // namespace
}  // namespace stripecache
