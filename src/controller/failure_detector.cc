#include "controller/failure_detector.h"

#include <absl/algorithm/container.h>

namespace stripecache {

FailureDetector::FailureDetector(Environment& environment, const ControllerOptions& options,
                                 NodeTable& table, ReplyCallback on_reply)
    : environment_(environment),
      options_(options),
      timeouts_(options.failure_detection),
      table_(table),
      on_reply_(std::move(on_reply)) {}

ProbeTarget FailureDetector::DescribeTarget(const Address& address) const {
  ProbeTarget target{address};
  for (const RegisteredNode& node : table_.GetNodes()) {
    if (node.info.member.address != address) continue;
    target.earlier_incarnations.push_back(node.GetIncarnation());
    if (node.IsStopping()) target.stopping_incarnations.push_back(node.GetIncarnation());
  }
  return target;
}

void FailureDetector::StartProbe(const Address& address) {
  const auto [entry, is_new] = probes_.try_emplace(address);
  if (!is_new && !entry->second.is_backing_off) return StartIndirectProbe(address);
  Probe& probe = entry->second = {DescribeTarget(address)};
  // If only the node's own connections fail, it gets no map and releases no source without a relay.
  const bool lacks_heartbeats =
      absl::c_any_of(probe.target.earlier_incarnations, [&](IncarnationId id) {
        const RegisteredNode& node = *table_.FindNode(id);
        return !node.relay &&
               node.health.time_without_heartbeat >= timeouts_.probe_delay + options_.call_timeout;
      });
  const IdentifyRequest request{
      lacks_heartbeats ? indirect_prober_.ChooseHeartbeatRelay(table_.GetNodes()) : std::nullopt};
  probe.call = StartCall(environment_, address, request,
                         std::bind_front(&FailureDetector::HandleProbeResponse, this, address));
}

void FailureDetector::StartIndirectProbe(const Address& address) {
  if (indirect_prober_.HasProbe(address)) return;
  indirect_prober_.StartProbe(
      address, table_.GetNodes(),
      std::bind_front(&FailureDetector::HandleIndirectResponse, this, DescribeTarget(address)));
}

void FailureDetector::HandleProbeResponse(const Address& address,
                                          const Response<IdentifyRequest>& response) {
  const auto probe = probes_.find(address);
  if (response.status.GetCode() != StatusCode::kUnavailable) {
    const ProbeTarget target = std::move(probes_.extract(probe).mapped().target);
    indirect_prober_.EndProbe(target.address);
    ConfirmFailures(target);
    if (response.status.IsOk()) on_reply_(target, response.reply, std::nullopt);
    return;
  }
  StartIndirectProbe(address);
  for (const IncarnationId incarnation : probe->second.target.earlier_incarnations) {
    RegisteredNode* node = table_.FindMutableNode(incarnation);
    if (node == nullptr || node->is_proven_dead) continue;
    // Any other error, such as a missing route, says as little about the process as silence does.
    if (response.is_connection_refused) {
      node->failure.refusal_count = std::min(node->failure.refusal_count + 1, kDeadRefusalCount);
    }
    probe->second.is_backing_off = node->failure.refusal_count == kDeadRefusalCount ||
                                   node->relay || node->HasFailed(timeouts_);
  }
  if (!probe->second.is_backing_off) probes_.erase(probe);
}

void FailureDetector::HandleIndirectResponse(const ProbeTarget& target, const Address& relay,
                                             const Response<IdentifyRequest>& response) {
  const StatusCode code = response.status.GetCode();
  if (code == StatusCode::kUnavailable || code == StatusCode::kOverloaded) return;
  // The error of a node that cannot relay, below feature level 3, counts as a confirmation too.
  ConfirmFailures(target);
  const Member& member = response.reply.node.member;
  if (code != StatusCode::kOk || member.address != target.address) return;
  indirect_prober_.EndProbe(target.address);
  // The direct probe's reply could now be that of an earlier incarnation.
  if (table_.FindNode(member.incarnation) == nullptr) probes_.erase(target.address);
  on_reply_(target, response.reply, relay);
}

void FailureDetector::ConfirmFailures(const ProbeTarget& target) {
  for (const IncarnationId incarnation : target.earlier_incarnations) {
    if (RegisteredNode* node = table_.FindMutableNode(incarnation))
      node->failure.is_confirmed = true;
  }
}

void FailureDetector::ExpireProbes() {
  indirect_prober_.ExpireProbes();
  for (auto& [address, probe] : probes_) {
    if (probe.age == 0s && !probe.is_backing_off) StartIndirectProbe(address);
    probe.age += options_.tick_interval;
    if (probe.age < options_.call_timeout || probe.is_backing_off) continue;
    for (const IncarnationId incarnation : probe.target.earlier_incarnations) {
      RegisteredNode* node = table_.FindMutableNode(incarnation);
      if (node != nullptr && !node->IsDead()) node->failure.refusal_count = 0;
    }
  }
  std::erase_if(probes_,
                [&](const auto& entry) { return entry.second.age >= options_.call_timeout; });
}

// The more nodes are silent, the likelier it is that the controller is the one that is cut off.
// Incarnations that have left say nothing about that, and could stop the timeouts permanently.
Duration FailureDetector::ComputeSuspicionIncrement(GroupMembershipPredicate is_in_group) const {
  size_t live_count = 0;
  size_t silent_count = 0;
  for (const RegisteredNode& node : table_.GetNodes()) {
    const bool has_left =
        !node.IsReachable() && (node.IsSuperseded() || !is_in_group(node.GetIncarnation()));
    if (node.IsDead() || has_left) continue;
    ++live_count;
    silent_count += node.failure.time_since_heartbeat >= timeouts_.probe_delay;
  }
  if (4 * silent_count > 3 * live_count) return 0s;
  const bool are_many_silent = silent_count > 1 && 4 * silent_count > live_count;
  return are_many_silent ? options_.tick_interval / 4 : options_.tick_interval;
}

Duration FailureDetector::AdvanceTimeouts(GroupMembershipPredicate is_in_group) {
  ExpireProbes();
  const Duration suspicion_increment = ComputeSuspicionIncrement(is_in_group);
  for (RegisteredNode& node : table_.GetMutableNodes()) {
    const bool is_silent = node.failure.time_since_heartbeat >= timeouts_.probe_delay;
    if (is_silent) node.failure.suspicion += suspicion_increment;
    // The probes of a relayed node keep its relay current, and detect the end of the partition.
    if (!node.is_proven_dead && (is_silent || node.relay)) {
      const Address& address = node.info.member.address;
      if (!probes_.contains(address)) {
        StartProbe(address);
      } else if (is_silent) {
        StartIndirectProbe(address);
      }
    }
    node.failure.time_since_heartbeat += options_.tick_interval;
    table_.UpdateState(node);
  }
  return suspicion_increment;
}

}  // namespace stripecache
