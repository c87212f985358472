#include "bench/staleness_check.h"

#include <algorithm>
#include <tuple>
#include <vector>

namespace stripecache {
namespace {

// Whether the key has a value, then the value's size and id.
using KeyState = std::tuple<bool, uint32_t, uint64_t>;

struct WriteInterval {
  KeyState state;
  TimePoint call_time;
  TimePoint replacement_time;

  std::pair<KeyState, TimePoint> GetSortKey() const { return {state, call_time}; }
};

KeyState GetKeyState(const Sample& sample) {
  if (sample.type == OperationType::kDelete || sample.outcome == SampleOutcome::kMiss) return {};
  return {true, sample.size_bytes, sample.value_id};
}

// Element i is the earliest acknowledgement of a write in samples[i...].
std::vector<TimePoint> FindEarliestAcknowledgements(std::span<const Sample> samples) {
  std::vector<TimePoint> times(samples.size() + 1, TimePoint::max());
  for (size_t i = samples.size(); i-- > 0;) {
    const bool is_acknowledged =
        samples[i].type != OperationType::kGet && samples[i].outcome == SampleOutcome::kOk;
    times[i] = is_acknowledged ? std::min(times[i + 1], samples[i].return_time) : times[i + 1];
  }
  return times;
}

// `samples` has one key and is sorted by call time.
void MarkStaleReadsOfKey(std::span<Sample> samples) {
  const std::vector<TimePoint> acknowledgements = FindEarliestAcknowledgements(samples);
  std::vector<WriteInterval> writes;
  for (const Sample& sample : samples) {
    if (sample.type == OperationType::kGet) continue;
    if (sample.outcome != SampleOutcome::kOk && sample.outcome != SampleOutcome::kError) continue;
    const auto later =
        std::ranges::upper_bound(samples, sample.return_time, {}, &Sample::call_time);
    writes.push_back(
        {GetKeyState(sample), sample.call_time, acknowledgements[later - samples.begin()]});
  }
  // Deletes and very short values repeat a state. The running maximum lets one lookup cover all
  // earlier writes of that state.
  std::ranges::sort(writes, {}, &WriteInterval::GetSortKey);
  for (size_t i = 1; i < writes.size(); ++i) {
    if (writes[i].state != writes[i - 1].state) continue;
    writes[i].replacement_time =
        std::max(writes[i].replacement_time, writes[i - 1].replacement_time);
  }

  for (Sample& get : samples) {
    if (get.type != OperationType::kGet || get.call_time <= acknowledgements[0]) continue;
    if (get.outcome != SampleOutcome::kOk && get.outcome != SampleOutcome::kMiss) continue;
    const KeyState state = GetKeyState(get);
    const auto next = std::ranges::upper_bound(writes, std::pair(state, get.return_time), {},
                                               &WriteInterval::GetSortKey);
    if (next == writes.begin() || next[-1].state != state ||
        next[-1].replacement_time < get.call_time) {
      get.outcome = get.outcome == SampleOutcome::kOk ? SampleOutcome::kStale
                                                      : SampleOutcome::kUnexpectedMiss;
    }
  }
}

}  // namespace

void MarkStaleReads(std::span<Sample> samples) {
  std::ranges::sort(samples, {}, [](const Sample& sample) {
    return std::pair(sample.key_index, sample.call_time);
  });
  while (!samples.empty()) {
    const size_t count =
        std::ranges::upper_bound(samples, samples[0].key_index, {}, &Sample::key_index) -
        samples.begin();
    MarkStaleReadsOfKey(samples.first(count));
    samples = samples.subspan(count);
  }
}

}  // namespace stripecache
