// Client parameters that benchmarks and the simulator vary.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "common/status.h"
#include "common/time.h"

namespace stripecache {

struct ClientTuning {
  // Members that a get asks at first, beyond a quorum.
  int extra_member_count = 2;
  // Unset: learned. No fixed window suits more than one link, so it is only for comparisons.
  std::optional<uint64_t> fixed_window_bytes;
  // Whether the connections that cross the link start with TLS. It follows from the TLS options.
  bool is_link_encrypted = false;
  // Whether the processes of a host share one schedule. See journal/host-schedule.md.
  bool share_link = true;
  // Whether gets use the host cache.
  bool share_transfers = true;
  // Whether they also use values whose transfer has ended. See journal/host-cache.md.
  bool retain_values = true;
  // k of new stripes. Unset: chosen by size, see journal/stripe-width.md.
  std::optional<int> data_chunk_count;
  // Whether an operation avoids the nodes that were late in earlier operations. Without it, every
  // get behaves like the first get of a new client.
  bool remember_slow_nodes = true;
  // Whether parity holders take blocks from slower holders. See journal/slowest-holder.md.
  bool spread_over_parity = true;
  // Whether idle cores help to transfer and code one large object.
  bool use_transfer_threads = true;
  // The rows for which a get holds parity at a time. Unset: no limit, so that decoding can fill any
  // link. The gateway sets it to keep its --memory, see journal/bugs/gateway-above-memory-limit.md.
  std::optional<uint32_t> max_parity_row_count;
};

// Parses ClientOptions::tuning. Fails with kInvalidArgument.
Result<ClientTuning> ParseClientTuning(std::string_view text);

}  // namespace stripecache
