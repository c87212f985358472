#include "client/scheduling/node_health.h"

#include <algorithm>
#include <array>

namespace stripecache {
namespace {

constexpr Duration kMaxProbeInterval = 100ms;
// A suspicion that no operation has probed for this long says nothing about the present.
constexpr Duration kSuspicionLifetime = 10s;

// A node stays slow while more than one of this many transfers is late.
constexpr int kScorePerLateRequest = 8;
// The time for which a node is slow, by the number of late requests that its score stands for.
constexpr auto kSlowDurations = std::to_array<Duration>({0s, 50ms, 400ms, 3s, 20s});
// A node that ignores a probe for this long is paused or dead, and not just waiting for a core.
constexpr Duration kMinSharedSilence = 8ms;
constexpr int kSharedTimePerSilence = 8;

uint64_t HashAddress(const Address& address) {
  static_assert(std::has_unique_object_representations_v<Address>);
  return HashHostTableKey({reinterpret_cast<const char*>(&address), sizeof address});
}

}  // namespace

void NodeHealth::PublishSlowNode(const Address& address, TimePoint expiry_time) {
  if (host_table_ == nullptr) return;
  const uint64_t hash = HashAddress(address);
  HostTable::SlowNode& entry = host_table_->slow_nodes[hash % host_table_->slow_nodes.size()];
  entry.address_hash = hash;
  entry.expiry_time = expiry_time;
}

void NodeHealth::SuspectNode(const Address& address, TimePoint now) {
  suspicions_.try_emplace(address, Suspicion{now, now});
}

std::optional<Duration> NodeHealth::GetSuspicionAge(Environment& environment,
                                                    const Address& address) {
  const auto entry = suspicions_.find(address);
  if (entry == suspicions_.end()) return std::nullopt;
  const TimePoint now = environment.GetTime();
  if (environment.GetLastReceiveTime(address) > entry->second.start_time ||
      now - entry->second.last_probe_time > kSuspicionLifetime) {
    suspicions_.erase(entry);
    return std::nullopt;
  }
  return now - entry->second.start_time;
}

void NodeHealth::PublishSilentNodes(Environment& environment, TimePoint call_start_time) {
  const TimePoint now = environment.GetTime();
  for (const auto& [address, suspicion] : suspicions_) {
    const Duration silence = now - suspicion.last_probe_time;
    if (host_table_ != nullptr && suspicion.last_probe_time >= call_start_time &&
        silence >= kMinSharedSilence &&
        environment.GetLastReceiveTime(address) <= suspicion.start_time && !IsSlow(address, now)) {
      PublishSlowNode(address,
                      now + std::min(kSharedTimePerSilence * silence, 2 * kMaxProbeInterval));
    }
  }
}

bool NodeHealth::ClaimProbe(const Address& address, TimePoint now) {
  const auto entry = suspicions_.find(address);
  if (entry == suspicions_.end()) return true;
  Suspicion& suspicion = entry->second;
  // The interval doubles, so that a false suspicion ends with the next operation.
  if (now - suspicion.last_probe_time <
      std::min(suspicion.last_probe_time - suspicion.start_time, kMaxProbeInterval)) {
    return false;
  }
  suspicion.last_probe_time = now;
  return true;
}

bool NodeHealth::RecordLateRequest(const Address& address, TimePoint request_time, TimePoint now) {
  SuspectNode(address, now);
  Lateness& lateness = lateness_[address];
  if (request_time < lateness.last_late_time) return false;
  lateness.score = std::min<int>(lateness.score + kScorePerLateRequest,
                                 kSlowDurations.size() * kScorePerLateRequest);
  lateness.last_late_time = now;
  lateness.slow_end_time = now + kSlowDurations[(lateness.score - 1) / kScorePerLateRequest];
  if (lateness.slow_end_time > now + 2 * kMaxProbeInterval)
    PublishSlowNode(address, lateness.slow_end_time);
  return true;
}

void NodeHealth::RecordTimelyTransfer(const Address& address) {
  const auto entry = lateness_.find(address);
  if (entry != lateness_.end() && --entry->second.score == 0) lateness_.erase(entry);
}

bool NodeHealth::IsSlow(const Address& address, TimePoint now) const {
  const auto entry = lateness_.find(address);
  if (entry != lateness_.end() && now < entry->second.slow_end_time) return true;
  if (host_table_ == nullptr) return false;
  const uint64_t hash = HashAddress(address);
  const HostTable::SlowNode& shared =
      host_table_->slow_nodes[hash % host_table_->slow_nodes.size()];
  const TimePoint expiry_time = shared.expiry_time;
  return shared.address_hash == hash && now < expiry_time &&
         expiry_time <= now + kSlowDurations.back();
}

}  // namespace stripecache
