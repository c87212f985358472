#include "history/linearizability.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bitset>
#include <tuple>
#include <vector>

namespace stripecache {
namespace {

constexpr size_t kMaxOpenCallCount = 512;
constexpr size_t kReportedCallCount = 40;

// The end of one possible order of the calls so far.
struct RegisterState {
  const RecordedCall* current_set = nullptr;  // Null while the register is empty.
  // By slot: the open call has taken effect, or has an unknown outcome and no longer can.
  std::bitset<kMaxOpenCallCount> is_applied;

  bool operator==(const RegisterState&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const RegisterState& state) {
    return Hash::combine(std::move(hash), state.current_set, state.is_applied);
  }
};

bool IsWrite(const RecordedCall& call) { return call.type != CallType::kGet; }

bool IsOptionalWrite(const RecordedCall& call) { return call.code == StatusCode::kOutcomeUnknown; }

bool IsOverriddenBy(const RecordedCall& call, const RecordedCall& write) {
  return IsOptionalWrite(call) && call.end_time < write.start_time;
}

// Tracks every reachable RegisterState while calls open and close in time order. A get is applied
// as soon as the register matches it, and a write only when a closing call requires it, so the
// state count is exponential only in the number of concurrent writes that gets observe.
class StateSearch {
 public:
  explicit StateSearch(std::span<const RecordedCall> calls) {
    for (const RecordedCall& call : calls) {
      if (!IsWrite(call)) observed_value_ids_.insert(call.value_id);
    }
  }

  // Returns false if kMaxOpenCallCount calls are open.
  bool OpenCall(const RecordedCall& call) {
    const size_t slot = FindSlot(nullptr);
    if (slot == kMaxOpenCallCount) return false;
    if (slot == open_calls_.size()) open_calls_.emplace_back();
    open_calls_[slot] = &call;
    for (RegisterState& state : states_) ApplyMatchingGets(state);
    return true;
  }

  // Returns false if `call` cannot have taken effect by its end_time.
  bool CloseCall(const RecordedCall& call) {
    const size_t slot = FindSlot(&call);
    absl::flat_hash_set<RegisterState> visited;
    std::vector<RegisterState> stack = std::exchange(states_, {});
    while (!stack.empty()) {
      const RegisterState state = stack.back();
      stack.pop_back();
      if (!visited.insert(state).second) continue;
      if (state.is_applied[slot]) {
        states_.push_back(state);
      } else {
        AppendSuccessors(state, call.end_time, stack);
      }
    }
    for (size_t index = 0; index < open_calls_.size(); ++index) {
      const RecordedCall* other = open_calls_[index];
      if (index == slot || (other != nullptr && IsWrite(call) && IsOverriddenBy(*other, call))) {
        open_calls_[index] = nullptr;
        for (RegisterState& state : states_) state.is_applied[index] = false;
      }
    }
    return !states_.empty();
  }

 private:
  size_t FindSlot(const RecordedCall* call) const {
    return std::find(open_calls_.begin(), open_calls_.end(), call) - open_calls_.begin();
  }

  // Returns whether a get was applied.
  bool ApplyMatchingGets(RegisterState& state) const {
    bool has_match = false;
    for (size_t slot = 0; slot < open_calls_.size(); ++slot) {
      const RecordedCall* get = open_calls_[slot];
      if (get == nullptr || IsWrite(*get) || state.is_applied[slot]) continue;
      const bool is_match = state.current_set == nullptr
                                ? get->code == StatusCode::kMiss
                                : get->value_id == state.current_set->value_id;
      state.is_applied[slot] = is_match;
      has_match |= is_match;
    }
    return has_match;
  }

  // Empties the register if its value may be lost at `time`. Returns whether that explains a miss.
  bool ApplyLoss(RegisterState& state, Duration time) const {
    if (state.current_set == nullptr || time < state.current_set->earliest_loss_time) return false;
    state.current_set = nullptr;
    return ApplyMatchingGets(state);
  }

