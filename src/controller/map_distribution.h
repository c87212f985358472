// Decides how a node gets the changes of the map: in its heartbeat reply, or from a distributor.
#pragma once

#include "controller/controller_options.h"
#include "controller/map_publisher.h"
#include "controller/node_registry.h"

namespace stripecache {

// Returns a reply to `report` in which only the fields about the map are set.
HeartbeatReply BuildMapReply(const SelfReport& report, const MapPublisher& publisher,
                             const NodeRegistry& registry, const ControllerOptions& options);

}  // namespace stripecache
