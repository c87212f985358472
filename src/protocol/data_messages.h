// The requests that read and write objects (message types 16 to 47).
//
// A request struct names its wire type, the role that it requires and its reply struct.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "net/environment.h"
#include "placement/cluster_map.h"
#include "protocol/omitted_bytes.h"
#include "protocol/record.h"
#include "protocol/removal.h"
#include "protocol/rpc.h"

namespace stripecache {

// Addresses one incarnation in one epoch of one group. The receiver fails the request with
// kNotMember if it is another incarnation, with kStaleEpoch if it knows a newer epoch, and with
// kNotReady if it knows only an older epoch or has not received the group's state.
struct GroupHeader {
  ClusterId cluster_id{};
  IncarnationId receiver{};
  GroupIndex group = 0;
  Epoch epoch;

  STRIPECACHE_FIELDS(cluster_id, receiver, group, epoch)
};

// Served by every node and controller; kNotReady before the cluster has formed.
struct GetMapRequest {
  static constexpr uint16_t kType = 16;
  static constexpr Role kRole = Role::kRead;
  using Reply = ClusterMap;

  STRIPECACHE_FIELDS()
  static KeyAccess GetKeyAccess() { return {}; }
};

// A GetMapRequest whose reply may end after the map's first field.
struct GetClusterIdRequest {
  static constexpr uint16_t kType = GetMapRequest::kType;
  static constexpr Role kRole = GetMapRequest::kRole;
  struct Reply {
    ClusterId cluster_id{};

    STRIPECACHE_SIZED_FIELDS(cluster_id)
  };

  bool is_cluster_id_only = true;

  STRIPECACHE_FIELDS(is_cluster_id_only)
};

// Tells the holders which of them attach their chunk to a ReadReply. The reader knows neither k
// nor the size yet, so each holder evaluates IsChunkSelected.
struct ChunkSelection {
  // Bit i: the reader does not expect chunk i, so one more parity chunk replaces it.
  uint16_t unavailable_index_mask = 0;
  // Chunks beyond k to send, if the chunk size is at most extra_chunk_max_bytes.
  uint8_t extra_chunk_count = 0;
  uint32_t extra_chunk_max_bytes = 0;

  STRIPECACHE_FIELDS(unavailable_index_mask, extra_chunk_count, extra_chunk_max_bytes)

  // Returns the number of available chunks below `index`.
  int GetRank(int index) const {
    return index - std::popcount(unavailable_index_mask & ((1U << index) - 1));
  }
  bool IsChunkSelected(const Stripe& stripe, int index) const {
    const int extra = stripe.GetChunkSize() <= extra_chunk_max_bytes ? extra_chunk_count : 0;
    return GetRank(index) < stripe.data_chunk_count + extra;
  }
};

// What the reader will request of the value.
enum class ReadAccess : uint8_t { kNone, kWholeValue, kRanges };

// The highest feature level that the sender of a request implements.
struct SenderLevel {
  FeatureLevel level = FeatureLevel::kLevel1;

  void WriteTo(ByteWriter& writer) const { writer.WriteFields(kMaxFeatureLevel); }
  bool ReadFrom(ByteReader& reader) { return reader.ReadFields(level); }
};

inline constexpr size_t kMaxSliceCount = 32;

// The sources of a hot chunk. Block b comes from sources[b / segment_block_count % sources.size()],
// which is a replica or the holder itself.
struct ReplicaSlices {
  uint16_t segment_block_count = 0;
  std::vector<Address> sources;

  STRIPECACHE_FIELDS(segment_block_count, sources)
};

struct ReadReply {
  // Present if the member answered in a newer epoch than the request's.
  std::optional<GroupConfiguration> newer_configuration;
  // Absent if the node does not vote: a chunk source, or a new member without the group's state.
  std::optional<Record> record;
  // Every complete chunk that the node holds for the key, pending and superseded ones included.
  std::vector<ChunkId> held_chunks;
  // Present if the payload is a prefix of the node's chunk of record->stripe.
  std::optional<std::vector<uint64_t>> block_checksums;
  // Present instead of the payload if the selected chunk is hot: read it from this replica.
  std::optional<Address> replica;
  // Replaces `replica` if each replica has a part of the chunk. Requires FeatureLevel::kLevel4.
  std::optional<ReplicaSlices> replica_slices;
  // Present if `record` is no value.
  std::optional<Removal> removal;

