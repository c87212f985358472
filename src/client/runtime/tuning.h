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
  // Scales how fast a waiting get gains priority. 0 is shortest remaining first, and a large value
  // is first come, first served. See journal/transfer-scheduling.md, also for the next two.
  int aging_percent = 100;
  // Unset: learned. No fixed window suits more than one link, so it is only for comparisons.
  std::optional<uint64_t> fixed_window_bytes;
  // Whether a client whose seeds are loopback addresses uses kLoopbackWindowParameters.
  bool detect_loopback = true;
  // Whether concurrent gets of one version share a transfer.
  bool share_transfers = true;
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
