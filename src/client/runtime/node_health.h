// The nodes that a client suspects of being paused, dead or unreachable.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>

#include "net/environment.h"

namespace stripecache {

// Thread-safe. Suspicion only decides whom to ask first, so a wrong one costs time at most. It
// ends when any byte arrives from the node.
class NodeHealth {
 public:
  void SuspectNode(const Address& address, TimePoint now);

  // Returns how long the node has been suspected, or nothing if it is not.
  std::optional<Duration> GetSuspicionAge(Environment& environment, const Address& address);
  bool IsSuspected(Environment& environment, const Address& address) {
    return GetSuspicionAge(environment, address).has_value();
  }

  // Returns whether to send the suspected node a small request now, and if so records it.
  bool ClaimProbe(const Address& address, TimePoint now);

 private:
  struct Suspicion {
    TimePoint start_time;
    TimePoint last_probe_time;
  };

  std::mutex mutex_;  // Guards suspicions_.
  absl::flat_hash_map<Address, Suspicion> suspicions_;
};

}  // namespace stripecache
