#include "client/runtime/node_health.h"

#include <algorithm>

namespace stripecache {
namespace {

constexpr Duration kMaxProbeInterval = 100ms;
// A suspicion that no operation has probed for this long says nothing about the present.
constexpr Duration kSuspicionLifetime = 10s;

}  // namespace

void NodeHealth::SuspectNode(const Address& address, TimePoint now) {
  const std::lock_guard lock(mutex_);
  suspicions_.try_emplace(address, Suspicion{now, now});
}

std::optional<Duration> NodeHealth::GetSuspicionAge(Environment& environment,
                                                    const Address& address) {
  const std::lock_guard lock(mutex_);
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

bool NodeHealth::ClaimProbe(const Address& address, TimePoint now) {
  const std::lock_guard lock(mutex_);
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

}  // namespace stripecache
