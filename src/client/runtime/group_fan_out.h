// The members of one group to which an operation sends requests, and the quorums among them.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "client/runtime/operation.h"
#include "placement/key_placement.h"

namespace stripecache {

struct GroupPeer {
  Member member;
  TimePoint request_time;  // Of `call`.
  Handle call;
};

// Peer derives from GroupPeer.
template <typename Peer>
class GroupFanOut : public std::vector<Peer> {
 public:
  GroupFanOut(OperationBase& owner, ConfigurationPointer configuration)
      : owner_(owner), configuration_(std::move(configuration)) {}

  // Returns the configuration in which new requests are sent.
  const ConfigurationPointer& GetConfiguration() const { return configuration_; }
  ConfigurationPointer GetLatestConfiguration() const {
    return owner_.GetContext().state.view.GetConfiguration(configuration_->group);
  }
  // Returns whether the configuration has changed.
  bool AdoptLatestConfiguration() {
    const ConfigurationPointer previous = std::exchange(configuration_, GetLatestConfiguration());
    return previous != configuration_;
  }

  // Appends those of `members` that are not peers yet.
  void AddPeers(const MemberList& members) {
    this->reserve(members.size());
    const auto count = std::ssize(*this);
    for (const Member& member : members) {
      if (std::ranges::count(this->begin(), this->begin() + count, member, &Peer::member) == 0)
        this->push_back({{member}});
    }
  }

  GroupHeader MakeHeader(const Peer& peer) {
    return owner_.MakeHeader(*configuration_, peer.member);
  }

  // Replaces the peer's call. `on_response` takes (Peer&, Response<Request>&), and does not run
  // once the owner is done. The owner learns of a failure first.
  template <typename Request, typename Callback>
  void SendRequest(Peer& peer, Request& request, Callback on_response) {
    Environment& environment = owner_.GetContext().environment;
    request.header = MakeHeader(peer);
    peer.request_time = environment.GetTime();
    const size_t index = &peer - this->data();
    peer.call =
        StartCall(environment, peer.member.address, request,
                  [this, index, on_response](Response<Request> response) -> PayloadReceiver {
                    if (owner_.IsDone()) return {};
                    if (!response.status.IsOk())
                      owner_.RecordFailure((*this)[index].member.address, response);
                    return rpc_internal::InvokeCallback(on_response, (*this)[index], response);
                  });
  }

  // Returns whether the peers that satisfy `is_counted` are a quorum, by default of the present
  // configuration.
  template <typename Predicate>
  bool HasQuorumWhere(Predicate is_counted, const GroupConfiguration* other = nullptr) const {
    const GroupConfiguration& configuration = other != nullptr ? *other : *configuration_;
    absl::InlinedVector<IncarnationId, 2 * kMaxSlotCount> counted;
    for (const Peer& peer : *this) {
      if (is_counted(peer)) counted.push_back(peer.member.incarnation);
    }
    return counted.size() >= configuration.current.quorum_size &&
           HasQuorum(configuration, [&](IncarnationId incarnation) {
             return std::ranges::find(counted, incarnation) != counted.end();
           });
  }

 private:
  OperationBase& owner_;
  ConfigurationPointer configuration_;
};

}  // namespace stripecache