  STRIPECACHE_FIELDS(newer_configuration, record, held_chunks, block_checksums, replica, kAppended,
                     replica_slices, kAppended, removal)
};

// Unlike other requests, a read from an older epoch is answered in the receiver's epoch if the
// receiver is still a member or chunk source, so a membership change costs readers no round trip.
struct ReadRequest {
  static constexpr uint16_t kType = 17;
  static constexpr Role kRole = Role::kRead;
  using Reply = ReadReply;

  GroupHeader header;
  std::string key;
  // Absent: send no chunk.
  std::optional<ChunkSelection> selection;
  // A selection implies kWholeValue. Anything but kNone counts as an access for eviction.
  ReadAccess access = ReadAccess::kNone;
  // The selected holders together attach this much, rounded up to a block. The first release
  // ignores it, and attaches whole chunks.
  uint64_t prefix_bytes = UINT64_MAX;
  SenderLevel sender;
  // Rises with the start time of a get of a whole value, modulo 2^32. A range read has 0 until an
  // overwrite restarts it.
  uint32_t reader_id = 0;
  // The reader sends a ReadOutcomeNotice. Otherwise the first member counts its own reply.
  bool reports_outcome = false;
  // The reader's host has this stripe, so its holders neither attach nor reserve their chunks.
  std::optional<StripeId> cached_stripe_id;

  STRIPECACHE_FIELDS(header, key, selection, kAppended, access, prefix_bytes, sender, kAppended,
                     reader_id, kAppended, reports_outcome, kAppended, cached_stripe_id)

  ReadAccess GetAccess() const { return selection ? ReadAccess::kWholeValue : access; }

  // Returns how many bytes of chunk `index` its holder attaches.
  uint64_t GetPrefixSize(const Stripe& stripe, int index) const {
    if (!selection || !selection->IsChunkSelected(stripe, index)) return 0;
    const uint64_t chunk_size = stripe.GetChunkSize();
    const uint64_t chunk_count = stripe.data_chunk_count;
    const uint64_t rank = selection->GetRank(index);
    if (std::max(chunk_count, rank + 1) * chunk_size <= prefix_bytes) return chunk_size;
    if (rank >= chunk_count) return 0;
    const uint64_t block_size = std::min(chunk_size, kBlockBytes);
    const uint64_t block_count = (prefix_bytes + block_size - 1) / block_size;
    return std::min(chunk_size, (block_count + chunk_count - 1 - rank) / chunk_count * block_size);
  }
  KeyAccess GetKeyAccess() const { return {KeyAccess::Mode::kRead, key}; }
};

// The payload is the requested range.
// Tells one member the outcome of a get, for its metrics. Requires FeatureLevel::kLevel4.
struct ReadOutcomeNotice {
  static constexpr uint16_t kType = 50;
  static constexpr Role kRole = Role::kRead;
  using Reply = EmptyReply;

  std::string key;
  RecordKind kind = RecordKind::kValue;

  STRIPECACHE_FIELDS(key, kind)
  KeyAccess GetKeyAccess() const { return {KeyAccess::Mode::kRead, key}; }
};

struct ReadChunkReply {
  std::vector<uint64_t> block_checksums;  // Of the whole chunk, whatever the range, or none.
  std::optional<OmittedBytes> omitted;    // Absent if the payload has whole blocks.

  STRIPECACHE_FIELDS(block_checksums, kAppended, omitted)
};

// Chunks are immutable, so this request needs no epoch. Fails with kNotFound.
struct ReadChunkRequest {
  static constexpr uint16_t kType = 18;
  static constexpr Role kRole = Role::kRead;
  using Reply = ReadChunkReply;

