#include "node/maintenance/restore_allocator.h"

#include <algorithm>

#include "node/eviction/memory_shortage.h"
#include "placement/configuration.h"

namespace stripecache {
namespace {

// Full nodes that are each other's chunk sources would otherwise wait for their releases forever.
constexpr Duration kReleaseTimeout = 2min;
// Refilling a node takes at most 256 s at the default repair rate.
constexpr Duration kSlotMoveTimeout = 5min;
// Nodes that only restart are back within this time.
constexpr Duration kFirstSpareDelay = 2min;
// Outlasts a partition or a pause of 20 minutes. Evicting for first spares certainly costs one of
// about 11 such stripes, which is more than a further failure in that time is likely to cost.
constexpr Duration kTemporaryOutageTimeout = 21min;
constexpr Duration kMemoryPollInterval = 1ms;
constexpr Duration kAllowancePollInterval = 20ms;
// Of the memory limit. This is half of what eviction keeps free for uploads.
constexpr uint64_t kMaxDeficitDivisor = 256;

bool SharesGroup(const GroupTable& groups, const Member& node) {
  return std::ranges::any_of(groups.GetHeldGroups(), [&](GroupIndex group) {
    return std::ranges::count(GetChunkHolders(*groups.GetConfiguration(group)), node) > 0;
  });
}

bool HasAbsentPeer(const NodeContext& context) {
  return std::ranges::any_of(context.groups.GetNodes(), [&](const NodeInfo& node) {
    return node.state >= NodeState::kUnreachable && !IsNodeRemoved(context.groups, node.member) &&
           SharesGroup(context.groups, node.member);
  });
}

}  // namespace

RestoreAllocator::RestoreAllocator(NodeContext& context, SubstituteTable& substitutes,
                                   RepairAllowance& allowance)
    : context_(context), substitutes_(substitutes), allowance_(allowance) {
  context.groups.AddListener([this](GroupIndex group) { HandleGroupChange(group); });
}

// Each replacement of a member is a new fault, so the writes during an earlier one do not count.
void RestoreAllocator::HandleGroupChange(GroupIndex group) {
  allowance_.EndFault(group);
  if (const size_t count = substitutes_.CountAbsentHolders(group); count > 0)
    allowance_.StartFault(group, count);
}

RestorePurpose RestoreAllocator::ClassifyTask(GroupIndex group, const RestoreTask& task) const {
  using enum RestorePurpose;
  const GroupTable& groups = context_.groups;
  const GroupConfiguration& configuration = *groups.GetConfiguration(group);
  const bool is_copy = task.IsCopy();
  RestorePurpose purpose = kRebalance;
  for (const Member& node : GetChunkHolders(configuration)) {
    if (!task.MayHaveOriginal(node.address)) continue;
    const bool is_member = FindSlot(configuration, node.incarnation) != nullptr;
    if (is_copy && is_member) return kMove;
    if (IsNodeRemoved(groups, node)) {
      purpose = kRemoval;
    } else if (is_copy) {
      if (GetNodeState(groups, node) >= NodeState::kDraining) return kBackup;
      if (IsNodeQuarantined(groups, node)) return task.redundancy > 1 ? kSubstitute : kBackup;
    } else if (IsAbsent(node) && MayNodeReturn(groups, node)) {
      return task.redundancy > 0 ? kSubstitute : kFirstSpare;
    }
  }
  // These may evict without the delay of a first spare.
  if (purpose == kRemoval || (IsShrinkRepair() && groups.GetCapacityState().are_slots_permanent)) {
    return purpose;
  }
  const bool is_first_spare = !is_copy && task.redundancy == 0;
  return is_first_spare && context_.store.GetBudget().IsCacheFull() ? kFirstSpare : purpose;
}

RestoreAllocation RestoreAllocator::AllocateChunk(GroupIndex group, const RestoreTask& task,
                                                  RestorePurpose purpose) {
  const uint64_t size_bytes = task.stripe.GetChunkSize();
  if (purpose > RestorePurpose::kSubstitute && IsShrinkRepair()) ExtendPeriod(shrink_repair_);
  // A copy adds no redundancy, and a removed node's chunks may evict without a limit.
  const bool uses_allowance = !task.IsCopy() && purpose != RestorePurpose::kRemoval;
  if (uses_allowance) {
    decoding_groups_.insert(group);
    allowance_.StartFault(group, substitutes_.CountAbsentHolders(group));
  }
  RestoreAllocation allocation;
  if (size_bytes <= GetFreeBytes(group)) {
    allocation.buffer = context_.memory.AllocateFreeChunk(size_bytes);
  } else if (uses_allowance && size_bytes <= allowance_.GetRemainingBytes(group)) {
    allocation = AllocateWithinAllowance(size_bytes);
  } else if (uses_allowance && size_bytes <= allowance_.GetExpectedBytes(group)) {
    allocation.retry_delay = kAllowancePollInterval;
  } else {
    allocation.buffer = AllocateForPurpose(group, task, purpose);
    if (!allocation.buffer && purpose > RestorePurpose::kSubstitute && substitutes_.IsFreeing())
      allocation.retry_delay = kMemoryPollInterval;
  }
  if (allocation.buffer) {
    eviction_wait_start_time_.reset();
    if (purpose != RestorePurpose::kSubstitute) substitutes_.RecordRepairAllocation();
    // The free memory of a full cache counts too, because other nodes' evictions have freed it.
    if (uses_allowance) allowance_.RecordDecoding(group, size_bytes);
  }
  return allocation;
}

std::shared_ptr<ChunkBuffer> RestoreAllocator::AllocateTemporaryChunk(GroupIndex group,
                                                                      uint64_t size_bytes) {
  // Memory that is kept free for uploads would make them evict.
  if (size_bytes > GetFreeBytes(group) && !allowance_.IsGrowing(group)) return nullptr;
  return context_.memory.AllocateFreeChunk(size_bytes);
}

bool RestoreAllocator::EvictInsteadOfDecoding(GroupIndex group, const RestoreTask& task) {
  return !task.IsCopy() && task.stripe.GetChunkSize() > GetFreeBytes(group) &&
         allowance_.EvictIfNextVictim(group, task.key);
}

RestoreAllocation RestoreAllocator::AllocateWithinAllowance(uint64_t size_bytes) {
  // Repair must not outrun eviction, or it would use up the memory that is kept free for uploads.
  const uint64_t deficit_bytes = context_.memory.GetDeficit();
  if (deficit_bytes == 0 ||
      deficit_bytes + size_bytes <= context_.store.GetBudget().GetLimit() / kMaxDeficitDivisor) {
    auto buffer = context_.memory.AllocateChunk(size_bytes, EvictionCause::kRepair);
    if (buffer.IsOk()) {
      context_.environment.AddToCounter("repair.allowance_bytes", size_bytes);
      return {*std::move(buffer)};
    }
  }
  const TimePoint now = context_.environment.GetTime();
  if (!eviction_wait_start_time_) eviction_wait_start_time_ = now;
  if (now - *eviction_wait_start_time_ < context_.options.maintenance.call_timeout)
    return {.retry_delay = kMemoryPollInterval};
  eviction_wait_start_time_.reset();
  return {};
}

std::shared_ptr<ChunkBuffer> RestoreAllocator::AllocateForPurpose(GroupIndex group,
                                                                  const RestoreTask& task,
                                                                  RestorePurpose purpose) {
  const uint64_t size_bytes = task.stripe.GetChunkSize();
  ObjectStore& store = context_.store;
  if (purpose <= RestorePurpose::kSubstitute) return nullptr;
  const EvictionCause cause = purpose == RestorePurpose::kFirstSpare
                                  ? EvictionCause::kFirstSpare
                                  : EvictionCause::kRemovedCapacity;
  if (substitutes_.FreeSubstitutes(size_bytes, cause)) return nullptr;
  // Every group was offered the same free memory, so their tasks may exceed it many times.
  if (purpose != RestorePurpose::kFirstSpare && IsDisplaced(group, task)) return nullptr;
  if (purpose == RestorePurpose::kBackup) return nullptr;
  if (purpose == RestorePurpose::kFirstSpare && !AdmitFirstSpareEviction(group)) return nullptr;
  if (purpose == RestorePurpose::kRebalance) {
    const CapacityState& capacity = context_.groups.GetCapacityState();
    if (!capacity.are_slots_permanent || (AwaitsRefill(group) && !IsShrinkRepair())) return nullptr;
    if (ExtendPeriod(shortages_[purpose]) < kReleaseTimeout &&
        IsReleasingMemory(context_.groups, store)) {
      return nullptr;
    }
    if (!IsShrinkRepair()) return context_.memory.AllocateFreeChunk(size_bytes);
  }
  // The source keeps the chunk meanwhile.
  if (task.IsCopy() && MayFitWithoutEviction(group, task)) {
    return size_bytes <= store.GetBudget().GetFreeBytes()
               ? context_.memory.AllocateFreeChunk(size_bytes)
               : nullptr;
  }
  auto buffer = context_.memory.AllocateChunk(size_bytes, cause);
  return buffer.IsOk() ? *std::move(buffer) : nullptr;
}

uint64_t RestoreAllocator::OfferFreeBytes(GroupIndex group) {
  UpdateOutages();
  if (!context_.groups.IsVoter(group)) return 0;
  return offered_bytes_[group] = GetFreeBytes(group);
}

uint64_t RestoreAllocator::OfferEvictableBytes(GroupIndex group) {
  const bool has_decoded = decoding_groups_.erase(group) > 0;
  if (const size_t count = substitutes_.CountAbsentHolders(group); count > 0) {
    allowance_.StartFault(group, count);
  } else if (!has_decoded) {
    allowance_.EndFault(group);
  }
  return context_.groups.IsVoter(group) ? allowance_.GetExpectedBytes(group) : 0;
}

bool RestoreAllocator::WasMemoryOffered(GroupIndex group, const RestoreTask& task) const {
  const auto offer = offered_bytes_.find(group);
  return offer != offered_bytes_.end() && offer->second >= task.stripe.GetChunkSize();
}

bool RestoreAllocator::IsDisplaced(GroupIndex group, const RestoreTask& task) const {
  const auto slot = FindSlotNumber(context_.groups.GetConfiguration(group)->current, context_.self);
  return WasMemoryOffered(group, task) && slot &&
         GetPermutedPosition(task.key, *slot) != task.index;
}

uint64_t RestoreAllocator::GetFreeBytes(GroupIndex group) const {
  const GroupTable& groups = context_.groups;
  const bool is_settled =
      groups.GetCapacityState().are_slots_permanent &&
      std::ranges::all_of(groups.GetConfiguration(group)->chunk_sources, [&](const Member& source) {
        return GetNodeState(groups, source) < NodeState::kDraining ||
               !MayNodeReturn(groups, source);
      });
  const MemoryBudget& budget = context_.store.GetBudget();
  return is_settled && !AwaitsRefill(group) ? budget.GetFreeBytes() : budget.GetSpareBytes();
}

bool RestoreAllocator::AwaitsRefill(GroupIndex group) const {
  const GroupTable& groups = context_.groups;
  const auto is_joining = [&](const NodeInfo& node) { return node.state == NodeState::kJoining; };
  const auto is_reachable = [&](const Member& source) {
    return GetNodeState(groups, source) < NodeState::kUnreachable;
  };
  return std::ranges::any_of(groups.GetNodes(), is_joining) &&
         GetNodeState(groups, context_.self) != NodeState::kJoining &&
         std::ranges::none_of(groups.GetConfiguration(group)->chunk_sources, is_reachable);
}

bool RestoreAllocator::MayFitWithoutEviction(GroupIndex group, const RestoreTask& task) {
  const GroupTable& groups = context_.groups;
  if (context_.store.GetBudget().IsCacheFull()) return false;
  // Once the coordinator knows that this node is full, it tries the spares.
  if (HasAbsentPeer(context_) || WasMemoryOffered(group, task)) return true;
  // A node's memory is of use only once it has its slots again, and their holders are released.
  return ExtendPeriod(shortages_[RestorePurpose::kRemoval]) < kSlotMoveTimeout &&
         (!groups.GetCapacityState().are_slots_permanent ||
          IsReleasingMemory(groups, context_.store));
}

bool RestoreAllocator::IsShrinkRepair() const {
  return context_.groups.GetCapacityState().has_shrunk ||
         context_.environment.GetTime() < shrink_repair_.end_time;
}

void RestoreAllocator::UpdateOutages() {
  for (const NodeInfo& node : context_.groups.GetNodes()) {
    if (node.state == NodeState::kUnreachable) RecordSilence(node.member.incarnation);
  }
  std::erase_if(outages_, [&](const auto& entry) {
    return context_.environment.GetTime() >= entry.second.end_time;
  });
}

bool RestoreAllocator::IsAbsent(const Member& node) const {
  return outages_.contains(node.incarnation) ||
         GetNodeState(context_.groups, node) >= NodeState::kUnreachable;
}

bool RestoreAllocator::HasAbsentHolder(GroupIndex group) const {
  const GroupTable& groups = context_.groups;
  return std::ranges::any_of(
      GetChunkHolders(*groups.GetConfiguration(group)),
      [&](const Member& holder) { return IsAbsent(holder) && MayNodeReturn(groups, holder); });
}

Duration RestoreAllocator::GetShortestOutage(GroupIndex group) const {
  Duration shortest = Duration::max();
  for (const Member& holder : GetChunkHolders(*context_.groups.GetConfiguration(group))) {
    const auto outage = outages_.find(holder.incarnation);
    if (outage != outages_.end() && GetNodeState(context_.groups, holder) != NodeState::kDead) {
      shortest = std::min(shortest, context_.environment.GetTime() - outage->second.start_time);
    }
  }
  return shortest;
}

bool RestoreAllocator::AdmitFirstSpareEviction(GroupIndex group) {
  const Duration outage = GetShortestOutage(group);
  // Only the end of a temporary outage counts toward the delay, so that no return shortens it.
  return context_.store.GetBudget().IsCacheFull() &&
         outage >= kTemporaryOutageTimeout - kFirstSpareDelay &&
         ExtendPeriod(shortages_[RestorePurpose::kFirstSpare]) >= kFirstSpareDelay &&
         outage >= kTemporaryOutageTimeout;
}

Duration RestoreAllocator::ExtendPeriod(Period& period) const {
  const TimePoint now = context_.environment.GetTime();
  if (now >= period.end_time) period.start_time = now;
  period.end_time = now + 3 * context_.options.maintenance.idle_round_interval;
  return now - period.start_time;
}

}  // namespace stripecache
