#include "client/write/stripe_writer.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace stripecache {
namespace {

constexpr Duration kMaxClaimWaitTime = 1s;

}  // namespace

StripeWriter::StripeWriter(OperationBase& owner, UploadScheduler::Entry& entry, Upload upload,
                           std::function<void(Status)> on_done)
    : owner_(owner),
      environment_(owner.GetContext().environment),
      state_(owner.GetContext().state),
      entry_(entry),
      upload_(std::move(upload)),
      chunk_count_(upload_.stripe.GetChunkCount()),
      start_time_(environment_.GetTime()),
      on_done_(std::move(on_done)),
      encoder_(owner.GetContext(), upload_.stripe, upload_.value, upload_.value_guard,
               upload_.parity_buffer.bytes, [this] { entry_.RequestGrants(); }) {
  entry_.SetUnsentBytes(chunk_count_ * chunk_bytes_);
  entry_.SetSender(std::bind_front(&StripeWriter::SendNextPart, this));
  AssignChunks();
  stragglers_.ScheduleCheck(state_.hedge_policy.GetReplyTimeout());
}

void StripeWriter::ConfirmVersion() {
  is_version_confirmed_ = true;
  entry_.RequestGrants();
  stragglers_.ScheduleCheck(state_.hedge_policy.GetReplyTimeout() / 2);
}

// A holder that leaves becomes a chunk source unless it is dead, which the commit checks.
void StripeWriter::UpdateTargets() {
  if (!targets_.AdoptLatestConfiguration() && !targets_.empty()) return;
  const MemberList members = GetPermutedMembers(upload_.key, targets_.GetConfiguration()->current);
  for (Target& target : targets_) {
    if (target.state != Target::State::kAcknowledged &&
        std::ranges::count(members, target.member) == 0) {
      target.state = Target::State::kRejected;
      target.upload = nullptr;
    }
  }
  targets_.AddPeers(members);
  if (upload_.zone_chunk_limit == kMaxChunkCount) return;
  for (Target& target : targets_) {
    const auto slot = FindSlotNumber(targets_.GetConfiguration()->current, target.member);
    target.zone = slot && slot->zones.IsEnabled() ? std::optional(slot->zones.GetZone(slot->index))
                                                  : std::nullopt;
  }
}

bool StripeWriter::IsChunkCovered(int chunk_index) const {
  return std::any_of(targets_.begin(), targets_.end(), [chunk_index](const Target& target) {
    return target.chunk_index == chunk_index && (target.state == Target::State::kUploading ||
                                                 target.state == Target::State::kAcknowledged);
  });
}

// A late member counts, because its acknowledgement may still be the one that completes the stripe.
uint32_t StripeWriter::GetZoneChunks(ZoneIndex zone) const {
  uint32_t mask = 0;
  for (const Target& target : targets_) {
    if (target.zone == zone && target.chunk_index) mask |= 1U << *target.chunk_index;
  }
  return mask;
}

bool StripeWriter::CanTakeChunk(size_t target_index, int chunk_index,
                                bool avoids_slow_nodes) const {
  const Target& target = targets_[target_index];
  return target.state == Target::State::kIdle &&
         target.chunk_index.value_or(chunk_index) == chunk_index &&
         !state_.health.IsSuspected(environment_, target.member.address) &&
         !(avoids_slow_nodes && state_.health.IsSlow(target.member.address, start_time_)) &&
         (!target.zone || target.chunk_index ||
          std::popcount(GetZoneChunks(*target.zone) | 1U << chunk_index) <=
              upload_.zone_chunk_limit);
}

std::optional<size_t> StripeWriter::ChooseTarget(int chunk_index, bool avoids_slow_nodes) const {
  const auto is_usable = [&](size_t index) {
    return CanTakeChunk(index, chunk_index, avoids_slow_nodes);
  };
  if (chunk_index < std::ssize(targets_) && is_usable(chunk_index)) return chunk_index;
  for (int index = 0; index < std::ssize(targets_); ++index) {
    // The position of another chunk is free only if that chunk went elsewhere.
    if ((index >= chunk_count_ || IsChunkCovered(index) || targets_[index].chunk_index) &&
        is_usable(index)) {
      return index;
    }
  }
  return std::nullopt;
}

