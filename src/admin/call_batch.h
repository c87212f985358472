// Concurrent calls that the caller waits for together.
#pragma once

#include <ctime>
#include <vector>

#include "net/loop/event_loop.h"
#include "protocol/rpc.h"

namespace stripecache {

// Destruction cancels the calls that have no response yet.
class CallBatch {
 public:
  // The batch ends when `timeout` passes without any response, unless this thread has computed for
  // a quarter of that time: the handshakes with 1,000 nodes delay all their responses together.
  CallBatch(EventLoop& loop, Duration timeout) : loop_(loop), timeout_(timeout) {}

  // `callback` takes a Response<Request>. It may start further calls or finish the batch.
  template <typename Request, typename Callback>
  void AddCall(const Address& address, const Request& request, Callback callback) {
    ++pending_call_count_;
    calls_.push_back(
        StartCall(loop_, address, request, [this, callback](Response<Request> response) {
          --pending_call_count_;
          RestartTimer();
          callback(std::move(response));
        }));
  }

  void WaitForResponses() {
    RestartTimer();
    loop_.RunUntil([this] { return is_finished_ || pending_call_count_ == 0; });
  }

  void FinishEarly() { is_finished_ = true; }

 private:
  static constexpr int kMaxExtensionCount = 8;  // Without a response between them.

  static Duration GetThreadCpuTime() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }

  void RestartTimer(int extension_count = 0) {
    const Duration start_cpu_time = GetThreadCpuTime();
    timer_ = loop_.StartTimer(timeout_, [this, extension_count, start_cpu_time] {
      const bool was_busy = GetThreadCpuTime() - start_cpu_time > timeout_ / 4;
      if (was_busy && extension_count < kMaxExtensionCount) {
        RestartTimer(extension_count + 1);
      } else {
        is_finished_ = true;
      }
    });
  }

  EventLoop& loop_;
  Duration timeout_;
  size_t pending_call_count_ = 0;
  bool is_finished_ = false;
  Handle timer_;
  std::vector<Handle> calls_;
};

}  // namespace stripecache
