// Makes the AccessTables of other daemons and this one's equal.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "access/access_table.h"

namespace stripecache {

// The receiver's end of the replication.
void HandleSyncRequest(AccessTable& table, const SyncAccessRequest& request,
                       const Responder<SyncAccessRequest>& responder);

// A peer whose digest this table has recently had gets only the later changes. Any other peer sends
// its whole table first, since it may know more. A failed exchange waits for the next SyncPeer.
class AccessReplicator {
 public:
  // `on_progress` runs after an exchange, and must not destroy the replicator.
  AccessReplicator(
      Environment& environment, AccessTable& table, std::function<void()> on_progress = [] {})
      : environment_(environment), table_(table), on_progress_(std::move(on_progress)) {}

  // Call it with each digest that the peer reports. Without one, first asks the peer for it.
  void SyncPeer(const Address& address, std::optional<uint64_t> digest,
                const std::optional<Address>& relay = std::nullopt);
  // Sends the latest changes to each peer of an earlier SyncPeer that has not failed since.
  void SyncKnownPeers();

  // Returns the latest revision of this table that the peer is known to have had. This table then
  // has everything that the peer had at that time.
  std::optional<uint64_t> FindPeerRevision(const Address& address) const;

 private:
  struct PeerState {
    std::optional<Address> relay;
    std::optional<uint64_t> digest;
    std::optional<uint64_t> revision;
    bool has_transfer_slot = false;
    std::optional<Handle> call;
    Handle timeout;
  };

  void StartExchange(const Address& address, PeerState& peer);
  void SendRequest(const Address& address, PeerState& peer, std::vector<AccessEntry> entries,
                   bool fetches_entries);
  // Removes the peer unless `digest` is present.
  void FinishExchange(Address address, std::optional<uint64_t> digest);

  Environment& environment_;
  AccessTable& table_;
  const std::function<void()> on_progress_;
  std::map<Address, PeerState> peers_;
  int transfer_count_ = 0;
};

}  // namespace stripecache