void StripeWriter::AssignChunks() {
  UpdateTargets();
  // A spare must not use up the share of its zone before the members in position have theirs.
  for (int index = 0; index < std::min<int>(chunk_count_, std::ssize(targets_)); ++index) {
    if (targets_[index].zone && !IsChunkCovered(index) &&
        CanTakeChunk(index, index, /*avoids_slow_nodes=*/true))
      StartUpload(index, index);
  }
  for (const bool avoids_slow_nodes : {true, false}) {
    for (int chunk_index = 0; chunk_index < chunk_count_; ++chunk_index) {
      if (IsChunkCovered(chunk_index)) continue;
      if (const auto target_index = ChooseTarget(chunk_index, avoids_slow_nodes))
        StartUpload(*target_index, chunk_index);
    }
  }
}

void StripeWriter::StartUpload(size_t target_index, int chunk_index) {
  if (std::cmp_not_equal(target_index, chunk_index)) environment_.CountEvent("set.spare");
  Target& target = targets_[target_index];
  target.state = Target::State::kUploading;
  target.chunk_index = chunk_index;
  target.upload = std::make_unique<ChunkUpload>(
      owner_.GetContext(), entry_, target.member.address,
      UploadRequest{.key = upload_.key,
                    .version = upload_.version,
                    .chunk = {upload_.stripe.id, static_cast<uint8_t>(chunk_index)},
                    .chunk_bytes = chunk_bytes_,
                    .attempt = ++upload_count_,
                    .is_last_resort = upload_.is_last_resort,
                    .max_wait_time = 0s},
      encoder_.GetChunk(chunk_index),
      chunk_index < upload_.stripe.data_chunk_count ? upload_.value_guard : nullptr,
      [this, target_index](ResponseBase& response) {
        HandleResponse(targets_[target_index], response);
      });
  if (upload_.claims_memory || !overload_.IsOk()) SendClaim(target);
}

// Until a member is known to be full, a claim is answered at once, so that it can count as late.
void StripeWriter::SendClaim(Target& target) {
  if (chunk_bytes_ == 0) return;
  target.upload->SendClaim(
      targets_.MakeHeader(target),
      overload_.IsOk() ? 0s : std::min(kMaxClaimWaitTime, owner_.GetTimeout() / 8),
      progress_count_);
}

bool StripeWriter::IsWaitingForMemory() const {
  if (overload_.IsOk()) return false;
  uint32_t admitted_mask = acknowledged_mask_;
  for (const Target& target : targets_) {
    if (target.upload && !target.upload->IsQueued()) admitted_mask |= 1U << *target.chunk_index;
  }
  return std::popcount(admitted_mask) < chunk_count_;
}

// A chunk on a spare slows its gets and is moved later, so it first waits for its own member.
void StripeWriter::HandleOverload(Target& target, const Status& status, bool has_waited) {
  environment_.CountEvent(has_waited ? "set.overloaded" : "set.queued");
  state_.upload_credit.RecordOverload();
  overload_ = status;
  for (Target& other : targets_) {
    if (other.upload && !other.upload->GetLastRequestTime()) SendClaim(other);
  }
  if (!has_waited && chunk_bytes_ > 0) target.state = Target::State::kIdle;
}

std::vector<StripeWriter::StoredChunk> StripeWriter::ListStoredChunks() const {
  std::vector<StoredChunk> chunks;
  for (const Target& target : targets_) {
    if (target.state == Target::State::kAcknowledged)
      chunks.push_back({target.member, *target.chunk_index});
  }
  return chunks;
}

// Bytes that are sent again and again to overloaded members are not progress.
uint64_t StripeWriter::GetProgress() const {
  return encoder_.GetEncodedBytes() +
         std::min<uint64_t>(*progress_count_, 4 * chunk_bytes_ * chunk_count_);
}

bool StripeWriter::IsPreferredTarget(const Target& target) const {
  if (!target.upload || !target.upload->HasUnsentPart() ||
      ((acknowledged_mask_ >> *target.chunk_index) & 1) != 0) {
    return false;
  }
  const auto get_rank = [](const Target& ranked) {
    return std::pair(ranked.state == Target::State::kUploading, ranked.upload->GetSentBytes());
  };
  return std::ranges::none_of(targets_, [&](const Target& other) {
    return other.upload && other.chunk_index == target.chunk_index &&
           get_rank(other) > get_rank(target);
  });
}

