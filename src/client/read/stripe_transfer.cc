#include "client/read/stripe_transfer.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace stripecache {
namespace {

// How long a range read looks for a chunk beyond k before it reads the whole stripe instead.
constexpr Duration kCheckChunkTimeout = 100ms;
// Well below the time after which a ReaderTable removes a silent reader.
constexpr Duration kRegistrationInterval = 2s;
// Each row window takes a round trip, so a read fails rather than use a smaller one.
constexpr uint32_t kMinWindowRowCount = 2;
// The capacity of a longer run's buffer would be rounded up to huge pages.
constexpr uint32_t kMaxWindowRunRowCount = kHugePageBytes / kBlockBytes / 2;

}  // namespace

StripeTransfer::StripeTransfer(OperationBase& owner, Options options)
    : ScheduledTransfer(options.arrival_position,
                        owner.GetContext().GetBatchBytes(options.stripe.size_bytes)),
      owner_(owner),
      context_(owner.GetContext()),
      environment_(context_.environment),
      scheduler_(context_.state.scheduler),
      options_(std::move(options)),
      chunk_size_(options_.stripe.GetChunkSize()),
      sources_(context_),
      plan_(options_.stripe),
      assembler_(context_, options_.stripe, plan_, options_.scratch_allocator,
                 options_.on_range_final,
                 std::bind_front(&StripeTransfer::HandleAssemblerEvent, this)) {
  if (options_.is_whole_value) plan_.RequireWholeStripe();
}

StripeTransfer::~StripeTransfer() {
  scheduler_.RemoveTransfer(*this);
  requests_.clear();
  scheduler_.IssueGrants();
}

void StripeTransfer::SetRanges(std::vector<ValueRange> ranges, bool populates_pages) {
  for (const auto& [offset, destination] : ranges) {
    if (plan_.IsWholeStripe()) break;
    destination.size() == options_.stripe.size_bytes
        ? plan_.RequireWholeStripe()
        : plan_.RequireRange(offset, destination.size());
  }
  assembler_.SetRanges(std::move(ranges), populates_pages);
  DecodeRows(0, GetBlockCount(chunk_size_));
}

void StripeTransfer::SetExpectedChunks(ChunkMask chunks, TimePoint request_time) {
  const ChunkMask all_chunks = (1U << options_.stripe.GetChunkCount()) - 1;
  expected_chunks_ = chunks & all_chunks;
  expectation_time_ = request_time;
}

ChunkId StripeTransfer::GetChunkId(int chunk_index) const {
  return {options_.stripe.id, static_cast<uint8_t>(chunk_index)};
}

// Decoding a range takes k+1 times its bytes, so a range read first tries even a slow holder.
ChunkAvailability StripeTransfer::GetAvailability() const {
  ChunkAvailability availability = sources_.GetAvailability(plan_.IsWholeStripe());
  availability.preferred |= expected_chunks_ & ~availability.requestable;
  return availability;
}

bool StripeTransfer::HasEnoughSources() const {
  // GetAvailability looks up the health of every holder, which the usual case does not need.
  return result_ ||
         std::popcount(sources_.GetRequestableChunks() | expected_chunks_) >=
             plan_.GetDecodeBlockCount() ||
         plan_.CanComplete(GetAvailability());
}

bool StripeTransfer::HasSpareSource(ChunkMask timely_chunks) const {
  return result_ || !plan_.IsWholeStripe() || plan_.IsComplete() ||
         std::popcount(sources_.GetRequestableChunks() | (expected_chunks_ & timely_chunks)) >
             options_.stripe.data_chunk_count;
}

uint64_t StripeTransfer::GetProgress() const {
  const uint64_t position = scheduler_.GetDeliveredBytes();
  const uint64_t new_bytes = position - std::exchange(sampled_position_, position);
  if (LinkScheduler::IsQueued(*this) && HasEnoughSources()) awaited_bytes_ += new_bytes;
  return received_bytes_ + awaited_bytes_ + writable_row_count_;
}

uint64_t StripeTransfer::GetUnrequestedBytes() const {
  return plan_.GetUnrequestedBlockCount() * std::min(kBlockBytes, chunk_size_);
}

// A holder becomes requestable again with each answer for its record, even if it sends no block.
bool StripeTransfer::LacksCheckChunk() const {
  return !HasEnoughSources() ||
         (failing_chunks_ != 0 && !result_ && !plan_.IsComplete() &&
          std::popcount(sources_.GetRequestableChunks() & ~failing_chunks_) ==
              options_.stripe.data_chunk_count);
}

