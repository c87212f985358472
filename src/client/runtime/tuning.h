// Client parameters that benchmarks and the simulator vary.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "common/status.h"
#include "common/time.h"

namespace stripecache {

// How a get avoids slow holders. The policies other than kAdaptive exist for comparison: each has
// a worse tail or reads more bytes. See journal/straggler-policy.md.
enum class ReadPolicy : uint8_t {
  kAdaptive,    // Two extra chunks where the round trip dominates, and kReplyHedge.
  kExact,       // k chunks; replaces only those that fail.
  kOneExtra,    // k+1 chunks.
  kTwoExtra,    // k+2 chunks.
  kAll,         // k+m chunks.
  kTimerHedge,  // k chunks; replaces one that is incomplete after a fixed delay.
  kReplyHedge,  // k chunks; replaces one whose reply or bytes lag behind the others.
};

struct ClientTuning {
  ReadPolicy read_policy = ReadPolicy::kAdaptive;
  // Members that a get asks at first, beyond a quorum. Unset: chosen by the policy.
  std::optional<int> extra_member_count;
  // k of new stripes. Unset: chosen by size, see journal/stripe-width.md.
  std::optional<int> data_chunk_count;
  // Whether an operation avoids the nodes that were late in earlier operations. Without it, every
  // get behaves like the first get of a new client.
  bool remember_slow_nodes = true;
  // Whether idle cores help to transfer and code one large object.
  bool use_transfer_threads = true;
};

// Parses ClientOptions::tuning. Fails with kInvalidArgument.
Result<ClientTuning> ParseClientTuning(std::string_view text);

}  // namespace stripecache
