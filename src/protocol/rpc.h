// Typed calls and request dispatch on top of Environment.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <concepts>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "common/serialization.h"
#include "net/environment.h"
#include "placement/cluster_map.h"
#include "protocol/audit_log.h"

namespace stripecache {

inline constexpr uint16_t kSuccessReplyType = 0;
inline constexpr uint16_t kErrorReplyType = 1;

struct EmptyReply {
  STRIPECACHE_FIELDS()
};

struct ErrorReply {
  StatusCode code = StatusCode::kOk;
  std::string message;
  std::optional<GroupConfiguration> newer_configuration;  // With kStaleEpoch.

  STRIPECACHE_FIELDS(code, message, newer_configuration)
};

// The part of a call's outcome that does not depend on the request type.
struct ResponseBase {
  Status status;
  std::optional<GroupConfiguration> newer_configuration;  // With kStaleEpoch.
  uint64_t payload_size = 0;
  // With kUnavailable: nothing listens at the address, or a firewall rejects it in the same way.
  bool is_connection_refused = false;
  Duration handshake_time{0};  // See IncomingMessage. Estimates of the reply time subtract it.
};

// The outcome of a call. `reply` is meaningful only if `status` is OK.
template <typename Request>
struct Response : ResponseBase {
  typename Request::Reply reply{};
};

namespace rpc_internal {

// Converts a transport error or an error reply. The status is OK for a success reply.
ResponseBase ParseResponseBase(const Result<IncomingMessage>& message);

// Lets callbacks that expect no payload return void.
template <typename Callback, typename... Arguments>
PayloadReceiver InvokeCallback(Callback& callback, Arguments&&... arguments) {
  if constexpr (std::is_void_v<std::invoke_result_t<Callback&, Arguments...>>) {
    callback(std::forward<Arguments>(arguments)...);
    return {};
  } else {
    return callback(std::forward<Arguments>(arguments)...);
  }
}

}  // namespace rpc_internal

// Sends `request`. `callback` takes a Response<Request> and returns void or a PayloadReceiver.
template <typename Request, typename Callback>
Handle StartCall(Environment& environment, const Address& address, const Request& request,
                 Callback callback, Payload payload = {}, bool is_background = false) {
  return environment.StartCall(
      address, {Request::kType, Serialize(request), std::move(payload), is_background},
      [callback = std::move(callback)](const Result<IncomingMessage>& message) mutable {
        Response<Request> response{rpc_internal::ParseResponseBase(message)};
        if (response.status.IsOk()) {
          auto reply = Deserialize<typename Request::Reply>(message->body);
          response.status = reply.GetStatus();
          if (reply.IsOk()) response.reply = *std::move(reply);
        }
        return rpc_internal::InvokeCallback(callback, std::move(response));
      });
}

template <typename Request>
void SendNotice(Environment& environment, const Address& address, const Request& notice) {
  environment.SendNotice(address, {Request::kType, Serialize(notice)});
}

void SendErrorReply(ReplyChannel& channel, const Status& status,
                    std::optional<GroupConfiguration> newer_configuration = std::nullopt);

// Returns the message of `status`, with `address` unless it already names it.
std::string DescribeFailure(const Address& address, const Status& status);

// Answers one request, now or later. Copies share the call, which takes at most one answer.
template <typename Request>
class Responder {
 public:
  Responder(std::shared_ptr<ReplyChannel> channel, uint64_t payload_size)
      : channel_(std::move(channel)), payload_size_(payload_size) {}

  const Peer& GetPeer() const { return channel_->GetPeer(); }
  Role GetPeerRole() const { return GetPeer().role; }
  bool IsConnected() const { return channel_->IsConnected(); }
  uint64_t GetRequestPayloadSize() const { return payload_size_; }

  void SendReply(const typename Request::Reply& reply, Payload payload = {},
                 bool is_background = false) const {
    channel_->SendReply({kSuccessReplyType, Serialize(reply), std::move(payload), is_background});
  }
  void SendError(const Status& status,
                 std::optional<GroupConfiguration> newer_configuration = std::nullopt) const {
    SendErrorReply(*channel_, status, std::move(newer_configuration));
  }

 private:
  std::shared_ptr<ReplyChannel> channel_;
  uint64_t payload_size_;
};

// Every request type has a rule. One for clients names the keys that it accesses, if any. One for
// operators describes itself for the log, or returns an empty string if it changes nothing. One for
// nodes needs only its role.
template <typename Request>
concept HasAccessRule = Request::kRole == Role::kNode ||
                        (Request::kRole == Role::kAdmin &&
                         requires(const Request& request) {
                           { request.DescribeAction() } -> std::convertible_to<std::string>;
                         }) ||
                        (Request::kRole < Role::kAdmin && requires(const Request& request) {
                          { request.GetKeyAccess() } -> std::same_as<KeyAccess>;
                        });

// Routes requests to handlers. Answers with an error if the type is unknown, the body is malformed,
// or the peer's token does not allow the request.
class Dispatcher {
 public:
  Dispatcher() = default;
  Dispatcher(const Dispatcher&) = delete;
  Dispatcher& operator=(const Dispatcher&) = delete;

  // `handler` takes (Request, Responder<Request>) and returns void or a PayloadReceiver.
  template <HasAccessRule Request, typename Handler>
  void RegisterHandler(Handler handler) {
    AddRoute(Request::kType, Request::kRole,
             [this, handler = std::move(handler)](const IncomingMessage& message,
                                                  std::shared_ptr<ReplyChannel> channel) mutable {
               Result<Request> request = Deserialize<Request>(message.body);
               if (const Status status = request.IsOk()
                                             ? AuthorizeRequest(channel->GetPeer(), *request)
                                             : request.GetStatus();
                   !status.IsOk()) {
                 SendErrorReply(*channel, status);
                 return PayloadReceiver();
               }
               return rpc_internal::InvokeCallback(
                   handler, *std::move(request),
                   Responder<Request>(std::move(channel), message.payload_size));
             });
  }

  PayloadReceiver HandleRequest(const IncomingMessage& message,
                                std::shared_ptr<ReplyChannel> channel);

  // Returns each registered message type with its role.
  std::vector<std::pair<uint16_t, Role>> ListRoutes() const;

 private:
  struct Route {
    Role role;
    RequestCallback callback;
  };

  void AddRoute(uint16_t type, Role role, RequestCallback callback);

  template <typename Request>
  Status AuthorizeRequest(const Peer& peer, const Request& request) {
    if constexpr (Request::kRole < Role::kAdmin)
      return AuthorizeKeyAccess(peer, request.GetKeyAccess());
    if constexpr (Request::kRole == Role::kAdmin) {
      if (const std::string action = request.DescribeAction(); !action.empty())
        audit_log_.RecordAction(peer, action);
    }
    return {};
  }
  Status AuthorizeKeyAccess(const Peer& peer, const KeyAccess& access);

  absl::flat_hash_map<uint16_t, Route> routes_;
  AuditLog audit_log_;
};

}  // namespace stripecache