void StripeTransfer::ContinueTransfer() {
  if (!plan_.IsWholeStripe() && LacksCheckChunk()) {
    const TimePoint now = environment_.GetTime();
    if (!shortage_start_time_) shortage_start_time_ = now;
    // With exactly k chunks, only the object's checksum can verify decoded bytes.
    if (now - *shortage_start_time_ >= kCheckChunkTimeout &&
        std::popcount(GetAvailability().requestable) >= options_.stripe.data_chunk_count) {
      environment_.CountEvent("get.range_reads_whole_stripe");
      plan_.RequireWholeStripe();
      window_end_row_.reset();
      DecodeRows(0, GetBlockCount(chunk_size_));
    }
  } else {
    shortage_start_time_.reset();
  }
  if (!result_) RecordError(assembler_.StartDecoding());
  if (!result_ && HasRanges() && plan_.IsComplete() && !assembler_.HasPendingWork()) {
    result_ = plan_.IsWholeStripe() ? assembler_.VerifyObjectChecksum() : Status();
  }
  if (result_) {
    requests_.clear();
    stragglers_.CancelCheck();
    probes_.clear();
  } else if (!stragglers_.IsCheckScheduled() && (expected_chunks_ != 0 || !requests_.empty())) {
    stragglers_.ScheduleCheck(
        std::max<Duration>(expectation_time_ + GetSilenceMargin() - environment_.GetTime(), 0s));
  }
  for (Request& request : requests_) {
    if (IsOvertaken(request)) request.grant.SetSize(0);
  }
  if (!result_ && HasRanges() && plan_.GetUnrequestedBlockCount() > 0) {
    if (!options_.is_whole_value && options_.reader_id != 0) RegisterWithHolders();
    scheduler_.EnqueueTransfer(*this);
  } else {
    scheduler_.RemoveTransfer(*this);
  }
  TracePhase();
  scheduler_.IssueGrants();
}

void StripeTransfer::TracePhase() {
  const auto is_delivering = [](const Request& request) {
    return request.sink && !request.is_late;
  };
  ReadPhase phase = ReadPhase::kLink;
  if (result_) {
    phase = ReadPhase::kQuorum;
  } else if (std::ranges::any_of(requests_, is_delivering)) {
    phase = ReadPhase::kPayload;
  } else if (expected_chunks_ != 0 || !std::ranges::all_of(requests_, &Request::is_late) ||
             !HasEnoughSources()) {
    phase = ReadPhase::kReply;
  } else if (plan_.GetUnrequestedBlockCount() == 0 || assembler_.GetWritableRowCount() == 0) {
    phase = ReadPhase::kDecode;
  }
  options_.tracer.EnterPhase(phase, environment_.GetTime());
}

void StripeTransfer::RegisterWithHolders() {
  if (const TimePoint now = environment_.GetTime(); now >= next_registration_time_) {
    next_registration_time_ = now + kRegistrationInterval;
    unregistered_chunks_ = plan_.GetUnrequestedChunks();
  }
  while (const ChunkMask chunks = unregistered_chunks_ & sources_.GetRequestableChunks()) {
    const int chunk_index = std::countr_zero(chunks);
    unregistered_chunks_ &= ~(1U << chunk_index);
    SendNotice(environment_, sources_[sources_.ChooseSource(chunk_index, 0)].holder.address,
               ReadChunkRequest{.group = options_.group,
                                .key = options_.key,
                                .chunk = GetChunkId(chunk_index),
                                .size = 0,
                                .omits_checksums = true,
                                .reader_id = options_.reader_id});
  }
}

void StripeTransfer::ContinueAndNotify() {
  ContinueTransfer();
  // The callback is copied, because it may destroy the transfer.
  if (result_ || !HasEnoughSources()) std::function<void()>{options_.on_change}();
}

void StripeTransfer::RecordError(const Status& status) {
  if (!status.IsOk() && !result_) result_ = status;
}

