#include "client/host_cache/shared_value.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "net/auth/token_keys.h"

namespace stripecache {
namespace {

// No stamp shows a memory error, so an entry that stays in use is verified this often.
constexpr Duration kVerificationInterval = 60s;
constexpr int kClaimDurationPerRenewalDelay = 8;
constexpr Duration kMaxClaimDuration = 16 * kClaimDuration;

// A writer chooses the version and the stripe, so the hash must resist collisions.
EntryName ComputeEntryName(ClusterId cluster_id, std::string_view key, const Record& record) {
  ByteWriter writer;
  writer.WriteFields(cluster_id, std::string(key), record.version, record.stripe, record.extension);
  return std::bit_cast<EntryName>(ComputeSha256(writer.TakeBytes()));
}

}  // namespace

SharedValue::SharedValue(const ClientContext& context, HostCache& cache, const Record& record,
                         Options options)
    : context_(context),
      cache_(cache),
      record_(record),
      layout_(record),
      name_(ComputeEntryName(options.cluster_id, options.key, record)),
      start_time_(options.start_time),
      is_destination_private_(options.is_destination_private),
      accepts_mapping_(options.accepts_mapping),
      on_idle_(std::move(options.on_idle)),
      own_checksums_(layout_.GetPieceCount()) {}

VersionSlot& SharedValue::GetSlot() const {
  if (slot_ == nullptr || slot_->hash != GetHash())
    slot_ = &cache_.directory.AddVersion(GetHash(), context_.environment.GetTime());
  return *slot_;
}

bool SharedValue::AcquireClaim() {
  const TimePoint now = context_.environment.GetTime();
  VersionSlot& slot = GetSlot();
  // On a host that lacks cores, a running fetcher looks paused, and each takeover wastes bytes.
  const bool had_claim = claim_.IsHeld();
  const Duration delay = now - std::exchange(renewal_time_, now) - kClaimRenewalInterval;
  if (had_claim) cache_.directory.RecordRenewalDelay(delay, now);
  const Duration duration =
      std::clamp(kClaimDurationPerRenewalDelay * cache_.directory.GetRenewalDelay(now),
                 kClaimDuration * (1 << (2 * std::min(slot.expired_claim_count.load(), 2U))),
                 kMaxClaimDuration);
  if (!claim_.Renew(now + duration)) {
    if (had_claim) ++slot.expired_claim_count;
    if (!claim_.TryAcquire(slot.claim, now, duration)) return false;
  }
  slot.retention_time = now;
  return true;
}

bool SharedValue::IsClaimedByOther() const {
  const TimePoint expiry_time = GetSlot().claim;
  return !HasClaim() && Claim::IsLive(expiry_time, context_.environment.GetTime());
}

void SharedValue::ForgetOwnPieces() {
  writer_.reset();
  std::ranges::fill(own_checksums_, 0);
  own_piece_count_ = 0;
}

void SharedValue::MarkOwnPiece(size_t index, uint64_t checksum) {
  if (std::exchange(own_checksums_[index], checksum) == 0 && checksum != 0) ++own_piece_count_;
}

std::vector<ValueRange> SharedValue::ListMissingRanges() const {
  std::vector<ValueRange> ranges;
  for (size_t index = 0; index < GetPieceCount(); ++index) {
    if (own_checksums_[index] != 0 || (reader_ && reader_->GetEntry().GetChecksum(index) != 0))
      continue;
    uint64_t offset = layout_.GetOffset(index);
    if (!ranges.empty() && ranges.back().offset + ranges.back().destination.size() == offset) {
      offset = ranges.back().offset;
      ranges.pop_back();
    }
    ranges.push_back({offset, destination_->first(layout_.GetOffset(index + 1)).subspan(offset)});
  }
  return ranges;
}

bool SharedValue::VerifyOwnPieces() const {
  return layout_.MatchesRecord([this](size_t index) { return own_checksums_[index]; });
}

void SharedValue::AddPiece(const ValuePiece& piece) {
  // A copy of this many pieces is worth a handoff to a worker.
  constexpr size_t kBatchPieceCount = 24;
  MarkOwnPiece(layout_.FindPiece(piece.offset), piece.checksum.value_or(1));
  if (!writer_) {
    writer_.emplace(context_, cache_.entries, layout_, *destination_, is_destination_private_,
                    on_idle_);
  }
  writer_->AddPiece(piece);
  PublishPieces(kBatchPieceCount);
}

TimePoint SharedValue::GetExpiryTime() const {
  return context_.environment.GetTime() +
         (context_.state.tuning.retain_values ? kEntryIdleTimeout : 1s);
}

bool SharedValue::IsUsable(const PinnedEntry& entry) const {
  return context_.state.tuning.retain_values || !entry.IsComplete() ||
         entry.GetHeader().completion_time.load() >= start_time_;
}

std::optional<PinnedEntry> SharedValue::OpenWritableEntry() {
  const auto pin_entry = [this](uint64_t id) {
    return cache_.entries.PinEntry(id, name_, layout_, HostMemory::Access::kWrite);
  };
  VersionSlot& slot = GetSlot();
  const uint64_t old_id = reader_ ? reader_->GetEntry().id : slot.entry_id.load();
  std::optional<PinnedEntry> entry = pin_entry(old_id);
  if (!entry || !IsUsable(*entry)) {
    entry.reset();
    cache_.entries.RemoveEntry(old_id);
    entry =
        pin_entry(cache_.entries.CreateEntry(name_, layout_, context_.environment.GetTime(),
                                             GetExpiryTime(), context_.environment.GetRandom()));
    if (slot.has_waiter == 0) cache_.RecordFill(context_.environment.GetTime());
  }
  if (entry) slot.entry_id = entry->id;
  return entry;
}

void SharedValue::PublishPieces(size_t min_count) {
  if (!writer_ || has_failed_to_publish_) return;
  if (!writer_->GetEntry()) {
    if (!HasClaim()) return;
    const VersionSlot& slot = GetSlot();
    if (slot.has_waiter == 0 && !reader_ &&
        !(context_.state.tuning.retain_values && cache_.directory.IsReuseLikely(slot))) {
      return;
    }
    if (std::optional<PinnedEntry> entry = OpenWritableEntry())
      writer_->SetEntry(*std::move(entry));
  }
  writer_->CopyPieces(min_count);
  if (IsPublishing()) return;
  context_.environment.CountEvent("host_cache.bypass");
  has_failed_to_publish_ = true;
  ReleaseClaim();
}

void SharedValue::FinishPublishing() {
  const PinnedEntry* entry = IsPublishing() ? &*writer_->GetEntry()
                             : reader_      ? &reader_->GetEntry()
                                            : nullptr;
  bool is_complete = entry != nullptr && !entry->IsComplete();
  for (size_t index = 0; is_complete && index < GetPieceCount(); ++index)
    is_complete = entry->GetChecksum(index) != 0;
  if (is_complete) {
    context_.environment.CountEvent("host_cache.fill");
    entry->GetHeader().expiry_time = GetExpiryTime();
    entry->GetHeader().completion_time = context_.environment.GetTime();
    GetSlot().retention_time = GetExpiryTime();
    GetSlot().has_waiter = 0;
  }
  ReleaseClaim();
}

const PinnedEntry* SharedValue::OpenEntry() {
  if (reader_) return &reader_->GetEntry();
  const uint64_t id = GetSlot().entry_id;
  std::optional<PinnedEntry> entry;
  if (accepts_mapping_)
    entry = cache_.entries.PinEntry(id, name_, layout_, HostMemory::Access::kPrivate);
  if (!entry) {
    entry = cache_.entries.PinEntry(id, name_, layout_, HostMemory::Access::kRead);
    if (entry) RefuseMapping();
  }
  if (!entry || !IsUsable(*entry)) return nullptr;
  return &reader_.emplace(context_, layout_, *std::move(entry)).GetEntry();
}

void SharedValue::CopyNewPieces() {
  std::vector<EntryReader::Copy> copies;
  for (size_t index = 0; index < GetPieceCount(); ++index) {
    if (own_checksums_[index] != 0) continue;
    MarkOwnPiece(index, reader_->GetEntry().GetChecksum(index));
    if (own_checksums_[index] != 0)
      copies.push_back(
          {index, own_checksums_[index], {{0, layout_.GetPiece(*destination_, index)}}});
  }
  reader_->StartCopies(std::move(copies), on_idle_);
}

void SharedValue::CopyRanges(const std::vector<ValueRange>& ranges) {
  reader_->StartCheckedCopies(EntryReader::PlanCopies(layout_, ranges), on_idle_);
}

void SharedValue::VerifyPieces() {
  std::vector<EntryReader::Copy> copies;
  const UnitHeader& header = reader_->GetEntry().GetHeader();
  const uint64_t stamp = cache_.memory->GetChangeStamp();
  const TimePoint now = context_.environment.GetTime();
  const TimePoint verification_time = header.verification_time;
  const bool is_unchanged = stamp != 0 && stamp == header.verified_stamp &&
                            verification_time > now - kVerificationInterval;
  if (verification_time > now || (!is_unchanged && verification_time <= start_time_)) {
    verified_stamp_ = stamp;
    copies.resize(GetPieceCount());
    for (size_t index = 0; index < copies.size(); ++index) copies[index].piece_index = index;
  }
  reader_->StartCheckedCopies(std::move(copies), on_idle_);
}

bool SharedValue::IsDamaged() const {
  return reader_ && (reader_->IsDamaged() || reader_->GetEntry().GetHeader().name.front() == 0);
}

void SharedValue::InvalidateEntry() {
  if (reader_) EntryStore::InvalidateEntry(reader_->GetEntry());
  if (writer_ && writer_->GetEntry()) EntryStore::InvalidateEntry(*writer_->GetEntry());
}

void SharedValue::RecordHit() {
  UnitHeader& header = reader_->GetEntry().GetHeader();
  if (verified_stamp_ != 0) {
    header.verified_stamp = verified_stamp_;
    header.verification_time = start_time_;
  }
  header.is_referenced = 1;
  header.expiry_time = GetExpiryTime();
  GetSlot().retention_time = GetExpiryTime();
}

}  // namespace stripecache
