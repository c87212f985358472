#include "node/eviction/eviction_service.h"

#include <bit>
#include <map>

#include "node/eviction/memory_shortage.h"
#include "placement/configuration.h"
#include "placement/key_placement.h"

namespace stripecache {
namespace {

constexpr Duration kStepInterval = 1ms;
constexpr Duration kRetryInterval = 100ms;
// Sets wait this long for a full node whose tombstones reach no quorum, and then omit it.
constexpr Duration kMaxQuorumWait = 4s;
// No call waits for a postponed eviction. See journal/bugs/overwrites-evict-after-outage.md.
constexpr Duration kMaxPostponement = 5s;

}  // namespace

EvictionService::EvictionService(NodeContext& context, AccessTracker& accesses,
                                 ObjectRemover& remover, SubstituteTable& substitutes,
                                 RepairAllowance& allowance, NamespaceTracker& namespaces,
                                 QuotaEnforcer& quotas)
    : environment_(context.environment),
      groups_(context.groups),
      store_(context.store),
      accesses_(accesses),
      remover_(remover),
      substitutes_(substitutes),
      allowance_(allowance),
      quotas_(quotas),
      arbiter_(context, namespaces, accesses, remover) {
  store_.GetBudget().StartOvercommit();
  ScheduleOvercommitPoll();
  store_.GetMemory().SetDeficitListener([this] { ScheduleEviction(0s); });
  store_.SetRemovalListener(std::bind_front(&EvictionService::HandleRemoval, this));
  context.dispatcher.RegisterHandler<EvictionCandidatesNotice>(
      [this](const EvictionCandidatesNotice& notice, const auto& responder) {
        HandleCandidates(notice);
        responder.SendReply({});
      });
}

EvictionService::~EvictionService() {
  store_.GetMemory().SetDeficitListener({});
  store_.SetRemovalListener({});
}

void EvictionService::HandleRemoval(GroupIndex group, std::string_view key, const Entry& value,
                                    RecordKind kind) {
  // Like an expiry, an eviction for a quota cancels a write, and happens in a cache with room.
  if (kind == RecordKind::kExpired || quotas_.IsNearQuota(key)) {
    allowance_.RecordExpiry(group, value.header.stripe);
  } else {
    allowance_.RecordVictim(group, key, value);
  }
  if (kind == RecordKind::kExpired) return;
  quotas_.RecordEviction(key);
  // After a shrink, one node may evict for its new slots although the cache has free memory.
  MemoryBudget& budget = store_.GetBudget();
  if ((!groups_.GetCapacityState().has_shrunk && !quotas_.HasQuota(key)) ||
      budget.GetSpareBytes() == 0)
    budget.RecordEviction();
}

void EvictionService::ScheduleOvercommitPoll() {
  overcommit_timer_ = environment_.StartTimer(kRetryInterval, [this] { PollOvercommit(); });
}

void EvictionService::PollOvercommit() {
  MemoryBudget& budget = store_.GetBudget();
  const bool is_overcommitted = budget.IsOvercommitted();
  if (!is_overcommitted && !budget.GetOvercommit().IsAllowed()) return;
  if (!groups_.GetCapacityState().are_slots_permanent || IsReleasingMemory(groups_, store_))
    return ScheduleOvercommitPoll();
  budget.GetOvercommit().End();
  if (is_overcommitted) budget.RecordDemand(EvictionCause::kRemovedCapacity);
}

void EvictionService::ScheduleEviction(Duration delay) {
  const TimePoint time = environment_.GetTime() + delay;
  if (time >= eviction_time_) return;
  eviction_time_ = time;
  eviction_timer_ = environment_.StartTimer(delay, [this] {
    eviction_time_ = TimePoint::min();  // The tombstones written below must not schedule a step.
    const Duration next_delay = EvictObjects();
    eviction_time_ = TimePoint::max();
    if (store_.GetMemory().GetDeficit() > 0) return ScheduleEviction(next_delay);
    postponement_end_time_.reset();
  });
}

bool EvictionService::ShouldPostponeEviction() {
  const MemoryBudget& budget = store_.GetBudget();
  if (!substitutes_.AwaitsMoves() || budget.IsCacheFull() || !budget.IsDeficitDeferrable())
    return false;
  const TimePoint now = environment_.GetTime();
  if (!postponement_end_time_) postponement_end_time_ = now + kMaxPostponement;
  return now < *postponement_end_time_;
}

Duration EvictionService::EvictObjects() {
  store_.GetBudget().SetEvictionStalled(false);
  if (substitutes_.FreeSubstitutes(store_.GetMemory().GetDeficit(),
                                   store_.GetBudget().GetDeficitCause()))
    return kStepInterval;
  if (ShouldPostponeEviction()) {
    environment_.CountEvent("eviction.postponed");
    return kRetryInterval;
  }
  // Nodes fill together, and each eviction frees memory on up to kMaxSlotCount of them. A node
  // therefore evicts only that share of its deficit, and then looks at the deficit again.
  const uint64_t deficit_bytes =
      SubtractSaturating(store_.GetMemory().GetDeficit(), remover_.GetInFlightBytes(kMaxSlotCount));
  if (deficit_bytes == 0 || remover_.GetBatchCount() >= ObjectRemover::kMaxBatchCount)
    return kRetryInterval;
  accesses_.UpdatePolicy();
  const uint64_t size_bytes = 1 + deficit_bytes / kMaxSlotCount;
  const EvictionCause cause = store_.GetBudget().GetDeficitCause();
  VictimSelection selection = selector_.SelectVictims(size_bytes, cause);
  if (selection.victims.empty() && !selection.needs_more_samples)
    selection = arbiter_.SelectBeyondReserves(size_bytes, cause);
  auto& [victims, unobserved, needs_more_samples] = selection;
  if (needs_more_samples) return 0s;
  if (victims.empty() && MustEvictWithinReserves()) {
    // For this cause, no substitute outranks the objects.
    if (substitutes_.FreeSubstitutes(deficit_bytes, EvictionCause::kProcessMemory))
      return kStepInterval;
    victims = arbiter_.SelectWithinReserves(size_bytes, cause);
  }
  if (victims.empty()) {
    store_.GetBudget().SetEvictionStalled(remover_.HasBatchOlderThan(kMaxQuorumWait));
    return kRetryInterval;
  }
  SendRemoteCandidates(std::move(unobserved), victims.back().retention_value);
  RemoveVictims(std::move(victims), cause);
  return kStepInterval;
}

bool EvictionService::MustEvictWithinReserves() const {
  const MemoryBudget& budget = store_.GetBudget();
  // Uploads become objects that can be evicted, and a pending batch may free enough.
  return arbiter_.HasNamespaces() && ReserveGuard::MayScaleReserves(budget.GetDeficitCause()) &&
         remover_.GetBatchCount() == 0 &&
         store_.GetMemory().GetDeficit() > budget.GetTransientBytes();
}

void EvictionService::SendRemoteCandidates(std::vector<EvictionCandidate> candidates,
                                           double max_retention_value) {
  for (auto next = candidates.begin(); next != candidates.end();) {
    const Member observer =
        GetPermutedMembers(next->key, groups_.GetConfiguration(next->group)->current)[0];
    EvictionCandidatesNotice notice{
        {}, std::bit_cast<uint64_t>(max_retention_value), store_.GetBudget().GetDeficitCause()};
    for (; next != candidates.end() &&
           FindSlot(*groups_.GetConfiguration(next->group), observer.incarnation) != nullptr;
         ++next) {
      notice.keys.push_back(std::move(next->key));
    }
    SendNotice(environment_, observer.address, notice);
  }
}

void EvictionService::HandleCandidates(const EvictionCandidatesNotice& notice) {
  if (!groups_.HasMap() || remover_.GetBatchCount() >= ObjectRemover::kMaxBatchCount ||
      notice.cause > EvictionCause::kRepair) {
    return;
  }
  std::vector<EvictionCandidate> victims = selector_.SelectRemoteCandidates(
      notice.keys, std::bit_cast<double>(notice.max_retention_value_bits), notice.cause);
  if (victims.empty()) return;
  environment_.AddToCounter("eviction.nominated", victims.size());
  RemoveVictims(std::move(victims), notice.cause);
}

void EvictionService::RemoveVictims(std::vector<EvictionCandidate> victims, EvictionCause cause) {
  std::map<GroupIndex, std::vector<EvictionCandidate>> victims_by_group;
  for (EvictionCandidate& victim : victims)
    victims_by_group[victim.group].push_back(std::move(victim));
  for (auto& [group, group_victims] : victims_by_group) {
    if (!remover_.ConfirmQuorum(group)) continue;
    std::vector<std::string> keys;
    for (EvictionCandidate& victim : group_victims) {
      arbiter_.RecordEviction(victim);
      keys.push_back(std::move(victim.key));
    }
    remover_.RemoveObjects(group, std::move(keys), cause);
  }
}

}  // namespace stripecache
