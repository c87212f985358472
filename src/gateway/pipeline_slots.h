// Selects the connections that may queue a pipeline; see RequestQueue.
#pragma once

#include <algorithm>
#include <mutex>
#include <vector>

namespace stripecache {

// Grants slots in the order of the first requests for them. Thread-safe.
class PipelineSlots {
 public:
  static constexpr int kSlotCount = 2;

  // Returns whether `owner` has a slot. Otherwise it keeps its position until ReleaseSlot.
  bool RequestSlot(const void* owner) {
    const std::lock_guard lock(mutex_);
    const auto index = std::ranges::find(owners_, owner) - owners_.begin();
    if (index == std::ssize(owners_)) owners_.push_back(owner);
    return index < kSlotCount;
  }

  void ReleaseSlot(const void* owner) {
    const std::lock_guard lock(mutex_);
    std::erase(owners_, owner);
  }

 private:
  std::mutex mutex_;  // Guards owners_.
  std::vector<const void*> owners_;
};

}  // namespace stripecache
