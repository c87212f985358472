// Tells a reset group which keys it has lost, and when.
#pragma once

#include <map>
#include <utility>

#include "node/node_context.h"
#include "protocol/cluster_clock.h"
#include "protocol/loss_messages.h"

namespace stripecache {

// Returns whether a reset has given `member` its slot in `configuration`.
bool IsResetFounder(const GroupConfiguration& configuration, const Member& member);

// A quorum of the new generation need not include any member that has kept names from the old one,
// so each of those sends its names to all others. See journal/dataset-losses.md.
class ResetLosses {
 public:
  explicit ResetLosses(NodeContext& context);

  // Call it before the map update of each heartbeat reply. Synchronizes the LossTracker's clock.
  void RecordHeartbeatReply(const ClockReading& reading, MapRevision revision);
  // Call it for each node of a map update.
  void RecordNode(const Member& member);
  // Requires IsResetFounder. Call it before the table has `configuration`.
  void RecordReset(const GroupConfiguration& configuration);

 private:
  using Receiver = std::pair<GroupIndex, IncarnationId>;

  struct Process {
    IncarnationId incarnation{};
    Duration join_time{0};  // When this node learned of it, in cluster time.
    MapRevision revision;   // The first one of the latest term in which this node has seen it.
  };

  // Returns a moment after which `members` had no quorum, because S of them had been restarted.
  GroupFailure FindFailure(const MemberSet& members) const;
  void SendPage(const Receiver& receiver, const LossCursor& cursor);
  void SchedulePage(const Receiver& receiver, Duration delay, const LossCursor& cursor);

  NodeContext& context_;
  MapRevision revision_;
  std::map<Address, Process> latest_processes_;
  std::map<Receiver, Handle> pending_pages_;  // Each is a call or a timer.
};

}  // namespace stripecache
