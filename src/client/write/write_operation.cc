#include "client/write/write_operation.h"

#include <algorithm>
#include <bitset>
#include <utility>

#include "client/recompute_cost.h"
#include "placement/configuration.h"
#include "protocol/background_notice.h"
#include "protocol/cluster_clock.h"
#include "protocol/record_checksum.h"

namespace stripecache {
namespace {

constexpr int kMaxAttemptCount = 8;
constexpr Duration kMaxOverloadBackoff = 400ms;
// After this long, the writer may have missed the replacement of a holder and the end of repair.
constexpr Duration kMaxUnconfirmedTime = 1s;
constexpr Duration kMinLinkOutageTime = 200ms;  // The minimum retransmission timeout of TCP.

// Fails with kUnavailable if `configuration` names the holders of fewer than `min_count` indexes.
Status CheckHolders(const std::vector<StripeWriter::StoredChunk>& chunks,
                    const GroupConfiguration& configuration, int min_count) {
  std::bitset<kMaxChunkCount> indexes;
  for (const auto& [holder, index] : chunks) {
    if (FindSlot(configuration, holder.incarnation) != nullptr ||
        std::ranges::count(configuration.chunk_sources, holder) > 0) {
      indexes.set(index);
    }
  }
  if (std::cmp_greater_equal(indexes.count(), min_count)) return {};
  return MakeError(StatusCode::kUnavailable, "only {} chunks are on nodes that remain in the group",
                   indexes.count());
}

// A prefix delete learns of an uncommitted set from the holders in its quorum.
bool CanQuorumOmitHolders(const std::vector<StripeWriter::StoredChunk>& chunks,
                          const GroupConfiguration& configuration) {
  return HasQuorum(configuration, [&](IncarnationId member) {
    return std::ranges::none_of(
        chunks, [&](const auto& chunk) { return chunk.holder.incarnation == member; });
  });
}

// Returns a lower bound of how far the client's clock is ahead of the median member's. Readers of
// release 0.3.1 compare the creation time with losses, which that clock would hide.
Duration EstimateClockSkew(WallTime request_time, const std::vector<ReserveReply>& replies) {
  std::vector<Duration> skews;
  for (const ReserveReply& reply : replies) {
    if (reply.wall_time <= 0s) continue;
    const Duration skew = request_time.time_since_epoch() - reply.wall_time;
    if (skew > kClockTolerance) skews.push_back(skew);
  }
  std::ranges::sort(skews, std::greater());
  return skews.size() > replies.size() / 2 ? skews[replies.size() / 2] : 0s;
}

// Returns the earliest one, because a write that is dated too late hides a loss. 0 if there is
// none.
Duration FindClusterTime(const std::vector<ReserveReply>& replies) {
  Duration time{0};
  for (const ReserveReply& reply : replies) {
    if (reply.cluster_time > 0s && (time == 0s || reply.cluster_time < time))
      time = reply.cluster_time;
  }
  return time;
}

// The view alone can lack a reset for any time, so the stamp is unknown with nodes of release
// 0.3.1.
MapStamp MakeWriteStamp(const std::vector<ReserveReply>& replies, uint64_t view_generation_sum) {
  MapStamp stamp;
  for (const ReserveReply& reply : replies) stamp.RaiseTo(reply.map_stamp);
  if (stamp.IsKnown()) stamp.RaiseTo({.generation_sum = view_generation_sum});
  return stamp;
}

}  // namespace

Status ValidateWrite(const Write& write) {
  RETURN_IF_ERROR(ValidateKey(write.key));
  const SetOptions& options = write.options;
  if (options.time_to_live &&
      (*options.time_to_live <= 0s || *options.time_to_live > kMaxTimeToLive)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "ttl of {:g} s must be positive and at most 100 years",
                     ToSeconds(*options.time_to_live));
  }
  if (options.recompute_cost && *options.recompute_cost < 0s) {
    return MakeError(StatusCode::kInvalidArgument, "recompute_cost of {:g} s is negative",
                     ToSeconds(*options.recompute_cost));
  }
  if (options.content_type.size() > kMaxContentTypeBytes) {
    return MakeError(StatusCode::kInvalidArgument,
                     "content_type of {} bytes exceeds the limit of {}",
                     options.content_type.size(), kMaxContentTypeBytes);
  }
  return write.value ? ValidateValueSize(GetTotalSize(*write.value)) : Status();
}

