// The leases that this node has granted, or has inherited as a new member of their groups.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "node/data/key_listing.h"
#include "node/node_context.h"
#include "node/reload/crash_state_writer.h"
#include "protocol/lease_messages.h"
#include "protocol/membership_messages.h"
#include "storage/crash_safe_map.h"

namespace stripecache {

class LeaseTable {
 public:
  static constexpr uint64_t kMaxSizeBytes = 2 * kMiB;
  // A holder that was paused can renew an expired grant for this long, unless it was replaced.
  static constexpr Duration kExpiredGrantRetention = 10min;

  // Registers the handlers of lease_messages.h.
  explicit LeaseTable(NodeContext& context);

  // Call for every admitted ReserveRequest. Returns ReserveReply::is_lease_valid.
  bool HandleReserve(const ReserveRequest& request);

  // Call before storing a writer's chunk. Invalidates the grant of a creation, which the write
  // might otherwise precede.
  void HandleUpload(const UploadRequest& request);

  // Fails with kFenced if a value with `version` would be hidden by a creation that found no value.
  Status CheckCreation(GroupIndex group, const std::string& key, const Version& version);

  // Makes InvalidatePrefix return a write that has no lease. Fails with kOverloaded.
  Status AddPendingCommit(GroupIndex group, const PendingCommit& commit);

  // Call after every admitted CommitRequest. Ends the key's grant, which can no longer store a
  // result.
  void HandleCommit(const CommitRequest& request);

  // Call before listing keys for a prefix delete. A key that is being computed has no value to
  // list, but its result must not appear after the delete. Returns the results whose commits may
  // still arrive, which only a delete of their keys can supersede.
  PendingCommits InvalidatePrefix(GroupIndex group, const std::string& prefix);

  // These four are for a StateTransfer and its sources.
  bool HasWitnesses(GroupIndex group) const { return !ReadWitnesses(group, "", 1).grants.empty(); }
  std::vector<PendingCommit> ListPendingCommits(GroupIndex group) const;
  void MergePendingCommit(GroupIndex group, const PendingCommit& commit);
  // Call if a WitnessSurvey in the group's present epoch has confirmed `lease`. The node becomes a
  // witness unless it already votes, because it may then have acknowledged a write.
  void ConfirmLease(GroupIndex group, const WitnessGrant& lease);

  void WriteSnapshot(ByteWriter& writer) const;
  [[nodiscard]] bool RestoreSnapshot(ByteReader& reader);
  // See Node. The output is that of WriteSnapshot.
  void WriteCrashState(const CrashStateWriter& writer) const;

 private:
  struct Grant {
    uint64_t lease_id = 0;  // 0 in an entry whose grant has ended.
    uint64_t grant_id = 0;
    TimePoint expiry;
    bool is_holder = false;
    bool is_witness = false;
    // Another write reached this member, or may have completed without it.
    bool is_invalidated = false;
    // Passes to the key's next grants, so that it reaches the waiters that poll last.
    std::optional<TimePoint> unstorable_result_time;

    // The membership when the grant was made.
    Epoch join_epoch;
    uint32_t generation = 0;
    // The latest member set, and the most members that a quorum could omit since the grant, or
    // since the change in which a survey confirmed it.
    uint64_t member_set_number = 0;
    size_t max_omitted_member_count = 0;

    // The highest version that a holder was allowed to commit. Passes to the key's next grants.
    std::optional<Version> pending_version;
    // The present epoch, if a survey has confirmed the lease in it.
    std::optional<Epoch> confirmation_epoch;

    bool IsValidWitness() const { return is_witness && !is_invalidated; }

    STRIPECACHE_SIZED_FIELDS(lease_id, grant_id, expiry, is_holder, is_witness, is_invalidated,
                             unstorable_result_time, join_epoch, generation, member_set_number,
                             max_omitted_member_count, kAppended, pending_version,
                             confirmation_epoch)
  };
  using GrantMap = CrashSafeMap<std::pair<GroupIndex, std::string>, Grant>;

  Result<LeaseReply> HandleLease(const LeaseRequest& request);
  void ReleaseGrant(const LeaseRequest& request);
  // Returns LeaseReply::highest_value_version.
  Version FindHighestValueVersion(const GrantMap::Entry& entry) const;
  ReadWitnessesReply ReadWitnesses(GroupIndex group, const std::string& start_after,
                                   size_t max_grant_count) const;
  Grant* FindGrant(GroupIndex group, const std::string& key);
  Result<Grant*> CreateGrant(GroupIndex group, const std::string& key, uint64_t lease_id);
  // Fails with kOverloaded if the unexpired entries leave no room for one with `key`.
  Status AdmitEntry(const std::string& key, bool is_grant);
  // Ignores kMaxSizeBytes. The key must have no entry.
  Grant& InsertGrant(GroupIndex group, const std::string& key, const Grant& grant);
  // Calls `update`, whose changes to `grant` a crash cannot separate.
  void UpdateGrant(Grant& grant, absl::FunctionRef<void()> update);
  // Invalidates `grant` unless a quorum of witnesses still intersects every earlier quorum.
  void ApplyConfiguration(GroupIndex group, Grant& grant);
  // Returns whether the commit of the entry's pending_version could still change the key's record.
  bool HasPendingCommit(const GrantMap::Entry& entry) const;
  // Both return the next entry. EndGrant keeps unstorable_result_time and a pending commit.
  GrantMap::Iterator EndGrant(GrantMap::Iterator entry);
  GrantMap::Iterator EraseGrant(GrantMap::Iterator entry);
  void EraseGrantsExpiredBefore(TimePoint time);
  void ScheduleSweep();
  void WriteGrants(auto& writer) const;

  NodeContext& context_;
  GrantMap grants_;
  uint64_t size_bytes_ = 0;
  uint64_t last_grant_id_ = 0;
  Handle sweep_timer_;
};

}  // namespace stripecache
