#include "client/write/incremental_encoder.h"

#include <algorithm>

namespace stripecache {
namespace {

// The upload starts after this much of each chunk is encoded. Later batches double.
constexpr uint64_t kFirstBatchBytes = kMiB;
// Encoding a smaller value takes less time than a handoff to a worker.
constexpr uint64_t kMinWorkerValueBytes = 128 * kKiB;

}  // namespace

IncrementalEncoder::IncrementalEncoder(const ClientContext& context, const Stripe& stripe,
                                       const Segments& value, BufferGuard* value_guard,
                                       MutableByteSpan parity_buffer,
                                       std::function<void()> on_progress)
    : environment_(context.environment),
      value_bytes_(stripe.size_bytes),
      call_bytes_(context.GetCallBytes(stripe.size_bytes)),
      chunk_bytes_(stripe.GetChunkSize()),
      value_guard_(value_guard),
      on_progress_(std::move(on_progress)),
      encoder_(stripe.id, value, stripe.data_chunk_count, stripe.parity_chunk_count,
               parity_buffer) {
  EncodeNextRows();
}

void IncrementalEncoder::EncodeNextRows() {
  const uint64_t first_row = encoded_bytes_ / kBlockBytes;
  const uint64_t end = std::min(chunk_bytes_, 2 * encoded_bytes_ + kFirstBatchBytes);
  const auto encode_row = [this, first_row](size_t index) {
    // A row that is skipped has no valid checksums, so no member accepts it.
    if (const BufferAccess access(value_guard_); access.IsAllowed())
      encoder_.EncodeRow(first_row + index);
  };
  const auto publish_rows = [this, end] {
    encoded_bytes_ = end;
    on_progress_();
    if (end < chunk_bytes_) EncodeNextRows();
  };
  if (value_bytes_ >= kMinWorkerValueBytes) {
    tasks_ = environment_.StartTasks(GetBlockCount(end) - first_row, call_bytes_, encode_row,
                                     publish_rows);
    return;
  }
  for (size_t index = 0; index < GetBlockCount(end); ++index) encode_row(index);
  encoded_bytes_ = end;
}

}  // namespace stripecache
