#include "net/loop/close_on_fork.h"

#include <absl/container/flat_hash_set.h>
#include <pthread.h>

#include <mutex>

#include "common/status.h"

namespace stripecache {
namespace {

struct ForkState {
  std::mutex mutex;                      // Held during fork().
  absl::flat_hash_set<int> descriptors;  // Guarded by `mutex`.
  uint64_t fork_count = 0;               // Written only while the child has one thread.
};

// Never destroyed, because other threads may close descriptors during exit.
ForkState* fork_state = nullptr;

void ResetChildState() {
  for (const int descriptor : fork_state->descriptors) close(descriptor);
  fork_state->descriptors.clear();
  ++fork_state->fork_count;
  fork_state->mutex.unlock();
}

ForkState& GetForkState() {
  // Unlike the guard of a static variable, pthread_once cannot stay locked in a child.
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  pthread_once(&once, [] {
    if (fork_state != nullptr && fork_state->fork_count > 0) return;  // Already registered.
    fork_state = new ForkState;
    CHECK(pthread_atfork([] { fork_state->mutex.lock(); }, [] { fork_state->mutex.unlock(); },
                         ResetChildState) == 0);
  });
  return *fork_state;
}

}  // namespace

uint64_t GetForkCount() { return GetForkState().fork_count; }

CloseOnForkDescriptor::CloseOnForkDescriptor(FileDescriptor descriptor)
    : descriptor_(std::move(descriptor)) {
  ForkState& state = GetForkState();
  const std::lock_guard lock(state.mutex);
  state.descriptors.insert(descriptor_.Get());
}

void CloseOnForkDescriptor::Close() {
  // Closed after the lock is released. A fork in between only leaks it into the child.
  const FileDescriptor descriptor = std::move(descriptor_);
  ForkState& state = GetForkState();
  const std::lock_guard lock(state.mutex);
  state.descriptors.erase(descriptor.Get());
}

}  // namespace stripecache
