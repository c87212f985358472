// Carries callbacks from other threads, and signals, to a loop's thread.
#pragma once

#include <csignal>
#include <functional>
#include <map>
#include <mutex>
#include <vector>

#include "net/loop/close_on_fork.h"

namespace stripecache {

class CallbackQueue {
 public:
  // `event` is a non-blocking eventfd.
  explicit CallbackQueue(FileDescriptor event) : event_(std::move(event)) {}
  // Restores the previous signal handlers.
  ~CallbackQueue();

  // Thread-safe.
  void PostCallback(std::function<void()> callback);
  // At most one instance of a process handles signals.
  void HandleSignal(int signal_number, std::function<void()> callback);
  // Whether the signal has arrived since the last RunCallbacks.
  static bool HasUnhandledSignal(int signal_number);

  // Is written when RunCallbacks has work, and never read, so watch it with EPOLLET.
  int GetDescriptor() const { return event_.Get(); }
  void RunCallbacks();

 private:
  struct SignalHandler {
    std::function<void()> callback;
    struct sigaction previous_action {};
  };

  CloseOnForkDescriptor event_;
  std::mutex mutex_;
  std::vector<std::function<void()>> posted_callbacks_;  // Guarded by mutex_.
  std::map<int, SignalHandler> signal_handlers_;
};

}  // namespace stripecache
