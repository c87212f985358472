// Limits the memory of all connections' requests and replies, of the client's work on them, and of
// the buffers kept for reuse.
//
// An allocation passes an earlier one that waits only within the memory which that one leaves
// free, so small commands neither starve a large one nor stop while it waits for a slow client.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <list>
#include <mutex>
#include <optional>

#include "client/runtime/buffer_pool.h"
#include "common/time.h"

namespace stripecache {

// Returns the client's memory for the compressed bytes and the parity of a set.
inline uint64_t GetSetWorkingBytes(uint64_t value_bytes) {
  return value_bytes / 5 * 6 + std::min(value_bytes / 2, kHugePageBytes);
}

class BudgetAccount;

// Thread-safe. Must outlive its accounts.
class BufferBudget {
 public:
  explicit BufferBudget(uint64_t limit_bytes);

  uint64_t GetLimitBytes() const { return limit_bytes_; }
  // Returns the limit on the input that all connections have read ahead. The recommended --memory
  // leaves this much free beside a SET of the largest value.
  uint64_t GetReadAheadLimitBytes() const { return limit_bytes_ / 16; }
  // Returns the working memory that fits beside a buffer of `size_bytes` and that input.
  uint64_t GetMaxWorkingBytes(uint64_t size_bytes) const;
  uint64_t GetUsedBytes() const;
  bool HasWaiters() const;

 private:
  friend class BudgetAccount;

  struct Waiter {
    const BudgetAccount& account;
    const uint64_t sequence_number;
    const uint64_t size_bytes;
    uint64_t passed_bytes = 0;  // Of the live allocations with higher sequence numbers.
    bool may_release_memory = true;
    bool has_queue_advanced = false;  // An earlier waiter has got its working memory.
  };

  // Returns the sequence number of the allocation.
  Result<uint64_t> WaitForFreeBytes(std::unique_lock<std::mutex>& lock, BudgetAccount& account,
                                    uint64_t size_bytes, Duration timeout);
  bool CanAllocate(const Waiter& waiter, bool can_wait) const;
  // Whether the waiters that hold memory all need more than the other accounts could free, and the
  // wait of `account` is to fail for that.
  bool IsDeadlocked(const BudgetAccount& account) const;
  uint64_t GetBytesHeldByWaiters() const;
  void AddUsedBytes(BudgetAccount& account, uint64_t sequence_number, int64_t size_bytes);

  const uint64_t limit_bytes_;
  std::condition_variable state_changed_;
  mutable std::mutex mutex_;   // Guards the members below, and held_bytes_ of the accounts.
  std::list<Waiter> waiters_;  // Oldest first.
  uint64_t next_sequence_number_ = 0;
  uint64_t used_bytes_ = 0;
};

// The allocations of one owner. Thread-safe, but only one thread may pass a timeout above zero.
// Must outlive its buffers.
class BudgetAccount {
 public:
  explicit BudgetAccount(BufferBudget& budget) : budget_(budget) {}

  // `callback` runs repeatedly during a wait. It may release memory, and returns whether a later
  // call may still do so.
  void SetWaitCallback(std::function<bool()> callback) { on_wait_ = std::move(callback); }
  // While `has_fallback`, the owner repeats a failed wait for fewer bytes, so a deadlock ends its
  // wait before any other.
  void SetFallback(bool has_fallback) { has_fallback_ = has_fallback; }

  // Waits until other buffers are released. Fails with kOverloaded after `timeout`, which restarts
  // whenever an earlier waiter gets its working memory, and at once if waiting cannot help. It also
  // waits until `working_bytes` more are free, so the buffer that was allocated last can always get
  // its ReserveWorkingMemory.
  Result<Buffer> AllocateBuffer(uint64_t size_bytes, uint64_t working_bytes, Duration timeout);
  // Counts the client's own buffers for a call, while the result exists.
  Result<std::shared_ptr<void>> ReserveWorkingMemory(uint64_t size_bytes, Duration timeout);

  uint64_t GetHeldBytes() const;
  const BufferBudget& GetBudget() const { return budget_; }

 private:
  friend class BufferBudget;

  // Requires the budget's mutex. The result holds `memory`, and ends the charge.
  std::shared_ptr<void> ChargeBytes(uint64_t sequence_number, uint64_t size_bytes,
                                    std::shared_ptr<void> memory);

  BufferBudget& budget_;
  std::function<bool()> on_wait_;
  std::atomic<bool> has_fallback_ = false;
  uint64_t held_bytes_ = 0;
  // Of a successful wait, until the next ReserveWorkingMemory. The budget's mutex guards it.
  std::optional<uint64_t> served_sequence_number_;
};

}  // namespace stripecache
