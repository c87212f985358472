// Passes the controller's map updates from a distributor to the nodes that follow it.
#pragma once

#include <array>
#include <functional>
#include <optional>

#include "node/node_context.h"
#include "protocol/map_messages.h"

namespace stripecache {

// A distributor forwards the controller's updates unchanged, or their sum as a first map, and not
// its own table, which may have unpublished configurations. So a forwarded update is equivalent to
// a delayed heartbeat reply.
class MapForwarder {
 public:
  using UpdateCallback = std::function<Status(MapUpdate, const MapVersion&, FeatureLevel)>;
  using MapBuilder = std::function<std::optional<MapUpdate>()>;

  // `version` is that of the node's map, which `apply_update` advances. It must outlive the object.
  // `build_map` returns the published map of that version.
  MapForwarder(NodeContext& context, const MapVersion& version, UpdateCallback apply_update,
               MapBuilder build_map);

  // Whether the next update must come from the controller, because forwarding has failed or lags.
  bool NeedsDirectUpdate() const { return has_failed_ || version_ < announced_versions_.back(); }
  // Call before the reply's own update is applied.
  void HandleHeartbeatReply(const HeartbeatReply& reply);

 private:
  std::vector<ForwardedUpdate> ListUpdates(const MapVersion& known) const;
  // `level` is from the heartbeat reply that named the distributor.
  void HandleUpdates(FeatureLevel level, const Response<GetForwardedUpdatesRequest>& response);

  NodeContext& context_;
  const MapVersion& version_;
  const UpdateCallback apply_update_;
  const MapBuilder build_map_;
  // These two are from the latest heartbeat replies, newest first.
  std::array<MapVersion, 3> announced_versions_;
  std::array<std::optional<ForwardedUpdate>, 3> recent_updates_;  // Only on a distributor.
  bool has_failed_ = false;
  Handle call_;
};

}  // namespace stripecache
