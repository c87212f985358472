// Where the time of a read went.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <string_view>

namespace stripecache {

// What a read waits for. It is in one phase at a time, and may return to an earlier one.
enum class ReadPhase : uint8_t {
  kRecord,     // The first reply that names the value.
  kLink,       // Its turn on the host's link, which other gets use.
  kReply,      // The start of a reply to any of its requests for chunks.
  kPayload,    // The rest of replies that have started.
  kDecode,     // Decoding, and the pages of the destination.
  kQuorum,     // The remaining replies that confirm the version.
  kHostCache,  // Another get's transfer, and copies to or from the host cache.
};

inline constexpr std::array<std::string_view, 7> kReadPhaseNames = {
    "record", "link", "reply", "payload", "decode", "quorum", "host_cache"};

// The rest of a call's latency passes before the first request and after the last reply: in the
// wait for the cluster map, for admission or for a core, and in decompression.
struct PhaseTrace {
  // Indexed by ReadPhase.
  std::array<std::chrono::nanoseconds, kReadPhaseNames.size()> phase_times{};
  // Requests that were sent again to another node, because their own was slow or had failed.
  uint32_t replaced_request_count = 0;
};

}  // namespace stripecache
