// Sends one request to each of several nodes of a group, and waits for all the replies.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "node/membership/group_table.h"
#include "node/node_context.h"
#include "protocol/maintenance_messages.h"
#include "protocol/relay_messages.h"

namespace stripecache {

// The relay for each address that this node cannot reach directly.
using RelayMap = std::map<Address, Address>;

// Bound to the epoch that the group has at construction. Reusable after each WaitForReplies.
class GroupCalls {
 public:
  // Requires: the node holds `group`.
  GroupCalls(NodeContext& context, GroupIndex group, Duration timeout, RelayMap relays = {})
      : context_(context),
        group_(group),
        epoch_(context.groups.GetEpoch(group)),
        timeout_(timeout),
        relays_(std::move(relays)) {}

  GroupHeader MakeHeader(const Member& receiver) const {
    return {context_.groups.GetParameters().cluster_id, receiver.incarnation, group_, epoch_};
  }

  // Sets request.header and sends it. `on_reply` takes the reply, and runs only on success.
  template <typename Request, typename Callback>
  void AddCall(const Member& receiver, Request request, Callback on_reply) {
    AddRoutedCall(receiver, FindRelay(receiver.address), std::move(request), std::move(on_reply));
  }

  // Like AddCall, but `relay` replaces the entry of the RelayMap.
  template <typename Request, typename Callback>
  void AddRoutedCall(const Member& receiver, const std::optional<Address>& relay, Request request,
                     Callback on_reply) {
    request.header = MakeHeader(receiver);
    auto on_response = [this, on_reply = std::move(on_reply)](Response<Request> response) {
      if (response.status.IsOk()) {
        ++success_count_;
        on_reply(std::move(response.reply));
      }
      if (++response_count_ == calls_.size()) FinishCalls();
    };
    calls_.push_back(StartRoutedCall(context_.environment, receiver.address, relay, request,
                                     std::move(on_response), timeout_));
  }

  template <typename Notice>
  void SendRoutedNotice(const Address& address, const Notice& notice) const {
    const std::optional<Address> relay = FindRelay(address);
    if (!relay) return SendNotice(context_.environment, address, notice);
    SendNotice(context_.environment, *relay, RelayedRequest(address, notice));
  }

  const RelayMap& GetRelays() const { return relays_; }
  void SetRelays(RelayMap relays) { relays_ = std::move(relays); }

  // Runs `on_done` when every call has ended, at once if there is none, or at the timeout. Its
  // argument is whether all succeeded. It may destroy this object.
  void WaitForReplies(std::function<void(bool)> on_done) {
    on_done_ = std::move(on_done);
    if (calls_.empty()) return FinishCalls();
    timer_ = context_.environment.StartTimer(timeout_, [this] { FinishCalls(); });
  }

  void CancelCalls() {
    calls_ = std::vector<Handle>();
    timer_ = {};
    response_count_ = 0;
    success_count_ = 0;
  }

 private:
  std::optional<Address> FindRelay(const Address& address) const {
    const auto entry = relays_.find(address);
    return entry != relays_.end() ? std::optional(entry->second) : std::nullopt;
  }

  void FinishCalls() {
    const bool is_success = success_count_ == calls_.size();
    CancelCalls();
    std::exchange(on_done_, nullptr)(is_success);
  }

  NodeContext& context_;
  const GroupIndex group_;
  const Epoch epoch_;
  const Duration timeout_;
  RelayMap relays_;
  std::vector<Handle> calls_;
  Handle timer_;
  size_t response_count_ = 0;
  size_t success_count_ = 0;
  std::function<void(bool)> on_done_;
};

}  // namespace stripecache
