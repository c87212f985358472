#include "node/eviction/repair_allowance.h"

#include <algorithm>
#include <cmath>

namespace stripecache {
namespace {

// A shorter measurement counts as this long.
constexpr Duration kMinMeasurementTime = 5s;
constexpr Duration kDecodingResolution = 30s;

double GetValueBytes(const Record& record) {
  return record.IsValue() ? GetCodedBytes(record.stripe) : 0;
}

}  // namespace

RepairAllowance::RepairAllowance(NodeContext& context, AccessTracker& accesses,
                                 ObjectRemover& remover, NamespaceTracker& namespaces)
    : context_(context),
      accesses_(accesses),
      remover_(remover),
      arbiter_(context, namespaces, accesses, remover),
      cold_memory_(context, accesses, arbiter_) {
  context.groups.AddListener([this](GroupIndex group) {
    if (context_.groups.GetConfiguration(group) == nullptr) decoded_bytes_.erase(group);
  });
}

void RepairAllowance::RecordCommit(GroupIndex group, const Record& previous, const Record& record) {
  AddGrowth(group, GetValueBytes(record) - GetValueBytes(previous));
}

void RepairAllowance::RecordExpiry(GroupIndex group, const Stripe& stripe) {
  AddGrowth(group, -GetCodedBytes(stripe));
}

void RepairAllowance::AddGrowth(GroupIndex group, double coded_bytes) {
  const GroupConfiguration* configuration = context_.groups.GetConfiguration(group);
  if (configuration == nullptr) return;
  growth_.AddAmount(context_.environment.GetTime(),
                    coded_bytes / static_cast<double>(configuration->current.slots.size()));
}

void RepairAllowance::RecordDecoding(GroupIndex group, uint64_t size_bytes) {
  if (IsGrowing(group)) accesses_.RecordRepair();
  if (GetDecodedBytes() == 0) cold_memory_.RecordRepairStart();
  decoded_bytes_.try_emplace(group, kHorizon, kDecodingResolution)
      .first->second.AddAmount(context_.environment.GetTime(), static_cast<double>(size_bytes));
}

void RepairAllowance::StartFault(GroupIndex group, size_t absent_holder_count) {
  const TimePoint now = context_.environment.GetTime();
  const auto [fault, is_new] = faults_.try_emplace(group);
  if (!is_new && absent_holder_count <= fault->second.absent_holder_count) return;
  fault->second = {now, absent_holder_count};
  growth_.StartInterval(now);
}

bool RepairAllowance::IsGrowing(GroupIndex group) const {
  return PredictGrowth(GetFaultStartTime(group)) > 0;
}

uint64_t RepairAllowance::GetRemainingBytes(GroupIndex group) {
  return ComputeAllowance(GetFaultStartTime(group));
}

uint64_t RepairAllowance::GetExpectedBytes(GroupIndex group) {
  if (!faults_.contains(group)) return 0;
  const TimePoint start_time =
      std::min(GetFaultStartTime(group), context_.environment.GetTime() - kMinMeasurementTime);
  return std::max(GetRemainingBytes(group), ComputeAllowance(start_time));
}

bool RepairAllowance::EvictIfNextVictim(GroupIndex group, const std::string& key) {
  const Entry value = *context_.store.FindEntry(group, key);
  const auto size_bytes = static_cast<uint64_t>(GetCodedBytes(value.header.stripe));
  EvictionCandidate victim{group, key};
  if (!arbiter_.AdmitCandidate(victim, value.header, EvictionCause::kRepair) ||
      !cold_memory_.IsNextVictim(group, key, value) || size_bytes > GetRemainingBytes(group) ||
      remover_.GetBatchCount() >= ObjectRemover::kMaxBatchCount / 2 ||
      !remover_.ConfirmQuorum(group)) {
    return false;
  }
  RecordDecoding(group, size_bytes);
  context_.environment.CountEvent("repair.evicted_instead");
  arbiter_.RecordEviction(victim);
  remover_.RemoveObjects(group, {key}, EvictionCause::kRepair);
  return true;
}

uint64_t RepairAllowance::ComputeAllowance(TimePoint start_time) {
  const uint64_t decoded_bytes = GetDecodedBytes();
  const uint64_t size_bytes = SubtractSaturating(PredictGrowth(start_time), decoded_bytes);
  return size_bytes == 0 || cold_memory_.IsColdMemoryExhausted(decoded_bytes > 0) ? 0 : size_bytes;
}

uint64_t RepairAllowance::PredictGrowth(TimePoint start_time) const {
  if (!context_.store.GetBudget().IsCacheFull()) return 0;
  return std::min(ExtrapolateGrowth(start_time), ExtrapolateGrowth(start_time_));
}

uint64_t RepairAllowance::ExtrapolateGrowth(TimePoint start_time) const {
  const TimePoint now = context_.environment.GetTime();
  if (start_time > now) return 0;
  start_time = std::max(start_time, now - kHorizon);
  const auto [sum, square_sum] = growth_.GetTotalsSince(start_time);
  // Less one standard deviation, a single write is no rate, and overwrites of varying size cancel.
  const double growth_bytes = std::max(0.0, sum - std::sqrt(square_sum));
  return static_cast<uint64_t>(growth_bytes * ToSeconds(kHorizon) /
                               ToSeconds(std::max(now - start_time, kMinMeasurementTime)));
}

uint64_t RepairAllowance::GetDecodedBytes() const {
  const TimePoint start_time = context_.environment.GetTime() - kHorizon;
  double size_bytes = 0;
  for (const auto& [group, bytes] : decoded_bytes_)
    size_bytes += bytes.GetTotalsSince(start_time).sum;
  return static_cast<uint64_t>(size_bytes);
}

TimePoint RepairAllowance::GetFaultStartTime(GroupIndex group) const {
  const auto entry = faults_.find(group);
  return entry != faults_.end() ? entry->second.start_time : TimePoint::max();
}

}  // namespace stripecache
