#include "node/data/lease_table.h"

#include <algorithm>
#include <atomic>

#include "node/membership/group_table.h"
#include "node/store/object_store.h"
#include "placement/configuration.h"

namespace stripecache {
namespace {

constexpr uint64_t kGrantOverheadBytes = 192;

// Each proposal gives its new members another join_epoch, so their grants end if it is superseded.
const Slot* FindMemberSlot(const GroupConfiguration* configuration, const Member& member) {
  return configuration ? FindSlot(*configuration, member.incarnation) : nullptr;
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
        // A release is safe in any epoch, because it names its grant.
        const bool is_release = request.mode == LeaseMode::kRelease &&
                                FindGrant(request.header.group, request.key) != nullptr;
        if (!is_release && !context_.groups.AdmitOrReject(request.header, responder)) return;
        const Result<LeaseReply> reply = HandleLease(request);
        if (!reply.IsOk()) return responder.SendError(reply.GetStatus());
        // The members of a newer epoch may have inherited the grant.
        if (request.header.epoch < context_.groups.GetEpoch(request.header.group) &&
            !context_.groups.AdmitOrReject(request.header, responder)) {
          return;
        }
        responder.SendReply(*reply);
      });
  context_.dispatcher.RegisterHandler<ReadWitnessesRequest>(
      [this](const ReadWitnessesRequest& request,
             const Responder<ReadWitnessesRequest>& responder) {
        if (!context_.groups.AdmitOrReject(request.header, responder)) return;
        responder.SendReply(ReadWitnesses(request.header.group, request.start_after,
                                          context_.options.membership.transfer_page_key_count));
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
  // The write of a replaced holder is refused, so it must not cost its successor the result.
  if (request.lease_id == 0) grant->is_invalidated = true;
  if (grant->lease_id != request.lease_id || !grant->IsValidWitness()) return false;
  if (request.precedes_commit)
    MergePendingCommit(request.header.group, {request.key, request.version});
  return true;
}

void LeaseTable::HandleUpload(const UploadRequest& request) {
  Grant* const grant = FindGrant(request.header.group, request.key);
  if (grant != nullptr && IsCreationId(grant->lease_id) && !request.version.IsCreation())
    grant->is_invalidated = true;
}

Status LeaseTable::CheckCreation(GroupIndex group, const std::string& key, const Version& version) {
  const Grant* const grant = FindGrant(group, key);
  Version stored = context_.store.GetRecord(group, key).version;
  stored.is_evicted = false;
  if (stored == version) return {};
  for (const Version& other : {stored, grant ? grant->pending_version.value_or(stored) : stored}) {
    if (other <= version || !other.IsCreation()) continue;
    context_.environment.CountEvent("data.fenced_by_creation");
    return MakeError(StatusCode::kFenced, "version {} precedes the creation of the key at {}",
                     FormatVersion(version), FormatVersion(other));
  }
  return {};
}

Status LeaseTable::AddPendingCommit(GroupIndex group, const PendingCommit& commit) {
  RETURN_IF_ERROR(AdmitEntry(commit.key, /*is_grant=*/false));
  MergePendingCommit(group, commit);
  return {};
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

std::vector<PendingCommit> LeaseTable::ListPendingCommits(GroupIndex group) const {
  std::vector<PendingCommit> commits;
  for (auto entry = grants_.lower_bound({group, ""});
       entry != grants_.end() && entry->first.first == group; ++entry) {
    if (HasPendingCommit(*entry))
      commits.push_back({entry->first.second, *entry->second.pending_version});
  }
  return commits;
}

void LeaseTable::MergePendingCommit(GroupIndex group, const PendingCommit& commit) {
  Grant* grant = FindGrant(group, commit.key);
  if (grant == nullptr) {
    grant = &InsertGrant(group, commit.key,
                         {.expiry = context_.environment.GetTime(), .is_invalidated = true});
  }
  UpdateGrant(*grant, [&] {
    grant->pending_version = std::max(grant->pending_version.value_or(Version()), commit.version);
  });
}

void LeaseTable::ConfirmLease(GroupIndex group, const WitnessGrant& lease) {
  Grant* grant = FindGrant(group, lease.key);
  if (!context_.groups.IsVoter(group)) {
    const Result<Grant*> inherited = CreateGrant(group, lease.key, lease.lease_id);
    if (!inherited.IsOk()) return;
    context_.environment.CountEvent("lease.inherited");
    grant = *inherited;
    UpdateGrant(*grant, [&] {
      grant->expiry = context_.environment.GetTime() + lease.remaining_time;
      grant->is_holder = true;
      grant->is_witness = true;
    });
  }
  if (grant == nullptr || grant->lease_id != lease.lease_id) return;
  UpdateGrant(*grant, [&] { grant->confirmation_epoch = context_.groups.GetEpoch(group); });
}

ReadWitnessesReply LeaseTable::ReadWitnesses(GroupIndex group, const std::string& start_after,
                                             size_t max_grant_count) const {
  ReadWitnessesReply page;
  for (auto entry = grants_.upper_bound({group, start_after});
       entry != grants_.end() && entry->first.first == group && page.last_key.empty(); ++entry) {
    const Grant& grant = entry->second;
    if (!grant.IsValidWitness()) continue;
    page.grants.push_back({entry->first.second, grant.lease_id,
                           grant.expiry - context_.environment.GetTime(),
                           static_cast<uint8_t>(grant.max_omitted_member_count)});
    if (page.grants.size() >= max_grant_count) page.last_key = entry->first.second;
  }
  return page;
}

void LeaseTable::WriteGrants(auto& writer) const {
  uint32_t grant_count = 0;
  grants_.VisitEntries([&](const auto& /*name*/, const Grant&) { ++grant_count; });
  writer.WriteFields(last_grant_id_, grant_count);
  grants_.VisitEntries([&](const auto& name, const Grant& grant) {
    writer.WriteFields(name.first, name.second, grant);
  });
}

void LeaseTable::WriteSnapshot(ByteWriter& writer) const { WriteGrants(writer); }

void LeaseTable::WriteCrashState(const CrashStateWriter& writer) const { WriteGrants(writer); }

bool LeaseTable::RestoreSnapshot(ByteReader& reader) {
  uint32_t grant_count = 0;
  if (!reader.ReadFields(last_grant_id_, grant_count)) return false;
  for (; grant_count > 0; --grant_count) {
    std::pair<GroupIndex, std::string> name;
    Grant grant;
    if (!reader.ReadFields(name.first, name.second, grant)) return false;
    grants_.try_emplace(name, grant);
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
    ReleaseGrant(request);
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
    if (grant != nullptr && grant->is_holder) context_.environment.CountEvent("lease.takeover");
    ASSIGN_OR_RETURN(grant, CreateGrant(request.header.group, request.key, request.lease_id));
  }
  grant->expiry = std::max(grant->expiry, now + request.duration);
  grant->is_holder |= is_holder;
  grant->is_witness |= request.witness_grant_id == grant->grant_id;
  LeaseReply reply{.grant_id = grant->grant_id, .is_valid_witness = grant->IsValidWitness()};
  if (IsCreationId(request.lease_id)) {
    reply.highest_value_version =
        FindHighestValueVersion(*grants_.find({request.header.group, request.key}));
  }
  return reply;
}

void LeaseTable::ReleaseGrant(const LeaseRequest& request) {
  const auto entry = grants_.find({request.header.group, request.key});
  if (entry == grants_.end()) return;
  Grant& grant = entry->second;
  // A creation has waited for the outcome of any pending commit that its own replaced.
  if (request.cancels_commit && grant.pending_version &&
      grant.pending_version->writer_id == request.lease_id) {
    UpdateGrant(grant, [&] { grant.pending_version.reset(); });
  }
  if (grant.lease_id != request.lease_id) return;
  if (request.is_result_unstorable && !grant.is_invalidated)
    UpdateGrant(grant, [&] { grant.unstorable_result_time = context_.environment.GetTime(); });
  EndGrant(entry);
}

Version LeaseTable::FindHighestValueVersion(const GrantMap::Entry& entry) const {
  const auto& [group, key] = entry.first;
  const Record record = context_.store.GetRecord(group, key);
  const Version decided = std::max(record.version, context_.store.GetVersions(group).floor);
  Version highest = record.IsValue() ? record.version : Version();
  if (HasPendingCommit(entry)) highest = entry.second.pending_version.value_or(highest);
  // A creation commits only after its confirmation, but another write can do so after its upload.
  for (const ChunkInfo& chunk : context_.chunks.GetChunks(group, key)) {
    if (chunk.version > decided && !chunk.version.IsCreation())
      highest = std::max(highest, chunk.version);
  }
  return highest;
}

LeaseTable::Grant* LeaseTable::FindGrant(GroupIndex group, const std::string& key) {
  const auto entry = grants_.find({group, key});
  return entry == grants_.end() ? nullptr : &entry->second;
}

Result<LeaseTable::Grant*> LeaseTable::CreateGrant(GroupIndex group, const std::string& key,
                                                   uint64_t lease_id) {
  Grant* const previous = FindGrant(group, key);
  if (previous == nullptr) {
    RETURN_IF_ERROR(AdmitEntry(key, /*is_grant=*/true));
  }
  const GroupConfiguration* configuration = context_.groups.GetConfiguration(group);
  const Slot* slot = FindMemberSlot(configuration, context_.self);
  Grant grant{.lease_id = lease_id,
              .grant_id = ++last_grant_id_,
              .join_epoch = slot != nullptr ? slot->join_epoch : Epoch(),
              .generation = configuration->generation,
              .member_set_number = GetMemberSetNumber(*configuration)};
  ApplyConfiguration(group, grant);
  if (previous == nullptr) return &InsertGrant(group, key, grant);
  grant.unstorable_result_time = previous->unstorable_result_time;
  grant.pending_version = previous->pending_version;
  UpdateGrant(*previous, [&] { *previous = grant; });
  return previous;
}

Status LeaseTable::AdmitEntry(const std::string& key, bool is_grant) {
  // Leases must not make the table refuse sets, nor the pending commits of sets refuse leases.
  const uint64_t max_size_bytes = is_grant ? kMaxSizeBytes : 2 * kMaxSizeBytes;
  uint64_t counted_bytes = kGrantOverheadBytes + key.size();
  if (size_bytes_ + counted_bytes <= max_size_bytes) return {};
  EraseGrantsExpiredBefore(context_.environment.GetTime());
  for (const auto& [name, grant] : grants_) {
    if (!is_grant || grant.lease_id != 0) counted_bytes += kGrantOverheadBytes + name.second.size();
  }
  if (counted_bytes <= max_size_bytes && size_bytes_ < 3 * kMaxSizeBytes) return {};
  context_.environment.CountEvent("lease.table_full");
  return MakeError(StatusCode::kOverloaded, "the lease table is full with {} grants",
                   grants_.size());
}

LeaseTable::Grant& LeaseTable::InsertGrant(GroupIndex group, const std::string& key,
                                           const Grant& grant) {
  if (grants_.empty()) ScheduleSweep();
  size_bytes_ += kGrantOverheadBytes + key.size();
  return grants_.try_emplace({group, key}, grant).first->second;
}

void LeaseTable::UpdateGrant(Grant& grant, absl::FunctionRef<void()> update) {
  context_.memory.GetPool()->GetUndoLog().ApplyUpdate({GetObjectBytes(grant)}, update);
}

void LeaseTable::ApplyConfiguration(GroupIndex group, Grant& grant) {
  // A crash in this function leaves the grant invalidated, which is safe whatever its other fields.
  if (std::exchange(grant.is_invalidated, true)) return;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  const GroupConfiguration* configuration = context_.groups.GetConfiguration(group);
  const Slot* slot = FindMemberSlot(configuration, context_.self);
  if (slot != nullptr && slot->join_epoch == grant.join_epoch &&
      configuration->generation == grant.generation) {
    const MemberSet& members = configuration->current;
    const uint64_t previous_number =
        std::exchange(grant.member_set_number, GetMemberSetNumber(*configuration));
    // A member set that this node never saw had an unknown size, but its quorum was a majority.
    const size_t omitted_member_count = grant.member_set_number > previous_number + 1
                                            ? (kMaxSlotCount - 1) / 2
                                            : members.slots.size() - members.quorum_size;
    // No write preceded the confirmation, and a later one has reached a quorum of these members.
    if (grant.confirmation_epoch && grant.member_set_number == previous_number + 1)
      grant.max_omitted_member_count = 0;
    if (grant.confirmation_epoch != configuration->epoch) grant.confirmation_epoch.reset();
    grant.max_omitted_member_count = std::max(grant.max_omitted_member_count, omitted_member_count);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    grant.is_invalidated = members.quorum_size <= grant.max_omitted_member_count;
  }
  if (grant.is_invalidated) context_.environment.CountEvent("lease.invalidated_by_membership");
}

// The checkpoint that raised the floor has spread every earlier commit, or fenced it for good.
bool LeaseTable::HasPendingCommit(const GrantMap::Entry& entry) const {
  const auto& [group, key] = entry.first;
  const std::optional<Version>& version = entry.second.pending_version;
  return version && context_.groups.GetRole(group) >= GroupRole::kJoining &&
         *version > std::max(context_.store.GetRecord(group, key).version,
                             context_.store.GetVersions(group).floor);
}

LeaseTable::GrantMap::Iterator LeaseTable::EndGrant(GrantMap::Iterator entry) {
  Grant& grant = entry->second;
  if (!grant.unstorable_result_time && !HasPendingCommit(*entry)) return EraseGrant(entry);
  const Grant ended{.expiry = grant.unstorable_result_time.value_or(context_.environment.GetTime()),
                    .is_invalidated = true,
                    .unstorable_result_time = grant.unstorable_result_time,
                    .pending_version = grant.pending_version};
  UpdateGrant(grant, [&] { grant = ended; });
  return std::next(entry);
}

LeaseTable::GrantMap::Iterator LeaseTable::EraseGrant(GrantMap::Iterator entry) {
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
