#include "bench/combined_fault_report.h"

#include <fmt/ranges.h>

#include "bench/latency_distribution.h"

namespace stripecache {
namespace {

using Json = nlohmann::ordered_json;

struct Calls {
  SampleList gets;  // Of the objects in use.
  SampleList backfill_gets;
  SampleList sets;
};

size_t CountMisses(const SampleList& gets) {
  return CountOutcome(gets, SampleOutcome::kMiss) +
         CountOutcome(gets, SampleOutcome::kUnexpectedMiss);
}

Json DescribeCalls(const Calls& calls) {
  Json description = LatencyDistribution(calls.gets).GetSummary();
  description.update(
      {{"misses", CountMisses(calls.gets)},
       {"errors", CountOutcome(calls.gets, SampleOutcome::kError) +
                      CountOutcome(calls.gets, SampleOutcome::kNotStarted)},
       {"backfill_gets", calls.backfill_gets.size()},
       {"backfill_misses", CountOutcome(calls.backfill_gets, SampleOutcome::kUnexpectedMiss)},
       {"sets", calls.sets.size()},
       {"failed_sets", calls.sets.size() - CountOutcome(calls.sets, SampleOutcome::kOk)}});
  return description;
}

std::string FormatPeriod(std::string_view label, const Json& period) {
  std::string row = fmt::format("{:<14}{:>10}", label, period["count"].get<uint64_t>());
  for (const char* field : {"p50_ms", "p99_ms", "p999_ms", "max_ms", "worst_window_p99_ms"}) {
    const double latency_ms = period[field];
    row += fmt::format("{:>11.3f}", latency_ms == kInfiniteLatency ? INFINITY : latency_ms);
  }
  return row + fmt::format("{:>8}{:>8}\n", period["misses"].dump(), period["errors"].dump());
}

}  // namespace

Json BuildCombinedFaultReport(const BenchOptions& options, const Measurement& measurement) {
  std::map<int64_t, Calls> seconds;
  std::array<Calls, 2> periods;  // Without and with faults.
  size_t wrong_count = 0;
  const int64_t last_second = std::max<int64_t>(options.duration / 1s, 1) - 1;
  for (const Sample& sample : measurement.samples) {
    wrong_count +=
        sample.outcome == SampleOutcome::kCorrupt || sample.outcome == SampleOutcome::kStale;
    if (sample.phase != SamplePhase::kMeasurement) continue;
    const Duration time = sample.scheduled_time - measurement.start_time;
    const auto list = sample.type != OperationType::kGet                ? &Calls::sets
                      : sample.key_index < measurement.in_use_key_count ? &Calls::gets
                                                                        : &Calls::backfill_gets;
    (seconds[std::min(time / 1s, last_second)].*list).push_back(&sample);
    (periods.at(time >= *options.event_time).*list).push_back(&sample);
  }
  std::array<double, 2> worst_p99_ms{};
  Json timeline = Json::array();
  for (const auto& [second, calls] : seconds) {
    timeline.push_back({{"second", second}});
    timeline.back().update(DescribeCalls(calls));
    double& worst_ms = worst_p99_ms.at((second + 1) * 1s > *options.event_time);
    worst_ms = std::max<double>(worst_ms, timeline.back()["p99_ms"]);
  }
  Json before = DescribeCalls(periods[0]);
  Json after = DescribeCalls(periods[1]);
  before["worst_window_p99_ms"] = worst_p99_ms[0];
  after["worst_window_p99_ms"] = worst_p99_ms[1];
  uint64_t eviction_count = 0;
  for (const NodeLoad& load : measurement.node_loads) eviction_count += load.eviction_count;
  return {{"faults", options.combined_faults},
          {"wrong", wrong_count},
          {"in_use_misses", CountMisses(periods[0].gets) + CountMisses(periods[1].gets)},
          {"saved_set_fraction",
           DivideOrZero(CountOutcome(periods[1].sets, SampleOutcome::kOk), periods[1].sets.size())},
          {"p99_ratio", DivideOrZero(after["p99_ms"], before["p99_ms"])},
          {"worst_window_ratio", DivideOrZero(worst_p99_ms[1], worst_p99_ms[0])},
          {"evictions", eviction_count},
          {"without_faults", before},
          {"with_faults", after},
          {"timeline", timeline}};
}

std::string FormatCombinedFaultReport(const Json& report) {
  const Json& after = report["with_faults"];
  return fmt::format("\n{:<14}{:>10}{:>11}{:>11}{:>11}{:>11}{:>11}{:>8}{:>8}\n", "objects in use",
                     "gets", "p50", "p99", "p99.9", "max", "worst p99", "misses", "errors") +
         FormatPeriod("without faults", report["without_faults"]) +
         FormatPeriod("with faults", after) +
         fmt::format(
             "\nfaults                    {}\n"
             "wrong answers             {}\n"
             "misses of objects in use  {}\n"
             "misses of the backfill    {} of {}\n"
             "sets saved                {:.3f}% of {}\n"
             "p99 over no faults        {:.2f}x\n"
             "worst second              {:.2f}x\n"
             "evictions                 {}\n",
             fmt::join(report["faults"].get<std::vector<std::string>>(), ", "),
             report["wrong"].dump(), report["in_use_misses"].dump(),
             after["backfill_misses"].dump(), after["backfill_gets"].dump(),
             100 * report["saved_set_fraction"].get<double>(), after["sets"].dump(),
             report["p99_ratio"].get<double>(), report["worst_window_ratio"].get<double>(),
             report["evictions"].dump());
}

}  // namespace stripecache
