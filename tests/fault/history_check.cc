#include "fault/history_check.h"

#include <algorithm>
#include <map>

namespace stripecache {
namespace {

// Returns the number of misses that it removed from the calls of one key.
size_t RemoveExplainedMisses(const Outage& outage, std::vector<KeyedCall>& calls) {
  bool is_affected = outage.is_key_affected(calls.front().key_index);
  Duration last_old_set_time{0};
  for (const KeyedCall& entry : calls) {
    if (entry.call.type != CallType::kSet || entry.call.start_time > outage.complete_time) continue;
    last_old_set_time = std::max(last_old_set_time, entry.call.end_time);
    // Only the holders of the initial value are known.
    is_affected |= entry.scheduled_time > 0s;
  }
  Duration end_time = outage.end_time;
  for (const KeyedCall& entry : calls) {
    const RecordedCall& call = entry.call;
    if (call.type != CallType::kGet && call.IsComplete() && call.start_time > last_old_set_time) {
      end_time = std::min(end_time, call.end_time);
    }
  }
  return std::erase_if(calls, [&](const KeyedCall& entry) {
    return is_affected && entry.is_lost && entry.call.end_time >= outage.start_time &&
           entry.call.start_time <= end_time;
  });
}

}  // namespace

Status CheckHistory(const std::vector<KeyedCall>& calls, const HistoryCheckOptions& options) {
  std::map<uint64_t, std::vector<KeyedCall>> calls_by_key;
  std::map<std::pair<CallType, StatusCode>, uint64_t> counts;
  uint64_t error_count = 0;
  for (KeyedCall entry : calls) {
    RecordedCall& call = entry.call;
    ++counts[{call.type, entry.is_cancelled ? StatusCode::kInterrupted : call.code}];
    const std::optional<Outage>& outage = options.outage;
    const bool may_fail = entry.is_cancelled || (outage && outage->lacks_quorum(entry.key_index) &&
                                                 call.end_time >= outage->start_time &&
                                                 call.start_time <= outage->end_time);
    if (!call.IsComplete() && !may_fail) ++error_count;
    if (options.allows_eviction) call.earliest_loss_time = call.start_time;
    call.start_time -= options.max_clock_error;
    call.end_time += options.max_clock_error;
    if (call.earliest_loss_time != Duration::max()) {
      call.earliest_loss_time -= options.max_clock_error;
    }
    calls_by_key[entry.key_index].push_back(entry);
  }
  fmt::print("calls: {}\n", calls.size());
  for (const auto& [outcome, count] : counts) {
    fmt::print("{} {}: {}\n", GetCallTypeName(outcome.first), GetStatusCodeName(outcome.second),
               count);
  }
  uint64_t explained_miss_count = 0;
  uint64_t violation_count = 0;
  for (auto& [key_index, entries] : calls_by_key) {
    if (options.outage) explained_miss_count += RemoveExplainedMisses(*options.outage, entries);
    std::vector<RecordedCall> key_calls;
    for (const KeyedCall& entry : entries) key_calls.push_back(entry.call);
    Status status = CheckLinearizability(key_calls);
    if (const auto miss = std::ranges::find_if(entries, &KeyedCall::is_lost);
        status.IsOk() && miss != entries.end()) {
      status = {StatusCode::kCorrupt,
                "no fault explains the reason `lost` of " + FormatCall(miss->call)};
    }
    if (!status.IsOk() && ++violation_count <= 3) {
      fmt::print("key {}: {}\n", key_index, status.GetMessage());
    }
  }
  if (options.outage) fmt::print("misses that the outage explains: {}\n", explained_miss_count);
  if (violation_count > 0 || (error_count > 0 && !options.allows_errors)) {
    return MakeError(StatusCode::kCorrupt, "{} keys are not linearizable and {} calls failed",
                     violation_count, error_count);
  }
  fmt::print("linearizable keys: {}\n", calls_by_key.size());
  return {};
}

}  // namespace stripecache
