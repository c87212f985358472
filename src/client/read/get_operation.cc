#include "client/read/get_operation.h"

#include <mutex>

#include "client/recompute_cost.h"
#include "protocol/record_copies.h"

namespace stripecache {

// One run of the allocator, which may answer on any thread.
struct GetOperation::Allocation {
  Record record;
  std::mutex mutex;  // Guards the members below.
  Result<MutableByteSpan> buffer = Status(StatusCode::kNotReady, "no buffer yet");
  bool is_deferred = false;
};

ObjectInfo DescribeObject(const Record& record) {
  RecordExtension extension = ParseRecordExtension(record.extension);
  return {.size_bytes = GetValueSize(record),
          .version = FormatVersion(record.version),
          .data_chunk_count = record.stripe.data_chunk_count,
          .parity_chunk_count = record.stripe.parity_chunk_count,
          .content_type = std::move(extension.content_type),
          .creation_time = WallTime(extension.creation_time),
          .time_to_live = record.time_to_live,
          .recompute_cost = DecodeRecomputeCost(extension.recompute_cost),
          .stored_size_bytes = record.stripe.size_bytes};
}

GetOperation::GetOperation(ClientContext context, std::string key, ReadOptions options)
    : CompositeOperation(context), key_(std::move(key)), options_(std::move(options)) {
  if (context.trace_recorder != nullptr) context.trace_recorder->SetKey(key_);
}

GetOperation::GetOperation(ClientContext context, std::string key, PrivateBuffer buffer)
    : GetOperation(context, std::move(key), ReadOptions()) {
  allocator_ = std::move(buffer.allocator);
  result_options_.is_buffer_private = true;
  result_options_.accepts_mapping = [uses_allocator =
                                         std::move(buffer.uses_allocator)](const Record& record) {
    return !uses_allocator || !uses_allocator(DescribeObject(record));
  };
  options_.allocate_buffer = [this](const Record& record) -> Result<MutableByteSpan> {
    pooled_buffer_ = {};
    if (!result_options_.accepts_mapping(record)) return RequestBuffer(record);
    ASSIGN_OR_RETURN(pooled_buffer_, AllocatePooledBuffer(GetValueSize(record)));
    return pooled_buffer_.bytes;
  };
}

GetOperation::GetOperation(ClientContext context, std::string key, AsyncBufferAllocator allocator)
    : GetOperation(context, std::move(key), ReadOptions()) {
  allocator_ = std::move(allocator);
  options_.allocate_buffer = std::bind_front(&GetOperation::RequestBuffer, this);
}

void GetOperation::StartSteps() {
  ticket_.emplace(
      context_.state.read_admission, context_.batch_index, [this] { StartRead(); },
      context_.deadline);
  if (ticket_->IsAdmitted()) StartRead();
}

void GetOperation::StartRead() {
  // The allocator of a lone call answers before the prefix arrives. Other prefixes wait in scratch
  // memory, so many concurrent calls get little more than a small value needs.
  constexpr uint64_t kMaxCopiedPrefixBytes = 2 * kMiB;
  constexpr uint64_t kMaxScratchBytes = 4 * kMaxCopiedPrefixBytes;
  const uint64_t outstanding_bytes = context_.state.scheduler.GetOutstandingBytes();
  if (allocator_ && outstanding_bytes > 0) {
    options_.max_prefix_bytes =
        outstanding_bytes < kMaxScratchBytes ? kMaxCopiedPrefixBytes : kBlockBytes;
  }
  if (options_.allocate_buffer && options_.reader_id == 0)
    options_.reader_id = CreateReaderId(context_);
  read_.emplace(context_, key_, options_, result_options_);
  read_->Start([this](const Result<ReadOutcome>& outcome) { HandleOutcome(outcome); });
}

void GetOperation::HandleOutcome(const Result<ReadOutcome>& outcome) {
  // A cancelled read skips its writes to the buffer.
  if (Status status = context_.CheckCancellation(); !status.IsOk())
    return Finish(std::move(status));
  if (!outcome.IsOk()) return Finish(outcome.GetStatus());
  const Record& record = outcome->record;
  if (!record.IsValue()) {
    return Finish(Status(StatusCode::kMiss, std::string(GetRecordKindName(outcome->removal.kind))));
  }
  if (const std::optional<Buffer>& mapping = read_->GetMapping()) {
    // The host keeps one copy of a shared value.
    DiscardPooledPages(pooled_buffer_);
    pooled_buffer_ = *mapping;
  }
  Value value{DescribeObject(record), pooled_buffer_.bytes, pooled_buffer_.owner};
  value.info.trace = outcome->trace;
  sample_.size_bytes = CountReturnedBytes(record);
  sample_.is_host_cache_hit = read_->IsHostCacheHit();
  Finish(std::move(value));
}

uint64_t GetOperation::CountReturnedBytes(const Record& record) const {
  if (!options_.select_ranges) return GetValueSize(record);
  const Result<std::vector<ValueRange>> ranges = options_.select_ranges(record);
  return ranges.IsOk() ? CountRangeBytes(*ranges, GetValueSize(record)) : 0;
}

CallSample GetOperation::GetCallSample() const {
  return options_.allocate_buffer || options_.select_ranges ? sample_ : CallSample();
}

Result<MutableByteSpan> GetOperation::RequestBuffer(const Record& record) {
  if (allocation_) {
    const std::lock_guard lock(allocation_->mutex);
    if (allocation_->is_deferred) return Allocation().buffer;
    if (AreCopiesEqual(allocation_->record, record)) return allocation_->buffer;
  }
  allocation_ = std::make_shared<Allocation>();
  allocation_->record = record;
  allocator_(DescribeObject(record),
             [allocation = allocation_, resume = BindToLoop<bool>([this](bool) { ResumeRead(); })](
                 Result<MutableByteSpan> buffer) {
               if (buffer.GetCode() == StatusCode::kNotReady) {
                 buffer = Status(StatusCode::kUnavailable, buffer.GetStatus().GetMessage());
               }
               const std::lock_guard lock(allocation->mutex);
               allocation->buffer = std::move(buffer);
               if (allocation->is_deferred) resume(true);
             });
  const std::lock_guard lock(allocation_->mutex);
  if (allocation_->buffer.GetCode() == StatusCode::kNotReady) {
    allocation_->is_deferred = true;
    suspension_timer_ = context_.environment.StartTimer(suspension_delay_, [this] {
      context_.environment.CountEvent("get.suspended");
      suspension_delay_ *= 2;
      SuspendRead();
    });
  }
  return allocation_->buffer;
}

void GetOperation::SuspendRead() {
  read_.reset();
  ticket_.reset();
}

void GetOperation::ResumeRead() {
  suspension_timer_ = {};
  {
    const std::lock_guard lock(allocation_->mutex);
    allocation_->is_deferred = false;
  }
  read_ ? read_->RetryAllocation() : StartSteps();
}

}  // namespace stripecache
