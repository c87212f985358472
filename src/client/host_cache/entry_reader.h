// Verifies the pieces of a host cache entry, and copies them to the caller's buffers.
#pragma once

#include <functional>
#include <vector>

#include "client/host_cache/entry_store.h"
#include "client/runtime/client_context.h"
#include "stripecache/value_range.h"

namespace stripecache {

// Destruction ends all access to the destinations.
class EntryReader {
 public:
  struct Copy {
    size_t piece_index = 0;
    uint64_t checksum = 0;
    // The parts of the piece to copy, with offsets from its start. With none, it is only verified.
    absl::InlinedVector<ValueRange, 1> outputs;
  };

  // Returns the copies that fill `ranges`, which are truncated at the end of the value.
  static std::vector<Copy> PlanCopies(const PieceLayout& layout,
                                      const std::vector<ValueRange>& ranges);

  // `layout` must outlive the reader.
  EntryReader(const ClientContext& context, const PieceLayout& layout, PinnedEntry entry)
      : context_(context), layout_(layout), entry_(std::move(entry)) {}

  const PinnedEntry& GetEntry() const { return entry_; }
  bool IsBusy() const { return is_busy_; }
  // Returns whether a piece has failed its checksum. Requires that the reader is not busy.
  bool IsDamaged() const { return is_damaged_; }

  // Requires present pieces, and that the reader is not busy. If it is busy afterwards, `on_done`
  // runs as a callback, and may destroy it.
  void StartCopies(std::vector<Copy> copies, std::function<void()> on_done);
  // Like StartCopies for a complete entry. Takes the checksums from it, and verifies them first.
  void StartCheckedCopies(std::vector<Copy> copies, std::function<void()> on_done);

 private:
  // Thread-safe.
  void CopyPiece(const Copy& copy);

  const ClientContext context_;
  const PieceLayout& layout_;
  const PinnedEntry entry_;
  std::vector<Copy> copies_;
  bool is_busy_ = false;
  std::atomic<bool> is_damaged_ = false;
  Handle job_;
};

}  // namespace stripecache