  GroupIndex group = 0;
  std::string key;
  ChunkId chunk;
  uint64_t offset = 0;         // A multiple of kBlockBytes.
  uint64_t size = UINT64_MAX;  // Truncated at the end of the chunk.
  bool is_background = false;
  bool omits_checksums = false;  // The reader has them from an earlier reply.
  uint32_t reader_id = 0;        // As in ReadRequest.
  bool is_fill = false;          // The sender is a replica.
  // The bytes at the start and at the end of the range that the payload may omit.
  uint16_t unneeded_head_bytes = 0;
  uint16_t unneeded_tail_bytes = 0;

  STRIPECACHE_FIELDS(group, key, chunk, offset, size, is_background, kAppended, omits_checksums,
                     kAppended, reader_id, kAppended, is_fill, kAppended, unneeded_head_bytes,
                     unneeded_tail_bytes)
  KeyAccess GetKeyAccess() const { return {KeyAccess::Mode::kRead, key}; }
};

// Reads a hot chunk from a replica, which first copies it from `holder` if necessary.
struct ReadReplicaRequest {
  static constexpr uint16_t kType = 19;
  static constexpr Role kRole = Role::kRead;
  using Reply = ReadChunkReply;

  GroupIndex group = 0;
  std::string key;
  ChunkId chunk;
  IncarnationId holder{};
  // Truncated at the end of the chunk. The first release ignores both, and sends the whole chunk.
  uint64_t offset = 0;
  uint64_t size = UINT64_MAX;
  // As in ReplicaSlices. The range ends with its segment. With 0, the replica has the whole chunk.
  uint16_t segment_block_count = 0;
  uint16_t slice_count = 1;

  STRIPECACHE_FIELDS(group, key, chunk, holder, kAppended, offset, size, kAppended,
                     segment_block_count, slice_count)
  KeyAccess GetKeyAccess() const { return {KeyAccess::Mode::kRead, key}; }
};

// A writer uses a ReserveReply::chunk_credit_bytes for this long.
inline constexpr Duration kCreditLifetime = 10min;
// Up to this size, sending a chunk costs about as much as asking for its memory.
inline constexpr uint64_t kMaxUnclaimedChunkBytes = kKiB;

struct ReserveReply {
  Version previous_clock;
  // Whether the request's lease_id is held here, with no other write to the key since its grant.
  bool is_lease_valid = false;
  // Whether the member has applied precedes_commit, which releases before 0.3.1 ignore.
  bool has_pending_commit = false;
  Duration wall_time{0};  // The member's, since the Unix epoch.
  // The member has memory for a chunk of this size from each of its writers at once.
  uint64_t chunk_credit_bytes = 0;
  MapStamp map_stamp;        // The member's.
  Duration cluster_time{0};  // See ClusterClock. 0 if the member has none.

  STRIPECACHE_FIELDS(previous_clock, is_lease_valid, kAppended, has_pending_commit, kAppended,
                     wall_time, kAppended, chunk_credit_bytes, kAppended, map_stamp, kAppended,
                     cluster_time)
};

// Raises the member's clock to at least `version`. Fails with kOverloaded.
struct ReserveRequest {
  static constexpr uint16_t kType = 20;
  static constexpr Role kRole = Role::kWrite;
  using Reply = ReserveReply;

  GroupHeader header;
  std::string key;
  Version version;
  uint64_t lease_id = 0;     // Not zero if the write stores the result of a leased computation.
  uint64_t chunk_bytes = 0;  // From release 0.3.1: the size of each upload, for its admission.
  // The write has uploaded its chunks. The member lists the key to prefix deletes, unless the write
  // has a lease of which the member is no valid witness.
  bool precedes_commit = false;
  uint64_t stored_bytes = 0;    // Of the value, so that one beyond its quota is not sent. Or 0.
  bool reports_writer = false;  // Each client sets it once in each kCreditLifetime.

  STRIPECACHE_FIELDS(header, key, version, lease_id, chunk_bytes, kAppended, precedes_commit,
                     kAppended, stored_bytes, kAppended, reports_writer)
  KeyAccess GetKeyAccess() const { return {KeyAccess::Mode::kWrite, key}; }
};

struct UploadReply {
  bool is_incomplete = false;  // The member lacks other parts of the chunk.
  // The chunk has no memory yet, but earlier ones have got theirs during max_wait_time.
  bool is_queued = false;

