// How a StripeWriter finds late and unusable members, and keeps the waiting uploads open.
#include <algorithm>
#include <array>
#include <bit>

#include "client/write/stripe_writer.h"

namespace stripecache {
namespace {

constexpr Duration kMaxOverloadWait = 2s;
// Shorter than the times after which a member fences a reserved version, and discards idle parts.
constexpr Duration kFirstKeepaliveDelay = 1s;
constexpr Duration kKeepaliveInterval = 4s;
constexpr Duration kMaxCheckInterval = 250ms;
// Later sets avoid a member that repeatedly takes this many times as long as the others.
constexpr int kStragglerFactor = 3;

}  // namespace

Duration GetUnreachableDelay(const ClientContext& context) {
  return std::min(50ms + 4 * context.state.hedge_policy.GetReplyTimeout(), context.timeout / 4);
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
  const std::optional<Duration> typical_delay = GetTypicalPartDelay();
  if (!typical_delay) return stragglers_.IsLate({}, std::max(progress_time_, *wait_start_time));
  uint64_t sent_bytes = 1 + std::popcount(acknowledged_mask_) * chunk_bytes_;
  for (const Target& target : targets_)
    sent_bytes += target.upload ? target.upload->GetSentBytes() : 0;
  const auto resend_time = std::chrono::duration_cast<Duration>(
      (*wait_start_time - start_time_) *
      (static_cast<double>(upload.GetAcknowledgedBytes()) / static_cast<double>(sent_bytes)));
  const Duration margin =
      (*typical_delay + state_.hedge_policy.GetReplyTimeout()) * lateness_factor_;
  const Duration max_margin = *typical_delay + owner_.GetTimeout() / 4;
  return stragglers_.IsLate(
      *wait_start_time + *typical_delay + std::min(margin + resend_time, max_margin),
      *wait_start_time);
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
    } else if (chunk_bytes_ > 0 && IsPreferredTarget(target)) {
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
        StartCall(environment_, address, ReadRequest{targets_.MakeHeader(target), upload_.key},
                  [](const ResponseBase&) {});
  }
}

void StripeWriter::CheckTargets() {
  if (owner_.IsDone()) return;
  const TimePoint now = environment_.GetTime();
  const Duration check_interval =
      std::min(std::max(state_.hedge_policy.GetReplyTimeout() / 2, (now - start_time_) / 16),
               kMaxCheckInterval);
  if (!is_version_confirmed_) {
    // A group without a quorum must not keep the window from other sets.
    for (Target& target : targets_) {
      if (target.upload)
        target.upload->ReleaseOverdueParts(GetUnreachableDelay(owner_.GetContext()));
    }
    return stragglers_.ScheduleCheck(check_interval);
  }
  if (const uint64_t progress = GetProgress(); progress != observed_progress_) {
    observed_progress_ = progress;
    progress_time_ = now;
    entry_.RecordProgress();
  }
  for (Target& target : targets_) CheckTarget(target);
  entry_.RequestGrants();
  AssignChunks();
  // Members take back no chunk that is well advanced, and those of release 0.3.1 none at all.
  if (IsWaitingForMemory() &&
      now - progress_time_ >= std::min(kMaxOverloadWait, owner_.GetTimeout() / 3)) {
    return Finish(overload_);
  }
  if (const int member_count = GetUsableMemberCount(); member_count < chunk_count_) {
    if (!rejection_.IsOk()) return Finish(rejection_);
    return Finish(MakeError(StatusCode::kUnavailable,
                            "only {} members can take one of the {} chunks", member_count,
                            chunk_count_));
  }
  stragglers_.ScheduleCheck(check_interval);
}

bool StripeWriter::IsStalled(const Target& target) const {
  return (target.state == Target::State::kLate || target.is_not_ready) &&
         progress_time_ < GetStallCutoff();
}

MemberList StripeWriter::ListRefusingMembers() const {
  MemberList members;
  for (const Target& target : targets_) {
    if (target.state == Target::State::kRejected ||
        (IsStalled(target) &&
         environment_.GetLastReceiveTime(target.member.address) > GetStallCutoff())) {
      members.push_back(target.member);
    }
  }
  return members;
}

int StripeWriter::GetUsableMemberCount() const {
  // A new attempt discards everything that this one has sent, so it is worth as long a wait.
  const Duration unreachable_delay =
      std::min(GetUnreachableDelay(owner_.GetContext()) * state_.uploads.GetLatenessFactor() +
                   (progress_time_ - start_time_),
               owner_.GetTimeout() / 3);
  uint32_t assigned_mask = acknowledged_mask_;
  int free_target_count = 0;
  std::array<int, kMaxSlotCount> free_counts_by_zone{};
  for (const Target& target : targets_) {
    if (target.state == Target::State::kRejected || IsStalled(target) ||
        state_.health.GetSuspicionAge(environment_, target.member.address) >= unreachable_delay) {
      continue;
    }
    if (target.chunk_index) {
      assigned_mask |= 1U << *target.chunk_index;
    } else {
      ++(target.zone ? free_counts_by_zone[*target.zone] : free_target_count);
    }
  }
  for (size_t zone = 0; zone < kMaxSlotCount; ++zone) {
    if (free_counts_by_zone[zone] == 0) continue;
    // The zone's chunks that no usable member has can go to its spares.
    const int room = upload_.zone_chunk_limit - std::popcount(GetZoneChunks(zone) & assigned_mask);
    free_target_count += std::clamp(room, 0, free_counts_by_zone[zone]);
  }
  return std::popcount(assigned_mask) + free_target_count;
}

}  // namespace stripecache
