// Checks the calls of a run on real processes against promises P1 to P4.
#pragma once

#include <optional>

#include "fault/workload.h"

namespace stripecache {

// More than m nodes were cut off or stopped, and none lost its memory.
struct Outage {
  Duration start_time{0};     // No node was cut off before.
  Duration complete_time{0};  // All of them were.
  Duration end_time{0};       // None was afterwards.
  // Whether those nodes had more than m chunks of the key's initial value.
  std::function<bool(uint64_t key_index)> is_key_affected = [](uint64_t) { return true; };
  // Whether they included more than N-Q members of the key's group.
  std::function<bool(uint64_t key_index)> lacks_quorum = [](uint64_t) { return false; };
  // From when the controller must have replaced the absent members of the key's group.
  std::function<Duration(uint64_t key_index)> get_replacement_time = [](uint64_t) {
    return Duration::max();
  };
};

struct HistoryCheckOptions {
  Duration max_clock_error{0};
  bool allows_errors = false;
  bool allows_eviction = false;
  // Nothing is evicted afterwards. A get of each key must start between this time and any fault.
  Duration eviction_end_time = Duration::max();
  std::optional<Outage> outage;
};

// Only a delete, a time to live or an allowed eviction may end a value. A get during the outage may
// report as lost a value that was set before it. Prints the number of calls by outcome.
Status CheckHistory(const std::vector<KeyedCall>& calls, const HistoryCheckOptions& options);

}  // namespace stripecache
