// Controllers and nodes on a simulated network, for the tests of this directory.
#pragma once

#include <absl/algorithm/container.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "controller/controller.h"
#include "controller/memory_state_store.h"
#include "node/membership/group_table.h"
#include "node/membership/membership_service.h"
#include "node/node.h"
#include "placement/configuration.h"
#include "protocol/maintenance_messages.h"
#include "simulation/simulated_network.h"
#include "simulation/simulated_state_file.h"

namespace stripecache {

class ControllerTestFixture : public ::testing::Test {
 protected:
  struct TestNode {
    SimulatedProcess* process = nullptr;
    std::unique_ptr<Node> node;
    SimulatedStateFile state_file;

    const Member& GetMember() const { return node->GetContext().self; }
    const std::string& GetId() const { return node->GetContext().options.node_id; }
    GroupTable& GetTable() const { return node->GetContext().groups; }
    ObjectStore& GetStore() const { return node->GetContext().store; }
  };

  struct TestController {
    TestController(SimulatedProcess& host, std::string& state, const ControllerOptions& options)
        : process(host), store(host, state), controller(host, store, options) {
      host.ServeRequests(controller);
    }

    SimulatedProcess& process;
    MemoryStateStore store;
    Controller controller;
  };

  ControllerTestFixture() {
    spdlog::set_level(spdlog::level::off);
    for (SimulatedProcess*& host : controller_hosts) {
      host = &network.AddProcess();
      options.controllers.push_back(host->GetAddress());
    }
  }
  void TearDown() override { network.CrashAllProcesses(); }

  // Replaces the controller at one of the two controller addresses.
  TestController& StartController(std::string& state, size_t index = 0) {
    controller_hosts[index] = &network.RestartProcess(*controller_hosts[index]);
    leader = &controllers.emplace_back(*controller_hosts[index], state, options);
    return *leader;
  }

  void StartNode(TestNode& node, SimulatedProcess& process, NodeOptions node_options) {
    node_options.advertised_address = process.GetAddress();
    node_options.controllers = options.controllers;
    node_options.membership.transfer_page_key_count = 2;
    node_options.membership.state_store = &node.state_file;
    node.state_file.process = node.process = &process;
    node.node = std::make_unique<Node>(process, std::move(node_options));
    process.ServeRequests(*node.node);
  }

  TestNode& AddNode(uint64_t memory_bytes = 16 * kMiB) {
    const size_t index = nodes.size();
    StartNode(nodes.emplace_back(), network.AddProcess(),
              {.node_id = fmt::format("node-{}", index),
               .rack = fmt::format("rack-{}", index % 10),
               .memory_bytes = memory_bytes});
    return nodes.back();
  }

  void RestartNode(TestNode& node) {
    StartNode(node, network.RestartProcess(*node.process), node.node->GetContext().options);
  }

  // Later controllers start without the formation option.
  void FormCluster(uint32_t node_count, uint32_t group_count = 8) {
    options.formation = {node_count, {.group_count = group_count}};
    StartController(stored_state);
    options.formation.reset();
    while (nodes.size() < node_count) AddNode();
    ASSERT_TRUE(WaitUntilStable());
  }

  bool WaitUntil(absl::FunctionRef<bool()> condition, Duration timeout = 120s) {
    for (Duration elapsed{0}; elapsed < timeout; elapsed += 100ms) {
      if (condition()) return true;
      network.RunFor(100ms);
    }
    return false;
  }

  // Lets the controller notice recent events, then waits until it has nothing left to change.
  bool WaitUntilStable(Duration timeout = 120s) {
    network.RunFor(3s);
    const auto is_stable = [&] {
      const ClusterStatus status = GetStatus();
      return status.IsServing() && !status.IsRebalancing() &&
             absl::c_all_of(status.nodes, [](const NodeStatus& entry) {
               return entry.node.state == NodeState::kUp || entry.IsDrained();
             });
    };
    const bool has_stabilized = WaitUntil(is_stable, timeout);
    network.RunFor(1100ms);  // Every node gets the map with its next heartbeat.
    return has_stabilized;
  }