  STRIPECACHE_FIELDS(kAppended, is_incomplete, kAppended, is_queued)
};

// Stores the payload as a pending chunk. Repeating it succeeds. Fails with kFenced, kOverloaded,
// kCorrupt, or kConflict if the node has another index of the stripe.
struct UploadRequest {
  static constexpr uint16_t kType = 21;
  static constexpr Role kRole = Role::kWrite;
  using Reply = UploadReply;

  GroupHeader header;
  std::string key;
  Version version;
  ChunkId chunk;
  std::vector<uint64_t> block_checksums;  // Of the payload.
  // The payload may be any whole blocks of the chunk, or none.
  uint64_t chunk_bytes = 0;  // 0 means the size of the payload.
  uint64_t offset = 0;
  uint32_t attempt = 0;  // A higher one discards the parts of the earlier ones.
  // Earlier attempts of the set have found too few members. See MemoryBudget::CheckLoweredMemory.
  bool is_last_resort = false;
  // How long a request without a payload may wait for memory. Absent from release 0.3.1.
  std::optional<Duration> max_wait_time;

  STRIPECACHE_FIELDS(header, key, version, chunk, block_checksums, kAppended, chunk_bytes, offset,
                     attempt, kAppended, is_last_resort, kAppended, max_wait_time)
  KeyAccess GetKeyAccess() const { return {KeyAccess::Mode::kWrite, key}; }
};

struct CommitReply {
  // Whether the member holds a chunk of another version of the key, which a SavedNotice may free.
  bool has_other_version = false;

  STRIPECACHE_FIELDS(has_other_version)
};

// Stores a writer's record. Succeeds if the member then has this version or a higher one. Fails
// with kFenced, or with kConflict if a creation makes every retry fail (docs/internals/leases.md).
struct CommitRequest {
  static constexpr uint16_t kType = 22;
  static constexpr Role kRole = Role::kWrite;
  using Reply = CommitReply;

  GroupHeader header;
  std::string key;
  Record record;

  STRIPECACHE_FIELDS(header, key, record)
  KeyAccess GetKeyAccess() const { return {KeyAccess::Mode::kWrite, key}; }
};

// Like CommitRequest, but for a record that a reader saw, and subject only to the floor. A member
// does not trust a peer with Role::kRead: it stores what another member of the group reports.
struct WriteBackRequest {
  static constexpr uint16_t kType = 23;
  static constexpr Role kRole = Role::kRead;
  using Reply = EmptyReply;

  GroupHeader header;
  std::string key;
  Record record;

  STRIPECACHE_FIELDS(header, key, record)
  KeyAccess GetKeyAccess() const { return {KeyAccess::Mode::kRead, key}; }
};

// `version` is on a quorum, so chunks of lower versions of the key may be freed.
struct SavedNotice {
  static constexpr uint16_t kType = 24;
  static constexpr Role kRole = Role::kWrite;
  using Reply = EmptyReply;

  GroupIndex group = 0;
  std::string key;
  Version version;

  STRIPECACHE_FIELDS(group, key, version)
  KeyAccess GetKeyAccess() const { return {KeyAccess::Mode::kWrite, key}; }
};

// The writer has sent no commit for the stripe and never will, so its chunks may be freed.
struct AbandonNotice {
  static constexpr uint16_t kType = 25;
  static constexpr Role kRole = Role::kWrite;
  using Reply = EmptyReply;

  GroupIndex group = 0;
  std::string key;
  StripeId stripe_id{};

  STRIPECACHE_FIELDS(group, key, stripe_id)
  KeyAccess GetKeyAccess() const { return {KeyAccess::Mode::kWrite, key}; }
};

// A reader received the chunk with a wrong checksum. The holder verifies its copy, and discards it
// for repair to rebuild if it is corrupt.
struct CorruptChunkNotice {
  static constexpr uint16_t kType = 26;
  static constexpr Role kRole = Role::kRead;
  using Reply = EmptyReply;

  GroupIndex group = 0;
  std::string key;
  ChunkId chunk;

