#include "client/runtime/client_runtime.h"

#include <condition_variable>

#include "net/loop/worker_pool.h"

namespace stripecache {

// The background thread sleeps on this instead of on the runtime, which it must not keep alive.
class ClientRuntime::Wakeup {
 public:
  void Signal() {
    {
      const std::lock_guard lock(mutex_);
      is_signaled_ = true;
    }
    signaled_.notify_one();
  }

  void Wait() {
    std::unique_lock lock(mutex_);
    signaled_.wait(lock, [this] { return std::exchange(is_signaled_, false); });
  }

 private:
  std::mutex mutex_;
  std::condition_variable signaled_;
  bool is_signaled_ = false;
};

ClientRuntime::ClientRuntime(std::unique_ptr<EventLoop> loop) : loop_(std::move(loop)) {}

ClientRuntime::~ClientRuntime() {
  if (wakeup_) wakeup_->Signal();
}

void ClientRuntime::Post(std::function<void()> callback) {
  loop_->Post([retention = RetainLoop(), callback = std::move(callback)] { callback(); });
}

std::shared_ptr<void> ClientRuntime::RetainLoop() {
  const std::lock_guard lock(mutex_);
  ++work_count_;
  if (!is_claimed_) WakeBackgroundThread();
  return {this, [self = shared_from_this()](void*) {
            // The driver sees the count only after an event.
            if (--self->work_count_ == 0 && !self->IsInCallback()) self->loop_->Post([] {});
          }};
}

Status ClientRuntime::EnsureDriver() {
  const std::lock_guard lock(mutex_);
  return is_claimed_ ? Status() : StartBackgroundThread();
}

bool ClientRuntime::ClaimLoop() {
  const std::lock_guard lock(mutex_);
  return !std::exchange(is_claimed_, true);
}

// The driver would send the new requests while its own replies wait. Among many calls that is
// cheaper, because it combines their requests to one node. See journal/client-threading.md.
void ClientRuntime::AssistDriver() {
  constexpr size_t kMaxUnbatchedWorkCount = 4;
  if (work_count_ <= kMaxUnbatchedWorkCount) loop_->RunPostedCallbacks();
}

void ClientRuntime::ReleaseLoop(size_t own_call_count) {
  const std::lock_guard lock(mutex_);
  is_claimed_ = false;
  if (work_count_ > own_call_count) WakeBackgroundThread();
}

Status ClientRuntime::StartBackgroundThread() {
  if (wakeup_) return {};
  auto wakeup = std::make_shared<Wakeup>();
  RETURN_IF_ERROR(StartLibraryThread("stripecache", [wakeup, weak_runtime = weak_from_this()] {
    while (true) {
      wakeup->Wait();
      const std::shared_ptr<ClientRuntime> runtime = weak_runtime.lock();
      if (runtime == nullptr) return;
      if (!runtime->ClaimLoop()) continue;
      runtime->DriveLoop([&] { return runtime->work_count_ == 0; });
      runtime->ReleaseLoop();
    }
  }));
  wakeup_ = std::move(wakeup);
  return {};
}

// Without the thread, blocked callers claim the loop at their next check for an interruption.
void ClientRuntime::WakeBackgroundThread() {
  if (StartBackgroundThread().IsOk()) wakeup_->Signal();
}

std::shared_ptr<void> RetainLoop(const std::weak_ptr<ClientRuntime>& runtime) {
  const std::shared_ptr<ClientRuntime> locked = runtime.lock();
  return locked ? locked->RetainLoop() : nullptr;
}

}  // namespace stripecache
