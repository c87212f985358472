#include "controller/group_recovery.h"

#include <absl/algorithm/container.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "placement/configuration.h"
#include "placement/key_placement.h"

namespace stripecache {

GroupRecovery::GroupRecovery(Environment& environment, const ControllerOptions& options,
                             const TermHeader& header, const NodeRegistry& registry,
                             std::vector<GroupDriver>& drivers, ChangeScheduler& scheduler,
                             std::function<void(IncarnationId, ConfigureReply)> on_reports)
    : environment_(environment),
      options_(options),
      registry_(registry),
      drivers_(drivers),
      scheduler_(scheduler),
      on_reports_(std::move(on_reports)),
      poll_request_{header} {}

std::vector<GroupRecovery::Reset> GroupRecovery::RecoverGroups() {
  UpdateDeclarationAges();
  // A declared member that has returned may answer the poll, with all its records.
  absl::erase_if(dead_before_poll_, [this](IncarnationId member) {
    const RegisteredNode* node = registry_.FindNode(member);
    return node != nullptr && !node->is_proven_dead;
  });
  if (!acceptance_) {
    if (!poll_) StartPoll();
    if (!poll_ || !poll_->PollNodes()) return {};
    EvaluatePoll();
    if (!acceptance_ && IsPollOutdated()) poll_.reset();
  }
  if (!acceptance_ || !acceptance_->PollNodes()) return {};
  return StartAcceptedResets();
}

std::vector<GroupEpoch> GroupRecovery::ListBlockedGroups() const {
  const bool is_any_dead = absl::c_any_of(
      registry_.GetNodes(), [](const RegisteredNode& node) { return node.is_proven_dead; });
  const auto is_dead = std::bind_front(&NodeRegistry::IsProvenDead, &registry_);
  std::vector<GroupEpoch> groups;
  for (const GroupDriver& driver : drivers_) {
    if (driver.IsIdle() && !is_any_dead) continue;
    const GroupConfiguration& configuration = driver.GetConfiguration();
    if ((!driver.IsPromised() && CountMembers(configuration.current, is_dead) > 0) ||
        driver.HasLostRecords(is_dead, [](IncarnationId) { return true; })) {
      groups.push_back({configuration.group, configuration.epoch});
    }
  }
  return groups;
}

bool GroupRecovery::IsCurrent(const GroupEpoch& group) const {
  return drivers_[group.group].GetConfiguration().epoch == group.epoch;
}

std::optional<IncarnationId> GroupRecovery::FindWitness(const SealRound& round,
                                                        IncarnationId member) const {
  if (round.HasAnswered(member)) return member;
  if (!dead_before_poll_.contains(member)) return std::nullopt;
  return round.FindStateFileOwner(member);
}

bool GroupRecovery::IsDeclaredDead(IncarnationId member) const {
  return dead_before_poll_.contains(member) && registry_.GetNode(member).IsDeclaredDead();
}

void GroupRecovery::UpdateDeclarationAges() {
  std::map<IncarnationId, Duration> ages;
  for (const RegisteredNode& node : registry_.GetNodes()) {
    if (!node.IsDeclaredDead()) continue;
    const auto previous = declaration_ages_.find(node.GetIncarnation());
    ages[node.GetIncarnation()] =
        previous == declaration_ages_.end() ? 0s : previous->second + options_.tick_interval;
  }
  declaration_ages_ = std::move(ages);
}

bool GroupRecovery::MayResume(const Member& member) const {
  const auto age = declaration_ages_.find(member.incarnation);
  // Another incarnation at the address has discarded the snapshot. A node that resumes just in time
  // has call_timeout to report.
  return age != declaration_ages_.end() && !poll_->HasAnswerFrom(member.address) &&
         age->second < options_.failure_detection.max_unconfirmed_outage + options_.call_timeout;
}

bool GroupRecovery::IsAnswerOutstanding(const Address& address) const {
  return !poll_->HasAnswerFrom(address) &&
         absl::c_any_of(registry_.GetNodes(), [&](const RegisteredNode& node) {
           return !node.is_proven_dead && node.info.member.address == address;
         });
}

GroupRecovery::Evidence GroupRecovery::GetEvidence(const SealRound& round,
                                                   const MemberSet& members) const {
  size_t missing_count = 0;
  size_t declared_count = 0;
  bool may_more_answer = false;
  bool may_resume = false;
  for (const Slot& slot : members.slots) {
    if (FindWitness(round, slot.member.incarnation)) continue;
    ++missing_count;
    if (IsDeclaredDead(slot.member.incarnation)) {
      ++declared_count;
      may_resume |= MayResume(slot.member);
      // A declaration covers every dead incarnation of a node, also those that its file has.
      may_more_answer |= IsAnswerOutstanding(slot.member.address);
    } else {
      // A member that restarted during the poll gets its witness in the next one.
      may_more_answer |= !dead_before_poll_.contains(slot.member.incarnation) ||
                         !poll_->HasAnswerFrom(slot.member.address);
    }
  }
  // S state files name any successor, so one witness among them is enough, unless its file was
  // rolled back. Half of them are therefore required for as long as waiting can help.
  const size_t intersection_size = GetIntersectionSize(members);
  if (missing_count <= (may_more_answer ? intersection_size / 2 : intersection_size - 1)) {
    return Evidence::kWitnesses;
  }
  // Declared members accept no reset, so those that resumed could form a second quorum.
  return !may_more_answer && !may_resume && missing_count - declared_count < intersection_size
             ? Evidence::kDeclarations
             : Evidence::kInsufficient;
}

GroupRecovery::Evidence GroupRecovery::GetEvidence(const SealRound& round, GroupIndex group) const {
  const GroupConfiguration& configuration = drivers_[group].GetConfiguration();
  const Evidence evidence = GetEvidence(round, configuration.current);
  // An earlier term may have chosen `next`, whose members then serve without those of `current`.
  if (!configuration.next) return evidence;
  return std::min(evidence, GetEvidence(round, *configuration.next));
}

bool GroupRecovery::HaveAllNodesAnswered() const {
  return absl::c_all_of(registry_.GetNodes(), [this](const RegisteredNode& node) {
    const IncarnationId incarnation = node.GetIncarnation();
    const auto has_slot = [incarnation](const GroupDriver& driver) {
      return FindSlot(driver.GetConfiguration(), incarnation) != nullptr;
    };
    return node.is_proven_dead || poll_->HasAnswered(incarnation) ||
           (registry_.HasFailed(incarnation) && absl::c_none_of(drivers_, has_slot));
  });
}

bool GroupRecovery::IsPollOutdated() const {
  return ListBlockedGroups() != poll_request_.groups ||
         absl::c_any_of(registry_.GetNodes(), [this](const RegisteredNode& node) {
           return node.is_proven_dead != dead_before_poll_.contains(node.GetIncarnation());
         });
}

void GroupRecovery::StartPoll() {
  poll_request_.groups = ListBlockedGroups();
  if (poll_request_.groups.empty()) return node_ids_to_declare_dead_.clear();
  dead_before_poll_.clear();
  for (const RegisteredNode& node : registry_.GetNodes()) {
    if (node.is_proven_dead) dead_before_poll_.insert(node.GetIncarnation());
  }
  poll_.emplace(
      environment_, options_, registry_, [this](IncarnationId) { return &poll_request_; },
      std::bind_front(&GroupRecovery::HandlePollReply, this));
}

void GroupRecovery::HandlePollReply(IncarnationId incarnation, SealReply reply) {
  for (AcceptedReset& reset : reply.accepted_resets) {
    const GroupIndex group = reset.configuration.group;
    if (group < drivers_.size() && IsValidConfiguration(reset.configuration) &&
        reset.term > resets_[group].term) {
      resets_[group] = std::move(reset);
    }
  }
  on_reports_(incarnation, std::move(reply.groups));
}

void GroupRecovery::EvaluatePoll() {
  const bool have_all_nodes_answered = HaveAllNodesAnswered();
  const auto is_dead = [this](IncarnationId member) { return dead_before_poll_.contains(member); };
  std::set<std::string> node_ids;
  for (const GroupEpoch& known : poll_request_.groups) {
    if (!IsCurrent(known)) continue;
    GroupDriver& driver = drivers_[known.group];
    if (!driver.HasLostRecords(is_dead, std::bind_front(&SealRound::HasAnswered, &*poll_))) {
      if (driver.IsPromised()) continue;
      if (GetEvidence(*poll_, driver.GetConfiguration().current) == Evidence::kWitnesses) {
        driver.RecordWitnessPromises([&](IncarnationId member) {
          return is_dead(member) && FindWitness(*poll_, member).has_value();
        });
        if (driver.IsPromised()) environment_.CountEvent("controller.group_recovered");
        continue;
      }
    }
    const Evidence evidence = GetEvidence(*poll_, known.group);
    if (evidence == Evidence::kInsufficient) {
      ListMissingStateFiles(known.group, node_ids);
    } else if (have_all_nodes_answered || evidence == Evidence::kWitnesses) {
      ProposeReset(known);
    }
  }
  if (!node_ids.empty() && node_ids != node_ids_to_declare_dead_) {
    spdlog::warn("groups wait for the state files of these nodes, or for `declare-dead {}`",
                 fmt::join(node_ids, " "));
  }
  node_ids_to_declare_dead_ = std::move(node_ids);
  if (proposed_groups_.empty()) return;
  acceptance_.emplace(
      environment_, options_, registry_,
      [this](IncarnationId node) {
        const auto request = acceptance_requests_.find(node);
        return request == acceptance_requests_.end() ? nullptr : &request->second;
      },
      [this](IncarnationId node, SealReply reply) { on_reports_(node, std::move(reply.groups)); });
}

void GroupRecovery::ListMissingStateFiles(GroupIndex group, std::set<std::string>& node_ids) const {
  for (const Member& member : GetVoters(drivers_[group].GetConfiguration())) {
    const IncarnationId incarnation = member.incarnation;
    if (dead_before_poll_.contains(incarnation) && !FindWitness(*poll_, incarnation) &&
        !IsDeclaredDead(incarnation) && !IsAnswerOutstanding(member.address)) {
      node_ids.insert(registry_.GetNode(incarnation).info.node_id);
    }
  }
}

void GroupRecovery::ProposeReset(const GroupEpoch& known) {
  const GroupDriver& driver = drivers_[known.group];
  AcceptedReset& reset = resets_[known.group];
  if (reset.configuration.epoch > known.epoch) {
    // That reset may have been chosen, and its members may be serving behind a partition.
    environment_.CountEvent("controller.reset_inherited");
  } else {
    scheduler_.UpdatePlan();
    // ClusterDriver::MayLackReset assumes that a reset without witnesses has 2m+1 running members.
    const std::optional<MemberSet> members = scheduler_.ChooseMembersForReset(
        known.group,
        /*may_keep_absent=*/GetEvidence(*poll_, known.group) == Evidence::kWitnesses);
    if (!members) return;
    reset.configuration =
        driver.BuildReset(*members, environment_.GetWallTime(), environment_.GetRandom());
  }
  reset.term = poll_request_.header.term;
  proposed_groups_.push_back(known);

  for (const Member& member : GetVoters(driver.GetConfiguration())) {
    const std::optional<IncarnationId> witness = FindWitness(*poll_, member.incarnation);
    if (!witness) continue;
    SealRequest& request = acceptance_requests_[*witness];
    request.header = poll_request_.header;
    request.groups.push_back(known);
    request.resets.configurations.push_back(reset.configuration);
  }
}

std::vector<GroupRecovery::Reset> GroupRecovery::StartAcceptedResets() {
  std::vector<Reset> reset_groups;
  for (const GroupEpoch& known : std::exchange(proposed_groups_, {})) {
    if (!IsCurrent(known)) continue;
    const Evidence evidence = GetEvidence(*acceptance_, known.group);
    if (evidence == Evidence::kInsufficient) continue;
    drivers_[known.group].StartReset(resets_.extract(known.group).mapped().configuration);
    reset_groups.push_back({known.group, evidence == Evidence::kDeclarations});
  }
  poll_.reset();
  acceptance_.reset();
  acceptance_requests_.clear();
  if (reset_groups.empty()) return {};
  scheduler_.InvalidatePlan();
  environment_.AddToCounter("controller.group_reset", reset_groups.size());
  spdlog::warn("reset {} groups to empty, because too many of their members are dead",
               reset_groups.size());
  return reset_groups;
}

}  // namespace stripecache
