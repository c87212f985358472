#include "controller/replacement_pacer.h"

#include <algorithm>
#include <limits>

namespace stripecache {
namespace {

// Replacements create work for repair at most this many times as fast as the nodes complete it.
constexpr double kMaxRateFactor = 8;
// Bounds the first burst. It must be at least a tick.
constexpr Duration kMaxCreditTime = 200ms;
// The highest default k. One read of a stripe rebuilds all its missing chunks.
constexpr double kReadBytesPerSlotByte = 10;

}  // namespace

void ReplacementPacer::AddCredit(const NodeRegistry& registry, Duration tick_interval) {
  double bytes_per_second = 0;
  for (const RegisteredNode& node : registry.GetNodes()) {
    if (!node.HasReported() || !node.IsReachable()) continue;
    // Release 0.3.1 reports no rate.
    if (node.last_report.repair_bytes_per_second == 0) {
      credit_bytes_ = std::numeric_limits<double>::infinity();
      return;
    }
    bytes_per_second +=
        kMaxRateFactor * static_cast<double>(node.last_report.repair_bytes_per_second);
  }
  credit_bytes_ = std::min(credit_bytes_ + bytes_per_second * ToSeconds(tick_interval),
                           bytes_per_second * ToSeconds(kMaxCreditTime));
}

bool ReplacementPacer::TryStartReplacement(uint64_t slot_bytes) {
  if (credit_bytes_ < 0) return false;
  credit_bytes_ -= kReadBytesPerSlotByte * static_cast<double>(slot_bytes);
  return true;
}

}  // namespace stripecache