  // A set that can explain no get is best ordered just before `last_write`, unless it
  // overrides `last_write` or a pending write with an unknown outcome.
  void HideUnobservedSets(RegisterState& state, const RecordedCall& last_write) const {
    for (size_t slot = 0; slot < open_calls_.size(); ++slot) {
      const RecordedCall* set = open_calls_[slot];
      if (set == nullptr || state.is_applied[slot] || set->type != CallType::kSet ||
          set->earliest_loss_time != Duration::max() ||
          observed_value_ids_.contains(set->value_id)) {
        continue;
      }
      bool overrides_write = IsOverriddenBy(last_write, *set);
      for (size_t index = 0; index < open_calls_.size(); ++index) {
        const RecordedCall* other = open_calls_[index];
        overrides_write |=
            other != nullptr && !state.is_applied[index] && IsOverriddenBy(*other, *set);
      }
      state.is_applied[slot] = !overrides_write;
    }
  }

  void AppendSuccessors(const RegisterState& state, Duration time,
                        std::vector<RegisterState>& successors) const {
    if (RegisterState next = state; ApplyLoss(next, time)) successors.push_back(next);
    for (size_t slot = 0; slot < open_calls_.size(); ++slot) {
      const RecordedCall* write = open_calls_[slot];
      if (write == nullptr || !IsWrite(*write) || state.is_applied[slot]) continue;
      RegisterState next = state;
      next.current_set = write->type == CallType::kSet ? write : nullptr;
      next.is_applied[slot] = true;
      for (size_t index = 0; index < open_calls_.size(); ++index) {
        if (open_calls_[index] != nullptr && IsOverriddenBy(*open_calls_[index], *write)) {
          next.is_applied[index] = true;
        }
      }
      HideUnobservedSets(next, *write);
      // An optional write that no get observes can be left out of any order.
      if (ApplyMatchingGets(next) || !IsOptionalWrite(*write) || ApplyLoss(next, time)) {
        successors.push_back(next);
      }
    }
  }

  absl::flat_hash_set<uint64_t> observed_value_ids_;
  std::vector<const RecordedCall*> open_calls_;  // By slot; null if the slot is free.
  std::vector<RegisterState> states_{1};
};

Status DescribeViolation(std::span<const RecordedCall> calls, const RecordedCall& violation) {
  std::vector<const RecordedCall*> started;
  for (const RecordedCall& call : calls) {
    if (call.start_time <= violation.end_time) started.push_back(&call);
  }
  std::stable_sort(started.begin(), started.end(),
                   [](auto* left, auto* right) { return left->end_time > right->end_time; });
  std::string context;
  size_t get_count = 0;
  size_t write_count = 0;
  for (const RecordedCall* call : started) {
    const bool is_source =
        IsWrite(*call) && call->value_id != 0 && call->value_id == violation.value_id;
    if (++(IsWrite(*call) ? write_count : get_count) <= kReportedCallCount / 2 || is_source) {
      context = fmt::format("\n  {}{}", FormatCall(*call), context);
    }
  }
  return MakeError(StatusCode::kCorrupt, "no order explains {}. Recent calls:{}",
                   FormatCall(violation), context);
}

}  // namespace

std::string_view GetCallTypeName(CallType type) {
  constexpr std::array kNames = {"get", "set", "delete"};
  return kNames.at(static_cast<size_t>(type));
}

std::string FormatCall(const RecordedCall& call) {
  std::string text =
      fmt::format("[{:.6f}, {:.6f}] {} {}", ToSeconds(call.start_time), ToSeconds(call.end_time),
                  GetCallTypeName(call.type), GetStatusCodeName(call.code));
  if (call.value_id != 0) text += fmt::format(" value {}", call.value_id);
  if (call.earliest_loss_time != Duration::max()) {
    text += fmt::format(" (may be lost from {:.6f})", ToSeconds(call.earliest_loss_time));
  }
  return text;
}

Status CheckLinearizability(std::span<const RecordedCall> calls) {
  std::vector<std::tuple<Duration, bool, const RecordedCall*>> events;  // Time, is_end, call.
  for (const RecordedCall& call : calls) {
    if (call.IsComplete() || IsOptionalWrite(call))
      events.emplace_back(call.start_time, false, &call);
    if (call.IsComplete()) events.emplace_back(call.end_time, true, &call);
  }
  std::sort(events.begin(), events.end());

  StateSearch search(calls);
  for (const auto& [time, is_end, call] : events) {
    if (is_end) {
      if (!search.CloseCall(*call)) return DescribeViolation(calls, *call);
    } else if (!search.OpenCall(*call)) {
      return MakeError(StatusCode::kInvalidArgument, "more than {} calls overlap {}",
                       kMaxOpenCallCount, FormatCall(*call));
    }
  }
  return {};
}

}  // namespace stripecache