Status MakeWriteError(const Status& cause, bool has_sent_commit) {
  const StatusCode code = cause.GetCode();
  if (code == StatusCode::kInterrupted) return cause;
  if (has_sent_commit) {
    return MakeError(StatusCode::kOutcomeUnknown, "the write may or may not take effect: {}",
                     cause.GetMessage());
  }
  if (code == StatusCode::kInvalidArgument || code == StatusCode::kUnauthenticated) return cause;
  return MakeError(StatusCode::kRefused, "the write was refused: {}", cause.GetMessage());
}

void SendSavedNotices(const ClientContext& context, const SavedNotice& notice, bool is_background) {
  for (const Member& member : GetVoters(*context.state.view.GetConfiguration(notice.group))) {
    is_background ? SendBackgroundNotice(context.environment, member.address, notice)
                  : SendNotice(context.environment, member.address, notice);
  }
}

uint64_t WriteOperation::GetTransferredBytes() const {
  // Waiting for this process's own workers is not a timeout.
  if (compressor_ && write_.codec != Compression::kNone)
    return environment_.GetTime().time_since_epoch().count();
  return (entry_ ? entry_->GetQueueProgress() : 0) +
         (writer_ && is_version_reserved_ ? writer_->GetProgress() : 0);
}

void WriteOperation::Abort(const Status& cause) {
  if (IsDone()) return;
  ticket_.reset();
  environment_.CountEvent(commit_ ? "set.outcome_unknown" : "set.refused");
  if (!commit_ && writer_) writer_->AbandonStripe();
  Finish(MakeWriteError(cause, /*has_sent_commit=*/commit_.has_value()));
}

CallSample WriteOperation::GetCallSample() const {
  if (!write_.value) return {};
  return {CallSample::Kind::kSet,
          uncompressed_bytes_ > 0 ? uncompressed_bytes_ : GetTotalSize(*write_.value)};
}

void WriteOperation::CompressValue() {
  const uint64_t value_bytes = GetTotalSize(*write_.value);
  Result<Buffer> output = AllocatePooledBuffer(ValueEncoder::GetMaxStoredSize(value_bytes));
  if (!output.IsOk()) return Abort(output.GetStatus());
  compressor_.emplace(GetContext(), *write_.value, write_.codec, *std::move(output),
                      [this, value_bytes](std::optional<Segments> stored) {
                        if (IsDone()) return;
                        if (stored) {
                          environment_.CountEvent("set.compressed");
                          write_.value = std::move(stored);
                          uncompressed_bytes_ = value_bytes;
                        }
                        write_.codec = Compression::kNone;
                        RecordProgress();
                        StartRequests();
                      });
}

void WriteOperation::AwaitAdmission() {
  ticket_.emplace(
      state_.write_admission, batch_index_, [this] { StartWithMap(); }, GetContext().deadline);
  if (ticket_->IsAdmitted()) StartWithMap();
}

void WriteOperation::StartRequests() {
  const uint64_t size_bytes = write_.value ? GetTotalSize(*write_.value) : 0;
  if (!entry_) entry_.emplace(state_.uploads, size_bytes, GetContext().GetBatchBytes(size_bytes));
  entry_->SetUnsentBytes(size_bytes);
  const bool needs_compression = write_.codec != Compression::kNone;
  entry_->ScheduleStep(needs_compression, [this, needs_compression] {
    if (IsDone()) return;
    needs_compression ? CompressValue() : ProposeVersion();
  });
}

