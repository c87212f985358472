// The options of a gateway, and the state that its connections share.
#pragma once

#include <atomic>
#include <mutex>

#include "gateway/buffer_budget.h"
#include "gateway/local_socket_table.h"
#include "gateway/pipeline_slots.h"
#include "net/auth/credentials.h"
#include "stripecache/client.h"

namespace stripecache {

struct GatewayOptions {
  // The part of memory_bytes for the codec contexts and staging buffers of the client's threads.
  static constexpr uint64_t kThreadBytes = 48 * kMiB;
  static constexpr uint64_t kMinMemoryBytes = 64 * kMiB;

  uint64_t memory_bytes = 2560 * kMiB;  // Enough for a SET of kMaxValueBytes.
  uint32_t max_connection_count = 4096;
  // Limit on a wait for memory, and on a transfer without progress.
  Duration stall_timeout = 30s;
  // Limit on the time without a valid token, after the connection or a revocation.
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

// The token that one connection has presented. Thread-safe.
class ConnectionToken {
 public:
  explicit ConnectionToken(const SharedCredentials& credentials) : credentials_(credentials) {}

  void SetToken(std::string_view token) {
    const std::lock_guard lock(mutex_);
    token_ = token;
  }

  // Absent before authentication, and once the token has been removed from its file.
  std::optional<Role> FindRole() const {
    const std::lock_guard lock(mutex_);
    return credentials_.FindRole(token_);
  }

 private:
  const SharedCredentials& credentials_;
  mutable std::mutex mutex_;  // Guards token_.
  std::string token_;
};

// Thread-safe.
struct GatewayContext {
  const GatewayOptions options;
  const Client client;
  SharedCredentials credentials;
  BufferBudget budget{options.memory_bytes - GatewayOptions::kThreadBytes};
  BudgetAccount read_ahead_account{budget};
  PipelineSlots pipeline_slots;
  LocalSocketTable local_sockets;
  GatewayCounters counters;
  std::atomic<bool> is_stopping = false;
};

}  // namespace stripecache
