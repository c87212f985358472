// The properties and counters of the link between one host and the switch.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "common/time.h"

namespace stripecache {

// The rate and the loss apply to each direction.
struct LinkOptions {
  uint64_t bits_per_second = 0;
  Duration round_trip{0};
  double loss_fraction = 0;

  bool NeedsDelayLine() const { return round_trip > 0s || loss_fraction > 0; }
};

// Of one direction. A packet is one Ethernet frame, and the bytes include its headers.
struct QueueCounters {
  uint64_t sent_bytes = 0;
  uint64_t sent_packet_count = 0;
  // With segmentation offload, one drop discards several consecutive frames.
  uint64_t drop_count = 0;

  void Add(const QueueCounters& other) {
    sent_bytes += other.sent_bytes;
    sent_packet_count += other.sent_packet_count;
    drop_count += other.drop_count;
  }
};

struct LinkCounters {
  QueueCounters to_host;
  QueueCounters from_host;
};

// Sums over hosts, except for `client_links`.
struct NetworkCounters {
  QueueCounters to_clients;
  QueueCounters from_clients;
  QueueCounters to_servers;
  uint64_t retransmitted_segment_count = 0;
  std::vector<LinkCounters> client_links;
};

// Parses a rate from 1kbit to 1000Gbit, such as "10Gbit" or "2.5 Gbit/s", into bits per second.
Result<uint64_t> ParseLinkRate(std::string_view text);

// Returns text such as "10 Gbit/s".
std::string FormatLinkRate(uint64_t bits_per_second);

}  // namespace stripecache
