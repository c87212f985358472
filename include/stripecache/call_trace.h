// Every request of one read, for finding the node or the phase that made it slow.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "stripecache/phase_trace.h"
#include "stripecache/status.h"

namespace stripecache {

// Times count from the start of the call.
struct RequestTrace {
  // The reply to a request for the record can also carry the start of a chunk.
  enum class Kind : uint8_t { kRecord, kChunk, kReplica };
  // kCancelled: the read ended, or no longer needed the bytes, before they had all arrived.
  enum class Outcome : uint8_t { kCancelled, kCompleted, kFailed };

  Kind kind = Kind::kRecord;
  std::string node_id;
  std::string address;
  std::optional<int> chunk_index;
  uint64_t offset = 0;  // In the chunk.
  uint64_t size_bytes = 0;
  uint64_t received_bytes = 0;
  std::chrono::nanoseconds send_time{0};
  // The part of the wait for the first byte in which the connection was being opened.
  std::chrono::nanoseconds handshake_time{0};
  std::optional<std::chrono::nanoseconds> first_byte_time;
  std::optional<std::chrono::nanoseconds> last_byte_time;
  // When the read stopped counting on the request because it was late. It may still complete.
  std::optional<std::chrono::nanoseconds> replacement_time;
  std::chrono::nanoseconds end_time{0};
  Outcome outcome = Outcome::kCancelled;
  std::string error;  // With kFailed.
};

struct CallTrace {
  std::string key;
  Status status;
  std::chrono::nanoseconds total_time{0};
  // Before the first request: the wait for the seeds, the cluster map and admission.
  std::chrono::nanoseconds startup_time{0};
  PhaseTrace phases;
  std::vector<RequestTrace> requests;  // In the order in which they were sent.
};

// Returns tables of the phases, the nodes and the requests, and the slowest phase and node.
std::string FormatCallTrace(const CallTrace& trace);

}  // namespace stripecache