std::optional<BlockRun> StripeTransfer::ChooseRun(const ChunkAvailability& availability,
                                                  uint32_t max_row_count) {
  const uint32_t end_row = assembler_.GetWritableRowCount();
  if (!window_end_row_) {
    const std::optional<BlockRun> run = plan_.ChooseRun(availability, max_row_count, end_row);
    const bool has_scratch_limit = options_.scratch_allocator.HasLimit();
    const std::optional<uint32_t> max_parity_row_count = context_.state.tuning.max_parity_row_count;
    if (!run || !(has_scratch_limit || max_parity_row_count) || assembler_.HasDestinations(*run))
      return run;
    if (max_parity_row_count && !has_scratch_limit) {
      const uint32_t parity_end_row = plan_.FindEndOfIncompleteRows(
          *max_parity_row_count -
          std::min<size_t>(*max_parity_row_count, assembler_.GetDecodingRowCount()));
      return plan_.ChooseRun(availability, std::min(max_row_count, kMaxWindowRunRowCount),
                             std::min(end_row, parity_end_row));
    }
    window_end_row_ = 0;
  }
  if (plan_.FindEndOfIncompleteRows(1) > *window_end_row_ && !assembler_.HasPendingWork())
    AdvanceRowWindow();
  return plan_.ChooseRun(availability, std::min(max_row_count, kMaxWindowRunRowCount),
                         std::min(end_row, *window_end_row_));
}

void StripeTransfer::AdvanceRowWindow() {
  // The margin is for the excess capacity of the buffers, and for the replies to late requests.
  const uint64_t row_bytes =
      options_.stripe.GetChunkCount() * std::min(kBlockBytes, chunk_size_) * 3 / 2;
  const uint64_t free_bytes = options_.scratch_allocator.GetFreeBytes();
  const uint64_t required_bytes =
      row_bytes * std::min(kMinWindowRowCount, plan_.GetIncompleteRowCount());
  if (free_bytes >= required_bytes) {
    window_end_row_ = plan_.FindEndOfIncompleteRows(free_bytes / row_bytes);
    return;
  }
  RecordError(MakeError(StatusCode::kOverloaded,
                        "decoding needs {} bytes of scratch memory, but its limit leaves {}",
                        required_bytes, free_bytes));
  stragglers_.ScheduleCheck(0s);  // Notifies the owner from outside the scheduler.
}

bool StripeTransfer::SendNextRequest(uint64_t max_bytes) {
  ChunkAvailability availability = GetAvailability();
  for (const Request& request : requests_) {
    if (!request.is_late && IsOvertaken(request))
      availability.postponed |= 1U << request.run.chunk_index;
  }
  std::optional<BlockRun> run = ChooseLeastBusyHolder(availability, max_bytes / kBlockBytes);
  if (!run) run = ChooseRun(availability, max_bytes / kBlockBytes);
  if (!run) return false;
  const size_t source_index = sources_.ChooseSource(run->chunk_index, run->first_row);
  run->end_row = std::min(run->end_row, sources_[source_index].GetEndRow(run->first_row));
  // Another source of the chunk may have a late request for the same memory.
  CancelRequests(1U << run->chunk_index, run->first_row, run->end_row);
  const auto request = AddRequest(source_index, *run, environment_.GetTime());

  const ChunkSource& source = sources_[source_index];
  const ChunkId chunk = GetChunkId(run->chunk_index);
  const uint64_t offset = run->first_row * kBlockBytes;
  const uint64_t block_bytes = request->size_bytes;
  OmittedBytes& omitted = request->omitted;
  if (!plan_.IsWholeStripe() && !source.replica) {
    omitted.head_bytes = assembler_.GetUnneededBytes(run->chunk_index, run->first_row).first;
    omitted.tail_bytes = assembler_.GetUnneededBytes(run->chunk_index, run->end_row - 1).second;
    request->size_bytes -= omitted.GetTotalBytes();
  }
  const auto handle_reply = [this, request](auto response) {
    return HandleReply(request, response, std::move(response.reply));
  };
  environment_.CountEvent(source.replica ? "get.replica_read" : "get.block_request");
  request->trace = TracedRequest(
      context_, source.replica ? RequestTrace::Kind::kReplica : RequestTrace::Kind::kChunk,
      source.holder, source.replica);
  request->trace.SetRange(run->chunk_index, offset + omitted.head_bytes, request->size_bytes);
  if (source.replica) {
    request->call = StartCall(
        environment_, *source.replica,
        ReadReplicaRequest{options_.group, options_.key, chunk, source.holder.incarnation, offset,
                           request->size_bytes, source.segment_row_count, source.slice_count},
        handle_reply);
  } else {
    request->call = StartCall(environment_, source.holder.address,
                              ReadChunkRequest{.group = options_.group,
                                               .key = options_.key,
                                               .chunk = chunk,
                                               .offset = offset,
                                               .size = block_bytes,
                                               .omits_checksums = !source.block_checksums.empty(),
                                               .reader_id = options_.reader_id,
                                               .unneeded_head_bytes = omitted.head_bytes,
                                               .unneeded_tail_bytes = omitted.tail_bytes},
                              handle_reply);
  }
  if (!stragglers_.IsCheckScheduled()) stragglers_.ScheduleCheck(GetSilenceMargin());
  TracePhase();
  return true;
}

