#include "client/host_cache/cached_read_operation.h"

#include <algorithm>

#include "protocol/record_copies.h"

namespace stripecache {
namespace {

// A fetcher that runs but receives nothing gives up its claim, since another may reach the nodes.
constexpr Duration kMaxStallTime = 250ms;
// After this many reads a get follows no fetcher, so that overwrites and takeovers cannot starve
// it.
constexpr int kMaxFollowingReadCount = 6;
// A range read fetches at most this many times its bytes to cache the value.
constexpr uint64_t kMaxPrefetchFactor = 8;
constexpr Duration kMinCheckDelay = 100us;
constexpr Duration kMaxCheckDelay = 2ms;

}  // namespace

void CachedReadOperation::StartSteps() {
  const ClientState& state = context_.state;
  if (state.get_host_cache && state.tuning.share_transfers &&
      (options_.allocate_buffer || options_.select_ranges)) {
    cache_ = state.get_host_cache();
  }
  if (cache_ == nullptr) return StartRead(options_);
  start_time_ = context_.environment.GetTime();
  StartFirstRead();
}

void CachedReadOperation::StartRead(ReadOptions options) {
  ++read_count_;
  EndCachePhase();
  outcome_.reset();
  is_reading_entry_ = false;
  progress_time_ = context_.environment.GetTime();
  if (has_counted_hit_) options.is_continued = [] { return true; };
  PieceCallback on_piece;
  if (cache_ != nullptr && IsWholeValue()) {
    on_piece = [this](const ValuePiece& piece) {
      if (value_) value_->AddPiece(piece);
    };
  }
  read_.emplace(context_, key_, std::move(options), std::move(on_piece));
  read_->Start([this](Result<ReadOutcome> outcome) { HandleOutcome(std::move(outcome)); });
}

void CachedReadOperation::StartFirstRead() {
  is_continuation_ = false;
  ReadOptions options = options_;
  options.get_cache_hint = [this](ClusterId cluster_id) {
    // A get that has claimed the version must not wait for the bytes that it is about to read.
    if (key_tracker_ && key_tracker_->GetClusterId() == cluster_id) return CacheHint();
    value_.reset();
    const CacheHint hint =
        key_tracker_.emplace(context_, *cache_, cluster_id, key_).PrepareRead(IsWholeValue());
    is_hinted_ = hint.stripe_id.has_value();
    return hint;
  };
  options.skips_transfer = [this](const Record& record) {
    has_transferred_ = !ChooseCache(record);
    key_tracker_->ReleaseClaim();
    if (has_transferred_ && value_) value_->ForgetOwnPieces();
    ScheduleRenewal();
    return !has_transferred_;
  };
  if (IsWholeValue()) {
    options.allocate_buffer = [this](const Record& record) {
      return value_ ? GetDestination() : options_.allocate_buffer(record);
    };
  }
  StartRead(std::move(options));
}

void CachedReadOperation::StartContinuation(std::vector<ValueRange> ranges) {
  is_continuation_ = true;
  ReadOptions options{.reader_id = options_.reader_id};
  options.skips_transfer = [this, is_empty = ranges.empty()](const Record& record) {
    has_transferred_ = !is_empty && AreCopiesEqual(record, value_->GetRecord());
    return !has_transferred_;
  };
  // A read that returns to this version must not overwrite the pieces that it has reported.
  options.select_ranges = [this, ranges = std::move(ranges),
                           count = value_->GetOwnPieceCount()](const Record&) {
    return value_->GetOwnPieceCount() == count ? ranges : value_->ListMissingRanges();
  };
  StartRead(std::move(options));
  ScheduleRenewal();
}

void CachedReadOperation::BypassCache() {
  timer_ = {};
  value_.reset();
  key_tracker_.reset();
  cache_ = nullptr;
  StartRead(options_);
}

void CachedReadOperation::RetryAllocation() { read_ ? read_->RetryAllocation() : AdvanceState(); }

void CachedReadOperation::SelectValue(const Record& record) {
  if (value_ && AreCopiesEqual(value_->GetRecord(), record)) return;
  value_.reset();
  if (!IsWholeValue() && !is_hinted_ && CountLargeRangeBytes(record) == 0) return;
  if (!cache_->entries.IsCacheable(record)) return key_tracker_->RecordUncacheableValue();
  const auto& accepts_mapping = result_options_.accepts_mapping;
  value_.emplace(context_, *cache_, record,
                 SharedValue::Options{.cluster_id = key_tracker_->GetClusterId(),
                                      .key = key_,
                                      .start_time = start_time_,
                                      .is_destination_private = result_options_.is_buffer_private,
                                      .accepts_mapping = accepts_mapping && accepts_mapping(record),
                                      .on_idle = [this] { AdvanceState(); }});
  if (IsWholeValue()) key_tracker_->RecordValue(*value_);
}

bool CachedReadOperation::ChooseCache(const Record& record) {
  SelectValue(record);
  if (!value_) return false;
  const bool is_claimed_by_other =
      IsWholeValue() && (key_tracker_->IsAwaitingEarlierGet() || !value_->AcquireClaim());
  // After the claim, because a fetcher completes its entry before it releases that.
  const PinnedEntry* entry = value_->OpenEntry();
  if (entry != nullptr && entry->IsComplete()) {
    value_->ReleaseClaim();
    return true;
  }
  if (!IsWholeValue()) return ChoosePrefetch();
  if (!may_follow_) return false;
  if (is_claimed_by_other) value_->GetSlot().has_waiter = 1;
  // A get continues an abandoned entry once it has certified the record.
  if (entry != nullptr && entry->GetHeader().present_piece_count > 0 && read_count_ == 1) {
    value_->ReleaseClaim();
    return true;
  }
  return is_claimed_by_other;
}

uint64_t CachedReadOperation::CountLargeRangeBytes(const Record& record) const {
  if (!may_prefetch_ || options_.scratch_allocator.HasLimit() ||
      !context_.state.tuning.retain_values)
    return 0;
  const Result<std::vector<ValueRange>> ranges = options_.select_ranges(record);
  if (!ranges.IsOk()) return 0;
  const uint64_t value_bytes = GetValueSize(record);
  const uint64_t size_bytes = CountRangeBytes(*ranges, value_bytes);
  return size_bytes >= value_bytes / kMaxPrefetchFactor ? std::min(size_bytes, value_bytes) : 0;
}

// One pass over a file stays below the threshold, even with some read-ahead.
bool CachedReadOperation::ChoosePrefetch() {
  const uint64_t size_bytes = CountLargeRangeBytes(value_->GetRecord());
  if (size_bytes == 0) return false;
  may_prefetch_ = false;
  return (value_->GetSlot().range_bytes += size_bytes) >
             GetValueSize(value_->GetRecord()) * 3 / 2 ||
         value_->IsClaimedByOther();
}

void CachedReadOperation::StartPrefetch() {
  context_.environment.CountEvent("host_cache.prefetch");
  has_prefetched_ = true;
  may_prefetch_ = false;
  value_->GetSlot().has_waiter = 1;
  ReadOptions options{.is_continued = [] { return true; }};
  options.allocate_buffer = [this](const Record& record) -> Result<MutableByteSpan> {
    ASSIGN_OR_RETURN(prefetch_buffer_, AllocatePooledBuffer(GetValueSize(record)));
    return prefetch_buffer_.bytes;
  };
  prefetch_ = std::make_unique<CachedReadOperation>(
      context_, key_, std::move(options), ResultOptions{true, [](const Record&) { return true; }});
  prefetch_->Start([this](const Result<ReadOutcome>& outcome) {
    is_cluster_replaced_ = prefetch_->IsClusterReplaced();
    prefetch_.reset();
    DiscardPooledPages(std::exchange(prefetch_buffer_, {}));
    if (outcome.GetCode() == StatusCode::kUnavailable) return FinishRead(outcome);
    // If the value found no room, this keeps most range reads from trying again.
    value_->GetSlot().range_bytes = 0;
    key_tracker_.reset();
    StartFirstRead();
  });
}

Result<MutableByteSpan> CachedReadOperation::GetDestination() {
  if (!value_->GetDestination()) {
    const uint64_t size_bytes = GetValueSize(value_->GetRecord());
    ASSIGN_OR_RETURN(const MutableByteSpan buffer, options_.allocate_buffer(value_->GetRecord()));
    RETURN_IF_ERROR(ValidateBufferSize(buffer, size_bytes));
    value_->SetDestination(buffer.first(size_bytes));
  }
  return *value_->GetDestination();
}

void CachedReadOperation::HandleOutcome(Result<ReadOutcome> outcome) {
  is_cluster_replaced_ = read_->IsClusterReplaced();
  read_.reset();
  if (outcome.IsOk()) {
    std::ranges::transform(trace_.phase_times, outcome->trace.phase_times,
                           trace_.phase_times.begin(), std::plus());
    trace_.replaced_request_count += outcome->trace.replaced_request_count;
  }
  if (!key_tracker_) return FinishRead(std::move(outcome));
  if (outcome.GetCode() == StatusCode::kCorrupt && value_) value_->InvalidateEntry();
  if (outcome.IsOk() && !outcome->record.IsValue()) {
    value_.reset();
    key_tracker_->RecordMiss();
  }
  if (!outcome.IsOk() || !value_ || (has_transferred_ && !IsWholeValue()))
    return FinishRead(std::move(outcome));
  has_counted_hit_ = true;
  if (read_count_ >= kMaxFollowingReadCount) may_follow_ = false;
  SelectValue(outcome->record);
  if (!value_) return BypassCache();
  outcome_ = *std::move(outcome);
  outcome_time_ = progress_time_ = context_.environment.GetTime();
  if (context_.trace_recorder != nullptr)
    context_.trace_recorder->EnterPhase(ReadPhase::kHostCache);
  AdvanceState();
}

void CachedReadOperation::ScheduleRenewal() {
  timer_ = {};
  if (value_ && value_->HasClaim())
    timer_ = context_.environment.StartTimer(kClaimRenewalInterval, [this] { RenewClaim(); });
}

void CachedReadOperation::RenewClaim() {
  const TimePoint now = context_.environment.GetTime();
  const uint64_t progress = read_ ? read_->GetTransferredBytes() : progress_;
  if (std::exchange(progress_, progress) != progress) progress_time_ = now;
  value_->PublishPieces(1);
  const Duration round_trip_time = context_.state.scheduler.GetWindow().GetRoundTripTime();
  if (!value_->HasClaim() || now - progress_time_ > kMaxStallTime + 2 * round_trip_time) {
    may_follow_ = false;
    return value_->ReleaseClaim();
  }
  const bool has_claim = value_->AcquireClaim();
  const bool is_redundant =
      !has_claim || (context_.state.tuning.retain_values &&
                     cache_->entries.HasCompleteEntry(value_->GetSlot().entry_id));
  // A get that was paused follows its successor, unless that lacks most of what this one has.
  if (is_redundant && read_ && may_follow_ &&
      (value_->IsPublishing() || 2 * value_->GetOwnPieceCount() < value_->GetPieceCount())) {
    context_.environment.CountEvent("host_cache.yield");
    value_->ReleaseClaim();
    return StartContinuation({});
  }
  ScheduleRenewal();
}

void CachedReadOperation::AdvanceState() {
  if (!value_) return;
  value_->PublishPieces(1);
  if (!outcome_ || value_->IsBusy()) return;
  timer_ = {};
  if (has_transferred_) {
    const bool is_shared = value_->IsPublishing() &&
                           (value_->GetSlot().has_waiter != 0 || value_->GetSlot().read_count > 1);
    if (!is_reading_entry_) value_->FinishPublishing();
    // A private buffer is faster to write to, so only a shared value is worth a mapping.
    if (!is_continuation_ && !is_reading_entry_) {
      const PinnedEntry* entry = is_shared && value_->IsMapped() ? value_->OpenEntry() : nullptr;
      if (entry == nullptr || !entry->IsComplete() || !value_->IsMapped())
        return FinishRead(*outcome_);
    }
  }
  // In this order, because a fetcher completes its entry before it releases its claim.
  const bool has_fetcher = key_tracker_->IsAwaitingEarlierGet() || value_->IsClaimedByOther();
  const PinnedEntry* entry = value_->OpenEntry();
  if (value_->IsDamaged()) return HandleDamage();
  const bool is_complete = entry != nullptr && entry->IsComplete();
  if (is_complete && (value_->IsMapped() || !IsWholeValue())) return ReadCompleteEntry();
  if (!IsWholeValue()) return StartPrefetch();
  if (has_transferred_) value_->RefuseMapping();
  if (!value_->IsMapped() && CopyPieces(is_complete)) return;
  if (has_transferred_ || is_complete) return BypassCache();
  has_fetcher&& may_follow_ ? ScheduleCheck(entry) : TakeOverTransfer();
}

void CachedReadOperation::ReadCompleteEntry() {
  if (!std::exchange(is_reading_entry_, true)) {
    if (IsWholeValue()) {
      value_->VerifyPieces();
    } else {
      const Result<std::vector<ValueRange>> ranges = options_.select_ranges(outcome_->record);
      if (!ranges.IsOk()) return FinishRead(ranges.GetStatus());
      value_->CopyRanges(*ranges);
    }
    if (value_->IsBusy()) return;
    if (value_->IsDamaged()) return HandleDamage();
  }
  if (IsWholeValue()) mapping_ = value_->OpenEntry()->mapping;
  FinishFromCache();
}

bool CachedReadOperation::CopyPieces(bool is_complete) {
  if (const Result<MutableByteSpan> destination = GetDestination(); !destination.IsOk()) {
    if (destination.GetCode() != StatusCode::kNotReady) FinishRead(destination.GetStatus());
    return true;
  }
  if (value_->OpenEntry() != nullptr) value_->CopyNewPieces();
  if (value_->IsBusy()) return true;
  const bool is_done =
      (is_complete || has_transferred_) && value_->GetOwnPieceCount() == value_->GetPieceCount();
  if (value_->IsDamaged() || (is_done && !value_->VerifyOwnPieces()) || (is_complete && !is_done)) {
    HandleDamage();
    return true;
  }
  if (is_done) FinishFromCache();
  return is_done;
}

void CachedReadOperation::ScheduleCheck(const PinnedEntry* entry) {
  const TimePoint now = context_.environment.GetTime();
  has_followed_ = true;
  value_->GetSlot().has_waiter = 1;
  const uint64_t piece_count = value_->GetPieceCount();
  const uint64_t present_count = std::min<uint64_t>(
      entry != nullptr ? entry->GetHeader().present_piece_count.load() : 0, piece_count);
  if (std::exchange(progress_, present_count) != present_count) progress_time_ = now;
  if (now - progress_time_ > context_.timeout / 2) may_follow_ = false;
  // At most half of the probable remaining time.
  Duration delay = (now - *outcome_time_) / 4;
  if (present_count > 0) {
    delay = std::min(delay, 2 * delay * static_cast<int64_t>(piece_count - present_count) /
                                static_cast<int64_t>(present_count));
  }
  timer_ = context_.environment.StartTimer(std::clamp(delay, kMinCheckDelay, kMaxCheckDelay),
                                           [this] { AdvanceState(); });
}

void CachedReadOperation::TakeOverTransfer() {
  const PinnedEntry* entry = value_->OpenEntry();
  if (!value_->AcquireClaim() && may_follow_) return ScheduleCheck(entry);
  context_.environment.CountEvent("host_cache.takeover");
  const bool has_pieces = value_->GetOwnPieceCount() > 0 ||
                          (entry != nullptr && entry->GetHeader().present_piece_count > 0);
  if (!has_pieces || read_count_ > kMaxFollowingReadCount) {
    StartFirstRead();
    return ScheduleRenewal();
  }
  if (const Result<MutableByteSpan> destination = GetDestination(); !destination.IsOk()) {
    value_->ReleaseClaim();
    if (destination.GetCode() != StatusCode::kNotReady) FinishRead(destination.GetStatus());
    return;
  }
  std::vector<ValueRange> ranges = value_->ListMissingRanges();
  if (!ranges.empty()) return StartContinuation(std::move(ranges));
  is_continuation_ = has_transferred_ = true;
  AdvanceState();
}

void CachedReadOperation::HandleDamage() {
  context_.environment.CountEvent("host_cache.damage");
  value_->InvalidateEntry();
  BypassCache();
}

void CachedReadOperation::FinishFromCache() {
  if (!has_transferred_) {
    context_.environment.CountEvent(has_followed_ ? "host_cache.shared_transfer"
                                                  : "host_cache.hit");
    value_->RecordHit();
    is_host_cache_hit_ = !has_prefetched_;
  }
  FinishRead(*outcome_);
}

void CachedReadOperation::EndCachePhase() {
  if (const std::optional<TimePoint> time = std::exchange(outcome_time_, std::nullopt))
    trace_.phase_times[static_cast<size_t>(ReadPhase::kHostCache)] +=
        context_.environment.GetTime() - *time;
}

void CachedReadOperation::FinishRead(Result<ReadOutcome> outcome) {
  EndCachePhase();
  if (outcome.IsOk()) outcome->trace = trace_;
  timer_ = {};
  prefetch_.reset();
  read_.reset();
  value_.reset();
  key_tracker_.reset();
  Finish(std::move(outcome));
}

}  // namespace stripecache