  template <typename Request>
  Status CallController(const Request& request) {
    return client.CallAndWait(leader->process.GetAddress(), request).status;
  }

  // Acts as the controller of the configuration's term.
  Status SendConfiguration(const TestNode& node, const GroupConfiguration& configuration) {
    const TermHeader header{node.GetTable().GetParameters().cluster_id,
                            node.GetMember().incarnation, configuration.epoch.term};
    return client.CallAndWait(node.GetMember().address, ConfigureRequest{header, {{configuration}}})
        .status;
  }

  template <typename Request>
  void DropRequests() {
    network.SetMessageFilter([](const SentMessage& message) {
      return MessageFault{.is_dropped = message.IsRequest<Request>()};
    });
  }

  ClusterStatus GetStatus() const { return leader->controller.GetStatus(); }

  NodeStatus GetNodeStatus(const TestNode& node) const {
    for (const NodeStatus& entry : GetStatus().nodes) {
      if (entry.node.node_id == node.GetId()) return entry;
    }
    ADD_FAILURE() << node.GetId() << " is not in the status";
    return {};
  }

  ClusterMap FetchMap(const Address& address) {
    auto response = client.CallAndWait(address, GetMapRequest{});
    EXPECT_TRUE(response.status.IsOk()) << response.status.GetMessage();
    return response.reply;
  }
  ClusterMap FetchMap() { return FetchMap(leader->process.GetAddress()); }

  // Returns the nodes in the slots of `members`, in order.
  std::vector<TestNode*> FindNodes(const MemberSet& members) {
    std::vector<TestNode*> found;
    for (const Slot& slot : members.slots) {
      for (TestNode& node : nodes) {
        if (node.GetMember() == slot.member) found.push_back(&node);
      }
    }
    return found;
  }
  std::vector<TestNode*> FindMembers(GroupIndex group = 0) {
    return FindNodes(FetchMap().groups.at(group).current);
  }

  // Stores kSavedKeys in every group on exactly Q members: those in the first slots.
  void SaveRecords() {
    for (const GroupConfiguration& configuration : FetchMap().groups) {
      std::vector<TestNode*> quorum = FindNodes(configuration.current);
      quorum.resize(configuration.current.quorum_size);
      for (const TestNode* node : quorum) {
        node->GetStore().RaiseVersions(configuration.group, {.clock = kSavedVersion});
        for (const std::string_view key : kSavedKeys) {
          const Record record{kSavedVersion, RecordKind::kDeleted};
          ASSERT_TRUE(node->GetStore().MergeRecord(configuration.group, key, record).IsOk());
        }
      }
    }
  }

  // Expects that every quorum has each record of SaveRecords, or a floor that stands for it.
  void ExpectRecordsSaved() {
    for (const GroupConfiguration& configuration : FetchMap().groups) {
      for (const std::string_view key : kSavedKeys) {
        const auto holder_count =
            absl::c_count_if(FindNodes(configuration.current), [&](const TestNode* node) {
              ObjectStore& store = node->GetStore();
              return store.GetRecord(configuration.group, key).version >= kSavedVersion &&
                     store.GetVersions(configuration.group).clock >= kSavedVersion;
            });
        EXPECT_GE(holder_count, configuration.current.quorum_size) << configuration.group;
      }
      EXPECT_EQ(configuration.generation, 0);
    }
  }

  static constexpr Version kSavedVersion{.counter = 7, .writer_id = 1};
  static constexpr std::array<std::string_view, 5> kSavedKeys = {"a", "b", "c", "d", "e"};

  SimulatedNetwork network;
  SimulatedProcess& client = network.AddProcess();
  std::array<SimulatedProcess*, 2> controller_hosts{};
  ControllerOptions options;
  std::string stored_state;
  std::string other_stored_state;
  std::deque<TestController> controllers;
  TestController* leader = nullptr;
  std::deque<TestNode> nodes;
};

}  // namespace stripecache
