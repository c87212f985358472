#include "controller/indirect_prober.h"

#include <algorithm>

#include "protocol/relay_messages.h"

namespace stripecache {
namespace {

constexpr ptrdiff_t kRelayCount = 3;

}  // namespace

void IndirectProber::StartProbe(const Address& address, std::span<const RegisteredNode> nodes,
                                const Callback& callback) {
  std::vector<const RegisteredNode*> relays;
  for (const RegisteredNode& node : nodes) {
    if (node.HasReported() &&
        node.failure.time_since_heartbeat < options_.failure_detection.probe_delay &&
        !node.IsDead() && !node.relay && !node.failure.needs_probe &&
        node.info.member.address != address) {
      relays.push_back(&node);
    }
  }
  if (relays.empty()) return;
  const auto end = relays.begin() + std::min(std::ssize(relays), kRelayCount);
  const uint64_t salt = environment_.GetRandom();
  std::ranges::partial_sort(relays, end, {}, [salt](const RegisteredNode* node) {
    return std::tuple(node->health.problem.has_value(), node->failure.time_since_heartbeat,
                      static_cast<uint64_t>(node->GetIncarnation()) ^ salt);
  });
  Probe& probe = probes_[address] = {};
  for (const RegisteredNode* node : std::span(relays.begin(), end)) {
    const Address& relay = node->info.member.address;
    probe.calls.push_back(StartRoutedCall(environment_, address, relay, IdentifyRequest{relay},
                                          std::bind_front(callback, relay),
                                          /*relay_timeout=*/options_.call_timeout / 2));
  }
}

std::optional<Address> IndirectProber::ChooseHeartbeatRelay(
    std::span<const RegisteredNode> nodes) const {
  std::vector<Address> relays;
  for (const RegisteredNode& node : nodes) {
    if (node.HasReported() && node.IsReachable() && !node.relay &&
        node.health.time_without_direct_heartbeat < options_.failure_detection.probe_delay) {
      relays.push_back(node.info.member.address);
    }
  }
  if (relays.empty()) return std::nullopt;
  return relays[environment_.GetRandom() % relays.size()];
}

void IndirectProber::ExpireProbes() {
  for (auto& [address, probe] : probes_) probe.age += options_.tick_interval;
  std::erase_if(probes_,
                [&](const auto& entry) { return entry.second.age >= options_.call_timeout; });
}

}  // namespace stripecache
