// The options of a gateway, and the state that its connections share.
#pragma once

#include <atomic>
#include <mutex>
#include <semaphore>

#include "gateway/buffer_budget.h"
#include "net/auth/credentials.h"
#include "stripecache/client.h"

namespace stripecache {

// The connections that may queue a pipeline at the same time; see RequestQueue.
inline constexpr int kPipelineSlotCount = 2;

struct GatewayOptions {
  // The part of memory_bytes for the codec contexts and staging buffers of the client's threads.
  static constexpr uint64_t kThreadBytes = 48 * kMiB;
  static constexpr uint64_t kMinMemoryBytes = 64 * kMiB;

  uint64_t memory_bytes = 2560 * kMiB;  // Enough for a SET of kMaxValueBytes.
  uint32_t max_connection_count = 4096;
  // Limit on a wait for memory, and on a transfer without progress.
  Duration stall_timeout = 30s;
  Duration authentication_timeout = 10s;
};

struct GatewayCounters {
  std::atomic<uint64_t> open_connection_count = 0;
  std::atomic<uint64_t> accepted_connection_count = 0;
  std::atomic<uint64_t> rejected_connection_count = 0;
  std::atomic<uint64_t> command_count = 0;
  std::atomic<uint64_t> failed_command_count = 0;
  std::atomic<uint64_t> authentication_failure_count = 0;
  std::atomic<uint64_t> hit_count = 0;
  std::atomic<uint64_t> miss_count = 0;
};

// Thread-safe.
class SharedCredentials {
 public:
  explicit SharedCredentials(Credentials credentials) : credentials_(std::move(credentials)) {}

  // Without authentication, every token has the highest role, the empty one too.
  std::optional<Role> FindRole(std::string_view token) const {
    const std::lock_guard lock(mutex_);
    return credentials_.IsAuthenticationRequired() ? credentials_.FindRole(token) : Role::kAdmin;
  }

  Status ReloadFiles() {
    const std::lock_guard lock(mutex_);
    return credentials_.ReloadFiles();
  }

 private:
  mutable std::mutex mutex_;  // Guards credentials_.
  Credentials credentials_;
};

// Thread-safe.
struct GatewayContext {
  const GatewayOptions options;
  const Client client;
  SharedCredentials credentials;
  BufferBudget budget{options.memory_bytes - GatewayOptions::kThreadBytes};
  std::counting_semaphore<kPipelineSlotCount> pipeline_slots{kPipelineSlotCount};
  GatewayCounters counters;
};

}  // namespace stripecache
