#include "placement/zone_policy.h"

#include <algorithm>
#include <optional>
#include <tuple>
#include <vector>

#include "common/bytes.h"
#include "common/text.h"
#include "placement/configuration.h"
#include "placement/key_placement.h"
#include "placement/rack_limit.h"
#include "placement/zone_limits.h"

namespace stripecache {
namespace {

// With three zones, k = 2m: the coded size is 1.5 times the value's.
constexpr size_t kMinZoneCount = 3;
// The loss of a zone with 6 of 16 slots would leave a quorum, but no member beyond it.
constexpr size_t kMaxZoneSlotCount = 5;
// Zones so uneven that less of their memory would be usable are not survived.
constexpr double kMinUsableFraction = 0.5;
constexpr double kRoundingTolerance = 1e-9;

size_t CountCapacity(const ZoneSizes& zones, size_t limit) {
  size_t count = 0;
  for (const auto& [name, size] : zones) count += std::min(size.node_count, limit);
  return count;
}

size_t GetMaxSlotLimit(size_t slot_count, const ClusterParameters& parameters) {
  return std::min(kMaxZoneSlotCount, slot_count - ChooseQuorumSize(slot_count, parameters));
}

// The width fits every distribution of the slots within the limit, so that no move of a slot makes
// the stored stripes too wide.
ZonePolicy MakePolicy(size_t slot_count, size_t slot_limit, size_t parity_count) {
  const size_t chunk_count = slot_count / slot_limit * std::min(slot_limit, parity_count) +
                             std::min(slot_count % slot_limit, parity_count);
  return {slot_count, slot_limit, static_cast<uint8_t>(parity_count),
          static_cast<uint8_t>(
              std::min(slot_count, std::max(chunk_count, kMinZoneCount * parity_count)))};
}

std::string DescribeZone(std::string_view name) {
  return name.empty() ? "the set of nodes without a zone" : "zone " + QuoteText(name);
}

Status MakeSmallZoneError(const ZoneSizes& zones) {
  const auto smallest = std::ranges::min_element(zones, {}, [](const auto& zone) {
    return zone.second.node_count == 0 ? SIZE_MAX : zone.second.node_count;
  });
  return MakeError(StatusCode::kRefused, "{} has too few nodes ({}) for its share of a stripe",
                   DescribeZone(smallest->first), smallest->second.node_count);
}

// Returns the policy with the lowest slot limit whose cost in capacity is that of a rack limit, or
// else the one with the lowest cost.
std::optional<ZonePolicy> ChooseSlotLimit(const ZoneSizes& zones,
                                          const ClusterParameters& parameters,
                                          size_t min_slot_count, size_t max_slot_count) {
  const size_t parity_count = parameters.parity_chunk_count;
  std::optional<ZonePolicy> best;
  double best_fraction = 0;
  for (size_t limit = std::min(parity_count, kMaxZoneSlotCount); limit <= kMaxZoneSlotCount;
       ++limit) {
    for (size_t count = max_slot_count; count >= min_slot_count; --count) {
      if (limit > GetMaxSlotLimit(count, parameters) || CountCapacity(zones, limit) < count)
        continue;
      const double fraction = ComputeUsableFraction(zones, limit, count);
      if (best && fraction <= best_fraction + kRoundingTolerance) continue;
      best = MakePolicy(count, limit, parity_count);
      best_fraction = fraction;
      if (fraction * kMaxRackLoadFactor + kRoundingTolerance >= 1) return best;
    }
  }
  return best;
}

}  // namespace

ZoneLayout ZonePolicy::BuildLayout(std::span<const std::string_view> names) const {
  if (chunk_limit == 0) return {};
  return {chunk_limit, max_chunk_count, PackZones(names)};
}

Result<ZonePolicy> ChooseZonePolicy(const ZoneSizes& zones, const ClusterParameters& parameters,
                                    size_t max_slot_count) {
  const size_t zone_count = std::ranges::count_if(
      zones, [](const auto& zone) { return !zone.first.empty() && zone.second.node_count > 0; });
  if (zone_count < kMinZoneCount) {
    return MakeError(StatusCode::kRefused, "the nodes are in {} {}, but a quorum needs {}",
                     zone_count, zone_count == 1 ? "zone" : "zones", kMinZoneCount);
  }
  const size_t parity_count = parameters.parity_chunk_count;
  max_slot_count = std::min(max_slot_count, CountCapacity(zones, SIZE_MAX));
  if (CountCapacity(zones, parity_count) < std::min(kMinZoneCount * parity_count, max_slot_count))
    return MakeSmallZoneError(zones);

  // 15 slots divide among three or five zones, so they are as good as 16.
  const size_t min_slot_count = GetMinSlotCount(parameters);
  std::optional<ZonePolicy> policy;
  for (size_t count = max_slot_count; !policy && count >= min_slot_count; --count) {
    policy = ChooseSlotLimit(zones, parameters, count == kMaxSlotCount ? count - 1 : count, count);
  }
  if (!policy) return MakeSmallZoneError(zones);

  const size_t chunk_count =
      parity_count + ChooseDataChunkCount(kGiB, parameters, policy->max_chunk_count);
  const double fraction = ComputeUsableFraction(zones, parity_count, chunk_count);
  if (fraction + kRoundingTolerance < kMinUsableFraction) {
    return MakeError(StatusCode::kRefused,
                     "the zones are so uneven that only {:.0f}% of their memory would be usable",
                     100 * fraction);
  }
  return *policy;
}

ZonePolicy MakeUnlimitedZonePolicy(const ClusterParameters& parameters) {
  return {.chunk_limit = kMaxSlotCount,
          .max_chunk_count = static_cast<uint8_t>(
              std::min(kMaxSlotCount, kMinZoneCount * parameters.parity_chunk_count))};
}

double ComputeUsableFraction(const ZoneSizes& zones, size_t chunk_limit, size_t chunk_count) {
  // For each zone: its most chunks per byte, its most chunks and its bytes.
  std::vector<std::tuple<double, double, double>> loads;
  double total_bytes = 0;
  for (const auto& [name, size] : zones) {
    if (size.node_count == 0 || size.memory_bytes == 0) continue;
    const auto count = static_cast<double>(std::min(size.node_count, chunk_limit));
    const auto bytes = static_cast<double>(size.memory_bytes);
    loads.emplace_back(count / bytes, count, bytes);
    total_bytes += bytes;
  }
  // The largest zones reach their limits first, and leave the remaining chunks to the others.
  std::ranges::sort(loads);
  auto remaining_count = static_cast<double>(chunk_count);
  double remaining_bytes = total_bytes;
  double highest_load = 0;
  for (const auto& [max_load, count, bytes] : loads) {
    highest_load = std::max(highest_load, remaining_count / remaining_bytes);
    remaining_count -= count;
    remaining_bytes -= bytes;
  }
  return highest_load > 0 ? static_cast<double>(chunk_count) / (highest_load * total_bytes) : 0;
}

}  // namespace stripecache
