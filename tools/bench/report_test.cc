#include "bench/report.h"

#include <gmock/gmock.h>

#include <limits>
#include <nlohmann/json.hpp>

namespace stripecache {
namespace {

class ReportTest : public testing::Test {
 protected:
  // The call itself takes the last millisecond of `latency`.
  Sample& AddSample(Duration scheduled, Duration latency,
                    SampleOutcome outcome = SampleOutcome::kOk) {
    const TimePoint end(scheduled + latency);
    return samples_.emplace_back(Sample{TimePoint(scheduled), end - 1ms, end, end, 0, 0, 1000,
                                        OperationType::kGet, outcome});
  }

  nlohmann::ordered_json BuildJson() const {
    return BuildBenchReport({.event_time = 5s}, {.scheduled_duration = 10s, .samples = samples_});
  }

  std::vector<Sample> samples_;
};

TEST_F(ReportTest, WorstWindowShowsAStallThatTheWholeRunHides) {
  for (int i = 0; i < 10'000; ++i) AddSample(i * 1ms, i >= 5'000 && i < 5'050 ? 80ms : 1ms);
  const auto get = BuildJson()["get"];
  EXPECT_EQ(get["p99_ms"], 1);
  EXPECT_EQ(get["p999_ms"], 80);
  EXPECT_EQ(get["worst_window_p99_ms"], 80);
  EXPECT_EQ(get["call"]["max_ms"], 1);
  EXPECT_EQ(get["before_event"]["max_ms"], 1);
  EXPECT_EQ(get["after_event"]["max_ms"], 80);
  EXPECT_EQ(get["windows"].size(), 10);
  EXPECT_EQ(get["size_classes"][0]["max_size_bytes"], 1024);
  EXPECT_EQ(get["bytes_per_second"], 1'000'000);
}

TEST_F(ReportTest, CountsATimeoutAndARefusalAsInfiniteLatency) {
  AddSample(0s, 1ms, SampleOutcome::kError);
  AddSample(0s, 1ms, SampleOutcome::kRefused).type = OperationType::kSet;
  const auto report = nlohmann::ordered_json::parse(BuildJson().dump());
  EXPECT_EQ(report["get"]["errors"], 1);
  EXPECT_EQ(report["get"]["p50_ms"], std::numeric_limits<double>::max());
  EXPECT_EQ(report["set"]["errors"], 0);
  EXPECT_EQ(report["set"]["refused"], 1);
  EXPECT_EQ(report["set"]["p50_ms"], std::numeric_limits<double>::max());
  EXPECT_THAT(FormatBenchReport(report), testing::HasSubstr(" inf"));
}

TEST_F(ReportTest, CountsTheBytesOfWarmUpCallsThatRunDuringTheMeasurement) {
  AddSample(-1s, 500ms).phase = SamplePhase::kWarmUp;
  AddSample(-1s, 2s).phase = SamplePhase::kWarmUp;
  AddSample(1s, 2ms);
  const auto get = BuildJson()["get"];
  EXPECT_EQ(get["bytes_per_second"], 200);
  EXPECT_EQ(get["max_ms"], 2);
}

TEST_F(ReportTest, ExcludesTheWarmUpExceptForWrongAnswers) {
  AddSample(-1s, 500ms, SampleOutcome::kCorrupt).phase = SamplePhase::kWarmUp;
  AddSample(1s, 2ms, SampleOutcome::kStale);
  AddSample(1s, 2ms, SampleOutcome::kUnexpectedMiss);
  const auto get = BuildJson()["get"];
  EXPECT_EQ(get["count"], 2);
  EXPECT_EQ(get["max_ms"], 2);
  EXPECT_EQ(get["wrong"], 2);
  EXPECT_EQ(get["hits"], 0);
  EXPECT_EQ(get["misses"], 1);
}

}  // namespace
}  // namespace stripecache
