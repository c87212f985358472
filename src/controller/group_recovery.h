// Recovers the groups that have too many dead members for an ordinary change.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "controller/change_scheduler.h"
#include "controller/group_driver.h"
#include "controller/seal_round.h"

namespace stripecache {

// A member's witness is the member, or after its death the node that has its state file. A poll of
// all nodes that finds Q witnesses shows that the group has no successor. The group then continues
// if S members have its records. Otherwise Q witnesses accept a reset, in a second round.
// docs/internals/membership.md has the rules, and spec/reset.pml a model.
class GroupRecovery {
 public:
  struct Reset {
    GroupIndex group = 0;
    bool relies_on_declarations = false;  // Too few former members know of it.
  };

  // The references must outlive the object. `on_reports` must adopt the newer configurations.
  GroupRecovery(Environment& environment, const ControllerOptions& options,
                const TermHeader& header, const NodeRegistry& registry,
                std::vector<GroupDriver>& drivers, ChangeScheduler& scheduler,
                std::function<void(IncarnationId, ConfigureReply)> on_reports);

  // Call once per tick_interval. Returns the groups that it has reset.
  std::vector<Reset> RecoverGroups();

  // The nodes whose dead incarnations block a group, because no node has their state files.
  const std::set<std::string>& GetNodeIdsToDeclareDead() const { return node_ids_to_declare_dead_; }

 private:
  enum class Evidence : uint8_t {
    kInsufficient,
    kDeclarations,  // An operator asserts that no successor is running. One may have existed.
    kWitnesses,     // No successor was chosen.
  };

  std::vector<GroupEpoch> ListBlockedGroups() const;
  bool IsCurrent(const GroupEpoch& group) const;
  std::optional<IncarnationId> FindWitness(const SealRound& round, IncarnationId member) const;
  bool IsDeclaredDead(IncarnationId member) const;
  void UpdateDeclarationAges();
  // Whether a process could still continue the declared incarnation without a confirmation.
  bool MayResume(const Member& member) const;
  // Whether a node may be running at `address`, and has not answered the poll.
  bool IsAnswerOutstanding(const Address& address) const;
  Evidence GetEvidence(const SealRound& round, const MemberSet& members) const;
  Evidence GetEvidence(const SealRound& round, GroupIndex group) const;
  bool HaveAllNodesAnswered() const;
  bool IsPollOutdated() const;

  void StartPoll();
  void HandlePollReply(IncarnationId incarnation, SealReply reply);
  void EvaluatePoll();
  void ListMissingStateFiles(GroupIndex group, std::set<std::string>& node_ids) const;
  void ProposeReset(const GroupEpoch& known);
  std::vector<Reset> StartAcceptedResets();

  Environment& environment_;
  const ControllerOptions& options_;
  const NodeRegistry& registry_;
  std::vector<GroupDriver>& drivers_;
  ChangeScheduler& scheduler_;
  const std::function<void(IncarnationId, ConfigureReply)> on_reports_;

  SealRequest poll_request_;
  std::optional<SealRound> poll_;
  // Only these count as dead: a node that died later may have acted after a witness answered.
  absl::flat_hash_set<IncarnationId> dead_before_poll_;
  // The time since this term learned of each `declare-dead`, counted in ticks.
  std::map<IncarnationId, Duration> declaration_ages_;
  // For each group, the reset of the highest term that a node has reported or this term proposed.
  std::map<GroupIndex, AcceptedReset> resets_;
  std::vector<GroupEpoch> proposed_groups_;
  std::map<IncarnationId, SealRequest> acceptance_requests_;
  std::optional<SealRound> acceptance_;
  std::set<std::string> node_ids_to_declare_dead_;
};

}  // namespace stripecache
