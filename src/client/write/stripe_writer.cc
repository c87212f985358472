#include "client/write/stripe_writer.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "client/runtime/quorum_call.h"

namespace stripecache {
namespace {

constexpr Duration kMaxOverloadWait = 200ms;
// Shorter than the times after which a member fences a reserved version, and discards idle parts.
constexpr Duration kFirstKeepaliveDelay = 1s;
constexpr Duration kKeepaliveInterval = 4s;
constexpr Duration kMaxCheckInterval = 250ms;
// Later sets avoid a member that repeatedly takes this many times as long as the others.
constexpr int kStragglerFactor = 3;
// The upload starts after this much of each chunk is encoded. Later batches double.
constexpr uint64_t kFirstBatchBytes = kMiB;
// Encoding a smaller value takes less time than a handoff to a worker.
constexpr uint64_t kMinWorkerValueBytes = 128 * kKiB;

}  // namespace

Duration GetUnreachableDelay(const ClientContext& context) {
  return std::min(50ms + 4 * context.state.hedge_policy.GetReplyTimeout(), context.timeout / 4);
}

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
      encoder_(upload_.stripe.id, upload_.value, upload_.stripe.data_chunk_count,
               upload_.stripe.parity_chunk_count, upload_.parity_buffer.bytes) {
  entry_.SetUnsentBytes(chunk_count_ * chunk_bytes_);
  entry_.SetSender(std::bind_front(&StripeWriter::SendNextPart, this));
  EncodeNextRows();
  AssignChunks();
  timer_.Start(state_.hedge_policy.GetReplyTimeout() / 2);
}

// An acknowledged chunk stays valid when its holder leaves, because that becomes a chunk source.
void StripeWriter::UpdateTargets() {
  ConfigurationPointer latest = state_.view.GetConfiguration(upload_.group);
  if (latest == configuration_) return;
  configuration_ = std::move(latest);
  MemberList members = GetPermutedMembers(upload_.key, configuration_->current);
  for (Target& target : targets_) {
    const auto* member = std::find(members.begin(), members.end(), target.member);
    if (member != members.end()) {
      members.erase(member);
    } else if (target.state != Target::State::kAcknowledged) {
      target.state = Target::State::kRejected;
      target.upload = nullptr;
    }
  }
  for (const Member& member : members) targets_.push_back({member});
}

bool StripeWriter::IsChunkCovered(int chunk_index) const {
  return std::any_of(targets_.begin(), targets_.end(), [chunk_index](const Target& target) {
    return target.chunk_index == chunk_index && (target.state == Target::State::kUploading ||
                                                 target.state == Target::State::kAcknowledged);
  });
}

std::optional<size_t> StripeWriter::ChooseTarget(int chunk_index, bool avoids_slow_nodes) const {
  const auto is_usable = [&](size_t index) {
    const Target& target = targets_[index];
    return target.state == Target::State::kIdle &&
           target.chunk_index.value_or(chunk_index) == chunk_index &&
           !state_.health.IsSuspected(environment_, target.member.address) &&
           !(avoids_slow_nodes && state_.health.IsSlow(target.member.address, start_time_));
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
                    .attempt = ++upload_count_},
      encoder_.GetChunks()[chunk_index],
      chunk_index < upload_.stripe.data_chunk_count ? upload_.value_guard : nullptr,
      [this, target_index](ResponseBase& response) {
        HandleResponse(targets_[target_index], response);
      });
}

void StripeWriter::EncodeNextRows() {
  const uint64_t first_row = encoded_bytes_ / kBlockBytes;
  const uint64_t end = std::min(chunk_bytes_, 2 * encoded_bytes_ + kFirstBatchBytes);
  const auto encode_row = [this, first_row](size_t index) {
    // A row that is skipped has no valid checksums, so no member accepts it.
    if (const BufferAccess access(upload_.value_guard); access.IsAllowed())
      encoder_.EncodeRow(first_row + index);
  };
  const auto publish_rows = [this, end] {
    encoded_bytes_ = end;
    entry_.RequestGrants();
    if (end < chunk_bytes_) EncodeNextRows();
  };
  if (upload_.stripe.size_bytes >= kMinWorkerValueBytes) {
    encoding_ = environment_.StartTasks(GetBlockCount(end) - first_row,
                                        owner_.GetContext().GetCallBytes(upload_.stripe.size_bytes),
                                        encode_row, publish_rows);
    return;
  }
  for (size_t index = 0; index < GetBlockCount(end); ++index) encode_row(index);
  encoded_bytes_ = end;
}

