// The identity of a node, and its intervals and limits.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/time.h"
#include "net/address.h"
#include "node/hot_replicas/hot_replica_options.h"
#include "node/maintenance/maintenance_options.h"
#include "node/membership/membership_options.h"

namespace stripecache {

class AccessTable;

struct StorageOptions {
  // How long a superseded chunk stays readable, unless memory is short.
  Duration superseded_chunk_grace = 500ms;
  // Returns the resident size of the process; a daemon passes ReadResidentBytes. If empty, as in
  // the simulator, NodeOptions::memory_bytes limits only chunks and records.
  std::function<uint64_t()> read_resident_bytes;
};

struct NodeOptions {
  std::string node_id;
  Address advertised_address;
  std::string rack;
  std::string zone;  // Empty if the node has none.
  // Limit on the resident size of the process.
  uint64_t memory_bytes = kGiB;
  std::vector<Address> controllers;
  // The table that the listener uses, for this node only. If null, the node creates one.
  std::shared_ptr<AccessTable> access_table;
  // Keeps that table across a crash, unless it is null. Must outlive the node.
  NodeStateStore* access_store = nullptr;

  MaintenanceOptions maintenance;
  HotReplicaOptions hot_replicas;
  StorageOptions storage;
  MembershipOptions membership;
};

}  // namespace stripecache
