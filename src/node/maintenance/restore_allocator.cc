#include "node/maintenance/restore_allocator.h"

#include <algorithm>

#include "node/eviction/memory_shortage.h"
#include "placement/configuration.h"

namespace stripecache {
namespace {

// Full nodes that are each other's chunk sources would otherwise wait for their releases forever.
constexpr Duration kReleaseTimeout = 2min;
// Nodes that only restart are back within this time.
constexpr Duration kFirstSpareDelay = 2min;
// Outlasts a partition or a pause of 20 minutes. Evicting for first spares certainly costs one of
// about 11 such stripes, which is more than a further failure in that time is likely to cost.
constexpr Duration kTemporaryOutageTimeout = 21min;

}  // namespace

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
    } else if (!is_member || GetNodeState(groups, node) >= NodeState::kUnreachable) {
      return task.redundancy > 0 ? kSubstitute : kFirstSpare;
    }
  }
  const bool is_first_spare = !is_copy && task.redundancy == 0;
  return is_first_spare && context_.store.GetBudget().IsCacheFull() ? kFirstSpare : purpose;
}

std::shared_ptr<ChunkBuffer> RestoreAllocator::AllocateChunk(GroupIndex group,
                                                             const RestoreTask& task,
                                                             RestorePurpose purpose) {
  const uint64_t size_bytes = task.stripe.GetChunkSize();
  ObjectStore& store = context_.store;
  const bool follows_shrink = purpose > RestorePurpose::kSubstitute && ExtendShrinkRepair();
  if (size_bytes <= GetFreeBytes(group)) return store.AllocateFreeChunk(size_bytes);
  if (purpose <= RestorePurpose::kSubstitute) return nullptr;
  const uint64_t stored_bytes = store.GetTotals().chunk_bytes;
  if (substitutes_.FreeSubstitutes(size_bytes)) {
    const bool has_room = store.GetTotals().chunk_bytes + size_bytes <= stored_bytes;
    return has_room ? store.AllocateFreeChunk(size_bytes) : nullptr;
  }
  // Every group was offered the same free memory, so their tasks may exceed it many times.
  if (purpose != RestorePurpose::kFirstSpare && IsDisplaced(group, task)) return nullptr;
  if (purpose == RestorePurpose::kBackup) return nullptr;
  if (purpose == RestorePurpose::kFirstSpare &&
      (!store.GetBudget().IsCacheFull() || RecordShortage(purpose) < kFirstSpareDelay ||
       HasTemporaryOutage(group))) {
    return nullptr;
  }
  if (purpose == RestorePurpose::kRebalance) {
    const CapacityState& capacity = context_.groups.GetCapacityState();
    if (!capacity.are_slots_permanent) return nullptr;
    if (RecordShortage(purpose) < kReleaseTimeout && IsReleasingMemory(context_.groups, store))
      return nullptr;
    if (!follows_shrink) return store.AllocateFreeChunk(size_bytes);
  }
  auto buffer = store.AllocateChunk(size_bytes, purpose == RestorePurpose::kFirstSpare
                                                    ? EvictionCause::kFirstSpare
                                                    : EvictionCause::kRemovedCapacity);
  return buffer.IsOk() ? *std::move(buffer) : nullptr;
}

uint64_t RestoreAllocator::OfferFreeBytes(GroupIndex group) {
  UpdateOutageStartTimes();
  if (!context_.groups.IsVoter(group)) return 0;
  return offered_bytes_[group] = GetFreeBytes(group);
}

bool RestoreAllocator::IsDisplaced(GroupIndex group, const RestoreTask& task) const {
  const auto offer = offered_bytes_.find(group);
  const auto slot = FindSlotNumber(context_.groups.GetConfiguration(group)->current, context_.self);
  return offer != offered_bytes_.end() && offer->second >= task.stripe.GetChunkSize() && slot &&
         GetPermutedPosition(task.key, *slot) != task.index;
}

uint64_t RestoreAllocator::GetFreeBytes(GroupIndex group) const {
  const GroupTable& groups = context_.groups;
  const bool is_settled =
      groups.GetCapacityState().are_slots_permanent &&
      std::ranges::all_of(groups.GetConfiguration(group)->chunk_sources, [&](const Member& source) {
        return GetNodeState(groups, source) < NodeState::kDraining || IsNodeRemoved(groups, source);
      });
  const MemoryBudget& budget = context_.store.GetBudget();
  return is_settled ? budget.GetFreeBytes() : budget.GetSpareBytes();
}

bool RestoreAllocator::ExtendShrinkRepair() {
  const TimePoint now = context_.environment.GetTime();
  if (!context_.groups.GetCapacityState().has_shrunk && now >= shrink_repair_end_time_)
    return false;
  shrink_repair_end_time_ = now + 3 * context_.options.maintenance.idle_round_interval;
  return true;
}

void RestoreAllocator::UpdateOutageStartTimes() {
  auto previous_times = std::exchange(outage_start_times_, {});
  for (const NodeInfo& node : context_.groups.GetNodes()) {
    if (node.state != NodeState::kUnreachable) continue;
    outage_start_times_.insert(
        *previous_times.try_emplace(node.member.incarnation, context_.environment.GetTime()).first);
  }
}

bool RestoreAllocator::HasTemporaryOutage(GroupIndex group) const {
  return std::ranges::any_of(
      GetChunkHolders(*context_.groups.GetConfiguration(group)), [&](const Member& holder) {
        const auto outage = outage_start_times_.find(holder.incarnation);
        return outage != outage_start_times_.end() &&
               context_.environment.GetTime() - outage->second < kTemporaryOutageTimeout;
      });
}

Duration RestoreAllocator::RecordShortage(RestorePurpose purpose) {
  Shortage& shortage = shortages_[purpose];
  const TimePoint now = context_.environment.GetTime();
  if (now >= shortage.end_time) shortage.start_time = now;
  shortage.end_time = now + 3 * context_.options.maintenance.idle_round_interval;
  return now - shortage.start_time;
}

}  // namespace stripecache
