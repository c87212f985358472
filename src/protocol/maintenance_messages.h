// The requests of checkpoints, repair and hot replicas (message types 112 to 143).
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "placement/key_placement.h"
#include "protocol/data_messages.h"

namespace stripecache {

// The keys in (start_after, last_key]. An empty last_key means the end of the group.
struct KeyRange {
  std::string start_after;
  std::string last_key;

  STRIPECACHE_FIELDS(start_after, last_key)
  bool IsPastEnd(std::string_view key) const { return !last_key.empty() && key > last_key; }
  // Ends the range at `other_last_key` if that is earlier.
  void TruncateAt(const std::string& other_last_key) {
    if (!other_last_key.empty() && !IsPastEnd(other_last_key)) last_key = other_last_key;
  }
};

struct ProbeReply {
  bool is_voter = false;  // Whether the node votes in the request's epoch.
  Version clock;
  std::optional<Version> oldest_upload;  // Of the uploads whose payload is still arriving.
  bool has_garbage = false;              // Tombstones, or chunks that no record names.
  uint64_t record_digest = 0;
  uint64_t modification_count = 0;
  // From a chunk source: the number of groups that copy from it, and so share its rate limit.
  uint32_t source_group_count = 0;
  // From a voter, unless there are many: the values of which it does not hold exactly the chunk of
  // its position.
  std::optional<std::vector<std::string>> misplaced_keys;
  uint64_t free_bytes = UINT64_MAX;  // For the group's restored chunks.
  // The chunk sources that have the originals of substitutes which the node may have to free.
  std::vector<Address> retained_sources;
  // From a chunk source that needs memory for its slots. It asks for FreeSourceChunksNotice.
  bool requests_partial_release = false;
  // A holder has recently failed a read of this node. Its tasks that copy from a chunk source may
  // then name all holders of the stripe, so that it can decode instead.
  bool has_failed_reads = false;
  uint64_t evictable_bytes = 0;  // What the node expects to evict, if asked, for decoded chunks.

  STRIPECACHE_FIELDS(is_voter, clock, oldest_upload, has_garbage, record_digest, modification_count,
                     source_group_count, kAppended, misplaced_keys, kAppended, free_bytes,
                     retained_sources, requests_partial_release, kAppended, has_failed_reads,
                     kAppended, evictable_bytes)
};

// Starts a maintenance round. The addressed incarnation answers in any epoch.
struct ProbeRequest {
  static constexpr uint16_t kType = 112;
  static constexpr Role kRole = Role::kNode;
  using Reply = ProbeReply;

  GroupHeader header;
  // Members that follow `coordinator` in GetCoordinatorOrder postpone their own rounds.
  IncarnationId coordinator{};
  Duration next_round_interval{0};

  STRIPECACHE_FIELDS(header, coordinator, next_round_interval)
};

struct CollectReply {
  // Absent if the member has the request's record_digest, and so the driver's records.
  std::optional<std::vector<KeyedRecord>> records;
  std::string last_key;  // Earlier than the request's if the range exceeds one page.

  STRIPECACHE_FIELDS(records, last_key)
};

// Checkpoint phase 1: raises the clock and the fence to `fence`, then selects the tombstones and
// the records above `base`. Every member already has the values up to `base`, which is a floor.
struct CollectRequest {
  static constexpr uint16_t kType = 113;
  static constexpr Role kRole = Role::kNode;
  using Reply = CollectReply;

  GroupHeader header;
  Version fence;
  Version base;
  KeyRange range;
  uint64_t record_digest = 0;  // Of the whole group, when the driver read `range`.

  STRIPECACHE_FIELDS(header, fence, base, range, record_digest)
};

// Checkpoint phase 2: merges `records`, subject only to the floor.
struct InstallRecordsRequest {
  static constexpr uint16_t kType = 114;
  static constexpr Role kRole = Role::kNode;
  using Reply = EmptyReply;

  GroupHeader header;
  std::vector<KeyedRecord> records;

  STRIPECACHE_FIELDS(header, records)
};

struct KeyVersion {
  std::string key;
  Version version;

  STRIPECACHE_FIELDS(key, version)
};

// Checkpoint phase 3: raises the floor, and frees the garbage in `range` that is at or below it.
struct DropRequest {
  static constexpr uint16_t kType = 115;
  static constexpr Role kRole = Role::kNode;
  using Reply = EmptyReply;

  GroupHeader header;
  Version floor;
  KeyRange range;
  // The merged set without its values up to `floor`, which the receiver reads from its own store.
  std::vector<KeyVersion> merged;

