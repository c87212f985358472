// Tracks which nodes leave: by an operator's drain, or after SIGTERM.
#pragma once

#include <string>
#include <vector>

#include "controller/node_table.h"

namespace stripecache {

// Writes RegisteredNode::drain.
class DrainTracker {
 public:
  // `stored_version` is StoredState::drain_version.
  DrainTracker(NodeTable& table, MapVersion stored_version)
      : table_(table), stored_version_(stored_version) {}

  void SetDraining(const std::vector<std::string>& node_ids, bool is_draining);
  // Does nothing for an unknown incarnation.
  void RecordExitPermission(IncarnationId incarnation);

  // Takes an operator's drain from the first report of the term, unless the store is newer.
  void ResolveDrain(RegisteredNode& node, const SelfReport& report);
  // Includes ResolveDrain. Only a probe ends a stop, because `report` may have been delayed.
  void RecordReport(RegisteredNode& node, const SelfReport& report);

 private:
  bool IsDrainTurnFree() const;

  NodeTable& table_;
  const MapVersion stored_version_;
};

}  // namespace stripecache
