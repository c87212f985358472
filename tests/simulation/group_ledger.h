// The configurations that nodes have installed, and which resets the injected faults explain.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <tuple>

#include "placement/configuration_delta.h"
#include "simulation/simulated_cluster.h"

namespace stripecache {

class GroupLedger {
 public:
  using ViolationCallback =
      std::function<void(std::string_view kind, std::string_view description)>;

  GroupLedger(SimulatedCluster& cluster, ViolationCallback on_violation)
      : cluster_(cluster), on_violation_(std::move(on_violation)) {}

  // Call it for every new process.
  void WatchNode(SimulatedNode& node);
  // See ChunkLedger. The process must still be running.
  void RecordCrash() { last_crash_time_ = cluster_.GetElapsedTime(); }
  void RecordExit(const SimulatedNode& node, Duration signal_time);

  // A stopped member has kept its records for as long as its memory awaits the restart.
  void RecordStopWithMemory(IncarnationId member) { stopped_members_.insert(member); }
  void RecordEndOfStop(IncarnationId member) { stopped_members_.erase(member); }

  void RecordProposal(const GroupConfiguration& proposal);
  // Requires that the base has been proposed.
  void RecordProposal(const ConfigurationDelta& delta);
  // No state file at `address` speaks for the incarnations that have run there.
  void RecordStateFileLoss(const Address& address);

  // Returns whether a group may wait for `declare-dead`: more than S/2 members have lost their
  // state files, or it has S copies of its records only if the nodes at `silent_addresses` still
  // run.
  bool MayNeedOperator(const std::set<Address>& silent_addresses) const;
  // Returns the time of the first reset that can have discarded a set of `generation` that started
  // at `start_time`, or Duration::max(). With `requires_cause`, a reset counts only if fewer than S
  // members had kept the records of that generation, or S had lost their state files too.
  Duration GetResetTime(GroupIndex group, uint32_t generation, Duration start_time,
                        bool requires_cause) const;

 private:
  struct Generation {
    Duration end_time = Duration::max();  // Of the next reset.
    bool has_lost_records = false;        // At one of the resets since its start.
  };

  std::vector<const GroupConfiguration*> ListPossibleConfigurations(GroupIndex group,
                                                                    uint32_t generation) const;
  bool HasMemory(IncarnationId member) const {
    return cluster_.FindNode(member) != nullptr || stopped_members_.contains(member);
  }
  bool IsSlotFilled(GroupIndex group, const Slot& slot) const {
    return filled_slots_.contains({group, slot.member.incarnation, slot.join_epoch});
  }
  size_t CountMembersWithoutFile(const MemberSet& members) const;
  bool HasLiveQuorum(const GroupConfiguration& configuration) const;
  // Members in `premature_exits_` count as running, and `ending_member` as ended.
  bool HasLostRecords(const GroupConfiguration& configuration, IncarnationId ending_member) const;
  bool HasLostRecords(GroupIndex group, uint32_t generation,
                      IncarnationId ending_member = {}) const;
  // The member has discarded its records, also if a change then completes instead of the reset.
  // That explains a later reset only if the injected faults explain the accepted one.
  void RecordResetAcceptance(const GroupConfiguration& configuration, IncarnationId member);
  void CheckConfiguration(const GroupConfiguration& configuration);
  void CheckReset(const GroupConfiguration& configuration);

  SimulatedCluster& cluster_;
  const ViolationCallback on_violation_;
  std::map<std::pair<GroupIndex, Epoch>, GroupConfiguration> configurations_;
  std::map<std::pair<GroupIndex, Epoch>, MemberSet> proposals_;
  std::map<std::pair<GroupIndex, Epoch>, GroupConfiguration> sent_configurations_;
  // The latest configuration that each incarnation has installed.
  std::map<std::pair<GroupIndex, IncarnationId>, const GroupConfiguration*> installed_;
  std::set<std::pair<GroupIndex, IncarnationId>> voters_;  // In those configurations.
  // The slots, by join epoch, whose members have received the group's records.
  std::set<std::tuple<GroupIndex, IncarnationId, Epoch>> filled_slots_;
  std::map<GroupIndex, std::map<uint32_t, Generation>> generations_;
  // Nodes that chose to exit although a group needed their records.
  std::set<IncarnationId> premature_exits_;
  std::set<IncarnationId> stopped_members_;
  std::multimap<Address, IncarnationId> incarnations_;
  std::set<IncarnationId> incarnations_without_file_;
  Duration last_crash_time_ = Duration::min();
};

}  // namespace stripecache
