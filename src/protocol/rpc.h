// Typed calls and request dispatch on top of Environment.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>

#include "common/serialization.h"
#include "net/environment.h"
#include "placement/cluster_map.h"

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

  Role GetPeerRole() const { return channel_->GetPeerRole(); }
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

// Routes requests to handlers. Answers with an error if the type is unknown, the peer's role is
// insufficient or the body is malformed.
class Dispatcher {
 public:
  // `handler` takes (Request, Responder<Request>) and returns void or a PayloadReceiver.
  template <typename Request, typename Handler>
  void RegisterHandler(Handler handler) {
    AddRoute(Request::kType, Request::kRole,
             [handler = std::move(handler)](const IncomingMessage& message,
                                            std::shared_ptr<ReplyChannel> channel) mutable {
               Result<Request> request = Deserialize<Request>(message.body);
               if (!request.IsOk()) {
                 SendErrorReply(*channel, request.GetStatus());
                 return PayloadReceiver();
               }
               return rpc_internal::InvokeCallback(
                   handler, *std::move(request),
                   Responder<Request>(std::move(channel), message.payload_size));
             });
  }

  PayloadReceiver HandleRequest(const IncomingMessage& message,
                                std::shared_ptr<ReplyChannel> channel) const;

 private:
  struct Route {
    Role role;
    RequestCallback callback;
  };

  void AddRoute(uint16_t type, Role role, RequestCallback callback);

  absl::flat_hash_map<uint16_t, Route> routes_;
};

}  // namespace stripecache