StripeTransfer::RequestIterator StripeTransfer::AddRequest(size_t source_index, const BlockRun& run,
                                                           TimePoint request_time) {
  const auto request = requests_.emplace(requests_.end(), context_, source_index, request_time);
  request->run = run;
  request->first_row = run.first_row;
  request->size_bytes =
      std::min(run.end_row * kBlockBytes, chunk_size_) - run.first_row * kBlockBytes;
  request->grant.SetSize(request->size_bytes);
  plan_.SetRequested(run, true);
  return request;
}

PayloadReceiver StripeTransfer::AcceptPrefix(int chunk_index, const Member& holder, Handle& call,
                                             TracedRequest& trace, TimePoint request_time,
                                             std::vector<uint64_t> block_checksums,
                                             uint64_t payload_size) {
  const bool is_valid = block_checksums.size() == GetBlockCount(chunk_size_) && payload_size > 0 &&
                        (payload_size == chunk_size_ ||
                         (payload_size < chunk_size_ && payload_size % kBlockBytes == 0));
  if (result_ || !is_valid) return {};
  const BlockRun run{chunk_index, 0, static_cast<uint32_t>(GetBlockCount(payload_size))};
  const size_t source_index = sources_.AddHolder(chunk_index, holder);
  if (!plan_.IsUnrequested(run) || sources_[source_index].has_failed) return {};
  CancelRequests(1U << chunk_index, 0, run.end_row);
  sources_[source_index].block_checksums = std::move(block_checksums);
  const auto request = AddRequest(source_index, run, request_time);
  request->call = std::move(call);
  request->trace = std::move(trace);
  request->trace.SetRange(chunk_index, 0, payload_size);
  return ReceivePayload(request);
}

PayloadReceiver StripeTransfer::HandleReply(RequestIterator request, ResponseBase& response,
                                            ReadChunkReply reply) {
  ChunkSource& source = sources_[request->source_index];
  if (response.status.IsOk()) {
    request->trace.RecordReply(response.handshake_time);
    scheduler_.RecordReply(request->request_time, environment_.GetTime());
    if (reply.block_checksums.size() == GetBlockCount(chunk_size_)) {
      source.block_checksums = std::move(reply.block_checksums);
    }
    if (OmittedBytes& omitted = request->omitted; reply.omitted) {
      omitted.head_checksum = reply.omitted->head_checksum;
      omitted.tail_difference = reply.omitted->tail_difference;
    } else {
      // A node of release 0.3.1 sends whole blocks.
      request->size_bytes += omitted.GetTotalBytes();
      omitted = {};
    }
    // A replica of the first release ignores the range, and so fails here.
    if (source.block_checksums.empty() || response.payload_size != request->size_bytes) {
      response.status = MakeError(
          StatusCode::kCorrupt, "the reply to a request for {} bytes has {} bytes and {} checksums",
          request->size_bytes, response.payload_size, source.block_checksums.size());
    }
  }
  if (!response.status.IsOk()) {
    FailRequest(request, std::move(response.status));
  } else if (PayloadReceiver receiver = ReceivePayload(request); receiver.sink) {
    return receiver;
  }
  ContinueAndNotify();
  return {};
}

PayloadReceiver StripeTransfer::ReceivePayload(RequestIterator request) {
  const BlockRun& run = request->run;
  Result<StripeAssembler::RunBuffer> buffer = assembler_.AllocateRun(run);
  RecordError(buffer.GetStatus());
  if (!buffer.IsOk()) return {};
  const auto checksums = sources_[request->source_index].block_checksums.begin();
  request->progress_time = environment_.GetTime();
  if (request->omitted.GetTotalBytes() > 0)
    buffer->bytes = SliceSegments(buffer->bytes, request->omitted.head_bytes, request->size_bytes);
  request->sink = std::make_shared<ChunkSink>(
      GetChunkId(run.chunk_index), std::move(buffer->bytes),
      std::vector(checksums + run.first_row, checksums + run.end_row), run.first_row * kBlockBytes,
      std::move(buffer->scratch_owner), request->omitted);
  return {request->sink,
          [this, request](Status status) { HandleProgress(request, std::move(status)); },
          [this, request] { HandleProgress(request, std::nullopt); }, context_.buffer_guard};
}

