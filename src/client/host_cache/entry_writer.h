// Copies the pieces that a get has received into a host cache entry.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "client/host_cache/entry_store.h"
#include "client/read/value_piece.h"
#include "client/runtime/client_context.h"

namespace stripecache {

// Collects pieces from the start of the transfer, but copies none until it has an entry, so a value
// that nobody else reads costs no copy. Destruction ends all access to the source.
class EntryWriter {
 public:
  // `source` is the get's destination. Unless `is_source_private`, its owner may write to it, so
  // each copy is verified. `on_idle` runs as a callback when the writer has stopped being busy, and
  // may destroy it. `entries` and `layout` must outlive the writer.
  EntryWriter(const ClientContext& context, EntryStore& entries, const PieceLayout& layout,
              MutableByteSpan source, bool is_source_private, std::function<void()> on_idle)
      : context_(context),
        entries_(entries),
        layout_(layout),
        source_(source),
        is_source_private_(is_source_private),
        on_idle_(std::move(on_idle)) {}

  void AddPiece(const ValuePiece& piece) { pending_pieces_.push_back(piece); }
  // Call at most once, with a writable entry.
  void SetEntry(PinnedEntry entry);
  const std::optional<PinnedEntry>& GetEntry() const { return entry_; }
  // Starts to copy the added pieces, if there are at least `min_count`, and the writer has an entry
  // and is not busy.
  void CopyPieces(size_t min_count);

  bool IsBusy() const { return is_busy_; }
  // Returns whether the system lacks memory or the source has changed. No more is copied then.
  bool HasFailed() const { return has_failed_; }

 private:
  void FinishJob();
  // Thread-safe.
  Status CopyPiece(const ValuePiece& piece, Buffer& scratch) const;

  const ClientContext context_;
  EntryStore& entries_;
  const PieceLayout& layout_;
  const MutableByteSpan source_;
  const bool is_source_private_;
  const std::function<void()> on_idle_;
  std::optional<PinnedEntry> entry_;
  std::vector<ValuePiece> pending_pieces_;
  std::vector<ValuePiece> running_pieces_;
  bool is_busy_ = false;
  std::atomic<bool> has_failed_ = false;
  Handle job_;
};

}  // namespace stripecache
