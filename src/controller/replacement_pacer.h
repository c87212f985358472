// Spreads the replacement of many failed members over a small part of the time that repair takes.
#pragma once

#include <cstdint>

#include "common/time.h"
#include "controller/node_registry.h"

namespace stripecache {

// Each replacement occupies all members of its group, and gains nothing while their repair queues
// are full. See journal/rack-repair.md.
class ReplacementPacer {
 public:
  // Call once per tick, before TryStartReplacement.
  void AddCredit(const NodeRegistry& registry, Duration tick_interval);
  // Returns whether a group whose slots have `slot_bytes` each may replace its failed members now.
  bool TryStartReplacement(uint64_t slot_bytes);

 private:
  double credit_bytes_ = 0;  // What repair will read for the next replacements. May be negative.
};

}  // namespace stripecache