void WriteOperation::ProposeVersion() {
  group_ = GetGroupIndex(write_.key, parameters_.group_count);
  const int64_t wall_microseconds = environment_.GetWallTime().time_since_epoch() / 1us;
  record_.version = {state_.view.GetConfiguration(group_)->generation,
                     static_cast<uint64_t>(std::max<int64_t>(wall_microseconds, 1)),
                     IsCreationId(write_.lease_id) ? write_.lease_id : environment_.GetRandom()};
  reserve_time_ = environment_.GetTime();
  was_link_idle_ = state_.uploads.GetLink().IsLinkIdle();
  is_version_reserved_ = false;
  ReserveVersion(/*is_second_round=*/false);
}

void WriteOperation::ReserveVersion(bool is_second_round) {
  SendReservation(
      {.key = write_.key,
       .version = record_.version,
       .lease_id = write_.lease_id,
       .stored_bytes = write_.value ? GetTotalSize(*write_.value) : 0,
       .reports_writer = write_.value && state_.upload_credit.ClaimReport(reserve_time_)},
      [this, is_second_round](const auto& replies) {
        HandleReservation(replies, is_second_round);
      });
  if (CanUploadDuringReservation()) UploadStripe(/*is_version_final=*/is_second_round);
}

// A creation does not draw its writer id, so only the reservation makes its version unique.
bool WriteOperation::CanUploadDuringReservation() const {
  return write_.value && !record_.version.IsCreation() && failed_attempt_count_ == 0 &&
         ChooseDataChunkCount() == GetPreferredDataChunkCount();
}

void WriteOperation::SendReservation(
    ReserveRequest request, std::function<void(const std::vector<ReserveReply>&)> on_accepted) {
  reservation_.emplace(
      *this, group_, std::move(request),
      [this, on_accepted = std::move(on_accepted)](const auto& replies) {
        if (replies.IsOk()) return on_accepted(*replies);
        if (replies.GetCode() == StatusCode::kFenced && writer_)
          return HandleFailedAttempt(replies.GetStatus());
        has_lost_lease_ = replies.GetCode() == StatusCode::kConflict;
        Abort(has_lost_lease_
                  ? Status(StatusCode::kConflict, "the lease expired, or the key was written")
                  : replies.GetStatus());
      },
      [this](const Response<ReserveRequest>& response) {
        if (response.status.GetCode() == StatusCode::kFenced && writer_) return Vote::kAbort;
        return response.status.IsOk() && write_.lease_id != 0 && !response.reply.is_lease_valid
                   ? Vote::kReject
                   : GetDefaultVote(response);
      });
}

void WriteOperation::HandleReservation(const std::vector<ReserveReply>& replies,
                                       bool is_second_round) {
  if (!is_second_round) {
    state_.hedge_policy.RecordReplyTime(reservation_->GetReplyTime());
    state_.uploads.RecordRoundTrip(reservation_->GetReplyTime(), was_link_idle_);
    const WallTime proposal_time{std::chrono::microseconds(record_.version.counter)};
    clock_skew_ = EstimateClockSkew(proposal_time, replies);
    Version highest_clock;
    uint64_t credit_bytes = UINT64_MAX;
    for (const ReserveReply& reply : replies) {
      highest_clock = std::max(highest_clock, reply.previous_clock);
      credit_bytes = std::min(credit_bytes, reply.chunk_credit_bytes);
    }
    // An upload that overtakes the reservation raises the clock to the proposed version itself.
    const bool has_conflict = record_.version < highest_clock ||
                              (record_.version == highest_clock && !writer_) ||
                              record_.version.generation != highest_clock.generation;
    state_.upload_credit.RecordReservation(environment_.GetTime(), credit_bytes, has_conflict);
    if (has_conflict) {
      environment_.CountEvent("set.second_reserve_round");
      AbandonUpload();  // Its chunks carry the proposed version.
      record_.version.generation = highest_clock.generation;
      record_.version.counter = highest_clock.counter + 1;
      return ReserveVersion(/*is_second_round=*/true);
    }
  }
  map_stamp_ = MakeWriteStamp(replies, state_.view.GetGenerationSum());
  const TimePoint now = environment_.GetTime();
  const WallTime wall_time = environment_.GetWallTime();
  const ClockReading reading{FindClusterTime(replies), now - reserve_time_};
  const Duration cluster_time = reading.time > 0s ? reading.EstimateTime(wall_time)
                                                  : wall_time.time_since_epoch() - clock_skew_;
  cluster_time_offset_ = cluster_time - now.time_since_epoch();
  state_.cluster_time_offset = cluster_time_offset_;
  state_.write_revision = map_stamp_.revision;
  state_.write_generation_sum = map_stamp_.generation_sum;
  RecordProgress();
  entry_->RecordProgress();
  if (write_.value && ShouldAwaitMembers()) {
    AbandonUpload();
    return RestartAfter(backoff_.GetNextDelay());
  }
  CheckCaller();
}

