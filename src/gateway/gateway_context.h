// The options of a gateway, and the state that its connections share.
#pragma once

#include <atomic>

#include "gateway/buffer_budget.h"
#include "gateway/gateway_credentials.h"
#include "gateway/local_socket_table.h"
#include "gateway/pipeline_slots.h"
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
  // Off by default, because a Redis client then sends its token in plain text. It is for trusted
  // networks, and for the time until all clients use TLS. See journal/tls.md.
  bool allows_plain_text = false;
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
struct GatewayContext {
  // Whether the peer of `socket` may omit TLS.
  bool AllowsPlainText(int socket) const;

  const GatewayOptions options;
  const Client client;
  GatewayCredentials credentials;
  BufferBudget budget{options.memory_bytes - GatewayOptions::kThreadBytes};
  BudgetAccount read_ahead_account{budget};
  PipelineSlots pipeline_slots;
  LocalSocketTable local_sockets;
  GatewayCounters counters;
  std::atomic<bool> is_stopping = false;
};

}  // namespace stripecache
