// The options and processes of a local cluster, as stored in its cluster.json.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/time.h"
#include "local_cluster/network_namespace.h"
#include "local_cluster/process.h"

namespace stripecache {

struct LocalClusterOptions {
  // The stripecache program. Empty selects the one that belongs to the running stripecache-tools.
  std::string executable_path;
  int node_count = 16;
  uint64_t memory_bytes = 1'000'000'000;  // For each node.
  // m. Unset selects 3, or the highest value that fewer than 7 nodes allow.
  std::optional<int> parity_chunk_count;
  // Racks are runs of consecutive indexes. 0 gives each node its own rack.
  int rack_count = 0;
  int zone_count = 0;        // A node's zone is its index modulo this. 0 gives the nodes no zone.
  uint32_t group_count = 0;  // 0 selects the controller's default.
  uint32_t scale_divisor = 1;
  Duration network_delay{0};  // Added to each round trip.
  bool has_gateway = false;
  bool has_s3_gateway = false;
  // More than one controller requires --etcd in `controller_arguments`.
  int controller_count = 1;
  // Appended to the command line of each daemon of that role.
  std::vector<std::string> node_arguments;
  std::vector<std::string> controller_arguments;
  // The caller runs on `controller_host`. Nodes beyond `node_hosts` run there too.
  NetworkHost controller_host;
  std::vector<NetworkHost> node_hosts;

  const NetworkHost& GetNodeHost(int index) const {
    return index < std::ssize(node_hosts) ? node_hosts[index] : controller_host;
  }
};

struct LocalDaemon {
  std::string id;  // The node id, "controller-INDEX" or a gateway's command. It names the log.
  std::string address;
  ProcessId process;
};

struct LocalNode : LocalDaemon {
  int index = 0;
  std::string rack;
  uint64_t memory_bytes = 0;
  std::string zone;  // Empty without zones.
};

struct ClusterDescription {
  LocalClusterOptions options;
  std::string address;  // Comma-separated seeds for clients.
  std::vector<LocalDaemon> controllers;
  std::vector<LocalNode> nodes;  // Indexed by node index. Includes dead nodes.
  std::optional<LocalDaemon> gateway;
  std::optional<LocalDaemon> s3_gateway;
  // The innermost levels of the directory's path that the cluster created, and so removes.
  int created_directory_count = 0;
};

std::vector<LocalDaemon> ListDaemons(const ClusterDescription& description);

// Returns a comma-separated list.
std::string JoinControllerAddresses(const ClusterDescription& description);

// Returns the value of the option `name`, written as "NAME=VALUE" or as two arguments.
std::optional<std::string> FindOptionValue(const std::vector<std::string>& arguments,
                                           const std::string& name);

Result<ClusterDescription> ReadClusterDescription(const std::filesystem::path& path);
Status WriteClusterDescription(const std::filesystem::path& path,
                               const ClusterDescription& description);

}  // namespace stripecache