// A caller that gave up before the reservation may since have made a write with a lower version.
void WriteOperation::CheckCaller() {
  if (IsDone()) return;
  Status status = GetContext().CheckCancellation();
  if (status.IsOk() && write_.check_caller) status = write_.check_caller();
  if (!status.IsOk()) return Abort(status);
  is_version_reserved_ = true;
  member_wait_deadline_.reset();
  if (!write_.value) {
    record_.kind = RecordKind::kDeleted;
    return ConfirmCommit();
  }
  if (upload_status_) return HandleUpload(*std::exchange(upload_status_, std::nullopt));
  if (!writer_) UploadStripe(/*is_version_final=*/true);
  if (writer_) writer_->ConfirmVersion();
}

int WriteOperation::GetPreferredDataChunkCount() const {
  const ConfigurationPointer configuration = state_.view.GetConfiguration(group_);
  const MemberSet& members = configuration->current;
  return state_.tuning.data_chunk_count.value_or(stripecache::ChooseDataChunkCount(
      GetTotalSize(*write_.value), parameters_,
      ChooseMaxChunkCount(members, MakeSlotMask(members.slots.size()))));
}

SlotMask WriteOperation::GetUsableSlots() const {
  const ConfigurationPointer configuration = state_.view.GetConfiguration(group_);
  const std::vector<Slot>& slots = configuration->current.slots;
  const Duration unreachable_delay =
      failed_attempt_count_ > 0 ? 0s : GetUnreachableDelay(GetContext());
  SlotMask usable_slots;
  for (size_t index = 0; index < slots.size(); ++index) {
    const Member& member = slots[index].member;
    usable_slots[index] =
        std::ranges::count(refusing_members_, member) == 0 &&
        state_.health.GetSuspicionAge(environment_, member.address) < unreachable_delay;
  }
  return usable_slots;
}

// Returns k: the preferred one, or less if too few members are reachable. m is never lowered.
int WriteOperation::ChooseDataChunkCount() const {
  const size_t max_chunk_count =
      ChooseMaxChunkCount(state_.view.GetConfiguration(group_)->current, GetUsableSlots());
  const int limit = static_cast<int>(max_chunk_count) - parameters_.parity_chunk_count;
  return std::max(1, std::min(GetPreferredDataChunkCount(), limit));
}

// If a quorum was silent, the client's own link was probably down. Its connections recover one by
// one, so the other members get as long again before they cost the stripe its width.
bool WriteOperation::ShouldAwaitMembers() {
  const TimePoint now = environment_.GetTime();
  const Duration reservation_time = now - reserve_time_;
  if (!member_wait_deadline_ && reservation_time >= kMinLinkOutageTime)
    member_wait_deadline_ = now + std::min(reservation_time, timeout_ / 4);
  return now < member_wait_deadline_ && ChooseDataChunkCount() < GetPreferredDataChunkCount();
}

void WriteOperation::RestartAfter(Duration delay) {
  retry_timer_ = environment_.StartTimer(delay, [this] {
    if (!IsDone()) StartRequests();
  });
}

