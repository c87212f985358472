// The membership state that a keeper passes on after a crash. Unlike the structures that it copies,
// it is valid at every instruction, so a crash undoes the change that it interrupts.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "node/membership/inherited_groups.h"
#include "protocol/membership_messages.h"
#include "storage/crash_consistency.h"

namespace stripecache {

struct GroupProgress {
  bool is_voter = false;
  bool is_transferring = false;
  bool has_accepted = false;

  STRIPECACHE_FIELDS(is_voter, is_transferring, has_accepted)
};

struct CommittedGroup {
  std::shared_ptr<const GroupConfiguration> configuration;  // From the GroupTable.
  // These two are from the DurableState, and may be null.
  std::shared_ptr<const GroupConfiguration> saved_configuration;
  std::shared_ptr<const AcceptedReset> accepted_reset;
  GroupProgress progress;
};

class CommittedMembership {
 public:
  explicit CommittedMembership(uint32_t group_count) : groups_(group_count) {}

  uint32_t GetGroupCount() const { return groups_.size(); }
  const CommittedGroup& GetGroup(GroupIndex group) const {
    const auto& latest = latest_change_.GetValue();
    return latest && latest->first == group ? latest->second : groups_[group];
  }
  void SetGroup(GroupIndex group, CommittedGroup state) {
    latest_change_.SetValue(std::pair(group, state));
    groups_[group] = std::move(state);
  }
  uint32_t CountGroups(const auto& predicate) const {
    uint32_t count = 0;
    for (GroupIndex group = 0; group < groups_.size(); ++group) count += predicate(GetGroup(group));
    return count;
  }

  CrashSafeValue<std::vector<Address>> controllers;
  CrashSafeValue<std::string> encoded_nodes;
  CrashSafeValue<InheritedGroups> inherited_groups;

 private:
  std::vector<CommittedGroup> groups_;
  // Replaces the element of groups_ that a crash may have left incomplete.
  CrashSafeValue<std::optional<std::pair<GroupIndex, CommittedGroup>>> latest_change_;
};

}  // namespace stripecache
