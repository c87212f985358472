#include "controller/responsiveness.h"

#include <algorithm>
#include <utility>

namespace stripecache {
namespace {

// In an overloaded cluster, no node is slow relative to the others.
constexpr int kSlowFactor = 10;
// Below this delay, hedged reads cost less than moving the node's chunks.
constexpr Duration kMinQuarantineDelay = 100ms;
constexpr int kMaxQuarantineDoublingCount = 6;
constexpr Duration kClientReportLifetime = 4 * SilentNodesNotice::kMinInterval;

}  // namespace

Duration ComputeMajorityDelay(std::vector<Duration> delays) {
  if (delays.size() < 2) return 0s;
  const auto median = delays.begin() + (std::ssize(delays) - 1) / 2;
  std::ranges::nth_element(delays, median);
  return *median;
}

void Responsiveness::Judgment::AdvanceTime(bool is_delay_high, Duration elapsed, Duration timeout) {
  if (!is_delay_high) {
    balance -= std::min(balance, elapsed);
  } else if (balance < timeout) {
    balance += elapsed;
  }
  is_active = is_active ? balance > 0s : balance >= timeout;
}

void Responsiveness::RecordDelay(Duration delay, Duration quarantine_delay, Duration typical_delay,
                                 Duration elapsed, const FailureDetectionOptions& options) {
  delay_ = delay;
  const Duration slow_delay = std::max(kMinSlowDelay, kSlowFactor * typical_delay);
  const bool was_quarantined = NeedsQuarantine();
  slow_.AdvanceTime(delay >= slow_delay, elapsed, options.slow_timeout);
  quarantine_.AdvanceTime(quarantine_delay >= std::max(slow_delay, kMinQuarantineDelay), elapsed,
                          options.quarantine_timeout);
  if (NeedsQuarantine() && !was_quarantined) {
    // A node that is slow only under load recovers whenever it has no slots.
    quarantine_.balance *= 1 << std::min(quarantine_count_++, kMaxQuarantineDoublingCount);
  }
}

void ClientReports::RecordReport(uint64_t client_id) {
  auto& [latest, earlier] = lifetimes_;
  if (std::exchange(last_client_id_, client_id) != client_id) earlier = latest;
  latest = kClientReportLifetime;
}

void ClientReports::AdvanceTime(Duration elapsed) {
  for (Duration& lifetime : lifetimes_) lifetime -= elapsed;
}

}  // namespace stripecache
