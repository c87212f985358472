// The handle and the callback of an asynchronous call.
#pragma once

#include <functional>
#include <utility>

namespace stripecache {

// Receives the outcome of an asynchronous call, exactly once. By then the call has stopped using
// its buffers. Callbacks run one at a time on the thread that drives the process's connections, so
// they must neither block nor throw. They may start and cancel asynchronous calls. A callback runs
// inside the function that starts its call only if the process cannot create that thread or its
// descriptors, and then receives kSystemError.
template <typename Outcome>
using Callback = std::function<void(Outcome)>;

// Copyable and thread-safe. The call continues if its handle or its Client is destroyed.
class Call {
 public:
  Call() = default;
  explicit Call(std::function<void()> cancel) : cancel_(std::move(cancel)) {}

  // Makes the call end soon with kInterrupted, unless it has another outcome first. It affects no
  // other call, and waits for no callback. Once it returns, the call neither reads nor writes its
  // buffers, but they must stay allocated until the callback. A cancelled write may or may not take
  // effect, and never overrides a write that starts later.
  void Cancel() const {
    if (cancel_) cancel_();
  }

 private:
  std::function<void()> cancel_;
};

}  // namespace stripecache
