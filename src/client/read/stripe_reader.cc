#include "client/read/stripe_reader.h"

#include <algorithm>
#include <utility>

#include "coding/stripe_codec.h"

namespace stripecache {
namespace {

bool HasBit(uint32_t mask, size_t index) { return ((mask >> index) & 1) != 0; }

// Calls a copy, because the callback may destroy the object that stores it.
void InvokeCopy(const std::function<void()>& callback) { std::function<void()>{callback}(); }

}  // namespace

StripeReader::StripeReader(OperationBase& owner, GroupIndex group, const std::string& key,
                           const Stripe& stripe, MutableByteSpan value,
                           std::function<void()> on_change)
    : owner_(owner),
      environment_(owner.GetContext().environment),
      state_(owner.GetContext().state),
      group_(group),
      key_(key),
      stripe_(stripe),
      chunk_size_(stripe.GetChunkSize()),
      value_(value),
      on_change_(std::move(on_change)),
      chunks_(stripe.GetChunkCount()) {}

void StripeReader::AddHolder(int index, const Member& holder,
                             const std::optional<Address>& replica) {
  if (IsCorruptHolder(holder)) return;
  Chunk& chunk = chunks_[index];
  const auto add_source = [&chunk](const Source& source) {
    auto& sources = chunk.untried_sources;
    if ((!chunk.IsTransferring() || chunk.source != source) &&
        std::find(sources.begin(), sources.end(), source) == sources.end()) {
      sources.push_back(source);
    }
  };
  // The last source is tried first.
  add_source({holder});
  if (replica && (!state_.health.IsSuspected(environment_, *replica) ||
                  state_.health.ClaimProbe(*replica, environment_.GetTime()))) {
    add_source({holder, replica});
  }
}

bool StripeReader::IsCorruptHolder(const Member& holder) const {
  return std::count(corrupt_senders_.begin(), corrupt_senders_.end(), holder) > 1;
}

PayloadReceiver StripeReader::AcceptChunk(int index, const Member& holder, Handle& call,
                                          TimePoint request_time,
                                          std::vector<uint64_t> block_checksums,
                                          uint64_t payload_size) {
  Chunk& chunk = chunks_[index];
  if (chunk.state != State::kIdle || chunk.GetEndOffset() > 0 || chunk_size_ == 0) return {};
  StartTransfer(chunk, {holder}, request_time);
  chunk.call = std::move(call);
  PayloadReceiver receiver = ReceiveChunk(index, std::move(block_checksums), payload_size);
  CancelRedundantHedges();
  return receiver;
}

uint32_t StripeReader::GetStateMask(State state) const {
  uint32_t mask = 0;
  for (size_t index = 0; index < chunks_.size(); ++index) {
    if (chunks_[index].state == state) mask |= 1U << index;
  }
  return mask;
}

uint64_t StripeReader::FindUncoveredOffset(uint32_t assumed_mask) const {
  uint64_t offset = 0;
  while (offset < chunk_size_) {
    int chunk_count = 0;
    uint64_t next_offset = chunk_size_;
    for (size_t index = 0; index < chunks_.size(); ++index) {
      const uint64_t end =
          HasBit(assumed_mask, index) ? chunk_size_ : chunks_[index].GetEndOffset();
      if (chunks_[index].begin_offset <= offset && offset < end) {
        ++chunk_count;
        next_offset = std::min(next_offset, end);
      }
    }
    if (chunk_count < stripe_.data_chunk_count) break;
    offset = next_offset;
  }
  return offset;
}

bool StripeReader::IsComplete() const { return FindUncoveredOffset(0) == chunk_size_; }

uint64_t StripeReader::GetVerifiedBytes() const {
  uint64_t size_bytes = 0;
  for (const Chunk& chunk : chunks_) size_bytes += chunk.GetEndOffset() - chunk.begin_offset;
  return size_bytes;
}

bool StripeReader::RequestMissingChunks(uint32_t expected_mask, uint32_t late_mask) {
  expected_mask &= GetStateMask(State::kIdle);
  while (true) {
    const uint32_t arriving_mask = GetStateMask(State::kActive) | expected_mask;
    const uint64_t offset = FindUncoveredOffset(arriving_mask);
    if (offset == chunk_size_) return true;
    const std::optional<int> index = ChooseChunk(offset, expected_mask);
    if (!index) return false;
    // Replacing a chunk that cannot arrive adds no bytes, so it must not delay later hedges.
    const uint32_t possible_mask = arriving_mask | late_mask | GetStateMask(State::kStalled);
    if (FindUncoveredOffset(possible_mask) > offset)
      state_.hedge_policy.RecordHedge(chunk_size_ - offset);
    RequestChunk(*index, offset);
  }
}

// Prefers a chunk that needs no cancellation, and then a data chunk, which needs no decoding.
std::optional<int> StripeReader::ChooseChunk(uint64_t offset, uint32_t expected_mask) const {
  std::optional<int> choice;
  for (int index = 0; index < stripe_.GetChunkCount(); ++index) {
    const Chunk& chunk = chunks_[index];
    const bool is_arriving = chunk.state == State::kActive || HasBit(expected_mask, index);
    if (chunk.begin_offset <= offset && (is_arriving || offset < chunk.GetEndOffset())) continue;
    if (chunk.untried_sources.empty()) continue;
    if (chunk.state == State::kIdle) return index;
    if (!choice) choice = index;
  }
  return choice;
}

void StripeReader::RequestChunk(int index, uint64_t offset) {
  Chunk& chunk = chunks_[index];
  chunk.call = {};
  // A chunk has one verified range. That of a data chunk starts at 0.
  if (index >= stripe_.data_chunk_count &&
      (offset < chunk.begin_offset || chunk.GetEndOffset() == chunk.begin_offset)) {
    chunk.begin_offset = offset;
    chunk.sink = nullptr;
  }
  const Source source = chunk.untried_sources.back();
  StartTransfer(chunk, source, environment_.GetTime());
  if (chunk.begin_offset > 0) environment_.CountEvent("get.ranged_hedge");

  const auto handle_reply = [this, index](auto response) {
    if (response.status.IsOk()) {
      return ReceiveChunk(index, std::move(response.reply.block_checksums), response.payload_size);
    }
    EndTransfer(index, std::move(response.status));
    InvokeCopy(on_change_);
    return PayloadReceiver();
  };
  if (source.replica && chunk.request_offset == 0) {
    environment_.CountEvent("get.replica_read");
    chunk.call =
        StartCall(environment_, *source.replica,
                  ReadReplicaRequest{group_, key_, GetChunkId(index), source.holder.incarnation},
                  handle_reply);
    return;
  }
  environment_.CountEvent("get.hedge");
  hedge_mask_ |= 1U << index;
  chunk.source.replica.reset();
  chunk.call = StartCall(environment_, source.holder.address,
                         ReadChunkRequest{group_, key_, GetChunkId(index), chunk.request_offset},
                         handle_reply);
}

void StripeReader::StartTransfer(Chunk& chunk, const Source& source, TimePoint request_time) {
  auto& sources = chunk.untried_sources;
  sources.erase(std::remove(sources.begin(), sources.end(), source), sources.end());
  chunk.state = State::kActive;
  chunk.source = source;
  chunk.request_offset = chunk.GetEndOffset();
  chunk.request_time = chunk.progress_time = request_time;
  ScheduleStragglerCheck();
}

Status StripeReader::AllocateChunk(int index) {
  Chunk& chunk = chunks_[index];
  if (!chunk.buffer.empty()) return {};
  MutableSegments buffer = SliceSegments(MutableSegments{value_}, index * chunk_size_, chunk_size_);
  if (const uint64_t scratch_size = chunk_size_ - GetTotalSize(buffer); scratch_size > 0) {
    ASSIGN_OR_RETURN(chunk.scratch, state_.buffers.AllocateBuffer(scratch_size));
    buffer.push_back(chunk.scratch.bytes);
  }
  chunk.buffer = std::move(buffer);
  return {};
}

PayloadReceiver StripeReader::ReceiveChunk(int index, std::vector<uint64_t> block_checksums,
                                           uint64_t payload_size) {
  Chunk& chunk = chunks_[index];
  // A transfer without a sink makes no progress, so the straggler check replaces it.
  if (block_checksums.size() != GetBlockCount(chunk_size_) ||
      payload_size != chunk_size_ - chunk.request_offset) {
    corrupt_senders_.push_back(chunk.source.holder);
    return {};
  }
  if (const Status status = AllocateChunk(index); !status.IsOk()) {
    owner_.Abort(status);
    return {};
  }
  chunk.state = State::kActive;
  chunk.progress_time = environment_.GetTime();
  chunk.sink = std::make_shared<ChunkSink>(GetChunkId(index), chunk.buffer,
                                           std::move(block_checksums), chunk.request_offset);
  return {chunk.sink,
          [this, index](Status status) {
            EndTransfer(index, std::move(status));
            InvokeCopy(on_change_);
          },
          [this, &chunk] { chunk.progress_time = environment_.GetTime(); }};
}

void StripeReader::EndTransfer(int index, Status status) {
  Chunk& chunk = chunks_[index];
  chunk.call = {};
  chunk.progress_time = environment_.GetTime();
  chunk.state = chunk.GetEndOffset() == chunk_size_ ? State::kComplete : State::kIdle;
  if (chunk.state == State::kComplete) {
    // An earlier offset of this chunk may be needed later.
    if (chunk.begin_offset > 0) AddHolder(index, chunk.source.holder);
  } else if (status.IsOk()) {
    environment_.CountEvent("get.corrupt_chunk");
    if (!chunk.source.replica) corrupt_senders_.push_back(chunk.source.holder);
    SendNotice(environment_, chunk.source.GetAddress(),
               CorruptChunkNotice{group_, key_, GetChunkId(index)});
  } else {
    environment_.CountEvent("get.failed_transfer");
    ResponseBase failure{std::move(status)};
    owner_.RecordFailure(chunk.source.GetAddress(), failure);
  }
}

// A hedge has lost if the chunk that it replaces starts to arrive before half of the hedge has.
void StripeReader::CancelRedundantHedges() {
  for (size_t index = chunks_.size(); hedge_mask_ != 0 && index-- > stripe_.data_chunk_count;) {
    Chunk& chunk = chunks_[index];
    if (HasBit(hedge_mask_, index) && chunk.state == State::kActive &&
        chunk.GetEndOffset() < chunk_size_ / 2 &&
        FindUncoveredOffset(GetStateMask(State::kActive) & ~(1U << index)) == chunk_size_) {
      environment_.CountEvent("get.cancelled_hedge");
      chunk.call = {};
      chunk.state = State::kIdle;
      chunk.untried_sources.push_back(chunk.source);
    }
  }
}

void StripeReader::ScheduleStragglerCheck() {
  if (!straggler_timer_.IsRunning()) straggler_timer_.Start(state_.hedge_policy.GetHedgeDelay());
}

void StripeReader::DetectStragglers() {
  if (owner_.IsDone()) return;
  const TimePoint now = environment_.GetTime();
  const Duration hedge_delay = state_.hedge_policy.GetHedgeDelay();
  const auto get_fraction = [this](const Chunk& chunk) {
    return static_cast<double>(chunk.GetEndOffset() - chunk.request_offset) /
           static_cast<double>(chunk_size_ - chunk.request_offset);
  };

  absl::InlinedVector<Duration, kMaxChunkCount> durations;
  for (const Chunk& chunk : chunks_) {
    if (chunk.state != State::kIdle && chunk.GetEndOffset() > chunk.request_offset) {
      durations.push_back(std::chrono::duration_cast<Duration>(
          (chunk.progress_time - chunk.request_time) / get_fraction(chunk)));
    }
  }
  std::sort(durations.begin(), durations.end());
  // While no transfer has delivered a block, the cause is probably this client's own link.
  const Duration typical_time =
      durations.empty() ? 16 * hedge_delay : durations[(durations.size() - 1) / 2];

  for (int index = 0; index < stripe_.GetChunkCount(); ++index) {
    Chunk& chunk = chunks_[index];
    if (!chunk.IsTransferring()) continue;
    const TransferProgress progress{now - chunk.request_time, now - chunk.progress_time,
                                    get_fraction(chunk)};
    if (progress.idle_time >= state_.timeout / 3) {
      EndTransfer(index, {StatusCode::kUnavailable, "the chunk transfer stopped"});
      continue;
    }
    if (chunk.state == State::kActive &&
        state_.hedge_policy.IsStraggler(progress, typical_time, hedge_delay)) {
      environment_.CountEvent("get.stalled_transfer");
      chunk.state = State::kStalled;
      state_.health.SuspectNode(chunk.source.GetAddress(), now);
    }
    ScheduleStragglerCheck();
  }
  InvokeCopy(on_change_);
}

Status StripeReader::FinishValue() {
  straggler_timer_.Stop();
  for (Chunk& chunk : chunks_) chunk.call = {};
  std::vector<PartialChunk> parts(chunks_.size());
  bool is_degraded = false;
  for (int index = 0; index < stripe_.GetChunkCount(); ++index) {
    const Chunk& chunk = chunks_[index];
    if (index < stripe_.data_chunk_count && chunk.GetEndOffset() < chunk_size_) {
      is_degraded = true;
      RETURN_IF_ERROR(AllocateChunk(index));
    }
    parts[index] = {chunk.buffer, chunk.begin_offset, chunk.GetEndOffset()};
    if (chunk.sink) parts[index].block_checksums = chunk.sink->GetBlockChecksums();
  }
  if (is_degraded) environment_.CountEvent("get.decode");
  const uint64_t checksum = DecodeStripe(stripe_.id, stripe_.data_chunk_count, std::move(parts),
                                         std::bind_front(&Environment::RunParallel, &environment_));
  if (checksum != stripe_.checksum) {
    return MakeError(StatusCode::kCorrupt, "the value has checksum {:016x}, but its record {:016x}",
                     checksum, stripe_.checksum);
  }
  return {};
}

}  // namespace stripecache
