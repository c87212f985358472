#include "client/runtime/silence_reporter.h"

#include <algorithm>
#include <utility>

#include "placement/configuration.h"
#include "protocol/health_messages.h"

namespace stripecache {
namespace {

constexpr Duration kCheckInterval = 100ms;
// Longer than NodeHealth remembers a late request, so one burst of them causes no report.
constexpr Duration kMinReportedBalance = 25s;
constexpr Duration kMaxBalance = 30s;
// An idle client learns nothing about a node.
constexpr Duration kMaxBalanceIncrement = 2s;

}  // namespace

void SilenceReporter::CheckGroup(Environment& environment, const ClusterView& view,
                                 NodeHealth& health, GroupIndex group) {
  const TimePoint now = environment.GetTime();
  if (now < next_check_time_) return;
  next_check_time_ = now + kCheckInterval;
  const ConfigurationPointer configuration = view.GetConfiguration(group);
  std::vector<IncarnationId> silent_nodes;
  for (const Slot& slot : configuration->current.slots) {
    if (health.GetSuspicionAge(environment, slot.member.address) >=
        SilentNodesNotice::kMinSilence) {
      silent_nodes.push_back(slot.member.incarnation);
    }
    if (health.IsSlow(slot.member.address, now))
      slow_nodes_.try_emplace(slot.member.incarnation, SlowNode{slot.member.address});
  }
  std::vector<IncarnationId> slow_nodes = UpdateSlowNodes(health, now);
  // A client that blames this many nodes is probably itself at fault.
  for (std::vector<IncarnationId>* nodes : {&silent_nodes, &slow_nodes}) {
    if (nodes->size() >= GetIntersectionSize(configuration->current)) nodes->clear();
  }
  if (now < next_report_time_ || (silent_nodes.empty() && slow_nodes.empty())) return;
  next_report_time_ = now + SilentNodesNotice::kMinInterval;
  if (client_id_ == 0) client_id_ = environment.GetRandom();
  for (const Address& controller : view.GetControllers()) {
    SendNotice(environment, controller, SilentNodesNotice{client_id_, silent_nodes, slow_nodes});
  }
}

std::vector<IncarnationId> SilenceReporter::UpdateSlowNodes(const NodeHealth& health,
                                                            TimePoint now) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  std::vector<IncarnationId> reported_nodes;
  for (auto& [incarnation, node] : slow_nodes_) {
    node.balance +=
        health.IsSlow(node.address, now) ? std::min(elapsed, kMaxBalanceIncrement) : -elapsed;
    node.balance = std::min(node.balance, kMaxBalance);
    if (node.balance >= kMinReportedBalance) reported_nodes.push_back(incarnation);
  }
  std::erase_if(slow_nodes_, [](const auto& entry) { return entry.second.balance <= 0s; });
  return reported_nodes;
}

}  // namespace stripecache
