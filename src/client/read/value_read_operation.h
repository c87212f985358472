// Reads a value, or ranges of it, whether or not it is compressed.
#pragma once

#include <optional>
#include <string>

#include "client/read/read_operation.h"
#include "client/read/value_decompressor.h"
#include "client/runtime/composite_operation.h"

namespace stripecache {

// Like ReadOperation, but the offsets and sizes in ReadOptions are those of the uncompressed value,
// and `on_piece` replaces on_range_final. It requires ranges of whole blocks.
class ValueReadOperation final : public CompositeOperation<Result<ReadOutcome>> {
 public:
  ValueReadOperation(ClientContext context, std::string key, ReadOptions options = {},
                     PieceCallback on_piece = nullptr)
      : CompositeOperation(context),
        key_(std::move(key)),
        options_(std::move(options)),
        on_piece_(std::move(on_piece)) {}

  void Abort(const Status& cause) override { FinishRead(cause); }
  bool IsClusterReplaced() const override { return is_cluster_replaced_; }
  void RetryAllocation();
  uint64_t GetTransferredBytes() const { return read_ ? read_->GetTransferredBytes() : 0; }

 private:
  void StartSteps() override;
  Result<MutableByteSpan> AllocateStoredBuffer(const Record& record);
  Result<std::vector<ValueRange>> SelectStoredRanges(const Record& record);
  void CreateDecompressor(const Record& record, const std::vector<ValueRange>& ranges);
  void HandleOutcome(Result<ReadOutcome> outcome);
  void FinishRead(Result<ReadOutcome> outcome);

  const std::string key_;
  const ReadOptions options_;
  const PieceCallback on_piece_;
  bool is_reading_index_ = false;  // If so, a second read fetches the blocks.
  bool has_read_index_ = false;
  bool is_cluster_replaced_ = false;
  std::optional<ValueDecompressor> decompressor_;
  std::optional<ReadOperation> read_;  // Writes to the buffer of decompressor_.
};

}  // namespace stripecache
