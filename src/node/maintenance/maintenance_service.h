// A node's background work: checkpoints, repair, moves and scrubbing. See docs/internals/repair.md.
#pragma once

#include <map>

#include "node/data/upload_tracker.h"
#include "node/maintenance/chunk_loss_reporter.h"
#include "node/maintenance/group_coordinator.h"
#include "node/maintenance/redundancy_reporter.h"
#include "node/maintenance/repair_queue.h"
#include "node/maintenance/scrubber.h"

namespace stripecache {

class MaintenanceService {
 public:
  // Registers the handlers of maintenance_messages.h. `release_sources` must not change the group
  // table before it returns.
  MaintenanceService(NodeContext& context, const UploadTracker& uploads,
                     SubstituteTable& substitutes, RepairAllowance& allowance,
                     const AccessTracker& accesses, SourceReleaseCallback release_sources);

  // Sums the last surveys of the groups that this node coordinates.
  RedundancySummary GetRedundancy() const;
  bool IsRepairStalled() const { return repair_queue_.IsStalled(); }
  void VerifyAllChunks() { scrubber_.StartFastCycle(); }

 private:
  void RestartCoordinator(GroupIndex group);
  // Fails unless `header` names this incarnation and an existing group, in any epoch.
  Status CheckReceiver(const GroupHeader& header) const;

  NodeContext& context_;
  const SourceReleaseCallback release_sources_;
  std::map<GroupIndex, GroupCoordinator> coordinators_;
  RestoreAllocator allocator_;
  RepairQueue repair_queue_;
  Scrubber scrubber_;
  RedundancyReporter reporter_;
  ChunkLossReporter chunk_loss_reporter_{context_};
};

}  // namespace stripecache
