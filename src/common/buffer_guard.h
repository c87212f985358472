// Lets any thread end the library's access to the buffers of one call.
#pragma once

#include <atomic>
#include <mutex>
#include <shared_mutex>

namespace stripecache {

// Thread-safe.
class BufferGuard {
 public:
  // Waits for the BufferAccess instances that exist, and denies all later ones.
  void RevokeAccess() {
    is_revoked_ = true;
    const std::lock_guard lock(mutex_);
  }
  bool IsRevoked() const { return is_revoked_; }

 private:
  friend class BufferAccess;

  std::atomic<bool> is_revoked_ = false;
  std::shared_mutex mutex_;
};

// Covers one bounded access to the buffers, during which no callback runs.
class BufferAccess {
 public:
  // A null `guard` allows every access.
  explicit BufferAccess(BufferGuard* guard) {
    if (guard == nullptr) return;
    // The first check keeps a stream of accesses from starving RevokeAccess.
    if (!guard->IsRevoked()) lock_ = std::shared_lock(guard->mutex_);
    is_allowed_ = !guard->IsRevoked();
  }

  bool IsAllowed() const { return is_allowed_; }

 private:
  std::shared_lock<std::shared_mutex> lock_;
  bool is_allowed_ = true;
};

}  // namespace stripecache
