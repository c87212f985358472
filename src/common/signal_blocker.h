// Delays termination signals during a step that must either finish or clean up.
#pragma once

#include <algorithm>
#include <array>
#include <csignal>

namespace stripecache {

// Blocks SIGHUP, SIGINT and SIGTERM on the calling thread. They take effect on destruction.
class SignalBlocker {
 public:
  SignalBlocker() {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int signal_number : kSignalNumbers) {
      // A blocked signal becomes pending even if it is ignored, as under nohup.
      struct sigaction action {};
      sigaction(signal_number, nullptr, &action);
      if (action.sa_handler != SIG_IGN) sigaddset(&signals, signal_number);
    }
    pthread_sigmask(SIG_BLOCK, &signals, &previous_mask_);
  }
  SignalBlocker(const SignalBlocker&) = delete;
  SignalBlocker& operator=(const SignalBlocker&) = delete;
  ~SignalBlocker() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

  static bool HasPendingSignal() {
    sigset_t pending;
    sigpending(&pending);
    return std::any_of(kSignalNumbers.begin(), kSignalNumbers.end(), [&](int signal_number) {
      return sigismember(&pending, signal_number) == 1;
    });
  }

 private:
  static constexpr std::array kSignalNumbers = {SIGHUP, SIGINT, SIGTERM};

  sigset_t previous_mask_{};
};

}  // namespace stripecache
