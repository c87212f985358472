#include "node/data/lease_table.h"

#include <algorithm>

#include "node/membership/group_table.h"
#include "node/store/object_store.h"
#include "placement/configuration.h"

namespace stripecache {
namespace {

constexpr uint64_t kGrantOverheadBytes = 192;

const Slot* FindCurrentSlot(const GroupConfiguration* configuration, const Member& member) {
  return configuration ? FindSlot(configuration->current, member.incarnation) : nullptr;
}

// Configurations 2n and 2n+1 have the same `current`.
uint64_t GetMemberSetNumber(const GroupConfiguration& configuration) {
  return configuration.epoch.configuration_number / 2;
}

Status ValidateLeaseRequest(const LeaseRequest& request) {
  if (request.mode > LeaseMode::kRelease || request.lease_id == 0 || request.duration < 0s ||
      request.duration > kMaxLeaseDuration) {
    return MakeError(StatusCode::kInvalidArgument,
                     "mode {}, lease_id {} or duration {} s of the lease request is out of range",
                     static_cast<int>(request.mode), request.lease_id, ToSeconds(request.duration));
  }
  return {};
}

}  // namespace

LeaseTable::LeaseTable(NodeContext& context) : context_(context) {
  context_.dispatcher.RegisterHandler<LeaseRequest>(
      [this](const LeaseRequest& request, const Responder<LeaseRequest>& responder) {
        // A release is sent once, and is safe in any epoch because it names its grant.
        const bool is_release = request.mode == LeaseMode::kRelease &&
                                FindGrant(request.header.group, request.key) != nullptr;
        if (!is_release && !context_.groups.AdmitOrReject(request.header, responder)) return;
        const Result<LeaseReply> reply = HandleLease(request);
        if (!reply.IsOk()) return responder.SendError(reply.GetStatus());
        responder.SendReply(*reply);
      });
  context_.groups.AddListener([this](GroupIndex group) {
    for (auto entry = grants_.lower_bound({group, ""});
         entry != grants_.end() && entry->first.first == group; ++entry) {
      ApplyConfiguration(group, entry->second);
    }
  });
}

bool LeaseTable::HandleReserve(const ReserveRequest& request) {
  Grant* const grant = FindGrant(request.header.group, request.key);
  if (grant == nullptr) return false;
  const UpdateMark::Scope update(update_mark_);
  // The write of a replaced holder is refused, so it must not cost its successor the result.
  if (request.lease_id == 0) grant->is_invalidated = true;
  if (grant->lease_id != request.lease_id || !grant->is_witness || grant->is_invalidated)
    return false;
  if (request.precedes_commit)
    grant->pending_version = std::max(grant->pending_version.value_or(Version()), request.version);
  return true;
}

void LeaseTable::HandleCommit(const CommitRequest& request) {
  const auto entry = grants_.find({request.header.group, request.key});
  if (entry != grants_.end()) EndGrant(entry);
}

PendingCommits LeaseTable::InvalidatePrefix(GroupIndex group, const std::string& prefix) {
  PendingCommits commits;
  auto entry = grants_.lower_bound({group, prefix});
  while (entry != grants_.end() && entry->first.first == group &&
         entry->first.second.starts_with(prefix)) {
    if (HasPendingCommit(*entry)) commits[entry->first.second] = *entry->second.pending_version;
    entry = EndGrant(entry);
  }
  return commits;
}

void LeaseTable::WriteSnapshot(ByteWriter& writer) const {
  writer.WriteFields(last_grant_id_, static_cast<uint32_t>(grants_.size()));
  for (const auto& [name, grant] : grants_) writer.WriteFields(name.first, name.second, grant);
}

void LeaseTable::WriteCrashState(const CrashStateWriter& writer) const {
  writer.WriteFields(last_grant_id_, static_cast<uint32_t>(grants_.size()));
  for (const auto& [name, grant] : grants_) writer.WriteFields(name.first, name.second, grant);
}

bool LeaseTable::RestoreSnapshot(ByteReader& reader) {
  uint32_t grant_count = 0;
  if (!reader.ReadFields(last_grant_id_, grant_count)) return false;
  for (; grant_count > 0; --grant_count) {
    GrantMap::key_type name;
    if (!reader.ReadFields(name.first, name.second) || !reader.ReadFields(grants_[name]))
      return false;
    size_bytes_ += kGrantOverheadBytes + name.second.size();
  }
  ScheduleSweep();
  return true;
}

Result<LeaseReply> LeaseTable::HandleLease(const LeaseRequest& request) {
  RETURN_IF_ERROR(ValidateLeaseRequest(request));
  RETURN_IF_ERROR(context_.groups.ValidateKey(request.header.group, request.key));
  const TimePoint now = context_.environment.GetTime();
  const bool is_holder = request.mode == LeaseMode::kHolder;
  Grant* grant = FindGrant(request.header.group, request.key);
  const bool is_own_grant = grant != nullptr && grant->lease_id == request.lease_id;
  if (request.mode == LeaseMode::kRelease) {
    if (!is_own_grant) return LeaseReply{};
    if (request.is_result_unstorable && !grant->is_invalidated) grant->unstorable_result_time = now;
    EndGrant(grants_.find({request.header.group, request.key}));
    return LeaseReply{};
  }
  LeaseReply denial;
  if (grant != nullptr && grant->unstorable_result_time) {
    denial.unstorable_result_age = now - *grant->unstorable_result_time;
  }
  if (grant != nullptr && !is_own_grant && now < grant->expiry &&
      (grant->is_holder || (!is_holder && grant->lease_id < request.lease_id))) {
    denial.is_held_by_other = grant->is_holder;
    return denial;
  }
  // The renewal of a grant that has ended must not exclude other clients again.
  if (request.mode == LeaseMode::kQuery || (!is_own_grant && request.witness_grant_id != 0)) {
    return denial;
  }

  if (!is_own_grant) {
    ASSIGN_OR_RETURN(grant, CreateGrant(request));
  }
  grant->expiry = std::max(grant->expiry, now + request.duration);
  grant->is_holder |= is_holder;
  grant->is_witness |= request.witness_grant_id == grant->grant_id;
  return LeaseReply{grant->grant_id};
}

LeaseTable::Grant* LeaseTable::FindGrant(GroupIndex group, const std::string& key) {
  const auto entry = grants_.find({group, key});
  return entry == grants_.end() ? nullptr : &entry->second;
}

Result<LeaseTable::Grant*> LeaseTable::CreateGrant(const LeaseRequest& request) {
  const UpdateMark::Scope update(update_mark_);
  const GroupIndex group = request.header.group;
  std::optional<TimePoint> unstorable_result_time;
  std::optional<Version> pending_version;
  if (const auto previous = grants_.find({group, request.key}); previous != grants_.end()) {
    pending_version = previous->second.pending_version;
    if (previous->second.is_holder) context_.environment.CountEvent("lease.takeover");
    unstorable_result_time = previous->second.unstorable_result_time;
    EraseGrant(previous);
  }
  const uint64_t grant_bytes = kGrantOverheadBytes + request.key.size();
  if (size_bytes_ + grant_bytes > kMaxSizeBytes) {
    EraseGrantsExpiredBefore(context_.environment.GetTime());
  }
  if (size_bytes_ + grant_bytes > kMaxSizeBytes) {
    context_.environment.CountEvent("lease.table_full");
    return MakeError(StatusCode::kOverloaded, "the lease table is full with {} grants",
                     grants_.size());
  }
  if (grants_.empty()) ScheduleSweep();
  size_bytes_ += grant_bytes;

  const GroupConfiguration* configuration = context_.groups.GetConfiguration(group);
  const Slot* slot = FindCurrentSlot(configuration, context_.self);
  Grant& grant = grants_[{group, request.key}];
  grant = {.lease_id = request.lease_id,
           .grant_id = ++last_grant_id_,
           .unstorable_result_time = unstorable_result_time,
           .join_epoch = slot != nullptr ? slot->join_epoch : Epoch(),
           .generation = configuration->generation,
           .member_set_number = GetMemberSetNumber(*configuration),
           .pending_version = pending_version};
  ApplyConfiguration(group, grant);
  return &grant;
}

void LeaseTable::ApplyConfiguration(GroupIndex group, Grant& grant) {
  if (grant.is_invalidated) return;
  const GroupConfiguration* configuration = context_.groups.GetConfiguration(group);
  const Slot* slot = FindCurrentSlot(configuration, context_.self);
  if (slot != nullptr && slot->join_epoch == grant.join_epoch &&
      configuration->generation == grant.generation) {
    const MemberSet& members = configuration->current;
    const uint64_t previous_number =
        std::exchange(grant.member_set_number, GetMemberSetNumber(*configuration));
    // A member set that this node never saw had an unknown size, but its quorum was a majority.
    const size_t omitted_member_count = grant.member_set_number > previous_number + 1
                                            ? (kMaxSlotCount - 1) / 2
                                            : members.slots.size() - members.quorum_size;
    grant.max_omitted_member_count = std::max(grant.max_omitted_member_count, omitted_member_count);
    if (members.quorum_size > grant.max_omitted_member_count) return;
  }
  grant.is_invalidated = true;
  context_.environment.CountEvent("lease.invalidated_by_membership");
}

// The checkpoint that raised the floor has spread every earlier commit, or fenced it for good.
bool LeaseTable::HasPendingCommit(const GrantMap::value_type& entry) const {
  const auto& [group, key] = entry.first;
  const std::optional<Version>& version = entry.second.pending_version;
  return version && context_.groups.IsVoter(group) &&
         *version > std::max(context_.store.GetRecord(group, key).version,
                             context_.store.GetVersions(group).floor);
}

LeaseTable::GrantMap::iterator LeaseTable::EndGrant(GrantMap::iterator entry) {
  const UpdateMark::Scope update(update_mark_);
  Grant& grant = entry->second;
  if (!grant.unstorable_result_time && !HasPendingCommit(*entry)) return EraseGrant(entry);
  grant = {.expiry = grant.unstorable_result_time.value_or(context_.environment.GetTime()),
           .is_invalidated = true,
           .unstorable_result_time = grant.unstorable_result_time,
           .pending_version = grant.pending_version};
  return std::next(entry);
}

LeaseTable::GrantMap::iterator LeaseTable::EraseGrant(GrantMap::iterator entry) {
  const UpdateMark::Scope update(update_mark_);
  size_bytes_ -= kGrantOverheadBytes + entry->first.second.size();
  return grants_.erase(entry);
}

void LeaseTable::EraseGrantsExpiredBefore(TimePoint time) {
  for (auto entry = grants_.begin(); entry != grants_.end();) {
    entry = entry->second.expiry < time && !HasPendingCommit(*entry) ? EraseGrant(entry)
                                                                     : std::next(entry);
  }
}

void LeaseTable::ScheduleSweep() {
  sweep_timer_ = context_.environment.StartTimer(kExpiredGrantRetention, [this] {
    EraseGrantsExpiredBefore(context_.environment.GetTime() - kExpiredGrantRetention);
    if (!grants_.empty()) ScheduleSweep();
  });
}

}  // namespace stripecache
