#include "client/runtime/node_health.h"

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

}  // namespace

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
  return true;
}

void NodeHealth::RecordTimelyTransfer(const Address& address) {
  const auto entry = lateness_.find(address);
  if (entry != lateness_.end() && --entry->second.score == 0) lateness_.erase(entry);
}

bool NodeHealth::IsSlow(const Address& address, TimePoint now) const {
  const auto entry = lateness_.find(address);
  return entry != lateness_.end() && now < entry->second.slow_end_time;
}

}  // namespace stripecache