void StripeTransfer::HandleProgress(RequestIterator request, std::optional<Status> final_status) {
  const ChunkSink& sink = *request->sink;
  const uint64_t new_bytes = sink.GetReceivedBytes() - request->received_bytes;
  request->received_bytes += new_bytes;
  received_bytes_ += new_bytes;
  request->trace.RecordBytes(new_bytes);
  request->progress_time = environment_.GetTime();
  request->grant.SetSize(request->is_late ? 0 : request->size_bytes - request->received_bytes,
                         new_bytes);

  const int chunk_index = request->run.chunk_index;
  const auto end_row = static_cast<uint32_t>(GetBlockCount(sink.GetVerifiedOffset()));
  const uint32_t first_row = std::exchange(request->run.first_row, end_row);
  if (first_row < end_row) failing_chunks_ &= ~(1U << chunk_index);
  for (uint32_t row = first_row; row < end_row; ++row) {
    // The row's scratch memory may be gone.
    if (plan_.IsRowComplete(row)) {
      plan_.SetRequested({chunk_index, row, row + 1}, false);
      continue;
    }
    if ((row == request->first_row && request->omitted.head_bytes > 0) ||
        (row + 1 == request->run.end_row && request->omitted.tail_bytes > 0)) {
      assembler_.AcceptPartialBlock(chunk_index, row, sink.GetBlockChecksum(row));
      plan_.MarkDelivered(row, 1U << chunk_index);
      continue;
    }
    assembler_.AcceptBlock(chunk_index, row, sink.GetBlockChecksum(row));
    plan_.MarkPresent(row, 1U << chunk_index);
    // A range read keeps its blocks, since it may yet have to decode the whole stripe.
    if (plan_.IsWholeStripe() && plan_.IsRowComplete(row)) assembler_.ReleaseRow(row);
  }

  if (sink.IsCorrupt()) {
    environment_.CountEvent("get.corrupt_chunk");
    ChunkSource& source = sources_[request->source_index];
    ++source.corrupt_reply_count;
    SendNotice(environment_, source.GetAddress(),
               CorruptChunkNotice{options_.group, options_.key, GetChunkId(chunk_index)});
    FailRequest(request,
                MakeError(StatusCode::kCorrupt, "block {} of chunk {} has a wrong checksum",
                          end_row, chunk_index));
  } else if (final_status && !final_status->IsOk()) {
    FailRequest(request, *std::move(final_status));
  } else if (final_status) {
    if (!request->is_late) RecordCompletion(*request);
    request->trace.RecordEnd(*final_status);
    RemoveRequest(request);
  }
  DecodeRows(first_row, end_row);
  ContinueAndNotify();
}

void StripeTransfer::FailRequest(RequestIterator request, Status status) {
  environment_.CountEvent("get.failed_transfer");
  if (!request->is_late) options_.tracer.CountReplacedRequest();
  ChunkSource& source = sources_[request->source_index];
  source.has_failed = true;
  if (!source.replica) failing_chunks_ |= 1U << source.chunk_index;
  request->trace.RecordEnd(status);
  ResponseBase failure{std::move(status)};
  owner_.RecordFailure(source.GetAddress(), failure);
  RemoveRequest(request);
}

void StripeTransfer::RemoveRequest(RequestIterator request) {
  if (request->is_late) {
    --sources_[request->source_index].late_request_count;
  } else {
    plan_.SetRequested(request->run, false);
  }
  requests_.erase(request);
}

void StripeTransfer::CancelRequests(ChunkMask chunks, uint32_t first_row, uint32_t end_row) {
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto request = next++;
    const BlockRun& run = request->run;
    if ((chunks & (1U << run.chunk_index)) != 0 &&
        std::max(run.first_row, first_row) < std::min(run.end_row, end_row)) {
      RemoveRequest(request);
    }
  }
}

void StripeTransfer::HandleAssemblerEvent(const Status& status) {
  RecordError(status);
  const uint32_t end_row = assembler_.GetWritableRowCount();
  DecodeRows(std::exchange(writable_row_count_, end_row), end_row);
  ContinueAndNotify();
}

void StripeTransfer::DecodeRows(uint32_t first_row, uint32_t end_row) {
  for (uint32_t row = first_row; row < std::min(end_row, assembler_.GetWritableRowCount()); ++row) {
    if (!plan_.IsRowDecodable(row)) continue;
    if (!std::exchange(has_decoded_, true)) environment_.CountEvent("get.decode");
    environment_.CountEvent("get.decoded_row");
    CancelRequests(plan_.GetDataChunks(), row, row + 1);
    RecordError(assembler_.QueueDecoding(row, plan_.GetPresentChunks(row), !plan_.IsWholeStripe()));
    plan_.MarkPresent(row, plan_.GetDataChunks());
  }
}

}  // namespace stripecache
