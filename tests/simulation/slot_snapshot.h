// Distinguishes the moves of slots that relieve an overloaded node from all other moves.
#pragma once

#include <map>
#include <vector>

#include "simulation/simulated_cluster.h"

namespace stripecache {

// Read from the nodes' stores, so it is independent of the reports that a controller has.
struct SlotSnapshot {
  std::vector<GroupConfiguration> configurations;
  std::vector<double> slot_bytes;  // By group.
  std::map<IncarnationId, double> capacity_bytes;
};

SlotSnapshot TakeSlotSnapshot(SimulatedCluster& cluster);

// Takes a snapshot at its construction, and when the first change of a group's members starts.
class SlotMoveRecorder {
 public:
  SlotMoveRecorder(SimulatedCluster& cluster, SimulatedProcess& process);

  // Returns the groups whose members have changed, unless the sizes at the construction, at the
  // group's change or now show that each moved slot has left a nearly full node for one that stays
  // emptier. Writes alone cause such moves.
  std::vector<GroupIndex> FindUnjustifiedMoves() const;
  const SlotSnapshot& GetInitialSnapshot() const { return before_; }

 private:
  void PollConfigurations();

  SimulatedCluster& cluster_;
  SimulatedProcess& process_;
  const SlotSnapshot before_;
  std::map<GroupIndex, SlotSnapshot> change_snapshots_;
  Handle timer_;
};

}  // namespace stripecache
