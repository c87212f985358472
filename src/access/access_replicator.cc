#include "access/access_replicator.h"

#include "protocol/relay_messages.h"

namespace stripecache {
namespace {

constexpr Duration kCallTimeout = 3s;
// Of exchanges that may carry a whole table, which bounds their memory.
constexpr int kMaxTransferCount = 16;

}  // namespace

void HandleSyncRequest(AccessTable& table, const SyncAccessRequest& request,
                       const Responder<SyncAccessRequest>& responder) {
  if (request.cluster_id != table.GetClusterId())
    return responder.SendError({StatusCode::kNotMember, "the tokens are of another cluster"});
  table.MergeEntries(request.entries);
  SyncAccessReply reply{table.GetEntries().GetDigest()};
  if (request.fetches_entries) reply.entries = table.GetEntries().ListEntries();
  responder.SendReply(reply);
}

void AccessReplicator::SyncPeer(const Address& address, std::optional<uint64_t> digest,
                                const std::optional<Address>& relay) {
  PeerState& peer = peers_[address];
  peer.relay = relay;
  if (peer.call) return;
  peer.digest = digest;
  StartExchange(address, peer);
}

void AccessReplicator::SyncKnownPeers() {
  for (auto& [address, peer] : peers_) {
    if (!peer.call) StartExchange(address, peer);
  }
}

std::optional<uint64_t> AccessReplicator::FindPeerRevision(const Address& address) const {
  const auto peer = peers_.find(address);
  return peer == peers_.end() ? std::nullopt : peer->second.revision;
}

void AccessReplicator::StartExchange(const Address& address, PeerState& peer) {
  if (!peer.digest) return SendRequest(address, peer, {}, /*fetches_entries=*/false);
  const ReplicatedMap& entries = table_.GetEntries();
  peer.revision = entries.FindRevision(*peer.digest);
  if (peer.revision == entries.GetRevision()) return;
  // An empty peer needs every entry, even if the changes since then are recent.
  if (peer.revision && peer.digest != 0)
    return SendRequest(address, peer, entries.ListChangesAfter(*peer.revision),
                       /*fetches_entries=*/false);
  if (transfer_count_ == kMaxTransferCount) return;
  ++transfer_count_;
  peer.has_transfer_slot = true;
  environment_.CountEvent("access.table_transferred");
  SendRequest(address, peer, {}, /*fetches_entries=*/true);
}

void AccessReplicator::SendRequest(const Address& address, PeerState& peer,
                                   std::vector<AccessEntry> entries, bool fetches_entries) {
  environment_.AddToCounter("access.entries_sent", entries.size());
  const ClusterId cluster_id = table_.GetClusterId();
  const auto handle_response = [=, this, &peer](const Response<SyncAccessRequest>& response) {
    if (!response.status.IsOk() || cluster_id != table_.GetClusterId())
      return FinishExchange(address, std::nullopt);
    if (!fetches_entries) return FinishExchange(address, response.reply.digest);
    table_.MergeEntries(response.reply.entries);
    SendRequest(address, peer, table_.GetEntries().ListEntries(response.reply.entries),
                /*fetches_entries=*/false);
  };
  peer.call = StartRoutedCall(environment_, address, peer.relay,
                              SyncAccessRequest{cluster_id, std::move(entries), fetches_entries},
                              handle_response);
  peer.timeout = environment_.StartTimer(
      kCallTimeout, [this, address] { FinishExchange(address, std::nullopt); });
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): the caller's copy ends with the peer.
void AccessReplicator::FinishExchange(Address address, std::optional<uint64_t> digest) {
  PeerState& peer = peers_.at(address);
  const bool was_transfer = std::exchange(peer.has_transfer_slot, false);
  transfer_count_ -= was_transfer ? 1 : 0;
  // A peer that an exchange has not changed would repeat it at once, and for ever.
  if (!digest || (digest == peer.digest && digest != table_.GetEntries().GetDigest())) {
    peers_.erase(address);
  } else {
    peer.call.reset();
    peer.timeout = {};
    peer.digest = digest;
    StartExchange(address, peer);
  }
  if (was_transfer) SyncKnownPeers();
  on_progress_();
}

}  // namespace stripecache
