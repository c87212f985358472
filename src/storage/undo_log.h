// Lets a memory keeper undo an update that the end of the process has interrupted.
#pragma once

#include <algorithm>
#include <atomic>
#include <initializer_list>
#include <string>
#include <type_traits>
#include <vector>

#include "common/bytes.h"

namespace stripecache {

template <typename Object>
MutableByteSpan GetObjectBytes(Object& object) {
  static_assert(std::is_trivially_copyable_v<Object>);
  return std::as_writable_bytes(std::span(&object, 1));
}

// As in crash_consistency.h, compiler barriers order the stores.
class UndoLog {
 public:
  // Calls `update`, which changes only `ranges`, frees none of them, and does not use this log.
  void ApplyUpdate(std::initializer_list<MutableByteSpan> ranges, const auto& update) {
    ranges_ = ranges;
    saved_bytes_.clear();
    for (const MutableByteSpan range : ranges) saved_bytes_ += AsText(range);
    SetActive(true);
    update();
    SetActive(false);
  }

  // Returns the `ranges` of the update in progress, or none.
  std::span<const MutableByteSpan> GetActiveRanges() const {
    return is_active_ ? std::span(ranges_) : std::span<const MutableByteSpan>();
  }

  // Restores their previous contents. Neither allocates nor locks.
  void UndoUpdate() const {
    size_t offset = 0;
    for (const MutableByteSpan range : GetActiveRanges()) {
      std::copy_n(AsBytes(saved_bytes_).data() + offset, range.size(), range.data());
      offset += range.size();
    }
  }

 private:
  void SetActive(bool is_active) {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    is_active_ = is_active;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

  std::vector<MutableByteSpan> ranges_;
  std::string saved_bytes_;
  bool is_active_ = false;
};

}  // namespace stripecache
