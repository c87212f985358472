// Raises the limit of a node's pool for the objects that it has inherited from a predecessor.
#pragma once

#include <cstdint>

#include "storage/memory_pool.h"

namespace stripecache {

// The objects may use half of the safety margin, because the predecessor's process may have been
// smaller. If they need even more, as after a higher --memory, the overcommit is active: the limit
// stays at their size until they fit or End is called.
class Overcommit {
 public:
  explicit Overcommit(const MemoryPool& pool) : pool_(pool) {}

  // Call once the objects are adopted. `inherited_bytes` may use the safety margin.
  void RecordAdoption(uint64_t inherited_bytes, uint64_t headroom_bytes);
  // Call if the predecessor had a higher --memory. Until End, each measurement may then start the
  // overcommit, because the first ones lack the code that the process has yet to load.
  void Allow() { is_allowed_ = true; }
  void End() { is_active_ = is_allowed_ = false; }
  // Call once writes have evicted for the heap reserve.
  void ReleaseMargin() { inherited_bytes_ = 0; }
  bool IsAllowed() const { return is_allowed_; }
  bool IsActive() const { return is_active_; }

  // Gives up what the objects no longer need. Call it for each measured `limit_bytes`.
  void UpdateSize(uint64_t limit_bytes, uint64_t object_bytes, uint64_t headroom_bytes);
  // Returns the limit that replaces the measured `limit_bytes`.
  uint64_t RaiseLimit(uint64_t limit_bytes, bool may_start);

 private:
  const MemoryPool& pool_;
  uint64_t inherited_bytes_ = 0;
  uint64_t max_limit_bytes_ = 0;  // At most the size of the pool at the adoption.
  bool is_active_ = false;
  bool is_allowed_ = false;
};

}  // namespace stripecache
