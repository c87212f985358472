// Production nodes, controllers and clients on a SimulatedNetwork.
#pragma once

#include <spdlog/spdlog.h>

#include <deque>
#include <memory>
#include <string>

#include "client/read/read_operation.h"
#include "client/write/write_operation.h"
#include "controller/controller.h"
#include "controller/memory_state_store.h"
#include "node/membership/group_table.h"
#include "node/node.h"
#include "node/store/object_store.h"
#include "simulation/simulated_network.h"
#include "simulation/simulated_state_file.h"

namespace stripecache {

struct SimulatedClusterOptions {
  uint64_t seed = 1;
  uint32_t node_count = 5;
  uint32_t controller_count = 1;
  uint32_t rack_count = 1000;
  // The first nodes each have a rack of their own, besides the `rack_count` that the others share.
  uint32_t single_node_rack_count = 0;
  uint32_t zone_count = 0;  // A node's zone is its index modulo this. 0 gives it none.
  ClusterParameters parameters{.group_count = 1, .parity_chunk_count = 1};
  NetworkOptions network;
  // The cluster fills in the identities, the addresses and `formation`.
  NodeOptions node{.memory_bytes = 64 * kMiB};
  ControllerOptions controller;
};

struct SimulatedKeeper;

// The latest incarnation at one address.
struct SimulatedNode {
  std::string id;
  std::string rack;
  SimulatedProcess* process = nullptr;
  Member member;
  std::unique_ptr<Node> node;  // Null after a crash.
  SimulatedStateFile state_file;
  // Replaces NodeOptions::memory_bytes from the next restart or reload.
  std::optional<uint64_t> memory_bytes;
  std::vector<std::weak_ptr<SimulatedKeeper>> keepers;  // Of earlier processes, the newest first.
  std::string zone;  // A change takes effect at the next restart or reload.

  GroupTable& GetGroups() const { return node->GetContext().groups; }
  ObjectStore& GetStore() const { return node->GetContext().store; }
  GroupPage ReadGroup(GroupIndex group) const { return GetStore().ReadPage(group, "", SIZE_MAX); }
  bool IsChunkIntact(GroupIndex group, const ChunkInfo& chunk) const;
  void Crash();
  // Both crash the process, and return the argument for RestartNode. Without `is_reload`, the first
  // stands for a crash that damages the records, and so ends the incarnation.
  Predecessor StopWithMemory(bool is_reload);
  Predecessor CrashWithRecords();
};

// The latest controller at one address.
struct SimulatedController {
  SimulatedProcess* process = nullptr;
  std::unique_ptr<MemoryStateStore> store;
  std::unique_ptr<Controller> controller;  // Null after a crash.

  void Crash();
};

struct SimulatedClient {
  SimulatedClient(SimulatedProcess& process, const std::vector<Address>& seeds, Duration timeout,
                  const ClientTuning& tuning, std::shared_ptr<HostTable> host_table)
      : process(process), state(process, seeds, timeout, tuning, std::move(host_table)) {}
  ClientContext GetContext() { return {process, state}; }

  SimulatedProcess& process;
  ClientState state;
};

// Names each member by the last byte of its address.
std::string FormatConfiguration(const GroupConfiguration& configuration);

// Returns the options of a get that leaves the value in `buffer`.
ReadOptions MakeGetOptions(std::string& buffer);

// References to nodes, controllers and clients are valid for the life of the cluster.
class SimulatedCluster {
 public:
  // Starts the processes without running them. Only the first controller is elected.
  explicit SimulatedCluster(SimulatedClusterOptions options);
  ~SimulatedCluster() { network_.CrashAllProcesses(); }

  const SimulatedClusterOptions& GetOptions() const { return options_; }
  SimulatedNetwork& GetNetwork() { return network_; }
  std::deque<SimulatedNode>& GetNodes() { return nodes_; }
  std::vector<SimulatedController>& GetControllers() { return controllers_; }
  std::deque<SimulatedClient>& GetClients() { return clients_; }
  // The contents of the store that the controllers share.
  std::string& GetStoredState() { return stored_state_; }
  GroupIndex GetGroup(std::string_view key) const {
    return GetGroupIndex(key, options_.parameters.group_count);
  }
  Duration GetElapsedTime() const { return network_.GetElapsedTime(); }

  template <typename... Arguments>
  void LogEvent(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!spdlog::should_log(spdlog::level::debug)) return;
    spdlog::debug("{:.6f} {}", ToSeconds(GetElapsedTime()),
                  fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // Logs the records and chunks of every node.
  void LogStores() const;

  SimulatedNode& AddNode();
  void RestartNode(SimulatedNode& node, const Predecessor& predecessor = {});
  // Returns null unless the incarnation is running or paused.
  SimulatedNode* FindNode(IncarnationId incarnation);
  // The new controller never forms a cluster.
  void RestartController(SimulatedController& controller, bool is_elected = true);
  // The seeds are all present addresses.
  SimulatedClient& AddClient(Duration timeout = 10s, const ClientTuning& tuning = {},
                             Role role = Role::kAdmin,
                             std::shared_ptr<HostTable> host_table = nullptr);

  // Returns the highest epoch that a node has installed and not lost in a crash.
  GroupConfiguration GetLatestConfiguration(GroupIndex group) const;

  // Runs the network until the operation is done.
  template <typename OperationType, typename... Arguments>
  auto RunOperation(SimulatedClient& client, Arguments... arguments) {
    OperationType operation(client.GetContext(), std::move(arguments)...);
    operation.Start();
    CHECK(network_.RunUntil([&] { return operation.IsDone(); }, 100 * client.state.timeout));
    return operation.TakeOutcome();
  }

 private:
  void StartNode(SimulatedNode& node, const Predecessor& predecessor = {});
  void StartController(SimulatedController& controller, bool is_elected);

  SimulatedClusterOptions options_;
  SimulatedNetwork network_;
  std::string stored_state_;
  std::vector<SimulatedController> controllers_;
  std::deque<SimulatedNode> nodes_;
  std::deque<SimulatedClient> clients_;
};

}  // namespace stripecache