// Bytes that are sent again and again to overloaded members are not progress.
uint64_t StripeWriter::GetProgress() const {
  return encoded_bytes_ + std::min<uint64_t>(*progress_count_, 4 * chunk_bytes_ * chunk_count_);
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
  if (owner_.IsDone() || (!can_send_parts_ && encoded_bytes_ < chunk_bytes_)) return false;
  Target* next = nullptr;
  uint64_t unsent_bytes = 0;
  for (Target& target : targets_) {
    if (!IsPreferredTarget(target)) continue;
    const uint64_t offset = target.upload->GetSentBytes();
    unsent_bytes += chunk_bytes_ - offset;
    if (target.state == Target::State::kUploading &&
        (offset < encoded_bytes_ || chunk_bytes_ == 0) &&
        offset - target.upload->GetAcknowledgedBytes() < 3 * max_bytes &&
        (next == nullptr || offset < next->upload->GetSentBytes())) {
      next = &target;
    }
  }
  uint64_t size_bytes = 0;
  if (next != nullptr) {
    size_bytes = encoded_bytes_ - next->upload->GetSentBytes();
    if (can_send_parts_ && size_bytes > max_bytes + max_bytes / 4) size_bytes = max_bytes;
    SendPart(*next, size_bytes);
  }
  entry_.SetUnsentBytes(unsent_bytes - size_bytes);
  return next != nullptr;
}

void StripeWriter::SendPart(Target& target, uint64_t size_bytes) {
  target.upload->SendPart(owner_.MakeHeader(*configuration_, target.member), size_bytes,
                          progress_count_);
}

void StripeWriter::HandleResponse(Target& target, ResponseBase& response) {
  const std::unique_ptr<ChunkUpload> upload = std::move(target.upload);
  if (owner_.IsDone()) return;
  const TimePoint now = environment_.GetTime();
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

  owner_.RecordFailure(target.member.address, response);
  const StatusCode code = response.status.GetCode();
  if (code == StatusCode::kFenced) return Finish(response.status);
  if (upload->HasSourceChanged()) {
    environment_.CountEvent("set.source_changed");
    return Finish({StatusCode::kConflict, "the bytes of the value changed during the set"});
  }
  if (GetDefaultVote(response) == Vote::kReject) {
    rejection_ = response.status;
    target.state = Target::State::kRejected;
  } else if (code == StatusCode::kNotMember || code == StatusCode::kConflict) {
    target.state = Target::State::kRejected;
  } else if (code == StatusCode::kStaleEpoch) {
    target.state = Target::State::kIdle;
  } else {
    if (code == StatusCode::kOverloaded) {
      environment_.CountEvent("set.overloaded");
      overload_ = response.status;
    }
    target.state = Target::State::kBackingOff;
    if (retry_time_ <= now) retry_time_ = now + backoff_.GetNextDelay();
  }
  // After an error reply the member holds no chunk, so it can take any index.
  if (code != StatusCode::kUnavailable) target.chunk_index.reset();
  AssignChunks();
}

std::optional<Duration> StripeWriter::GetTypicalPartDelay() const {
  absl::InlinedVector<Duration, kMaxChunkCount> delays;
  for (const Target& target : targets_) {
    const auto delay = target.upload ? target.upload->GetPartDelay() : target.part_delay;
    if (delay) delays.push_back(*delay);
  }
  if (2 * std::ssize(delays) < chunk_count_) return std::nullopt;
  std::ranges::sort(delays);
  return delays[std::max<size_t>(delays.size() - 1, chunk_count_ - 1) / 2];
}

// A spare needs the acknowledged bytes again, so a member gets as long as resending them would
// take.
bool StripeWriter::IsUploadSlow(const ChunkUpload& upload) const {
  const std::optional<TimePoint> wait_start_time = upload.GetWaitStartTime();
  if (!wait_start_time) return false;
  const TimePoint now = environment_.GetTime();
  const std::optional<Duration> typical_delay = GetTypicalPartDelay();
  const Duration max_margin = owner_.GetTimeout() / 4;
  if (!typical_delay) return now - std::max(progress_time_, *wait_start_time) >= max_margin;
  uint64_t sent_bytes = 1 + std::popcount(acknowledged_mask_) * chunk_bytes_;
  for (const Target& target : targets_)
    sent_bytes += target.upload ? target.upload->GetSentBytes() : 0;
  const auto resend_time = std::chrono::duration_cast<Duration>(
      (*wait_start_time - start_time_) *
      (static_cast<double>(upload.GetAcknowledgedBytes()) / static_cast<double>(sent_bytes)));
  const Duration margin =
      (*typical_delay + state_.hedge_policy.GetReplyTimeout()) * lateness_factor_;
  return now - *wait_start_time >=
         *typical_delay + std::min(margin + resend_time, *typical_delay + max_margin);
}

// A member on a slow link may acknowledge each part in time, because it gets only a few at once.
bool StripeWriter::IsStraggler(const ChunkUpload& upload) const {
  return typical_busy_time_ && upload.GetWaitStartTime() &&
         upload.GetBusyTime() >
             kStragglerFactor * *typical_busy_time_ + state_.hedge_policy.GetReplyTimeout();
}

