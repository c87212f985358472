#include "node/eviction/silent_holder_set.h"

#include <absl/algorithm/container.h>

#include "node/eviction/memory_shortage.h"
#include "protocol/maintenance_messages.h"

namespace stripecache {

void SilentHolderSet::AddHolder(const Member& holder) {
  if (holder != context_.self && !Contains(holder.incarnation)) SendProbe(holder);
}

void SilentHolderSet::SendProbe(Member holder) {
  const GroupTable& groups = context_.groups;
  const auto has_holder = [&](GroupIndex group) {
    return absl::c_linear_search(GetChunkHolders(*groups.GetConfiguration(group)), holder);
  };
  const auto group = GetNodeState(groups, holder) < NodeState::kUnreachable
                         ? absl::c_find_if(groups.GetHeldGroups(), has_holder)
                         : groups.GetHeldGroups().end();
  if (group == groups.GetHeldGroups().end()) {
    probes_.erase(holder.incarnation);
    return;
  }
  // Unlike a PingRequest, this fails on another incarnation at the same address.
  const InventoryRequest request{.header = {groups.GetParameters().cluster_id, holder.incarnation,
                                            *group, groups.GetEpoch(*group)},
                                 .keys = std::vector<std::string>()};
  Probe& probe = probes_[holder.incarnation];
  probe.call = StartCall(context_.environment, holder.address, request,
                         [this, holder](const Response<InventoryRequest>& response) {
                           if (response.status.IsOk()) probes_.erase(holder.incarnation);
                         });
  probe.timer = context_.environment.StartTimer(2 * context_.options.maintenance.call_timeout,
                                                [this, holder] { SendProbe(holder); });
}

}  // namespace stripecache