void WriteOperation::UploadStripe(bool is_version_final) {
  Stripe& stripe = record_.stripe;
  // The previous attempt had too few members even for the lowest k.
  const bool is_last_resort = stripe.data_chunk_count == 1 && !refusing_members_.empty();
  stripe = {{},
            GetTotalSize(*write_.value),
            static_cast<uint8_t>(ChooseDataChunkCount()),
            parameters_.parity_chunk_count};
  stripe.id = ComputeStripeId(
      write_.key, record_.version, stripe,
      {.content_type = write_.options.content_type, .uncompressed_bytes = uncompressed_bytes_});
  if (stripe.data_chunk_count < GetPreferredDataChunkCount())
    environment_.CountEvent("set.lowered_k");
  Result<Buffer> buffer = AllocatePooledBuffer(stripe.GetChunkSize() * stripe.parity_chunk_count);
  if (!buffer.IsOk()) return Abort(buffer.GetStatus());
  const bool claims_memory = !state_.upload_credit.CoversStripe(
      environment_.GetTime(), stripe, state_.uploads.GetLink().GetWindow().GetSize(),
      is_version_final);
  if (claims_memory) environment_.CountEvent("set.claimed_memory");
  const ZoneLayout zones = state_.view.GetConfiguration(group_)->current.zones;
  const bool keeps_zone_limit =
      zones.IsEnabled() &&
      std::cmp_less_equal(stripe.GetChunkCount(), CountMaxChunks(zones, GetUsableSlots()));
  if (zones.IsEnabled() && !keeps_zone_limit) environment_.CountEvent("set.exceeded_zone_limit");
  writer_.emplace(
      *this, *entry_,
      StripeWriter::Upload{group_, write_.key, record_.version, stripe, *write_.value,
                           *std::move(buffer), reserve_time_,
                           uncompressed_bytes_ > 0 ? nullptr : buffer_guard_, is_last_resort,
                           claims_memory, keeps_zone_limit ? zones.chunk_limit : kMaxChunkCount},
      [this](const Status& status) { HandleUpload(status); });
}

void WriteOperation::AbandonUpload() {
  if (writer_) writer_->AbandonStripe();
  writer_.reset();
  upload_status_.reset();
}

void WriteOperation::HandleUpload(const Status& status) {
  if (!is_version_reserved_) {
    upload_status_ = status;
    return;
  }
  if (!status.IsOk()) return HandleFailedAttempt(status);
  RecordProgress();
  record_.stripe.checksum = writer_->ComputeObjectChecksum();
  record_.kind = RecordKind::kValue;
  record_.time_to_live = write_.options.time_to_live;
  const Duration creation_time = environment_.GetWallTime().time_since_epoch() - clock_skew_;
  const Duration cluster_time = environment_.GetTime().time_since_epoch() + cluster_time_offset_;
  record_.extension = Serialize(
      RecordExtension{creation_time, EncodeRecomputeCost(write_.options.recompute_cost),
                      write_.options.content_type, uncompressed_bytes_, StripeIdKind::kChecksum,
                      map_stamp_, IgnoreSmallDifference(creation_time - cluster_time)});
  const bool is_delayed = environment_.GetTime() - reserve_time_ >= kMaxUnconfirmedTime;
  const bool is_narrow =
      CanQuorumOmitHolders(writer_->ListStoredChunks(), *state_.view.GetConfiguration(group_));
  write_.lease_id != 0 || is_delayed || is_narrow ? ConfirmReservation() : ConfirmCommit();
}

