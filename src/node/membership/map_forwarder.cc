#include "node/membership/map_forwarder.h"

#include <algorithm>

namespace stripecache {

MapForwarder::MapForwarder(NodeContext& context, const MapVersion& version,
                           UpdateCallback apply_update, MapBuilder build_map)
    : context_(context),
      version_(version),
      apply_update_(std::move(apply_update)),
      build_map_(std::move(build_map)) {
  context.dispatcher.RegisterHandler<GetForwardedUpdatesRequest>(
      [this](const GetForwardedUpdatesRequest& request, const auto& responder) {
        responder.SendReply(ListUpdates(request.known));
      });
}

std::vector<ForwardedUpdate> MapForwarder::ListUpdates(const MapVersion& known) const {
  std::vector<ForwardedUpdate> updates;
  if (known == MapVersion()) {
    if (const std::optional<MapUpdate> map = build_map_())
      updates.push_back({known, version_, Serialize(*map)});
    return updates;
  }
  for (const std::optional<ForwardedUpdate>& update : recent_updates_) {
    if (update && update->version > known) updates.insert(updates.begin(), *update);
  }
  return updates;
}

void MapForwarder::HandleHeartbeatReply(const HeartbeatReply& reply) {
  std::shift_right(announced_versions_.begin(), announced_versions_.end(), 1);
  std::shift_right(recent_updates_.begin(), recent_updates_.end(), 1);
  announced_versions_[0] = reply.map_version;
  recent_updates_[0].reset();
  has_failed_ = false;
  call_ = {};
  if (reply.is_map_distributor && reply.map_update)
    recent_updates_[0] = {version_, reply.map_version, Serialize(*reply.map_update)};
  if (!reply.map_distributor) return;
  call_ =
      StartCall(context_.environment, *reply.map_distributor, GetForwardedUpdatesRequest{version_},
                std::bind_front(&MapForwarder::HandleUpdates, this, reply.feature_level));
}

void MapForwarder::HandleUpdates(FeatureLevel level,
                                 const Response<GetForwardedUpdatesRequest>& response) {
  has_failed_ = !response.status.IsOk() || (version_ == MapVersion() && response.reply.empty());
  if (has_failed_) return;
  for (const auto& [base, version, encoded_update] : response.reply) {
    // The node's version must not exceed that of its last reply, which says whether it is draining.
    const MapVersion& announced = announced_versions_[0];
    if (version.term != announced.term || version <= version_ || version > announced) continue;
    Result<MapUpdate> update = Deserialize<MapUpdate>(encoded_update);
    has_failed_ = base > version_ || !update.IsOk() ||
                  !apply_update_(*std::move(update), version, level).IsOk();
    if (has_failed_) return;
    context_.environment.CountEvent("membership.map_update_forwarded");
  }
}

}  // namespace stripecache