  STRIPECACHE_FIELDS(header, floor, range, merged)
};

struct InventoryReply {
  bool is_voter = false;  // Whether the node votes in the request's epoch.
  std::vector<ChunkId> chunks;
  std::string last_key;  // Earlier than the request's if the range exceeds one page.
  // The group's substitutes that the node is about to free.
  std::optional<std::vector<ChunkId>> selected_substitutes;

  STRIPECACHE_FIELDS(is_voter, chunks, last_key, kAppended, selected_substitutes)
};

// Lists the stored chunks of the keys in `range`. The addressed incarnation answers in any epoch.
struct InventoryRequest {
  static constexpr uint16_t kType = 116;
  static constexpr Role kRole = Role::kNode;
  using Reply = InventoryReply;

  GroupHeader header;
  KeyRange range;
  // If present, the reply covers only these keys of `range`. They are sorted.
  std::optional<std::vector<std::string>> keys;

  STRIPECACHE_FIELDS(header, range, kAppended, keys)
};

struct ChunkHolder {
  Address address;
  uint8_t index = 0;

  STRIPECACHE_FIELDS(address, index)
};

// Obtain chunk `index`: copy it if one of `holders` has it, and otherwise decode it from k of them.
struct RestoreTask {
  std::string key;
  Stripe stripe;
  uint8_t index = 0;
  // Reachable chunks beyond k. Lower values run first. Of the tasks that decode for a stripe with
  // none, all but the first have 1, because only that one may evict.
  int8_t redundancy = 0;
  std::vector<ChunkHolder> holders;
  // The other members that have a task to decode a chunk of the stripe, and memory for it. On the
  // wire, they are in RepairNotice::other_receivers.
  std::vector<ChunkHolder> other_receivers;

  STRIPECACHE_FIELDS(key, stripe, index, redundancy, holders)
  bool IsCopy() const;
  // The original of a copy is on a holder of `index`, and that of a decoded chunk on no holder.
  bool MayHaveOriginal(const Address& node) const;
};

struct KeyedChunk {
  std::string key;
  ChunkId chunk;

  STRIPECACHE_FIELDS(key, chunk)
};

// Succeeds if the node has an intact copy. Otherwise it frees its copy, and fails with kNotFound.
struct VerifyChunkRequest : CorruptChunkNotice {
  static constexpr uint16_t kType = 143;
  static constexpr Role kRole = Role::kNode;
};

// A duplicate in a stripe that a corrupt surviving copy would make unreadable.
struct CriticalDuplicate {
  KeyedChunk duplicate;
  Address surviving_holder;

  STRIPECACHE_SIZED_FIELDS(duplicate, surviving_holder)
};

// Replaces the member's queued tasks for the group.
struct RepairNotice {
  static constexpr uint16_t kType = 117;
  static constexpr Role kRole = Role::kNode;
  using Reply = EmptyReply;

  GroupHeader header;
  std::vector<RestoreTask> tasks;
  // Chunks to free: a preferred holder has confirmed its copy in this epoch.
  std::vector<KeyedChunk> duplicates;
  // Chunks to free once VerifyChunkRequest has succeeded on that holder.
  std::vector<CriticalDuplicate> critical_duplicates;
  // The members and chunk sources that did not answer the survey.
  std::vector<IncarnationId> silent_holders;
  std::vector<std::vector<ChunkHolder>> other_receivers;  // Parallel to `tasks`.

  STRIPECACHE_FIELDS(header, tasks, duplicates, kAppended, critical_duplicates, kAppended,
                     silent_holders, kAppended, other_receivers)
};

// The payload is a chunk that the sender has decoded together with its own. Fails with kNotFound
// unless the receiver has a queued task for it, and memory.
struct ForwardChunkRequest {
  static constexpr uint16_t kType = 131;
  static constexpr Role kRole = Role::kNode;
  using Reply = EmptyReply;

  GroupIndex group = 0;
  std::string key;
  ChunkId chunk;
  std::vector<uint64_t> block_checksums;

  STRIPECACHE_FIELDS(group, key, chunk, block_checksums)
};

// From the member at the chunk's position, which has just copied it: tells another member to free
// its copy. If the notice is lost or unknown to the receiver, a survey finds the duplicate.
struct FreeDuplicateNotice {
  static constexpr uint16_t kType = 130;
  static constexpr Role kRole = Role::kNode;
  using Reply = EmptyReply;

  GroupHeader header;
  KeyedChunk duplicate;

