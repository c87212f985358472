#include "net/loop/callback_queue.h"

#include <sys/eventfd.h>

#include <array>
#include <atomic>
#include <cerrno>

#include "common/status.h"

namespace stripecache {
namespace {

// A signal handler can reach only globals. Unlike a signalfd, a handler does not require that every
// thread, including those of libraries, blocks the signal.
std::atomic<int> signal_event_descriptor = -1;
std::atomic<uint64_t> signal_count = 0;
// For each signal number, signal_count at its last unhandled arrival, or 0.
std::array<std::atomic<uint64_t>, NSIG> signal_sequence_numbers;

void RecordSignal(int signal_number) {
  const int saved_errno = errno;
  signal_sequence_numbers[signal_number] = ++signal_count;
  eventfd_write(signal_event_descriptor, 1);
  errno = saved_errno;
}

}  // namespace

CallbackQueue::~CallbackQueue() {
  for (const auto& [signal_number, handler] : signal_handlers_) {
    sigaction(signal_number, &handler.previous_action, nullptr);
  }
}

void CallbackQueue::PostCallback(std::function<void()> callback) {
  // The write is under the lock, because the callback may cause this instance to be destroyed.
  const std::lock_guard lock(mutex_);
  if (posted_callbacks_.empty()) eventfd_write(event_.Get(), 1);
  posted_callbacks_.push_back(std::move(callback));
}

void CallbackQueue::HandleSignal(int signal_number, std::function<void()> callback) {
  signal_event_descriptor = event_.Get();
  const auto [entry, is_new] = signal_handlers_.try_emplace(signal_number);
  entry->second.callback = std::move(callback);
  if (!is_new) return;
  struct sigaction action {};
  action.sa_handler = RecordSignal;
  action.sa_flags = SA_RESTART;
  CHECK(sigaction(signal_number, &action, &entry->second.previous_action) == 0, "signal_number {}",
        signal_number);
}

bool CallbackQueue::HasUnhandledSignal(int signal_number) {
  return signal_sequence_numbers[signal_number] != 0;
}

void CallbackQueue::RunCallbacks() {
  std::vector<std::function<void()>> callbacks;
  {
    const std::lock_guard lock(mutex_);
    callbacks.swap(posted_callbacks_);
  }
  for (const auto& callback : callbacks) callback();

  std::map<uint64_t, std::function<void()>> signals_in_arrival_order;
  for (const auto& [signal_number, handler] : signal_handlers_) {
    if (const uint64_t sequence_number = signal_sequence_numbers[signal_number].exchange(0)) {
      signals_in_arrival_order.emplace(sequence_number, handler.callback);
    }
  }
  for (const auto& [sequence_number, callback] : signals_in_arrival_order) callback();
}

}  // namespace stripecache