// The chunks advance together, and a member that stalls takes only a few parts of the window.
bool StripeWriter::SendNextPart(uint64_t max_bytes) {
  const uint64_t encoded_bytes = encoder_.GetEncodedBytes();
  if (owner_.IsDone() || (upload_.claims_memory && !is_version_confirmed_) || IsWaitingForMemory())
    return false;
  Target* next = nullptr;
  uint64_t unsent_bytes = 0;
  for (Target& target : targets_) {
    if (!IsPreferredTarget(target)) continue;
    const uint64_t offset = target.upload->GetSentBytes();
    unsent_bytes += chunk_bytes_ - offset;
    if (target.state == Target::State::kUploading && !target.upload->IsClaiming() &&
        (offset < encoded_bytes || chunk_bytes_ == 0) &&
        offset - target.upload->GetAcknowledgedBytes() < 3 * max_bytes &&
        (next == nullptr || offset < next->upload->GetSentBytes())) {
      next = &target;
    }
  }
  uint64_t size_bytes = 0;
  if (next != nullptr) {
    size_bytes = encoded_bytes - next->upload->GetSentBytes();
    if (size_bytes > max_bytes + max_bytes / 4) size_bytes = max_bytes;
    SendPart(*next, size_bytes);
  }
  entry_.SetUnsentBytes(unsent_bytes - size_bytes);
  return next != nullptr;
}

void StripeWriter::SendPart(Target& target, uint64_t size_bytes) {
  target.upload->SendPart(targets_.MakeHeader(target), size_bytes, progress_count_);
}

void StripeWriter::HandleResponse(Target& target, ResponseBase& response) {
  const std::unique_ptr<ChunkUpload> upload = std::move(target.upload);
  if (owner_.IsDone()) return;
  const TimePoint now = environment_.GetTime();
  has_queue_advanced_ |= upload->HasQueueAdvanced();
  target.is_not_ready = response.status.GetCode() == StatusCode::kNotReady;
  if (response.status.IsOk()) {
    // Only repair frees a duplicate. If the writer did too, each could free a different copy.
    target.state = Target::State::kAcknowledged;
    acknowledged_mask_ |= 1U << *target.chunk_index;
    target.part_delay = upload->GetPartDelay().value_or(now - start_time_);
    if (!target.is_straggler) state_.health.RecordTimelyTransfer(target.member.address);
    if (!typical_busy_time_ && 2 * std::popcount(acknowledged_mask_) >= chunk_count_)
      typical_busy_time_ = upload->GetBusyTime();
    if (std::popcount(acknowledged_mask_) == chunk_count_) Finish({});
    return;
  }

  // The chunks of a cancelled write fail their checksums.
  if (Status status = owner_.GetContext().CheckCancellation(); !status.IsOk())
    return Finish(std::move(status));
  const StatusCode code = response.status.GetCode();
  // Having to queue is no reason to look for a newer map.
  if (code != StatusCode::kOverloaded || upload->IsQueued())
    owner_.RecordFailure(target.member.address, response);
  if (code == StatusCode::kFenced) return Finish(response.status);
  if (upload->HasSourceChanged()) {
    environment_.CountEvent("set.source_changed");
    return Finish({StatusCode::kConflict, "the bytes of the value changed during the set"});
  }
  if (code == StatusCode::kInvalidArgument) {
    rejection_ = response.status;
    target.state = Target::State::kRejected;
  } else if (code == StatusCode::kNotMember || code == StatusCode::kConflict ||
             code == StatusCode::kUnauthenticated) {
    // If no quorum accepts the token any longer, the next attempt's reservation reports that.
    target.state = Target::State::kRejected;
  } else if (code == StatusCode::kStaleEpoch) {
    target.state = Target::State::kIdle;
  } else {
    target.state = Target::State::kBackingOff;
    if (code == StatusCode::kOverloaded)
      HandleOverload(target, response.status, upload->IsQueued());
    if (target.state == Target::State::kBackingOff && retry_time_ <= now)
      retry_time_ = now + backoff_.GetNextDelay();
  }
  // After an error reply the member holds no chunk, so it can take any index.
  if (code != StatusCode::kUnavailable) target.chunk_index.reset();
  AssignChunks();
}

void StripeWriter::CancelWork() {
  stragglers_.CancelCheck();
  encoder_.CancelEncoding();
  for (Target& target : targets_) {
    has_queue_advanced_ |= target.upload && target.upload->HasQueueAdvanced();
    target.upload = nullptr;
  }
}

void StripeWriter::Finish(Status status) {
  CancelWork();
  std::exchange(on_done_, nullptr)(std::move(status));
}

void StripeWriter::AbandonStripe() {
  CancelWork();
  for (const Target& target : targets_) {
    if (target.chunk_index) {
      SendNotice(environment_, target.member.address,
                 AbandonNotice{upload_.group, upload_.key, upload_.stripe.id});
    }
  }
}

}  // namespace stripecache
