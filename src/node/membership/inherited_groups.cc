#include "node/membership/inherited_groups.h"

#include <algorithm>

#include "node/membership/reset_losses.h"
#include "node/store/object_store.h"
#include "protocol/maintenance_messages.h"

namespace stripecache {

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
  if (group->generation != configuration.generation ||
      std::ranges::count(holders, context.self.address, &Member::address) == 0) {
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
