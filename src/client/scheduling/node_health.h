// The nodes that a client suspects of being paused, dead, unreachable or slow.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "client/scheduling/host_table.h"
#include "net/environment.h"

namespace stripecache {

// Its opinions only decide whom to ask first, so a wrong one costs time at most. A suspicion ends
// when any byte arrives from the node. A lossy, distant or overloaded node does send bytes, so a
// node that is late repeatedly also counts as slow, for a time that grows with each repetition.
class NodeHealth {
 public:
  // A node that one user of `host_table` finds slow or silent is slow for all. It may be null.
  explicit NodeHealth(HostTable* host_table) : host_table_(host_table) {}

  void SuspectNode(const Address& address, TimePoint now);

  // Returns how long the node has been suspected, or nothing if it is not.
  std::optional<Duration> GetSuspicionAge(Environment& environment, const Address& address);
  bool IsSuspected(Environment& environment, const Address& address) {
    return GetSuspicionAge(environment, address).has_value();
  }

  // Tells the host's other processes about the nodes that have been silent during a call.
  void PublishSilentNodes(Environment& environment, TimePoint call_start_time);

  // Returns whether to send the suspected node a small request now, and if so records it.
  bool ClaimProbe(const Address& address, TimePoint now);

  // Suspects the node, and counts toward its being slow. Requests that were outstanding together
  // count once, and it returns false for all but the first.
  bool RecordLateRequest(const Address& address, TimePoint request_time, TimePoint now);
  void RecordTimelyTransfer(const Address& address);
  bool IsSlow(const Address& address, TimePoint now) const;

 private:
  struct Suspicion {
    TimePoint start_time;
    TimePoint last_probe_time;
  };

  struct Lateness {
    int score = 0;  // Raised by a late request, and lowered by a timely one.
    TimePoint last_late_time;
    TimePoint slow_end_time;
  };

  void PublishSlowNode(const Address& address, TimePoint expiry_time);

  HostTable* const host_table_;
  absl::flat_hash_map<Address, Lateness> lateness_;
  absl::flat_hash_map<Address, Suspicion> suspicions_;
};

}  // namespace stripecache
