// The identity of a controller, and its intervals and limits.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "common/time.h"
#include "protocol/control_messages.h"
#include "protocol/resumption.h"

namespace stripecache {

class AccessTable;

struct FailureDetectionOptions {
  // A node that has been silent for this long is probed. The timeouts below start here, and run
  // slower or not at all while many nodes are silent.
  Duration probe_delay = 1500ms;
  // Until the node is kUnreachable and gets no new slots, or kDead if it refuses connections.
  Duration unreachable_timeout = 500ms;
  // Until its slots go to other nodes. No timeout ends its role as a chunk source.
  Duration replacement_timeout = 7s;
  // Until it is kDead, and the objects that need its chunks are reported as lost, not degraded.
  Duration dead_timeout = 30min;
  // Until a dead node that no group names is removed from the map.
  Duration removal_timeout = 1h;
  // For this long after `declare-dead`, a node can still restart with its memory and vote.
  Duration max_unconfirmed_outage = kMaxUnconfirmedOutage;

  // For how much longer a node's peers must find it slow than not, until it is reported as slow and
  // until it loses its slots. Both exceed the pauses that replacement_timeout tolerates.
  Duration slow_timeout = 8s;
  Duration quarantine_timeout = 25s;
  // A node that repeatedly fails within short_run_limit gets no slots for at least min_stable_run.
  Duration short_run_limit = 60s;
  Duration min_stable_run = 10s;
};

struct ControllerOptions {
  // The advertised addresses of all controllers, this one included. Published in the map.
  std::vector<Address> controllers;
  // If set, the controller starts a new cluster when neither its store nor any node knows one.
  std::optional<FormClusterRequest> formation;
  // From the controller's own options. A FormClusterRequest must repeat those that are no defaults.
  ClusterParameters configured_parameters;
  bool has_configured_group_count = false;
  // N of a cluster that has enough nodes. Simulations lower it.
  uint32_t max_slot_count = kMaxSlotCount;
  // The table that the listener uses. If null, the controller creates one.
  std::shared_ptr<AccessTable> access_table;

  FailureDetectionOptions failure_detection;
  // How often the controller checks for failures, plans changes and repeats failed calls.
  Duration tick_interval = 100ms;
  Duration call_timeout = 3s;
  // How often it renews the leadership, and saves the state if the list of nodes has changed.
  Duration store_interval = 500ms;
  // How often it saves changed groups, which it can also recover from the nodes.
  Duration map_store_interval = 10s;
  // How long the reply to an operator's request waits for the store.
  Duration confirmation_timeout = 4s;
  // A leader that has reached few nodes for isolation_timeout does not renew its leadership for
  // yield_duration, which must exceed the store's lease.
  Duration isolation_timeout = 3s;
  Duration yield_duration = 8s;
  // After a term starts, the time for the nodes to report before the controller changes a group.
  Duration recovery_delay = 1s;
  // A controller that is preempted repeatedly starts its next term after 1 to 2 times this delay.
  Duration preemption_backoff = 2500ms;
  // The limit for doubling that delay, which also postpones the term if the other controller stops.
  Duration max_preemption_backoff = 10s;
  // Rebalancing starts when no node has joined for this long, or its receiver joined five times as
  // long ago.
  Duration rebalance_delay = 2s;
  // A node receives the chunks of at most this fraction of its slots at a time.
  double rebalance_slot_fraction = 0.125;
  // In a cluster of more than 384 nodes, the limit rises in proportion to their count.
  uint32_t max_changes_per_tick = 32;
  // While this many groups are in a change, those that have no absent member take one step in each
  // tick, so that the steps of a node's groups share their messages and the saves of its state.
  size_t min_batched_change_count = 32;
  // In a larger cluster, one node of this many gets the map's changes and forwards them.
  size_t map_block_size = 64;
  // An update with at most this many nodes and groups goes to every node directly.
  size_t max_direct_map_change_count = 4;
};

// Fails with kInvalidArgument if `formation` is impossible, as with fewer than 2m+1 nodes.
Status ValidateControllerOptions(const ControllerOptions& options);

}  // namespace stripecache
