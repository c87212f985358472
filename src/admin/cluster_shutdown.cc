#include "admin/cluster_shutdown.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <thread>

#include "admin/call_batch.h"
#include "common/text.h"
#include "common/units.h"
#include "placement/configuration.h"
#include "protocol/data_messages.h"
#include "protocol/exit_messages.h"
#include "protocol/maintenance_messages.h"
#include "protocol/reload_messages.h"

namespace stripecache {
namespace {

constexpr Duration kPollInterval = 50ms;
// A silent source delays the search for nodes by this long after the latest reply.
constexpr Duration kMapTimeout = 2s;
constexpr size_t kMapSampleSize = 16;

struct Target {
  NodeInfo node;
  bool may_hold_chunks = false;
  bool is_in_restorable_group = false;
  // The incarnation that has acknowledged a ShutdownRequest.
  std::optional<IncarnationId> stopping_incarnation;
  // The address refuses connections, or has another incarnation than stopping_incarnation.
  bool is_absent = false;
  Status error;
};
using Targets = std::map<Address, Target>;

void AddNode(const NodeInfo& node, Targets& targets) {
  const auto [entry, is_new] = targets.try_emplace(node.member.address, Target{node});
  if (!is_new && entry->second.node.state == NodeState::kDead) entry->second.node = node;
}

// Marks the holders of each group that keeps its records if its dead members restart with theirs.
// A node is dead 2 s after its exit, while its memory waits for that.
void MarkRestorableGroups(const ClusterMap& map, Targets& targets) {
  std::set<Address> live_addresses;
  for (const NodeInfo& node : map.nodes) {
    if (node.state != NodeState::kDead) live_addresses.insert(node.member.address);
  }
  const auto is_restorable = [&](const MemberSet& members) {
    const size_t dead_count = std::ranges::count_if(members.slots, [&](const Slot& slot) {
      return !live_addresses.contains(slot.member.address);
    });
    return dead_count >= GetIntersectionSize(members);
  };
  for (const GroupConfiguration& group : map.groups) {
    if (!is_restorable(group.current) && !(group.next && is_restorable(*group.next))) continue;
    for (const Member& holder : GetChunkHolders(group)) {
      const auto entry = targets.find(holder.address);
      if (entry != targets.end()) entry->second.is_in_restorable_group = true;
    }
  }
}

void AddNodes(const ClusterMap& map, Targets& targets) {
  for (const NodeInfo& node : map.nodes) AddNode(node, targets);
  MarkRestorableGroups(map, targets);
  for (const GroupConfiguration& group : map.groups) {
    for (const Member& holder : GetChunkHolders(group)) {
      const auto entry = targets.find(holder.address);
      if (entry != targets.end()) entry->second.may_hold_chunks = true;
    }
  }
}

// The seed's map may be old, so this adds those of the controllers and of some nodes.
Targets FindTargets(EventLoop& loop, const ClusterMap& map, Duration timeout) {
  Targets targets;
  AddNodes(map, targets);
  CallBatch batch(loop, timeout);
  std::vector<Address> sources;
  for (const NodeInfo& node : map.nodes) {
    if (node.state < NodeState::kUnreachable) sources.push_back(node.member.address);
  }
  size_t next_index = 0;
  std::function<void(const Address&)> fetch_map = [&](const Address& address) {
    batch.AddCall(address, GetMapRequest(), [&](const Response<GetMapRequest>& response) {
      if (response.status.IsOk() &&
          response.reply.parameters.cluster_id == map.parameters.cluster_id) {
        AddNodes(response.reply, targets);
      } else if (next_index < sources.size()) {
        fetch_map(sources[next_index++]);
      }
    });
  };
  for (const Address& controller : map.controllers) fetch_map(controller);
  while (next_index < std::min(sources.size(), kMapSampleSize)) fetch_map(sources[next_index++]);
  batch.WaitForResponses();
  return targets;
}

// Asks for the incarnation first, because a map cannot have that of a node that restarted without a
// controller. The request is repeated while the process runs.
void PollTarget(CallBatch& batch, ClusterId cluster_id, const Address& address, Target& target) {
  const auto record_failure = [&target](const ResponseBase& response) {
    target.is_absent = response.is_connection_refused;
    target.error = response.status;
  };
  batch.AddCall(address, GetProcessStateRequest(), [&, cluster_id, record_failure](auto response) {
    if (!response.status.IsOk()) return record_failure(response);
    const IncarnationId incarnation = response.reply.incarnation;
    // A supervisor has started another process, which has none of the memory.
    target.is_absent = target.stopping_incarnation.value_or(incarnation) != incarnation;
    if (target.is_absent) return;
    batch.AddCall(address, ShutdownRequest{cluster_id, incarnation},
                  [&target, incarnation, record_failure](const auto& reply) {
                    if (!reply.status.IsOk()) return record_failure(reply);
                    target.stopping_incarnation = incarnation;
                    target.error = {StatusCode::kUnavailable, "the process has not exited"};
                  });
  });
}

Result<size_t> SummarizeTargets(const Targets& targets) {
  size_t stopped_count = 0;
  std::set<std::string> running_ids;
  std::set<std::string> exited_ids;
  Status error;
  for (const auto& [address, target] : targets) {
    const bool has_acknowledged = target.stopping_incarnation.has_value();
    stopped_count += has_acknowledged && target.is_absent;
    if (target.node.state == NodeState::kDead && !has_acknowledged &&
        !target.is_in_restorable_group)
      continue;
    if (!target.is_absent) {
      running_ids.insert(QuoteText(target.node.node_id));
      error = target.error;
    } else if (!has_acknowledged && target.may_hold_chunks) {
      exited_ids.insert(QuoteText(target.node.node_id));
    }
  }
  std::vector<std::string> problems;
  if (!running_ids.empty())
    problems.push_back(fmt::format("not {}: {}", fmt::join(running_ids, ", "), error.GetMessage()));
  if (!exited_ids.empty()) {
    problems.push_back(fmt::format(
        "no process answered for {}; a node that starts within --crash-retention of its exit "
        "restores its objects",
        fmt::join(exited_ids, ", ")));
  }
  if (problems.empty()) return stopped_count;
  return MakeError(StatusCode::kUnavailable, "stopped {} nodes, but {}", stopped_count,
                   fmt::join(problems, "; and "));
}

}  // namespace

Result<size_t> ShutDownNodes(AdminClient& client, Duration timeout) {
  ASSIGN_OR_RETURN(const ClusterMap map, client.FetchMap());
  Targets targets = FindTargets(client.GetLoop(), map, std::min(timeout, kMapTimeout));
  for (auto& [address, target] : targets) {
    target.error =
        MakeError(StatusCode::kUnavailable, "no reply within {}", FormatDuration(timeout));
  }
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  for (bool is_first_round = true;; is_first_round = false) {
    const bool is_last_round = std::chrono::steady_clock::now() >= deadline;
    CallBatch batch(client.GetLoop(), timeout);
    bool has_polled = false;
    for (auto& [address, target] : targets) {
      const bool is_worth_retrying = !is_last_round && target.node.state != NodeState::kDead &&
                                     IsTransientError(target.error.GetCode());
      if (target.is_absent || !(is_first_round || target.stopping_incarnation || is_worth_retrying))
        continue;
      PollTarget(batch, map.parameters.cluster_id, address, target);
      has_polled = true;
    }
    batch.WaitForResponses();
    if (is_last_round || !has_polled) break;
    std::this_thread::sleep_for(kPollInterval);
  }
  return SummarizeTargets(targets);
}

}  // namespace stripecache
