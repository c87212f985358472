// The intervals and limits of a node's MembershipService.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "common/time.h"
#include "net/address.h"
#include "protocol/resumption.h"

namespace stripecache {

class NodeStateStore;

struct MembershipOptions {
  // Must outlive the node. If null, later incarnations cannot answer for this one.
  NodeStateStore* state_store = nullptr;
  // Must be well below FailureDetectionOptions::probe_delay of the controller.
  Duration heartbeat_interval = 1s;
  // The heartbeat interval while the node has no controller, has no map or is draining, and the
  // interval between attempts to fetch a configuration from peers.
  Duration retry_interval = 200ms;
  // A heartbeat that gets no reply within this time goes to the next controller.
  Duration heartbeat_timeout = 3s;
  // The mean interval between the pings to each monitored peer.
  Duration ping_interval = 2s;
  // If set, replaces NodeOptions::controllers after a failed heartbeat. Must not block.
  std::function<std::vector<Address>()> resolve_controllers;
  // A stopping node waits this long for a controller's answer, and for progress of repair, before
  // it exits without a drain. It exceeds the time that a standby controller needs to take over.
  Duration drain_stall_timeout = 15s;
  // After this long without progress of repair, ReadinessCheck accepts degraded objects that can
  // lose another chunk. A crashed node keeps its memory for as long by default.
  Duration readiness_stall_timeout = 1min;
  // Must be at most FailureDetectionOptions::max_unconfirmed_outage of the controller.
  Duration max_unconfirmed_outage = kMaxUnconfirmedOutage;
  // After a request from a newer epoch, how long the node waits for the controller's message before
  // it asks its peers for the configuration.
  Duration configuration_fetch_delay = 20ms;
  // A state transfer adds one more member to its sources whenever it takes this much longer.
  Duration transfer_hedge_delay = 50ms;
  uint32_t transfer_page_key_count = 512;
};

}  // namespace stripecache
