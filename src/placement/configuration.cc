#include "placement/configuration.h"

#include <absl/algorithm/container.h>

#include <bit>

namespace stripecache {
namespace {

bool IsValidMemberSet(const MemberSet& members) {
  const size_t slot_count = members.slots.size();
  return slot_count <= kMaxSlotCount && members.quorum_size > slot_count / 2 &&
         members.quorum_size <= slot_count && absl::c_all_of(members.slots, [&](const Slot& slot) {
           return FindSlot(members, slot.member.incarnation) == &slot;
         });
}

}  // namespace

Status ValidateClusterParameters(const ClusterParameters& parameters) {
  if (parameters.group_count < 1 || parameters.group_count > kMaxGroupCount) {
    return MakeError(StatusCode::kInvalidArgument, "the group count must be 1 to {}, but is {}",
                     kMaxGroupCount, parameters.group_count);
  }
  if (parameters.parity_chunk_count < 1 || GetMinSlotCount(parameters) > kMaxSlotCount) {
    return MakeError(StatusCode::kInvalidArgument,
                     "parity m must be 1 to {}, but is {}: a group needs 2m+1 of its {} slots",
                     (kMaxSlotCount - 1) / 2, parameters.parity_chunk_count, kMaxSlotCount);
  }
  if (parameters.scale_divisor < 1) {
    return {StatusCode::kInvalidArgument, "the scale divisor must be at least 1, but is 0"};
  }
  return {};
}

bool IsValidConfiguration(const GroupConfiguration& configuration) {
  return configuration.epoch.configuration_number <= INT64_MAX &&
         configuration.epoch.attempt <= INT32_MAX && IsValidMemberSet(configuration.current) &&
         (!configuration.next || IsValidMemberSet(*configuration.next));
}

void UpdateNode(std::vector<NodeInfo>& nodes, NodeInfo node) {
  const auto position = std::ranges::lower_bound(nodes, node.node_id, {}, &NodeInfo::node_id);
  if (position != nodes.end() && position->node_id == node.node_id) {
    *position = std::move(node);
  } else {
    nodes.insert(position, std::move(node));
  }
}

uint32_t ChooseGroupCount(uint64_t node_memory_bytes) {
  // A group costs a node up to 3.5 kB, and 1,000 nodes need 4,096 to repair in parallel. See
  // journal/group-count.md.
  constexpr uint64_t kMemoryBytesPerGroup = 1'000'000;
  return std::bit_floor(std::clamp<uint64_t>(node_memory_bytes / kMemoryBytesPerGroup, 1024, 4096));
}

size_t GetMinSlotCount(const ClusterParameters& parameters) {
  return 2 * parameters.parity_chunk_count + 1;
}

uint8_t ChooseQuorumSize(size_t slot_count, const ClusterParameters& parameters) {
  // A lower Q serves through more failures, but raises S and so recovers from fewer.
  constexpr int kToleratedFailureCount = 6;
  const int count = static_cast<int>(slot_count);
  return std::max(count / 2 + 1,
                  count - std::max<int>(kToleratedFailureCount, parameters.parity_chunk_count));
}

size_t GetIntersectionSize(const MemberSet& members) {
  return members.slots.size() - members.quorum_size + 1;
}

const Slot* FindSlot(const MemberSet& members, IncarnationId incarnation) {
  for (const Slot& slot : members.slots) {
    if (slot.member.incarnation == incarnation) return &slot;
  }
  return nullptr;
}

const Slot* FindSlot(const GroupConfiguration& configuration, IncarnationId incarnation) {
  const Slot* slot = FindSlot(configuration.current, incarnation);
  return slot == nullptr && configuration.next ? FindSlot(*configuration.next, incarnation) : slot;
}

size_t CountMembers(const MemberSet& members, absl::FunctionRef<bool(IncarnationId)> is_counted) {
  return absl::c_count_if(members.slots,
                          [&](const Slot& slot) { return is_counted(slot.member.incarnation); });
}

std::vector<Member> ListMembers(const MemberSet& members) {
  std::vector<Member> list;
  list.reserve(members.slots.size());
  for (const Slot& slot : members.slots) list.push_back(slot.member);
  return list;
}

bool MustRetainedMembersMerge(const GroupConfiguration& configuration) {
  return configuration.next &&
         GetIntersectionSize(*configuration.next) < GetIntersectionSize(configuration.current);
}

}  // namespace stripecache
