// The cluster map: the nodes, and the members of each placement group.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/release.h"
#include "common/serialization.h"
#include "net/address.h"
#include "placement/zone_layout.h"

namespace stripecache {

// Both are random and not zero. Zero means unknown.
enum class ClusterId : uint64_t {};
enum class IncarnationId : uint64_t {};

using GroupIndex = uint32_t;

inline constexpr size_t kMaxSlotCount = 16;
inline constexpr uint32_t kMaxGroupCount = 16384;

// A configuration that introduces a `current` member set has an even configuration_number and
// attempt 0. Its amendments, which add `next` or remove chunk sources, have the following odd
// number, so they are higher whichever controllers published the member set.
struct Epoch {
  uint64_t configuration_number = 0;
  uint64_t term = 0;
  uint32_t attempt = 0;

  STRIPECACHE_FIELDS(configuration_number, term, attempt)
  auto operator<=>(const Epoch&) const = default;
};

// One run of a node process.
struct Member {
  IncarnationId incarnation{};
  Address address;

  STRIPECACHE_FIELDS(incarnation, address)
  bool operator==(const Member&) const = default;
};

struct Slot {
  Member member;
  Epoch join_epoch;

  STRIPECACHE_FIELDS(member, join_epoch)
  bool operator==(const Slot&) const = default;
};

struct MemberSet {
  std::vector<Slot> slots;  // N slots, at most kMaxSlotCount.
  uint8_t quorum_size = 0;  // Q.
  ZoneLayout zones;

  void WriteTo(ByteWriter& writer) const;
  bool ReadFrom(ByteReader& reader);
  // One byte with Q. If `zones` is enabled, the byte has its highest bit set and `zones` follows,
  // so release 0.3.1 rejects the member set instead of ignoring its zones.
  void WriteQuorumAndZones(ByteWriter& writer) const;
  bool ReadQuorumAndZones(ByteReader& reader);
  bool operator==(const MemberSet&) const = default;
};

// Immutable: any change, also of chunk_sources, has a higher epoch.
struct GroupConfiguration {
  GroupIndex group = 0;
  Epoch epoch;
  // Raised by a reset. Members accept only writes whose versions have this generation.
  uint32_t generation = 0;
  MemberSet current;
  // Present in a joint configuration, where an operation needs a quorum of both sets.
  std::optional<MemberSet> next;
  // Former members that may still hold chunks. They do not vote.
  std::vector<Member> chunk_sources;

  STRIPECACHE_FIELDS(group, epoch, generation, current, next, chunk_sources)
  bool operator==(const GroupConfiguration&) const = default;
};

enum class NodeState : uint8_t { kUp, kJoining, kDraining, kUnreachable, kDead };

// Returns a lower-case name, such as "unreachable".
std::string_view GetNodeStateName(NodeState state);

struct NodeInfo {
  std::string node_id;  // Chosen by the operator, and stable across restarts.
  Member member;
  std::string rack;
  uint64_t memory_bytes = 0;
  NodeState state = NodeState::kUp;
  std::string zone;  // Empty if the node has none.

  // A zone is encoded in the string of the rack, because release 0.3.1 accepts no further field.
  void WriteTo(ByteWriter& writer) const;
  bool ReadFrom(ByteReader& reader);
  bool operator==(const NodeInfo&) const = default;
};

// Fixed when the cluster is created.
struct ClusterParameters {
  ClusterId cluster_id{};
  uint32_t group_count = 1024;
  uint8_t parity_chunk_count = 3;
  // Divides the size thresholds that choose k.
  uint32_t scale_divisor = 1;

  STRIPECACHE_FIELDS(cluster_id, group_count, parity_chunk_count, scale_divisor)
  bool operator==(const ClusterParameters&) const = default;
};

// Configurations in a compact encoding: tables of the distinct members and epochs, then indexes.
struct ConfigurationList {
  std::vector<GroupConfiguration> configurations;

  void WriteTo(ByteWriter& writer) const;
  // Fails unless each configuration satisfies IsValidConfiguration.
  bool ReadFrom(ByteReader& reader);
};

struct ClusterMap {
  ClusterParameters parameters;
  std::vector<Address> controllers;
  std::vector<NodeInfo> nodes;
  std::vector<GroupConfiguration> groups;              // group_count entries, indexed by group.
  FeatureLevel feature_level = FeatureLevel::kLevel1;  // Never decreases.

  // The encoding is one string, the result of EncodeClusterMap, which a server can cache.
  void WriteTo(ByteWriter& writer) const;
  // Fails unless the parameters and all groups are valid.
  bool ReadFrom(ByteReader& reader);
};

// Returns the fields of `map` in order, with `groups` as a ConfigurationList.
std::string EncodeClusterMap(const ClusterMap& map);

}  // namespace stripecache
