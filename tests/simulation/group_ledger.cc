#include "simulation/group_ledger.h"

#include "placement/configuration.h"

namespace stripecache {

void GroupLedger::WatchNode(SimulatedNode& node) {
  incarnations_.emplace(node.member.address, node.member.incarnation);
  node.GetGroups().AddListener([this, &node](GroupIndex group) {
    const GroupConfiguration configuration = node.GetGroups().CopyConfiguration(group);
    const auto [entry, is_new] =
        configurations_.try_emplace({group, configuration.epoch}, configuration);
    if (is_new) CheckConfiguration(entry->second);
    if (entry->second != configuration) {
      on_violation_("split",
                    "one epoch has two configurations: " + FormatConfiguration(configuration));
    }
    const std::pair id(group, node.member.incarnation);
    const bool is_same_epoch = std::exchange(installed_[id], &entry->second) == &entry->second;
    const bool was_voter = voters_.erase(id) > 0;
    if (!node.GetGroups().IsVoter(group)) {
      // Only the acceptance of a reset ends a vote within an epoch.
      if (was_voter && is_same_epoch) RecordResetAcceptance(configuration, id.second);
      return;
    }
    voters_.insert(id);
    filled_slots_.insert({group, id.second, FindSlot(configuration, id.second)->join_epoch});
  });
}

void GroupLedger::RecordResetAcceptance(const GroupConfiguration& configuration,
                                        IncarnationId member) {
  if (!HasLostRecords(configuration.group, configuration.generation)) return;
  const Slot& slot = *FindSlot(configuration, member);
  cluster_.LogEvent("{} accepted a justified reset of group {}", FormatAddress(slot.member.address),
                    configuration.group);
  filled_slots_.erase({configuration.group, member, slot.join_epoch});
}

void GroupLedger::RecordExit(const SimulatedNode& node, Duration signal_time) {
  if (last_crash_time_ >= signal_time) return;
  for (const auto& [group, generations] : generations_) {
    for (const auto& [generation, state] : generations) {
      if (state.end_time == Duration::max() && !HasLostRecords(group, generation) &&
          HasLostRecords(group, generation, node.member.incarnation)) {
        cluster_.LogEvent("the exit loses the records of group {}", group);
        premature_exits_.insert(node.member.incarnation);
      }
    }
  }
}

void GroupLedger::RecordProposal(const GroupConfiguration& proposal) {
  proposals_[{proposal.group, proposal.epoch}] = proposal.next.value_or(proposal.current);
  sent_configurations_[{proposal.group, proposal.epoch}] = proposal;
}

void GroupLedger::RecordProposal(const ConfigurationDelta& delta) {
  RecordProposal(
      ApplyDelta(sent_configurations_.at({delta.group, delta.base_epoch}), delta).value());
}

void GroupLedger::RecordStateFileLoss(const Address& address) {
  for (auto [entry, end] = incarnations_.equal_range(address); entry != end; ++entry) {
    incarnations_without_file_.insert(entry->second);
  }
}

size_t GroupLedger::CountMembersWithoutFile(const MemberSet& members) const {
  return CountMembers(members, [this](IncarnationId member) {
    return incarnations_without_file_.contains(member);
  });
}

bool GroupLedger::HasLiveQuorum(const GroupConfiguration& configuration) const {
  return HasQuorum(configuration, [&](IncarnationId member) {
    return HasMemory(member) && voters_.contains({configuration.group, member});
  });
}

bool GroupLedger::HasLostRecords(const GroupConfiguration& configuration,
                                 IncarnationId ending_member) const {
  const auto is_running = [&](const Slot& slot) {
    const IncarnationId member = slot.member.incarnation;
    return member != ending_member && (HasMemory(member) || premature_exits_.contains(member));
  };
  const auto is_filled = [&](const Slot& slot) { return IsSlotFilled(configuration.group, slot); };
  const auto lacks_records = [&](const MemberSet& members) {
    const auto has_records = [&](const Slot& slot) { return is_running(slot) && is_filled(slot); };
    const size_t copy_count = std::ranges::count_if(members.slots, has_records);
    // S members can replace the others, whose records may then be stale.
    return copy_count < GetIntersectionSize(members) ||
           CountMembersWithoutFile(members) >= GetIntersectionSize(members);
  };
  const auto has_quorum = [](const MemberSet& members, const auto& is_counted) {
    return std::ranges::count_if(members.slots, is_counted) >= members.quorum_size;
  };
  if (lacks_records(configuration.current)) return true;
  // An exit is premature only if it leaves `current` with too few copies.
  if (ending_member != IncarnationId{}) return false;
  // A later term repeats an accepted proposal with new join epochs.
  const auto has_filled_same_proposal = [&](const auto& entry) {
    const GroupConfiguration& other = entry.second;
    return other.group == configuration.group && other.next &&
           other.epoch.configuration_number == configuration.epoch.configuration_number &&
           ListMembers(*other.next) == ListMembers(*configuration.next) &&
           has_quorum(*other.next, is_filled);
  };
  // `next` may be the group by now, unless it never had a quorum and `current` can still prove so.
  return configuration.next && lacks_records(*configuration.next) &&
         (std::ranges::any_of(configurations_, has_filled_same_proposal) ||
          !has_quorum(configuration.current, is_running));
}

// The group is the latest configuration that a running node has, or a later one of ended nodes.
std::vector<const GroupConfiguration*> GroupLedger::ListPossibleConfigurations(
    GroupIndex group, uint32_t generation) const {
  const auto is_relevant = [&](const GroupConfiguration& configuration) {
    return configuration.group == group && configuration.generation == generation;
  };
  Epoch known_epoch;
  for (const auto& [id, configuration] : installed_) {
    if (is_relevant(*configuration) && HasMemory(id.second)) {
      known_epoch = std::max(known_epoch, configuration->epoch);
    }
  }
  std::vector<const GroupConfiguration*> configurations;
  for (const auto& [id, configuration] : configurations_) {
    if (is_relevant(configuration) && configuration.epoch >= known_epoch)
      configurations.push_back(&configuration);
  }
  return configurations;
}

bool GroupLedger::HasLostRecords(GroupIndex group, uint32_t generation,
                                 IncarnationId ending_member) const {
  return std::ranges::any_of(
      ListPossibleConfigurations(group, generation),
      [&](const auto* configuration) { return HasLostRecords(*configuration, ending_member); });
}

bool GroupLedger::MayNeedOperator(const std::set<Address>& silent_addresses) const {
  const auto lacks_files = [&](const MemberSet& members) {
    return CountMembersWithoutFile(members) > GetIntersectionSize(members) / 2;
  };
  // An old store can name any of them.
  for (const auto& [id, configuration] : configurations_) {
    if (lacks_files(configuration.next.value_or(configuration.current))) return true;
  }
  // The controller cannot tell whether members that have died since received a proposal.
  for (const auto& [id, members] : proposals_) {
    if (lacks_files(members)) return true;
  }
  const auto is_dependent = [&](GroupIndex group, const MemberSet& members) {
    size_t copy_count = 0;
    size_t absent_count = 0;
    for (const Slot& slot : members.slots) {
      copy_count += HasMemory(slot.member.incarnation) && IsSlotFilled(group, slot);
      absent_count += silent_addresses.contains(slot.member.address);
    }
    return copy_count < GetIntersectionSize(members) &&
           copy_count + absent_count >= GetIntersectionSize(members);
  };
  for (const auto& [group, generations] : generations_) {
    for (const auto& [generation, state] : generations) {
      if (state.end_time != Duration::max()) continue;
      for (const GroupConfiguration* configuration :
           ListPossibleConfigurations(group, generation)) {
        if (is_dependent(group, configuration->current) ||
            (configuration->next && is_dependent(group, *configuration->next))) {
          return true;
        }
      }
    }
  }
  return false;
}

void GroupLedger::CheckConfiguration(const GroupConfiguration& configuration) {
  cluster_.LogEvent("installed {}", FormatConfiguration(configuration));
  if (generations_[configuration.group].try_emplace(configuration.generation).second) {
    CheckReset(configuration);
  }
  // A decision has an even configuration number, and its amendments the next odd one.
  for (const auto& [id, other] : configurations_) {
    if (other.group == configuration.group && other.generation == configuration.generation &&
        other.epoch.configuration_number / 2 == configuration.epoch.configuration_number / 2 &&
        ListMembers(other.current) != ListMembers(configuration.current)) {
      on_violation_("split",
                    fmt::format("the group has split into {} and {}", FormatConfiguration(other),
                                FormatConfiguration(configuration)));
    }
  }
}

void GroupLedger::CheckReset(const GroupConfiguration& configuration) {
  const GroupConfiguration* latest = nullptr;
  for (const auto& [id, other] : installed_) {
    if (id.first == configuration.group && HasMemory(id.second) &&
        (latest == nullptr || other->epoch > latest->epoch)) {
      latest = other;
    }
  }
  for (auto& [generation, state] : generations_[configuration.group]) {
    if (generation == configuration.generation) continue;
    state.end_time = std::min(state.end_time, cluster_.GetElapsedTime());
    state.has_lost_records |= HasLostRecords(configuration.group, generation);
  }
  if (latest != nullptr && latest->epoch < configuration.epoch && HasLiveQuorum(*latest)) {
    on_violation_("reset_of_quorum", "a reset replaced " + FormatConfiguration(*latest));
  }
}

Duration GroupLedger::GetResetTime(GroupIndex group, uint32_t generation, Duration start_time,
                                   bool requires_cause) const {
  const auto& generations = generations_.at(group);
  const Generation& own = generations.at(generation);
  Duration reset_time = Duration::max();
  if (requires_cause && !own.has_lost_records) return reset_time;
  // A reset before the set's start explains no loss, even if it ended the set's generation.
  for (const auto& [number, other] : generations) {
    if (other.end_time >= std::max(start_time, own.end_time)) {
      reset_time = std::min(reset_time, other.end_time);
    }
  }
  return reset_time;
}

}  // namespace stripecache
