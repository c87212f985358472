#include "gateway/buffer_budget.h"

#include <algorithm>

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;

// A client's buffer from malloc starts a few bytes into a page. On AMD family 25, the kernel's copy
// into it is much slower if the value starts on a page.
constexpr uint64_t kValueOffset = 2 * kKiB;
constexpr Duration kWaitCallbackInterval = 100ms;

uint64_t GetValueOffset(uint64_t size_bytes) {
  return size_bytes > kHugePageBytes ? kValueOffset : 0;
}

}  // namespace

BufferBudget::BufferBudget(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {
  SetBufferPoolLimit(limit_bytes);
}

Result<uint64_t> BufferBudget::WaitForFreeBytes(std::unique_lock<std::mutex>& lock,
                                                BudgetAccount& account, uint64_t size_bytes,
                                                Duration timeout) {
  const uint64_t sequence_number = next_sequence_number_++;
  const auto waiter = waiters_.insert(waiters_.end(), {account, sequence_number, size_bytes});
  TimePoint now = Clock::now();
  TimePoint deadline = now + timeout;
  const auto can_allocate = [&] { return CanAllocate(*waiter, timeout > 0s); };
  bool has_waited = false;
  while (!can_allocate() && size_bytes <= limit_bytes_ && now < deadline) {
    has_waited = true;
    lock.unlock();
    const bool may_release_memory = account.on_wait_ && account.on_wait_();
    lock.lock();
    waiter->may_release_memory = may_release_memory;
    if (can_allocate() || (account.held_bytes_ > 0 && IsDeadlocked(account))) break;
    state_changed_.wait_until(lock, std::min(deadline, Clock::now() + kWaitCallbackInterval));
    now = Clock::now();
    if (std::exchange(waiter->has_queue_advanced, false)) deadline = now + timeout;
  }
  const bool is_free = can_allocate();
  waiters_.erase(waiter);
  if (is_free && has_waited && !account.served_sequence_number_)
    account.served_sequence_number_ = sequence_number;
  if (has_waited) state_changed_.notify_all();
  if (is_free) return sequence_number;
  return MakeError(StatusCode::kOverloaded,
                   "the command needs {} bytes, but {} of the {} that the gateway's --memory "
                   "leaves for values are in use{}",
                   size_bytes, used_bytes_, limit_bytes_,
                   waiters_.empty() ? "" : ", and other commands wait");
}

bool BufferBudget::CanAllocate(const Waiter& waiter, bool can_wait) const {
  if (used_bytes_ + waiter.size_bytes > limit_bytes_) return false;
  // Earlier waiters may need the memory that this account frees only when it proceeds.
  if (can_wait && waiter.account.held_bytes_ > 0) return true;
  const uint64_t held_bytes = GetBytesHeldByWaiters();
  return std::ranges::none_of(waiters_, [&](const Waiter& other) {
    const uint64_t required_bytes =
        other.size_bytes + (other.account.held_bytes_ > 0 ? held_bytes : 0);
    return other.sequence_number < waiter.sequence_number &&
           required_bytes + other.passed_bytes + waiter.size_bytes > limit_bytes_;
  });
}

bool BufferBudget::IsDeadlocked(const BudgetAccount& account) const {
  const uint64_t held_bytes = GetBytesHeldByWaiters();
  return std::ranges::all_of(waiters_, [&](const Waiter& waiter) {
    if (waiter.account.held_bytes_ == 0) return true;
    if (waiter.may_release_memory) return false;
    if (!waiter.account.has_fallback_) return held_bytes + waiter.size_bytes > limit_bytes_;
    // The waiters may also hold input that was read ahead.
    return account.has_fallback_ &&
           held_bytes + GetReadAheadLimitBytes() + waiter.size_bytes > limit_bytes_;
  });
}

uint64_t BufferBudget::GetBytesHeldByWaiters() const {
  uint64_t held_bytes = 0;
  for (const Waiter& waiter : waiters_) held_bytes += waiter.account.held_bytes_;
  return held_bytes;
}

void BufferBudget::AddUsedBytes(BudgetAccount& account, uint64_t sequence_number,
                                int64_t size_bytes) {
  used_bytes_ += size_bytes;
  account.held_bytes_ += size_bytes;
  for (Waiter& waiter : waiters_) {
    if (waiter.sequence_number < sequence_number) waiter.passed_bytes += size_bytes;
  }
}

uint64_t BufferBudget::GetMaxWorkingBytes(uint64_t size_bytes) const {
  const uint64_t capacity_bytes = ComputeBufferCapacity(GetValueOffset(size_bytes) + size_bytes);
  return limit_bytes_ - std::min(limit_bytes_, capacity_bytes + GetReadAheadLimitBytes());
}

uint64_t BufferBudget::GetUsedBytes() const {
  const std::lock_guard lock(mutex_);
  return used_bytes_;
}

bool BufferBudget::HasWaiters() const {
  const std::lock_guard lock(mutex_);
  return !waiters_.empty();
}

std::shared_ptr<void> BudgetAccount::ChargeBytes(uint64_t sequence_number, uint64_t size_bytes,
                                                 std::shared_ptr<void> memory) {
  const auto signed_size = static_cast<int64_t>(size_bytes);
  budget_.AddUsedBytes(*this, sequence_number, signed_size);
  return {this, [this, sequence_number, signed_size, memory = std::move(memory)](void*) mutable {
            const std::lock_guard lock(budget_.mutex_);
            memory.reset();
            budget_.AddUsedBytes(*this, sequence_number, -signed_size);
            budget_.state_changed_.notify_all();
          }};
}

Result<std::shared_ptr<void>> BudgetAccount::ReserveWorkingMemory(uint64_t size_bytes,
                                                                  Duration timeout) {
  if (size_bytes == 0) return std::shared_ptr<void>();
  std::unique_lock lock(budget_.mutex_);
  ASSIGN_OR_RETURN(const uint64_t sequence_number,
                   budget_.WaitForFreeBytes(lock, *this, size_bytes, timeout));
  if (const auto served_number = std::exchange(served_sequence_number_, std::nullopt)) {
    for (BufferBudget::Waiter& waiter : budget_.waiters_)
      waiter.has_queue_advanced |= waiter.sequence_number > *served_number;
  }
  return ChargeBytes(sequence_number, size_bytes, nullptr);
}

Result<Buffer> BudgetAccount::AllocateBuffer(uint64_t size_bytes, uint64_t working_bytes,
                                             Duration timeout) {
  const uint64_t offset = GetValueOffset(size_bytes);
  const uint64_t capacity_bytes = ComputeBufferCapacity(offset + size_bytes);
  const uint64_t exact_bytes = capacity_bytes + working_bytes;
  const uint64_t reuse_bytes = exact_bytes + capacity_bytes / kLimitedPoolExcessDivisor;
  // Input that was read ahead may be freed only after this allocation, so it has to fit beside it.
  const bool may_be_larger = reuse_bytes + budget_.GetReadAheadLimitBytes() <= budget_.limit_bytes_;
  const uint64_t required_bytes = may_be_larger ? reuse_bytes : exact_bytes;
  std::unique_lock lock(budget_.mutex_);
  ASSIGN_OR_RETURN(const uint64_t sequence_number,
                   budget_.WaitForFreeBytes(lock, *this, required_bytes, timeout));
  ASSIGN_OR_RETURN(Buffer buffer, AllocatePooledBuffer(offset + size_bytes, may_be_larger));
  return Buffer{buffer.bytes.subspan(offset),
                ChargeBytes(sequence_number, buffer.capacity_bytes, std::move(buffer.owner)),
                buffer.capacity_bytes};
}

uint64_t BudgetAccount::GetHeldBytes() const {
  const std::lock_guard lock(budget_.mutex_);
  return held_bytes_;
}

}  // namespace stripecache
