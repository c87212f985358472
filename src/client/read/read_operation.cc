#include "client/read/read_operation.h"

#include <algorithm>
#include <utility>

#include "protocol/record_copies.h"

namespace stripecache {
namespace {

// How long locate_chunks waits for a silent node.
constexpr Duration kLocateTimeout = 500ms;
// Reader ids wrap after 19 hours.
constexpr Duration kReaderIdUnit = 16us;
// A larger prefix goes straight to its destination, since its copy would cost more than the faults.
constexpr uint64_t kMaxScratchPrefixBytes = 4 * kMiB;

// Two extra chunks hide two slow holders, which is worth their bytes where the round trip
// dominates: each takes at most a twentieth of it on a 10 Gbit/s link, and a twentieth of the
// window. See journal/straggler-policy.md.
ChunkSelection ChooseExtraChunks(const LinkWindow& window) {
  constexpr double kBytesPerSecond = 1.25e9;
  const double size_bytes = std::min(ToSeconds(window.GetRoundTripTime()) * kBytesPerSecond,
                                     static_cast<double>(window.GetSize())) /
                            20;
  return {0, 2, static_cast<uint32_t>(std::clamp<double>(size_bytes, 32 * kKiB, 128 * kKiB))};
}

}  // namespace

uint64_t CountRangeBytes(std::span<const ValueRange> ranges, uint64_t value_bytes) {
  uint64_t size_bytes = 0;
  for (const auto& [offset, destination] : ranges)
    size_bytes += std::min(destination.size(), value_bytes - std::min(offset, value_bytes));
  return size_bytes;
}

Status ValidateBufferSize(ByteSpan buffer, uint64_t value_bytes) {
  if (buffer.size() >= value_bytes) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "buffer of {} bytes is too short: the value requires {} bytes", buffer.size(),
                   value_bytes);
}

uint32_t CreateReaderId(const ClientContext& context) {
  uint64_t& last_id = context.state.last_reader_id;
  last_id = std::max<uint64_t>(
      last_id + 1, context.environment.GetWallTime().time_since_epoch() / kReaderIdUnit);
  return static_cast<uint32_t>(last_id);
}

uint64_t ReadOperation::GetTransferredBytes() const {
  return transfer_ ? transfer_->GetProgress() : 0;
}

void ReadOperation::StartRequests() {
  LinkScheduler& scheduler = state_.scheduler;
  start_time_ = environment_.GetTime();
  tracer_ = PhaseTracer(start_time_, GetContext().trace_recorder);
  arrival_position_ = scheduler.GetDeliveredBytes();
  group_ = GetGroupIndex(key_, parameters_.group_count);
  quorum_.emplace(
      *this, group_, key_,
      RecordQuorum::Callbacks{[this](const auto& answer) { return HandleAnswer(answer); },
                              [this] { AdvanceState(); }});
  const CacheHint hint =
      options_.get_cache_hint ? options_.get_cache_hint(parameters_.cluster_id) : CacheHint();
  ReadRequest request{.cached_stripe_id = hint.stripe_id};
  if (options_.select_ranges) request.access = ReadAccess::kRanges;
  if (options_.allocate_buffer) {
    request.access = ReadAccess::kWholeValue;
    if (options_.reader_id == 0) options_.reader_id = CreateReaderId(GetContext());
    request.reader_id = options_.reader_id;
    uint64_t max_prefix_bytes = options_.max_prefix_bytes;
    if (const std::optional<uint32_t> row_count = state_.tuning.max_parity_row_count) {
      // A whole prefix can be parity, or wait in scratch memory for its destination.
      const uint64_t row_bytes = kBlockBytes * std::max<int>(parameters_.parity_chunk_count, 1);
      max_prefix_bytes = std::min(max_prefix_bytes, *row_count * row_bytes);
    }
    // Earlier levels ignore cached_stripe_id.
    if (hint.omits_prefix ||
        (hint.stripe_id && state_.view.GetFeatureLevel() < FeatureLevel::kLevel4))
      max_prefix_bytes = 0;
    request.prefix_bytes = prefix_bytes_ = scheduler.GrantPrefix(prefix_grant_, max_prefix_bytes);
    // The prefix arrives only after an overwrite.
    if (hint.stripe_id) prefix_grant_.SetSize(0);
    // A node of the first release answers a selection with its whole chunk.
    if (request.prefix_bytes > 0) {
      request.selection = ChooseExtraChunks(scheduler.GetWindow());
    }
  }
  request.reports_outcome =
      request.access != ReadAccess::kNone && state_.view.GetFeatureLevel() >= FeatureLevel::kLevel4;
  quorum_->SendFirstRequests(std::move(request));
}

