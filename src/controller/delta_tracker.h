// Tracks which configurations the nodes have reported, so that ConfigureRequests can carry deltas.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "protocol/membership_messages.h"

namespace stripecache {

class DeltaTracker {
 public:
  explicit DeltaTracker(size_t group_count) : groups_(group_count) {}

  // Adds `configuration` to `request`, as a delta if the receiver has reported a recent epoch. Each
  // report allows one delta, so a receiver that could not apply it gets the whole configuration.
  void AddConfiguration(const GroupConfiguration& configuration, ConfigureRequest& request);
  // Call only for a node that accepts deltas.
  void RecordReport(IncarnationId incarnation, const GroupReport& report);

 private:
  struct Group {
    // The last two configurations that were sent.
    GroupConfiguration previous;
    GroupConfiguration latest;
    absl::flat_hash_map<IncarnationId, Epoch> reported_epochs;  // Of those two.
  };

  std::vector<Group> groups_;
};

}  // namespace stripecache
