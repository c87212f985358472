// One group and one key, for tests that script an execution message by message.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>

#include <list>

#include "placement/configuration.h"
#include "protocol/maintenance_messages.h"
#include "protocol/membership_messages.h"
#include "simulation/convergence.h"
#include "simulation/promise_checker.h"

namespace stripecache {

class ScriptedTestFixture : public testing::Test {
 protected:
  using MessagePredicate = std::function<bool(const SentMessage&)>;
  static constexpr const char* kKey = "key";
  static constexpr MessageFault kDrop{.is_dropped = true};
  static constexpr MessageFault kHold{.is_held = true};

  // SPDLOG_LEVEL=trace in the environment logs every message.
  ScriptedTestFixture() {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
  }
  ~ScriptedTestFixture() override {
    if (!cluster) return;
    EXPECT_EQ(checker->FinishCheck().GetMessage(), "");
    GetNetwork().CrashAllProcesses();
  }

  // Forms a cluster with m = 1, and sets the key to "v1" with k = 2.
  void StartCluster(uint32_t slot_count = 3, uint32_t node_count = 8) {
    options.controller.max_slot_count = slot_count;
    options.node_count = node_count;
    checker.emplace(cluster.emplace(options));
    GetNetwork().SetMessageFilter([this](const SentMessage& message) {
      for (const auto& [matches, fault] : rules_) {
        if (!matches(message)) continue;
        held_count += fault.is_held ? 1 : 0;
        return fault;
      }
      return MessageFault();
    });
    ExpectConvergence();
    const MemberSet current = GetConfiguration().current;
    for (const Member& member : GetPermutedMembers(kKey, current)) {
      members.push_back(cluster->FindNode(member.incarnation));
    }
    for (SimulatedNode& node : cluster->GetNodes()) {
      if (FindSlot(current, node.member.incarnation) == nullptr) other_nodes.push_back(&node);
    }
    client = &AddClient();
    EXPECT_EQ(SetValue("v1"), StatusCode::kOk);
    ExpectConvergence();
  }

  SimulatedNetwork& GetNetwork() { return cluster->GetNetwork(); }
  GroupConfiguration GetConfiguration() const { return cluster->GetLatestConfiguration(0); }
  SimulatedClient& AddClient() { return cluster->AddClient(120s, {.data_chunk_count = 2}); }
  static Record GetRecord(const SimulatedNode* node) { return node->GetStore().GetRecord(0, kKey); }
  static GroupVersions GetVersions(const SimulatedNode* node) {
    return node->GetStore().GetVersions(0);
  }
  bool HasSlot(const SimulatedNode* node) const {
    return FindSlot(GetConfiguration(), node->member.incarnation) != nullptr;
  }
  std::vector<SimulatedNode*> FindNewMembers() const {
    std::vector<SimulatedNode*> nodes = other_nodes;
    std::erase_if(nodes, [this](const SimulatedNode* node) { return !HasSlot(node); });
    return nodes;
  }

  void WaitUntil(absl::FunctionRef<bool()> condition) {
    CHECK(GetNetwork().RunUntil(condition, 20min), "the scripted execution does not advance");
  }
  void ExpectConvergence() { EXPECT_EQ(WaitForConvergence(*cluster, 300s).GetMessage(), ""); }

  // The first matching rule applies.
  void AddRule(const MessageFault& fault, MessagePredicate matches) {
    rules_.emplace_back(std::move(matches), fault);
  }
  // Matches the requests to `receivers`, or to anybody if there are none.
  template <typename Request>
  void AddRule(const MessageFault& fault, const std::vector<SimulatedNode*>& receivers = {}) {
    AddRule(fault, [receivers](const SentMessage& message) {
      const auto is_receiver = [&](auto* node) {
        return node->member.address == message.destination;
      };
      return message.IsRequest<Request>() &&
             (receivers.empty() || std::ranges::any_of(receivers, is_receiver));
    });
  }
  // Held messages stay held.
  void ClearRules() { rules_.clear(); }
  void ReleaseMessages() {
    ClearRules();
    GetNetwork().ReleaseHeldMessages();
    GetNetwork().RunFor(10ms);
  }

  // Without `value`, deletes the key.
  WriteOperation& StartWrite(const char* value, const SetOptions& set_options = {},
                             const char* key = kKey) {
    Write write{.key = key, .options = set_options};
    if (value != nullptr) write.value.emplace(1, AsBytes(value));
    writes_.emplace_back(client->GetContext(), std::move(write)).Start();
    return writes_.back();
  }
  StatusCode FinishWrite(WriteOperation& write) {
    WaitUntil([&] { return write.IsDone(); });
    return write.TakeOutcome().GetCode();
  }
  StatusCode SetValue(const char* value) { return FinishWrite(StartWrite(value)); }
  StatusCode DeleteKey(const char* key = kKey) { return FinishWrite(StartWrite(nullptr, {}, key)); }

  // Returns a set whose commit has reached members[0], and by a rule reaches no other member.
  WriteOperation& CommitToFirstMember(const char* value) {
    const Version previous = GetRecord(members[0]).version;
    AddRule<CommitRequest>(kDrop, {members.begin() + 1, members.end()});
    WriteOperation& write = StartWrite(value);
    WaitUntil([&] { return GetRecord(members[0]).version != previous; });
    return write;
  }
  void AbandonAfterFirstCommit(const char* value) {
    CommitToFirstMember(value).Abort({StatusCode::kInterrupted, "the writer crashed"});
    rules_.pop_back();
  }

  ReadOperation& StartRead(bool transfers_value = true) {
    reads_.emplace_back(client->GetContext(), kKey,
                        transfers_value ? MakeGetOptions(value_) : ReadOptions());
    reads_.back().Start();
    return reads_.back();
  }
  // Returns the value, "miss" or the error message.
  std::string FinishRead(ReadOperation& read) {
    WaitUntil([&] { return read.IsDone(); });
    const Result<ReadOutcome> outcome = read.TakeOutcome();
    if (!outcome.IsOk()) return outcome.GetStatus().GetMessage();
    return outcome->record.IsValue() ? value_ : "miss";
  }
  std::string GetValue() { return FinishRead(StartRead()); }

  template <typename Request>
  void CallController(const Request& request) {
    const Address address = cluster->GetControllers()[0].process->GetAddress();
    SimulatedProcess& process = GetNetwork().AddProcess(Role::kAdmin);
    EXPECT_EQ(process.CallAndWait(address, request).status.GetMessage(), "");
  }
  void DrainMember(const SimulatedNode* node) {
    CallController(DrainRequest{{node->id}});
    WaitUntil([&] { return !HasSlot(node); });
  }

  SimulatedClusterOptions options;
  std::optional<SimulatedCluster> cluster;
  std::optional<PromiseChecker> checker;
  std::vector<SimulatedNode*> members;  // The initial ones, in the order of the key's permutation.
  std::vector<SimulatedNode*> other_nodes;
  SimulatedClient* client = nullptr;
  int held_count = 0;

 private:
  std::vector<std::pair<MessagePredicate, MessageFault>> rules_;
  std::string value_;
  std::list<WriteOperation> writes_;
  std::list<ReadOperation> reads_;
};

}  // namespace stripecache