PayloadReceiver ReadOperation::HandleAnswer(const RecordQuorum::Answer& answer) {
  ReadReply& reply = answer.reply;
  if (!quorum_->GetRecord() && reply.record &&
      (!followed_record_ || reply.record->version > followed_record_->version)) {
    FollowRecord(*reply.record);
  }
  if (!transfer_) return {};
  const std::optional<int> index = FindChunkIndex(reply.held_chunks, transfer_->GetStripe());
  if (!index) return {};
  // The payload and the replica belong to the stripe of the peer's own record.
  const bool is_same_stripe = reply.record && reply.record->stripe == transfer_->GetStripe();
  transfer_->AddHolder(*index, answer.member);
  if (is_same_stripe) transfer_->AddReplicas(*index, answer.member, reply);
  if (!is_same_stripe || !reply.block_checksums) return {};
  return transfer_->AcceptPrefix(*index, answer.member, answer.call, answer.trace,
                                 answer.request_time, *std::move(reply.block_checksums),
                                 answer.payload_size);
}

void ReadOperation::FollowRecord(const Record& record) {
  const bool is_same_record = followed_record_ && AreCopiesEqual(*followed_record_, record);
  followed_record_ = record;
  if (is_same_record) return;
  if (transfer_) environment_.CountEvent("get.version_switch");
  StartTransfer();
}

void ReadOperation::StartTransfer() {
  const Record& record = *followed_record_;
  loss_detector_.reset();
  transfer_.reset();
  destination_status_ = {};
  if (!record.IsValue() || (!options_.allocate_buffer && !options_.select_ranges)) return;
  if (options_.skips_transfer && options_.skips_transfer(record)) return;
  if (options_.allocate_buffer) state_.scheduler.RecordValueSize(record.stripe.size_bytes);
  CreateTransfer();
  AssignDestinations();
}

void ReadOperation::CreateTransfer() {
  const Record& record = *followed_record_;
  transfer_.emplace(*this,
                    StripeTransfer::Options{.group = group_,
                                            .key = key_,
                                            .stripe = record.stripe,
                                            .tracer = tracer_,
                                            .arrival_position = arrival_position_,
                                            .reader_id = options_.reader_id,
                                            .is_whole_value = options_.allocate_buffer != nullptr,
                                            .scratch_allocator = options_.scratch_allocator,
                                            .on_range_final = options_.on_range_final,
                                            .on_expected_chunks_late =
                                                [this] {
                                                  quorum_->SuspectUnansweredMembers();
                                                  prefix_grant_.SetSize(0);
                                                },
                                            .on_change = [this] { AdvanceState(); }});
  for (const HeldChunk& chunk : quorum_->GetHeldChunks(record.stripe)) {
    transfer_->AddHolder(chunk.index, chunk.holder);
  }
}

void ReadOperation::RetryAllocation() {
  if (!transfer_ || transfer_->HasRanges()) return;
  AssignDestinations();
  AdvanceState();
}

void ReadOperation::AssignDestinations() {
  Result<std::vector<ValueRange>> ranges = GetDestinations(*followed_record_);
  if (options_.allocate_buffer && ranges.GetCode() == StatusCode::kNotReady) return;
  destination_status_ = ranges.GetStatus();
  if (!ranges.IsOk()) return transfer_.reset();
  transfer_->SetRanges(*std::move(ranges),
                       /*populates_pages=*/prefix_bytes_ <= kMaxScratchPrefixBytes);
}