  STRIPECACHE_FIELDS(group, key, chunk)
  KeyAccess GetKeyAccess() const { return {KeyAccess::Mode::kRead, key}; }
};

struct ListedKey {
  std::string key;
  Version version;
  bool is_value = false;

  STRIPECACHE_FIELDS(key, version, is_value)
};

struct ListedDetails {
  RecordKind kind = RecordKind::kValue;
  uint64_t size_bytes = 0;
  Duration creation_time{0};  // Since the Unix epoch.

  STRIPECACHE_FIELDS(kind, size_bytes, creation_time)
};

// The latest times at which values with a prefix may have been lost, not counting the keys that the
// listing names. Each is a cluster time, or 0 if there is no such loss.
struct LossTimes {
  Duration direct_time{0};  // For the keys without a slash after the prefix.
  Duration nested_time{0};  // For the others.

  STRIPECACHE_FIELDS(direct_time, nested_time)
  void RaiseTimes(const LossTimes& other) {
    direct_time = std::max(direct_time, other.direct_time);
    nested_time = std::max(nested_time, other.nested_time);
  }
};

enum class ListScope : uint8_t {
  kKeys,
  // Adds the appended fields of ListReply, and with version zero each key without a record whose
  // last value was evicted, expired or lost.
  kEntries,
  kOneEntry,  // The same, for only the key that equals the prefix.
  kValues,    // Adds only ListReply::details. From FeatureLevel::kLevel4.
};

inline bool HasLosses(ListScope scope) {
  return scope == ListScope::kEntries || scope == ListScope::kOneEntry;
}

struct ListReply {
  Version floor;
  std::vector<ListedKey> keys;  // Sorted, tombstones included, at most kMaxListedKeyCount.
  bool has_more = false;
  std::vector<ListedDetails> details;  // One for each of `keys`, or none.
  LossTimes loss_times;
  Duration reset_time{0};  // Of the failure that last reset the group, in cluster time, or 0.
  // The directory of the prefix, or else a subdirectory with the prefix, if it has certainly lost a
  // key that the member can no longer name. The former only if that key was directly in it.
  std::optional<std::string> incomplete_directory;
  // The member has had each listed record for at least this long. 0 from release 0.3.1.
  Duration min_record_age{0};
  std::vector<MapStamp> map_stamps;  // One for each of `keys` if the scope has losses, or none.
  MapRevision reset_revision;        // With reset_time, a GroupFailure.
  uint64_t generation_sum = 0;       // The member's.
  // How far each creation time may be ahead of the cluster time of its write. Empty if all are 0.
  std::vector<Duration> clock_leads;
  Duration cluster_time{0};  // See ClusterClock. 0 if the member has none.

  STRIPECACHE_FIELDS(floor, keys, has_more, kAppended, details, loss_times, reset_time,
                     incomplete_directory, kAppended, min_record_age, kAppended, map_stamps,
                     reset_revision, generation_sum, kAppended, clock_leads, cluster_time)
};

inline constexpr size_t kMaxListedKeyCount = 512;

// Lists the member's records whose keys start with `prefix` and are greater than `start_after`.
struct ListRequest {
  static constexpr uint16_t kType = 27;
  static constexpr Role kRole = Role::kRead;
  using Reply = ListReply;

  GroupHeader header;
  std::string prefix;
  std::string start_after;
  // Set by a prefix delete, to refuse the results of computations in progress. Needs Role::kWrite.
  bool invalidates_leases = false;
  ListScope scope = ListScope::kKeys;
  // If true, removes the lost keys and the loss markers with `prefix`, which needs Role::kWrite.
  std::optional<bool> removes_losses;

  STRIPECACHE_FIELDS(header, prefix, start_after, invalidates_leases, kAppended, scope, kAppended,
                     removes_losses)
  KeyAccess GetKeyAccess() const {
    const bool is_delete = invalidates_leases || removes_losses.value_or(false);
    return {is_delete ? KeyAccess::Mode::kDeletePrefix : KeyAccess::Mode::kList, prefix};
  }
};

}  // namespace stripecache
