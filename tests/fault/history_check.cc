#include "fault/history_check.h"

#include <algorithm>
#include <map>
#include <set>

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
    return is_affected && entry.miss_kind == RecordKind::kLost &&
           entry.call.end_time >= outage.start_time && entry.call.start_time <= end_time;
  });
}

bool MayFail(const KeyedCall& entry, const std::optional<Outage>& outage) {
  return entry.is_cancelled ||
         (outage && outage->lacks_quorum(entry.key_index) &&
          entry.call.end_time >= outage->start_time &&
          entry.call.start_time <=
              std::min(outage->end_time, outage->get_replacement_time(entry.key_index)));
}

// Lets the values of one key end at any time, unless a get has returned them after `end_time`, or
// they were set after it.
void AllowEvictions(Duration end_time, std::vector<KeyedCall>& calls) {
  std::set<uint64_t> surviving_ids;
  for (const KeyedCall& entry : calls) {
    if (entry.call.start_time >= end_time) surviving_ids.insert(entry.call.value_id);
  }
  for (KeyedCall& entry : calls) {
    if (!surviving_ids.contains(entry.call.value_id))
      entry.call.earliest_loss_time = entry.call.start_time;
  }
}

// Checks the reasons that exclude an eviction, in the calls of one key.
Status CheckMissReasons(const std::vector<KeyedCall>& calls) {
  Duration delete_time = Duration::max();
  Duration expiry_time = Duration::max();
  for (const KeyedCall& entry : calls) {
    if (entry.call.type == CallType::kDelete)
      delete_time = std::min(delete_time, entry.call.start_time);
    expiry_time = std::min(expiry_time, entry.call.earliest_loss_time);
  }
  for (const KeyedCall& entry : calls) {
    if (entry.miss_kind == RecordKind::kLost ||
        (entry.miss_kind == RecordKind::kDeleted && entry.call.end_time < delete_time) ||
        (entry.miss_kind == RecordKind::kExpired && entry.call.end_time < expiry_time)) {
      return MakeError(StatusCode::kCorrupt, "nothing explains the reason `{}` of {}",
                       GetRecordKindName(entry.miss_kind), FormatCall(entry.call));
    }
  }
  return {};
}

}  // namespace

Status CheckHistory(const std::vector<KeyedCall>& calls, const HistoryCheckOptions& options) {
  std::map<uint64_t, std::vector<KeyedCall>> calls_by_key;
  std::map<std::pair<CallType, StatusCode>, uint64_t> counts;
  uint64_t error_count = 0;
  for (KeyedCall entry : calls) {
    RecordedCall& call = entry.call;
    ++counts[{call.type, entry.is_cancelled ? StatusCode::kInterrupted : call.code}];
    if (!call.IsComplete() && !MayFail(entry, options.outage)) ++error_count;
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
    Status status = CheckMissReasons(entries);
    if (options.allows_eviction) AllowEvictions(options.eviction_end_time, entries);
    std::vector<RecordedCall> key_calls;
    for (const KeyedCall& entry : entries) key_calls.push_back(entry.call);
    if (status.IsOk()) status = CheckLinearizability(key_calls);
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
