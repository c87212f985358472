#include "controller/zone_tracker.h"

#include <absl/algorithm/container.h>
#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>

#include "common/text.h"

namespace stripecache {
namespace {

// A zone with at most this fraction of the memory is replaced as a rack is.
constexpr uint64_t kSmallZoneDivisor = 8;

}  // namespace

bool ZoneTracker::IsExpected(const RegisteredNode& node) const {
  return node.info.memory_bytes > 0 && !node.IsSuperseded() && !node.is_proven_dead &&
         !node.drain.is_requested && !capacity_.IsRemoved(node);
}

ZoneSizes ZoneTracker::SumZones(absl::FunctionRef<bool(const RegisteredNode&)> is_counted) const {
  ZoneSizes zones;
  for (const RegisteredNode& node : registry_.GetNodes()) {
    if (IsExpected(node) && is_counted(node)) zones[node.info.zone].AddNode(node.info);
  }
  return zones;
}

Result<ZonePolicy> ZoneTracker::ChoosePolicy(const ZoneSizes& zones) const {
  ASSIGN_OR_RETURN(const ZonePolicy policy,
                   ChooseZonePolicy(zones, parameters_, options_.max_slot_count));
  size_t node_count = 0;
  for (const auto& [name, size] : zones) node_count += size.node_count;
  for (const RegisteredNode& node : registry_.GetNodes()) {
    const size_t chunk_count = node.IsReachable() ? node.last_report.max_stripe_chunk_count : 0;
    if (std::min(chunk_count, node_count) > policy.slot_count) {
      return MakeError(StatusCode::kRefused,
                       "the zones allow {} slots in a group, but stored stripes have {} chunks",
                       policy.slot_count, chunk_count);
    }
  }
  return policy;
}

Status ZoneTracker::EnableZones() {
  if (is_enabled_) return {};
  RETURN_IF_ERROR(ChoosePolicy(SumZones(&RegisteredNode::IsReachable)).GetStatus());
  spdlog::info("placing stripes by zone");
  is_enabled_ = true;
  return {};
}

void ZoneTracker::ObserveConfiguration(const GroupConfiguration& configuration) {
  is_enabled_ |= configuration.current.zones.IsEnabled() ||
                 (configuration.next && configuration.next->zones.IsEnabled());
}

// The nodes of a zone return one by one, so an outage outlasts the return of half of them.
void ZoneTracker::DetectOutages(const ZoneSizes& expected_zones, TimePoint now) {
  ZoneSizes available_zones = SumZones([&](const RegisteredNode& node) {
    return node.IsReachable() && !node.IsStopping() &&
           !registry_.NeedsReplacement(node.GetIncarnation());
  });
  uint64_t total_bytes = 0;
  for (const auto& [name, size] : expected_zones) total_bytes += size.memory_bytes;
  for (const auto& [name, size] : expected_zones) {
    if (2 * available_zones[name].memory_bytes >= size.memory_bytes ||
        size.memory_bytes <= total_bytes / kSmallZoneDivisor) {
      continue;
    }
    if (!IsZoneDown(name)) spdlog::warn("zone {} is down, and keeps its slots", QuoteText(name));
    outage_end_times_[name] = now + options_.failure_detection.replacement_timeout;
  }
  std::erase_if(outage_end_times_, [&](const auto& entry) {
    return now >= entry.second || !expected_zones.contains(entry.first);
  });
}

void ZoneTracker::UpdatePolicy(const std::vector<bool>& counts_toward_slots, TimePoint now,
                               PlannerInput& input) {
  if (!is_enabled_) return;
  // Failures lower a zone's node count, but not its memory, so they do not change the slot limit of
  // a large cluster.
  ZoneSizes zones = SumZones([](const RegisteredNode&) { return true; });
  DetectOutages(zones, now);
  size_t index = 0;
  for (const RegisteredNode& node : registry_.GetNodes()) {
    if (!counts_toward_slots[index++] && IsExpected(node) && !IsZoneDown(node.info.zone))
      --zones[node.info.zone].node_count;
  }
  const Result<ZonePolicy> policy = ChoosePolicy(zones);
  if (!policy.IsOk()) outage_end_times_.clear();
  policy_ = policy.IsOk() ? *policy : MakeUnlimitedZonePolicy(parameters_);
  input.SetZonePolicy(policy_);
  for (const auto& [name, end_time] : outage_end_times_)
    input.down_zone_bytes[name] = zones[name].memory_bytes;
}

ZoneLayout ZoneTracker::BuildLayout(const std::vector<Member>& members) const {
  if (!is_enabled_) return {};
  absl::InlinedVector<std::string_view, kMaxSlotCount> names;
  for (const Member& member : members)
    names.push_back(registry_.GetNode(member.incarnation).info.zone);
  return policy_.BuildLayout(names);
}

Status ZoneTracker::ValidateDrain(const std::vector<std::string>& node_ids) const {
  const ZoneSizes zones = SumZones([](const RegisteredNode&) { return true; });
  if (!is_enabled_ || !ChoosePolicy(zones).IsOk()) return {};
  const ZoneSizes remaining_zones = SumZones([&](const RegisteredNode& node) {
    return !absl::c_linear_search(node_ids, node.info.node_id);
  });
  const Status status = ChoosePolicy(remaining_zones).GetStatus();
  if (status.IsOk() || absl::c_all_of(remaining_zones, [&](const auto& zone) {
        return zone.second.node_count == zones.at(zone.first).node_count;
      })) {
    return {};
  }
  return MakeError(StatusCode::kRefused,
                   "after the drain, losing a zone would lose objects: {}; add nodes first, or "
                   "give up a whole zone with `drain --zone`",
                   status.GetMessage());
}

}  // namespace stripecache
