#include "client/write/stripe_writer.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "client/runtime/quorum_call.h"

namespace stripecache {
namespace {

constexpr Duration kMaxOverloadWait = 200ms;

}  // namespace

Duration GetUnreachableDelay(const ClientContext& context) {
  return std::min(50ms + 4 * context.state.hedge_policy.GetHedgeDelay(), context.timeout / 4);
}

StripeWriter::StripeWriter(OperationBase& owner, Upload upload, std::function<void(Status)> on_done)
    : owner_(owner),
      environment_(owner.GetContext().environment),
      state_(owner.GetContext().state),
      upload_(std::move(upload)),
      chunk_count_(static_cast<int>(upload_.chunks.size())),
      start_time_(environment_.GetTime()),
      on_done_(std::move(on_done)) {
  AssignChunks();
  timer_.Start(state_.hedge_policy.GetHedgeDelay() / 2);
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
      target.call = {};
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

std::optional<size_t> StripeWriter::ChooseTarget(int chunk_index) const {
  const auto is_usable = [&](size_t index) {
    const Target& target = targets_[index];
    return target.state == Target::State::kIdle &&
           target.chunk_index.value_or(chunk_index) == chunk_index &&
           !state_.health.IsSuspected(environment_, target.member.address);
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
  for (int chunk_index = 0; chunk_index < chunk_count_; ++chunk_index) {
    if (IsChunkCovered(chunk_index)) continue;
    if (const auto target_index = ChooseTarget(chunk_index)) SendChunk(*target_index, chunk_index);
  }
}

void StripeWriter::SendChunk(size_t target_index, int chunk_index) {
  if (std::cmp_not_equal(target_index, chunk_index)) environment_.CountEvent("set.spare");
  Target& target = targets_[target_index];
  target.state = Target::State::kUploading;
  target.chunk_index = chunk_index;
  target.request_time = environment_.GetTime();
  const EncodedChunk& chunk = upload_.chunks[chunk_index];
  target.call = StartCall(
      environment_, target.member.address,
      UploadRequest{owner_.MakeHeader(*configuration_, target.member), upload_.key, upload_.version,
                    ChunkId{upload_.stripe_id, static_cast<uint8_t>(chunk_index)},
                    chunk.block_checksums},
      [this, target_index](Response<UploadRequest> response) {
        HandleResponse(targets_[target_index], response);
      },
      {.segments = chunk.bytes,
       .zero_copy_reference_count = std::make_shared<std::atomic<uint32_t>>(0),
       .sent_byte_count = upload_.sent_byte_count});
}

void StripeWriter::HandleResponse(Target& target, ResponseBase& response) {
  if (owner_.IsDone()) return;
  const TimePoint now = environment_.GetTime();
  if (response.status.IsOk()) {
    // Only repair frees a duplicate. If the writer did too, each could free a different copy.
    target.state = Target::State::kAcknowledged;
    acknowledged_mask_ |= 1U << *target.chunk_index;
    const int acknowledged_count = std::popcount(acknowledged_mask_);
    if (!median_upload_time_ && 2 * acknowledged_count >= chunk_count_) {
      median_upload_time_ = now - start_time_;
    }
    if (acknowledged_count == chunk_count_) Finish({});
    return;
  }

  owner_.RecordFailure(target.member.address, response);
  const StatusCode code = response.status.GetCode();
  if (code == StatusCode::kFenced) return Finish(response.status);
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

void StripeWriter::CheckTargets() {
  if (owner_.IsDone()) return;
  const TimePoint now = environment_.GetTime();
  const Duration hedge_delay = state_.hedge_policy.GetHedgeDelay();
  if (const uint64_t sent_bytes = *upload_.sent_byte_count; sent_bytes != observed_sent_bytes_) {
    observed_sent_bytes_ = sent_bytes;
    send_time_ = now;
  }
  for (Target& target : targets_) {
    const Address& address = target.member.address;
    if (target.state == Target::State::kBackingOff && retry_time_ <= now) {
      target.state = Target::State::kIdle;
    }
    if (target.state == Target::State::kAcknowledged || target.state == Target::State::kRejected) {
      continue;
    }
    const bool is_uploading = target.state == Target::State::kUploading;
    const bool is_slow =
        median_upload_time_
            ? now - target.request_time >= 2 * *median_upload_time_ + hedge_delay
            : now - std::max(send_time_, target.request_time) >= owner_.GetTimeout() / 8;
    if ((is_uploading && is_slow) ||
        environment_.GetLastReceiveTime(address) < upload_.reserve_time) {
      state_.health.SuspectNode(address, now);
      if (is_uploading) {
        environment_.CountEvent("set.late_upload");
        state_.hedge_policy.RecordHedge(GetTotalSize(upload_.chunks.front().bytes));
        target.state = Target::State::kLate;
      }
    }
    if (state_.health.IsSuspected(environment_, address) &&
        state_.health.ClaimProbe(address, now)) {
      // Any reply ends the suspicion, so the call needs no callback.
      std::ignore =
          StartCall(environment_, address,
                    ReadRequest{owner_.MakeHeader(*configuration_, target.member), upload_.key},
                    [](const ResponseBase&) {});
    }
  }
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
  timer_.Start(std::max(hedge_delay / 2, (now - start_time_) / 16));
}

int StripeWriter::GetUsableMemberCount() const {
  const Duration unreachable_delay =
      GetUnreachableDelay(owner_.GetContext()) + median_upload_time_.value_or(0s);
  const TimePoint stall_cutoff = environment_.GetTime() - owner_.GetTimeout() / 3;
  uint32_t assigned_mask = acknowledged_mask_;
  int free_target_count = 0;
  for (const Target& target : targets_) {
    if (target.state == Target::State::kRejected ||
        (target.state == Target::State::kLate && send_time_ < stall_cutoff) ||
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

void StripeWriter::Finish(Status status) {
  timer_.Stop();
  for (Target& target : targets_) target.call = {};
  std::exchange(on_done_, nullptr)(std::move(status));
}

void StripeWriter::AbandonStripe() {
  timer_.Stop();
  for (Target& target : targets_) {
    target.call = {};
    if (target.chunk_index) {
      SendNotice(environment_, target.member.address,
                 AbandonNotice{upload_.group, upload_.key, upload_.stripe_id});
    }
  }
}

}  // namespace stripecache