Result<std::vector<ValueRange>> ReadOperation::GetDestinations(const Record& record) const {
  const uint64_t size_bytes = record.stripe.size_bytes;
  if (options_.select_ranges) {
    ASSIGN_OR_RETURN(std::vector<ValueRange> ranges, options_.select_ranges(record));
    for (auto& [offset, destination] : ranges) {
      offset = std::min(offset, size_bytes);
      destination = destination.first(std::min<uint64_t>(destination.size(), size_bytes - offset));
    }
    return ranges;
  }
  ASSIGN_OR_RETURN(const MutableByteSpan buffer, options_.allocate_buffer(record));
  RETURN_IF_ERROR(ValidateBufferSize(buffer, size_bytes));
  return std::vector<ValueRange>{{0, buffer.first(size_bytes)}};
}

bool ReadOperation::ContinueTransfer() {
  // A get that has had no answer at all must not occupy the window until its timeout.
  const uint64_t expected_bytes =
      transfer_ ? quorum_->GetExpectedPrefixBytes(transfer_->GetStripe()) : 0;
  prefix_grant_.SetSize(expected_bytes);
  if (!transfer_) {
    state_.scheduler.IssueGrants();
    return true;
  }
  transfer_->SetExpectedChunks(quorum_->GetUnansweredPositions(), start_time_);
  transfer_->ContinueTransfer();
  return transfer_->HasEnoughSources();
}

void ReadOperation::AdvanceState() {
  if (IsDone()) return;
  const std::optional<Record>& record = quorum_->GetRecord();
  if (!record && quorum_->SelectRecord()) FollowRecord(*record);
  bool lacks_chunks = !ContinueTransfer();
  // A newer version replaces the selected one only now, so that overwrites cannot starve a get.
  if (lacks_chunks && record && quorum_->SelectRecord()) {
    environment_.CountEvent("get.superseded");
    // Most range reads are short, so only one that starts again makes holders keep its chunks.
    if (options_.reader_id == 0) {
      options_.reader_id = CreateReaderId(GetContext());
      quorum_->SetReaderId(options_.reader_id);
    }
    FollowRecord(*record);
    lacks_chunks = !ContinueTransfer();
  }
  const bool is_locating =
      options_.locate_chunks && environment_.GetTime() - start_time_ < kLocateTimeout;
  // Otherwise one silent holder would cost a timeout and two more round trips.
  if (transfer_ && !transfer_->HasSpareSource(quorum_->GetPendingPositions()))
    quorum_->AskForSpareChunks(transfer_->GetStripe());
  quorum_->ContinueRead(lacks_chunks || is_locating);
  if (!lacks_chunks) loss_detector_.reset();
  const std::optional<Status> status = transfer_ ? transfer_->GetResult() : destination_status_;
  if (!quorum_->IsCertified() || (is_locating && quorum_->IsWaitingForPeers())) return;

  if (lacks_chunks && IsStripeLost()) {
    environment_.CountEvent("get.lost");
    return FinishRead(ReadOutcome{{record->version, RecordKind::kLost}});
  }
  if (!status) return;
  if (!status->IsOk()) return FinishRead(*status);
  quorum_->RecordReplyTime();
  ReadOutcome outcome{*record};
  if (!record->IsValue()) outcome.removal = quorum_->GetRemoval();
  if (options_.locate_chunks) outcome.chunks = quorum_->GetHeldChunks(record->stripe);
  FinishRead(std::move(outcome));
}

bool ReadOperation::IsStripeLost() {
  const Stripe& stripe = transfer_->GetStripe();
  const std::optional<ChunkSurvey> survey = quorum_->GetSurvey(stripe);
  if (!survey) {
    loss_detector_.reset();
    return false;
  }
  if (!loss_detector_) {
    loss_detector_.emplace(*this, key_, stripe.data_chunk_count,
                           [this] { quorum_->RepeatSurvey(); });
  }
  return loss_detector_->EvaluateSurvey(*survey);
}

void ReadOperation::FinishRead(Result<ReadOutcome> outcome) {
  if (outcome.IsOk()) {
    outcome->trace = tracer_.FinishTrace(environment_.GetTime());
    state_.health.PublishSilentNodes(environment_, start_time_);
    if (!outcome->record.IsValue() || !options_.is_continued || !options_.is_continued())
      quorum_->ReportOutcome(outcome->removal.kind);
  }
  ReleaseTransfer();
  Finish(std::move(outcome));
}

void ReadOperation::ReleaseTransfer() {
  prefix_grant_.SetSize(0);
  transfer_.reset();
  state_.scheduler.IssueGrants();
}

}  // namespace stripecache
