#include "client/scheduling/link_share.h"

#include <algorithm>
#include <utility>

#include "common/bytes.h"

namespace stripecache {
namespace {

// A reader that sees the fields of two updates only misjudges one grant.
constexpr auto kRelaxed = std::memory_order_relaxed;
// A count beyond these is garbage.
constexpr uint64_t kMaxSlotBytes = 4 * kGiB;
constexpr uint64_t kMaxBytesPerMicrosecond = 100'000;

bool IsLive(TimePoint expiry_time, TimePoint now) {
  return expiry_time > now && expiry_time <= now + 2 * LinkShare::kMaxLifetime;
}

bool IsBetween(const std::atomic<TimePoint>& shared_time, TimePoint start_time, TimePoint now) {
  const TimePoint time = shared_time.load(kRelaxed);
  return time > start_time && time <= now;
}

}  // namespace

bool LinkShare::OwnsSlot() const {
  return slot_ != nullptr && slot_->owner_id.load(kRelaxed) == owner_id_;
}

void LinkShare::PublishState(TimePoint now, Duration lifetime, uint64_t outstanding_bytes,
                             const Demand& demand) {
  if (!OwnsSlot()) {
    auto* const slot = std::ranges::find_if(table_.slots, [&](LinkTable::Slot& candidate) {
      TimePoint expiry_time = candidate.expiry_time.load(kRelaxed);
      return !IsLive(expiry_time, now) &&
             candidate.expiry_time.compare_exchange_strong(expiry_time, now + lifetime);
    });
    if (slot == table_.slots.end()) return;
    slot_ = slot;
    slot_->owner_id.store(owner_id_, kRelaxed);
  }
  if (const uint64_t end_index = slot_ + 1 - table_.slots.data();
      table_.end_slot_index.load(kRelaxed) < end_index)
    table_.end_slot_index.store(end_index, kRelaxed);
  slot_->outstanding_bytes.store(outstanding_bytes, kRelaxed);
  slot_->priority.store(demand.priority, kRelaxed);
  slot_->unrequested_bytes.store(demand.unrequested_bytes, kRelaxed);
  slot_->expiry_time.store(now + lifetime, kRelaxed);
}

void LinkShare::ReleaseSlot() {
  if (OwnsSlot()) slot_->expiry_time.store(TimePoint(), kRelaxed);
  slot_ = nullptr;
}

LinkShare::Competition LinkShare::ReadCompetition(TimePoint now, uint64_t priority) const {
  Competition competition;
  const size_t slot_count =
      std::min<uint64_t>(table_.end_slot_index.load(kRelaxed), table_.slots.size());
  for (const LinkTable::Slot& slot : std::span(table_.slots).first(slot_count)) {
    if (!IsLive(slot.expiry_time.load(kRelaxed), now)) continue;
    const uint64_t owner_id = slot.owner_id.load(kRelaxed);
    const uint64_t outstanding_bytes = slot.outstanding_bytes.load(kRelaxed);
    const uint64_t unrequested_bytes = slot.unrequested_bytes.load(kRelaxed);
    if (owner_id == owner_id_ || std::max(outstanding_bytes, unrequested_bytes) > kMaxSlotBytes)
      continue;
    ++competition.process_count;
    competition.outstanding_bytes += outstanding_bytes;
    if (std::pair(slot.priority.load(kRelaxed), owner_id) < std::pair(priority, owner_id_)) {
      competition.more_urgent_bytes += unrequested_bytes;
    }
  }
  return competition;
}

uint64_t LinkShare::ExchangeDeliveredBytes(uint64_t own_bytes, Duration elapsed_time) {
  const uint64_t total_bytes = table_.delivered_bytes.fetch_add(own_bytes, kRelaxed);
  const uint64_t other_bytes =
      total_bytes - std::exchange(observed_delivered_bytes_, total_bytes + own_bytes);
  return std::cmp_less_equal(other_bytes / kMaxBytesPerMicrosecond, (elapsed_time + 100us) / 1us)
             ? other_bytes
             : 0;
}

Duration LinkShare::ReadPacingTime(TimePoint now, Duration max_time) const {
  const TimePoint paced_until = table_.paced_until.load(kRelaxed);
  return paced_until > now && paced_until <= now + max_time ? paced_until - now : 0s;
}

void LinkShare::AddPacingTime(TimePoint now, Duration time, Duration max_time) {
  table_.paced_until.store(now + ReadPacingTime(now, max_time) + time, kRelaxed);
}

void LinkShare::PublishUnqueuedReply(TimePoint now) {
  table_.unqueued_reply_time.store(now, kRelaxed);
}

bool LinkShare::HasUnqueuedReplySince(TimePoint start_time, TimePoint now) const {
  return IsBetween(table_.unqueued_reply_time, start_time, now);
}

void LinkShare::PublishCompetition(TimePoint now) { table_.competition_time.store(now, kRelaxed); }

bool LinkShare::HasCompetitionSince(TimePoint start_time, TimePoint now) const {
  return IsBetween(table_.competition_time, start_time, now);
}

void LinkShare::PublishAllowance(TimePoint now, const LinkWindow::Allowance& allowance) {
  table_.stall_bytes.store(allowance.stall_bytes, kRelaxed);
  table_.sender_bytes.store(allowance.sender_bytes, kRelaxed);
  table_.processing_bytes.store(allowance.processing_bytes, kRelaxed);
  table_.allowance_time.store(now, kRelaxed);
}

std::optional<LinkWindow::Allowance> LinkShare::ReadAllowance(TimePoint start_time,
                                                              TimePoint now) const {
  if (!IsBetween(table_.allowance_time, start_time, now)) return std::nullopt;
  return LinkWindow::Allowance{table_.stall_bytes.load(kRelaxed),
                               table_.sender_bytes.load(kRelaxed),
                               table_.processing_bytes.load(kRelaxed)};
}

}  // namespace stripecache