void WriteOperation::HandleFailedAttempt(const Status& status) {
  if (status.GetCode() == StatusCode::kInvalidArgument &&
      record_.stripe.data_chunk_count < GetPreferredDataChunkCount()) {
    // The value may fit once more members are reachable.
    return Abort(MakeError(StatusCode::kUnavailable,
                           "the reachable members allow only {} data chunks, and then {}",
                           record_.stripe.data_chunk_count, status.GetMessage()));
  }
  Duration delay = backoff_.GetNextDelay();
  switch (status.GetCode()) {
    case StatusCode::kFenced:
      environment_.CountEvent("set.fenced_upload");
      ++failed_attempt_count_;
      break;
    case StatusCode::kUnavailable:
      environment_.CountEvent("set.too_few_members");
      std::ranges::copy(writer_->ListRefusingMembers(), std::back_inserter(refusing_members_));
      ++failed_attempt_count_;
      break;
    case StatusCode::kOverloaded:
      environment_.CountEvent("set.overload_restart");
      // A wait in a queue that advances is progress, but the next attempt starts at its end.
      if (writer_->HasQueueAdvanced()) ++failed_attempt_count_;
      if (!overload_start_time_ || writer_->HasQueueAdvanced())
        overload_start_time_ = environment_.GetTime();
      if (environment_.GetTime() - *overload_start_time_ >= timeout_) return Abort(status);
      delay = Duration(environment_.GetRandom() % kMaxOverloadBackoff.count());
      break;
    default:
      return Abort(status);
  }
  if (failed_attempt_count_ == kMaxAttemptCount) return Abort(status);
  AbandonUpload();
  RestartAfter(delay);
}

// The round brings the present configuration. A later prefix delete finds the key listed, and an
// earlier one has ended the write's lease.
void WriteOperation::ConfirmReservation() {
  SendReservation({.key = write_.key,
                   .version = record_.version,
                   .lease_id = write_.lease_id,
                   .precedes_commit = true},
                  [this](const auto& replies) {
                    if (!std::ranges::all_of(replies, &ReserveReply::has_pending_commit))
                      return Abort(MakeUpgradeRequiredError("a node stores no pending commits"));
                    RecordProgress();
                    ConfirmCommit();
                  });
}

void WriteOperation::ConfirmCommit() {
  if (writer_) {
    stored_chunks_ = writer_->ListStoredChunks();
    const Status status = CheckHolders(stored_chunks_, *state_.view.GetConfiguration(group_),
                                       record_.stripe.GetChunkCount());
    if (!status.IsOk()) return HandleFailedAttempt(status);
  }
  writer_.reset();
  entry_.reset();
  ticket_.reset();
  if (!write_.confirm_commit) return CommitRecord();
  lifetime_token_ = std::make_shared<bool>();
  write_.confirm_commit([this, token = std::weak_ptr(lifetime_token_)](const Status& status) {
    if (token.expired() || IsDone()) return;
    RecordProgress();
    status.IsOk() ? CommitRecord() : Abort(status);
  });
}

// A fenced commit is retried: it succeeds if a checkpoint spreads the record from another member.
void WriteOperation::CommitRecord() {
  // The stripe can no longer change, but an unreadable one must not replace the previous value.
  const auto check_holders = [this](const GroupConfiguration& configuration) {
    return CheckHolders(stored_chunks_, configuration,
                        write_.value ? record_.stripe.data_chunk_count : 0);
  };
  if (const Status status = check_holders(*state_.view.GetConfiguration(group_)); !status.IsOk())
    return Abort(status);
  commit_.emplace(
      *this, group_, CommitRequest{{}, write_.key, record_},
      [this](const auto& replies) {
        if (!replies.IsOk()) return Abort(replies.GetStatus());
        // A new key needs no notices, which are a quarter of the messages of a set.
        // Members with a credit for the chunk can keep the previous one a little longer.
        if (std::ranges::any_of(*replies, &CommitReply::has_other_version)) {
          SendSavedNotices(GetContext(), {group_, write_.key, record_.version},
                           write_.value && state_.upload_credit.CoversChunk(record_.stripe));
        }
        Finish(record_.version);
      },
      [](const ResponseBase& response) {
        return response.status.GetCode() == StatusCode::kConflict ? Vote::kReject
                                                                  : GetDefaultVote(response);
      });
  commit_->SetConfigurationCheck(check_holders);
}

}  // namespace stripecache