  STRIPECACHE_FIELDS(header, duplicate)
};

// Tells a chunk source to free `chunks`, which are in `range`: a member has each of them in this
// epoch, or every member has a record that supersedes it.
struct FreeSourceChunksNotice {
  static constexpr uint16_t kType = 120;
  static constexpr Role kRole = Role::kNode;
  using Reply = EmptyReply;

  GroupHeader header;
  KeyRange range;
  std::vector<ChunkId> chunks;

  STRIPECACHE_FIELDS(header, range, chunks)
};

struct RedundancySummary {
  // Objects with fewer than k+m distinct chunks on reachable nodes.
  uint64_t degraded_object_count = 0;
  // The lowest count of reachable chunks beyond k. Absent if there is no object.
  std::optional<int32_t> min_redundancy;
  uint64_t repair_backlog_bytes = 0;  // Of chunks that are on no reachable node.
  uint64_t move_backlog_bytes = 0;    // Of chunks that wait to be copied to another node.
  // Groups whose survey did not finish in time. Their objects count as degraded only if a holder is
  // unreachable, or an earlier survey found them so.
  uint32_t unsurveyed_group_count = 0;
  // Objects that are unreadable unless a dead node returns. The fields above exclude them.
  uint64_t lost_object_count = 0;
  uint64_t lost_logical_bytes = 0;
  uint64_t lost_coded_bytes = 0;
  // In groups with zones: readable objects that the loss of one more zone would make unreadable.
  uint64_t zone_dependent_object_count = 0;

  STRIPECACHE_FIELDS(degraded_object_count, min_redundancy, repair_backlog_bytes,
                     move_backlog_bytes, unsurveyed_group_count, kAppended, lost_object_count,
                     lost_logical_bytes, lost_coded_bytes, kAppended, zone_dependent_object_count)
  void Add(const RedundancySummary& other);
  // Whether chunks are moving so that their objects survive the loss of a zone.
  bool IsRestoringZoneLimit() const {
    return zone_dependent_object_count > 0 && move_backlog_bytes > 0;
  }
  // Fails with kUnavailable unless every object is known to survive the loss of any one chunk.
  Status ValidateChunkLoss() const;
};

struct GroupReachability {
  GroupIndex group = 0;
  Epoch epoch;
  std::vector<IncarnationId> unreachable;  // Members and chunk sources.

  STRIPECACHE_FIELDS(group, epoch, unreachable)
};

// Sums over `groups`. The node first surveys each group that it does not know to be healthy.
struct GetRedundancyRequest {
  static constexpr uint16_t kType = 118;
  static constexpr Role kRole = Role::kRead;
  using Reply = RedundancySummary;

  std::vector<GroupReachability> groups;
  // A group counts as unsurveyed unless the node has the request's epoch, and has merged the
  // members' records in it.
  bool requires_same_epoch = false;
  // Running nodes whose inherited chunks count in place of an unreachable holder at their address.
  std::vector<Member> successors;

  STRIPECACHE_FIELDS(groups, kAppended, requires_same_epoch, kAppended, successors)
  static KeyAccess GetKeyAccess() { return {}; }
};

// Recent rates in bytes per second, multiplied by the cluster's scale_divisor.
struct SendRates {
  uint64_t cold = 0;   // Of the node's own chunks that are not hot.
  uint64_t total = 0;  // Of all chunks, replicas and repair reads included.

  STRIPECACHE_FIELDS(cold, total)
};

struct ReplicaState {
  SendRates rates;
  uint64_t free_bytes = 0;           // For further replicas.
  std::vector<StripeId> stripe_ids;  // Of the replicas that the node has.

  STRIPECACHE_FIELDS(rates, free_bytes, stripe_ids)
};

// The holder of a hot chunk asks which nodes can serve it, and sends more readers to the less busy.
struct GetReplicaStateRequest {
  static constexpr uint16_t kType = 119;
  static constexpr Role kRole = Role::kNode;
  using Reply = ReplicaState;

  STRIPECACHE_FIELDS()
};

// Returns the members of `current` in the order in which they take over the group's maintenance.
MemberList GetCoordinatorOrder(const GroupConfiguration& configuration);

// Returns every node that may hold chunks of the group: GetVoters, then the chunk sources.
MemberList GetChunkHolders(const GroupConfiguration& configuration);

// Returns the requests whose replies add up to the redundancy of the cluster, given the nodes that
// are `reachable`. A group without a reachable member is in none of them.
std::vector<std::pair<Address, GetRedundancyRequest>> PlanRedundancyRequests(
    const ClusterMap& map, std::span<const IncarnationId> reachable);

}  // namespace stripecache