void StripeWriter::CheckTarget(Target& target) {
  const TimePoint now = environment_.GetTime();
  const Address& address = target.member.address;
  if (target.state == Target::State::kAcknowledged || target.state == Target::State::kRejected)
    return;
  if (target.state == Target::State::kBackingOff && retry_time_ <= now)
    target.state = Target::State::kIdle;
  const Duration reply_timeout = state_.hedge_policy.GetReplyTimeout();
  const bool is_silent = environment_.GetLastReceiveTime(address) < upload_.reserve_time &&
                         now - start_time_ >= std::min(reply_timeout * (lateness_factor_ - 1),
                                                       owner_.GetTimeout() / 4);
  const bool is_late = is_silent || (target.upload && IsUploadSlow(*target.upload));
  if (is_late) state_.health.SuspectNode(address, now);
  if (ChunkUpload* upload = target.upload.get()) {
    if (!target.is_straggler && (is_late || IsStraggler(*upload))) {
      environment_.CountEvent("set.straggler");
      target.is_straggler = true;
      state_.health.RecordLateRequest(address, start_time_, now);
    }
    if (is_late && target.state == Target::State::kUploading) {
      environment_.CountEvent("set.late_upload");
      state_.uploads.RecordWaste(upload->GetSentBytes());
      target.state = Target::State::kLate;
    } else if (!upload->GetWaitStartTime() && !state_.health.IsSuspected(environment_, address)) {
      target.state = Target::State::kUploading;
    }
    if (const auto wait_start_time = upload->GetWaitStartTime()) {
      const bool is_overtaken = is_late || state_.uploads.HasDeliveredSince(*wait_start_time);
      upload->ReleaseOverdueParts(is_overtaken ? reply_timeout
                                               : GetUnreachableDelay(owner_.GetContext()));
    } else if (can_send_parts_ && chunk_bytes_ > 0 && IsPreferredTarget(target)) {
      const auto request_time = upload->GetLastRequestTime();
      if (now >= (request_time ? *request_time + kKeepaliveInterval
                               : upload_.reserve_time + kFirstKeepaliveDelay)) {
        SendPart(target, 0);
      }
    }
  }
  if (state_.health.IsSuspected(environment_, address) && state_.health.ClaimProbe(address, now)) {
    // Any reply ends the suspicion, so the call needs no callback.
    std::ignore =
        StartCall(environment_, address,
                  ReadRequest{owner_.MakeHeader(*configuration_, target.member), upload_.key},
                  [](const ResponseBase&) {});
  }
}

void StripeWriter::CheckTargets() {
  if (owner_.IsDone()) return;
  const TimePoint now = environment_.GetTime();
  if (const uint64_t progress = GetProgress(); progress != observed_progress_) {
    observed_progress_ = progress;
    progress_time_ = now;
    entry_.RecordProgress();
  }
  for (Target& target : targets_) CheckTarget(target);
  entry_.RequestGrants();
  AssignChunks();
  // Writers that each hold a part of a full node's upload budget would wait for each other.
  if (!overload_.IsOk() && now - start_time_ >= kMaxOverloadWait &&
      std::none_of(targets_.begin(), targets_.end(), [](const Target& target) {
        return target.state == Target::State::kUploading || target.state == Target::State::kLate;
      })) {
    return Finish(overload_);
  }
  if (const int member_count = GetUsableMemberCount(); member_count < chunk_count_) {
    if (!rejection_.IsOk()) return Finish(rejection_);
    return Finish(MakeError(StatusCode::kUnavailable,
                            "only {} members can take one of the {} chunks", member_count,
                            chunk_count_));
  }
  timer_.Start(
      std::min(std::max(state_.hedge_policy.GetReplyTimeout() / 2, (now - start_time_) / 16),
               kMaxCheckInterval));
}

int StripeWriter::GetUsableMemberCount() const {
  // A new attempt discards everything that this one has sent, so it is worth as long a wait.
  const Duration unreachable_delay =
      std::min(GetUnreachableDelay(owner_.GetContext()) * state_.uploads.GetLatenessFactor() +
                   (progress_time_ - start_time_),
               owner_.GetTimeout() / 3);
  const TimePoint stall_cutoff = environment_.GetTime() - owner_.GetTimeout() / 3;
  uint32_t assigned_mask = acknowledged_mask_;
  int free_target_count = 0;
  for (const Target& target : targets_) {
    if (target.state == Target::State::kRejected ||
        ((target.state == Target::State::kLate || target.is_not_ready) &&
         progress_time_ < stall_cutoff) ||
        state_.health.GetSuspicionAge(environment_, target.member.address) >= unreachable_delay) {
      continue;
    }
    if (target.chunk_index) {
      assigned_mask |= 1U << *target.chunk_index;
    } else {
      ++free_target_count;
    }
  }
  return std::popcount(assigned_mask) + free_target_count;
}

void StripeWriter::CancelWork() {
  timer_.Stop();
  encoding_ = {};
  for (Target& target : targets_) target.upload = nullptr;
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
