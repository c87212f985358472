#include "node/membership/inherited_groups.h"

#include <algorithm>

#include "node/membership/reset_losses.h"
#include "node/store/object_store.h"
#include "protocol/maintenance_messages.h"

namespace stripecache {
namespace {

// An inventory ends with a list of incarnations, its size in bytes, and this number. Those of
// release 0.3.0 and earlier have none of these.
constexpr uint64_t kPredecessorSignature = 0x9d3c'51e7'a84b'06f2;
constexpr size_t kMaxPredecessorCount = 64;

}  // namespace

InheritedGroups::InheritedGroups(ClusterId cluster_id, ObjectStore& store)
    : cluster_id_(cluster_id) {
  std::vector<GroupIndex> empty_groups;
  for (const auto& entry : store.GetGroups()) {
    const GroupIndex group = entry.first;
    if (store.GetSummary(group).chunk_count == 0) empty_groups.push_back(group);
    store.VisitEntries(group, "", [&](const EntryView& view) {
      if (!view.chunks.empty()) groups_.push_back({group, view.chunks[0].version.generation});
      return view.chunks.empty();
    });
  }
  for (const GroupIndex group : empty_groups) store.DropGroup(group);
}

void InheritedGroups::WritePredecessors(const InventoryWriter& writer, IncarnationId self) const {
  const auto count = static_cast<uint32_t>(predecessors_.size() + 1);
  writer.WriteValues(count);
  for (const IncarnationId incarnation : predecessors_) writer.WriteValues(incarnation);
  writer.WriteValues(self, uint64_t{sizeof count + count * sizeof self}, kPredecessorSignature);
}

void InheritedGroups::ReadPredecessors(std::string_view inventory, IncarnationId self) {
  uint64_t list_bytes = 0;
  uint64_t signature = 0;
  if (inventory.size() < sizeof list_bytes + sizeof signature) return;
  const size_t list_end = inventory.size() - sizeof list_bytes - sizeof signature;
  std::vector<IncarnationId> incarnations;
  if (!ByteReader(inventory.substr(list_end)).ReadFields(list_bytes, signature) ||
      signature != kPredecessorSignature || list_bytes > list_end ||
      !ByteReader(inventory.substr(list_end - list_bytes)).ReadFields(incarnations)) {
    return;
  }
  std::erase(incarnations, self);
  if (incarnations.size() > kMaxPredecessorCount) incarnations.erase(incarnations.begin());
  predecessors_ = std::move(incarnations);
}

bool InheritedGroups::IsPredecessor(const Member& holder, const Member& self) const {
  return holder != self && (holder.address == self.address ||
                            std::ranges::count(predecessors_, holder.incarnation) > 0);
}

void InheritedGroups::JoinCluster(ClusterId cluster_id, ObjectStore& store) {
  if (cluster_id != cluster_id_) {
    for (const Group& group : std::exchange(groups_, {})) store.DropGroup(group.index);
  }
  cluster_id_ = cluster_id;
}

void InheritedGroups::ApplyConfiguration(const GroupConfiguration& configuration,
                                         NodeContext& context) {
  const auto group = std::ranges::lower_bound(groups_, configuration.group, {}, &Group::index);
  if (group == groups_.end() || group->index != configuration.group) return;
  const auto holders = GetChunkHolders(configuration);
  const auto has_same_memory = [&](const Member& holder) {
    return holder == context.self || IsPredecessor(holder, context.self);
  };
  if (group->generation != configuration.generation ||
      std::ranges::none_of(holders, has_same_memory)) {
    context.environment.CountEvent("handover.group_dropped");
    context.store.DropGroup(group->index, IsResetFounder(configuration, context.self));
  } else if (std::ranges::count(holders, context.self) == 0) {
    return;  // The configuration still names the predecessor.
  } else {
    context.environment.AddToCounter("handover.reused_bytes",
                                     context.store.GetSummary(group->index).chunk_bytes);
  }
  groups_.erase(group);
}

}  // namespace stripecache
