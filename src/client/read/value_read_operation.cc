#include "client/read/value_read_operation.h"

namespace stripecache {

void ValueReadOperation::StartSteps() {
  ReadOptions options = options_;
  if (options.allocate_buffer)
    options.allocate_buffer = [this](const Record& record) { return AllocateStoredBuffer(record); };
  if (options.select_ranges)
    options.select_ranges = [this](const Record& record) { return SelectStoredRanges(record); };
  options.on_range_final = [this](uint64_t offset, uint64_t size, uint64_t block_checksum) {
    if (decompressor_) return decompressor_->AddStoredBytes(offset, size);
    if (on_piece_) on_piece_({offset, block_checksum});
  };
  if (options.skips_transfer) {
    options.skips_transfer = [this](const Record& record) {
      decompressor_.reset();
      is_reading_index_ = false;
      return options_.skips_transfer(record);
    };
  }
  options.is_continued = [this] {
    return is_reading_index_ || (options_.is_continued && options_.is_continued());
  };
  read_.emplace(context_, key_, std::move(options));
  read_->Start([this](Result<ReadOutcome> outcome) { HandleOutcome(std::move(outcome)); });
}

void ValueReadOperation::RetryAllocation() {
  if (read_) read_->RetryAllocation();
}

Result<MutableByteSpan> ValueReadOperation::AllocateStoredBuffer(const Record& record) {
  decompressor_.reset();
  ASSIGN_OR_RETURN(const MutableByteSpan buffer, options_.allocate_buffer(record));
  if (!IsCompressed(record)) return buffer;
  RETURN_IF_ERROR(ValidateBufferSize(buffer, GetValueSize(record)));
  CreateDecompressor(record, {{0, buffer}});
  ASSIGN_OR_RETURN(const ValueRange stored, decompressor_->AllocateWholeValue());
  return stored.destination;
}

Result<std::vector<ValueRange>> ValueReadOperation::SelectStoredRanges(const Record& record) {
  decompressor_.reset();
  is_reading_index_ = false;
  ASSIGN_OR_RETURN(std::vector<ValueRange> ranges, options_.select_ranges(record));
  if (!IsCompressed(record)) return ranges;
  CreateDecompressor(record, ranges);
  const ByteSpan index = context_.state.block_indexes.FindIndex(record.stripe.id);
  if (!index.empty()) return decompressor_->AllocateNeededBlocks(index);
  // A reader of pieces already has all other blocks.
  const bool prefers_whole_value = !on_piece_ && decompressor_->NeedsMostBlocks() &&
                                   options_.scratch_allocator.CanAllocate(record.stripe.size_bytes);
  // After an overwrite between the two reads, one read takes everything, so that overwrites cannot
  // starve it.
  is_reading_index_ =
      !has_read_index_ && !prefers_whole_value && record.stripe.size_bytes > kCompressionBlockBytes;
  ASSIGN_OR_RETURN(const ValueRange stored, is_reading_index_
                                                ? decompressor_->AllocateIndex()
                                                : decompressor_->AllocateWholeValue());
  return std::vector{stored};
}

void ValueReadOperation::CreateDecompressor(const Record& record,
                                            const std::vector<ValueRange>& ranges) {
  decompressor_.emplace(context_, record.stripe.size_bytes, GetValueSize(record), ranges,
                        options_.scratch_allocator, on_piece_);
}

void ValueReadOperation::HandleOutcome(Result<ReadOutcome> outcome) {
  is_cluster_replaced_ = read_->IsClusterReplaced();
  read_.reset();
  // A cancelled read skips its writes, also those to the buffer of the block index.
  if (Status status = context_.CheckCancellation(); !status.IsOk())
    return FinishRead(std::move(status));
  if (!decompressor_ || !outcome.IsOk() || !outcome->record.IsValue())
    return FinishRead(std::move(outcome));
  if (is_reading_index_) {
    context_.environment.CountEvent("get.block_index_read");
    context_.state.block_indexes.AddIndex(outcome->record.stripe.id,
                                          decompressor_->GetEncodedIndex());
    has_read_index_ = true;
    return StartSteps();
  }
  context_.environment.CountEvent("get.decompressed");
  decompressor_->FinishValue([this, outcome = std::move(outcome)](const Status& status) {
    FinishRead(status.IsOk() ? outcome : status);
  });
}

void ValueReadOperation::FinishRead(Result<ReadOutcome> outcome) {
  read_.reset();
  decompressor_.reset();
  Finish(std::move(outcome));
}

}  // namespace stripecache
