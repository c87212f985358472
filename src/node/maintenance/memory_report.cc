#include "node/maintenance/memory_report.h"

#include <algorithm>
#include <array>

#include "placement/key_placement.h"

namespace stripecache {
namespace {

// Returns the slot in which most of a sample of the group's chunks are in position. The chunks are
// the only evidence that survives the restarts of both the node and the controller.
std::optional<uint8_t> InferSlotIndex(const NodeContext& context, GroupIndex group) {
  constexpr size_t kSampleCount = 8;
  const MemberSet& members = context.groups.GetConfiguration(group)->current;
  const size_t min_slot_count = members.slots.size();
  // By N, which may have been higher while the node was a member, and then by slot index.
  std::array<uint8_t, (kMaxSlotCount + 1) * kMaxSlotCount> vote_counts{};
  size_t sample_count = 0;
  context.store.VisitEntries(group, "", [&](const EntryView& entry) {
    for (size_t count = min_slot_count; count <= kMaxSlotCount && !entry.chunks.empty(); ++count) {
      for (size_t index = 0; index < count; ++index) {
        const SlotNumber slot{static_cast<uint8_t>(index), static_cast<uint8_t>(count),
                              members.zones};
        vote_counts[count * kMaxSlotCount + index] +=
            GetPermutedPosition(entry.key, slot) == entry.chunks[0].id.index;
      }
    }
    return ++sample_count < kSampleCount;
  });
  const auto* const best = std::ranges::max_element(vote_counts);
  if (*best == 0) return {};
  return (best - vote_counts.begin()) % kMaxSlotCount;
}

uint64_t EstimateSlotBytes(const NodeContext& context, GroupIndex group) {
  const ObjectTotals objects = context.store.GetSummary(group).objects;
  return objects.coded_bytes / context.groups.GetConfiguration(group)->current.slots.size() +
         objects.object_count * kObjectOverheadBytes;
}

bool IsSizeReporter(const NodeContext& context, GroupIndex group) {
  const std::vector<Slot>& slots = context.groups.GetConfiguration(group)->current.slots;
  return slots[group % slots.size()].member == context.self;
}

}  // namespace

MemoryReport BuildMemoryReport(const NodeContext& context, bool is_stalled) {
  const MemoryBudget& budget = context.store.GetBudget();
  MemoryReport report{.is_full = budget.GetSpareBytes() == 0,
                      .is_overcommitted = budget.IsOvercommitted(),
                      .is_stalled = is_stalled,
                      .capacity_bytes = budget.GetPermanentCapacity()};
  uint64_t assigned_bytes = 0;
  for (const GroupIndex group : context.groups.GetHeldGroups()) {
    if (context.groups.IsVoter(group)) {
      const uint64_t size_bytes = EstimateSlotBytes(context, group);
      assigned_bytes += size_bytes;
      if (is_stalled || IsSizeReporter(context, group))
        report.slot_sizes.push_back({group, size_bytes});
    }
    if (context.groups.GetRole(group) != GroupRole::kChunkSource) continue;
    if (const std::optional<uint8_t> index = InferSlotIndex(context, group)) {
      report.former_slots.push_back({group, *index});
    }
  }
  report.unassigned_bytes =
      std::min(budget.GetSpareBytes(), SubtractSaturating(budget.GetCapacity(), assigned_bytes));
  return report;
}

}  // namespace stripecache
