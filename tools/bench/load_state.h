// The state that the benchmark's main process shares with its client processes.
#pragma once

#include <semaphore.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <span>

#include "bench/sample.h"

namespace stripecache {

// A counting semaphore that works across processes if it is in shared memory.
class SharedSemaphore {
 public:
  explicit SharedSemaphore(unsigned count) { sem_init(&semaphore_, /*pshared=*/1, count); }
  SharedSemaphore(const SharedSemaphore&) = delete;
  SharedSemaphore& operator=(const SharedSemaphore&) = delete;

  // Named for std::lock_guard.
  void lock() {
    while (sem_wait(&semaphore_) != 0) continue;
  }
  void unlock() { sem_post(&semaphore_); }

 private:
  sem_t semaphore_{};
};

struct LoadState {
  // Limits the concurrent calls of the preload.
  SharedSemaphore preparation_permits{0};
  // The main process sets `start_time`, and then releases one permit for each thread.
  SharedSemaphore start_permits{0};
  std::atomic<TimePoint> start_time{};

  std::atomic<int> prepared_thread_count = 0;
  std::atomic<uint64_t> preloaded_count = 0;
  // Indexed by client host, or by process if the trace names them. A closed loop uses the first.
  std::array<std::atomic<uint64_t>, kMaxTraceProcessCount> next_operation_indexes{};
  std::atomic<uint64_t> transferred_bytes = 0;
  std::atomic<uint64_t> failure_count = 0;

  std::span<Sample> samples;  // In shared memory too.
  std::atomic<uint64_t> sample_count = 0;
};

static_assert(std::atomic<TimePoint>::is_always_lock_free);

}  // namespace stripecache
