#include "bench/sample_file.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/file.h"

namespace stripecache {
namespace {

// Indexed by SampleOutcome.
constexpr std::array kOutcomeNames = {"ok",    "miss",    "unexpected_miss", "corrupt",
                                      "stale", "refused", "error",           "not_started"};

int64_t CountMicroseconds(Duration duration) { return duration / 1us; }

}  // namespace

Status WriteSampleFile(const std::filesystem::path& path, std::span<const Sample> samples) {
  const Duration clock_offset = std::chrono::system_clock::now().time_since_epoch() -
                                std::chrono::steady_clock::now().time_since_epoch();
  std::string text = fmt::format(
      "time_us,op,key_index,size,outcome,start_delay_us,call_us,check_us,replaced_requests,{}_us\n",
      fmt::join(kReadPhaseNames, "_us,"));
  for (const Sample& sample : samples) {
    if (sample.phase != SamplePhase::kMeasurement) continue;
    std::array<int64_t, kReadPhaseNames.size()> phase_times{};
    std::ranges::transform(sample.trace.phase_times, phase_times.begin(), CountMicroseconds);
    text += fmt::format("{},{},{},{},{},{},{},{},{},{}\n",
                        CountMicroseconds(sample.scheduled_time.time_since_epoch() + clock_offset),
                        GetOperationName(sample.type), sample.key_index, sample.size_bytes,
                        kOutcomeNames.at(static_cast<size_t>(sample.outcome)),
                        CountMicroseconds(sample.call_time - sample.scheduled_time),
                        CountMicroseconds(sample.return_time - sample.call_time),
                        CountMicroseconds(sample.verified_time - sample.return_time),
                        sample.trace.replaced_request_count, fmt::join(phase_times, ","));
  }
  return ReplaceFile(path, text, 0644);
}

}  // namespace stripecache
