// Pings a few other nodes, so that the controller learns how they answer their peers.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "node/node_context.h"
#include "protocol/health_messages.h"

namespace stripecache {

// The nodes form a ring in the order of their random incarnations, and each pings its successors. A
// node therefore has a constant number of observers, mostly in other racks.
class PeerMonitor {
 public:
  explicit PeerMonitor(NodeContext& context);

  // Call when the map's nodes may have changed.
  void UpdatePeers();
  // Omits the peers that have had no time to answer a first ping.
  std::vector<PeerDelay> GetDelays() const;

 private:
  struct Peer {
    Member member;
    std::array<Duration, 3> round_trips{};
    size_t reply_count = 0;
    TimePoint frequent_ping_end_time;
    std::optional<TimePoint> unanswered_since;
    Handle call;
    Handle timer;
  };

  void SchedulePing(Peer& peer, Duration mean_delay);
  void SendPing(Peer& peer);

  NodeContext& context_;
  std::map<IncarnationId, Peer> peers_;
};

}  // namespace stripecache
