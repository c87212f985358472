#include "protocol/rpc.h"

#include "common/text.h"

namespace stripecache {
namespace {

std::string_view DescribeCredential(Role role) {
  switch (role) {
    case Role::kRead:
      return "a read token";
    case Role::kWrite:
      return "a write token";
    case Role::kAdmin:
      return "an admin token";
    case Role::kNode:
      break;
  }
  return "the node secret";
}

}  // namespace

ResponseBase rpc_internal::ParseResponseBase(const Result<IncomingMessage>& message) {
  if (message.GetCode() == StatusCode::kRefused) {
    return {.status = {StatusCode::kUnavailable, message.GetStatus().GetMessage()},
            .is_connection_refused = true};
  }
  if (!message.IsOk()) return {message.GetStatus()};
  if (message->type == kSuccessReplyType)
    return {.payload_size = message->payload_size, .handshake_time = message->handshake_time};
  Result<ErrorReply> error = Deserialize<ErrorReply>(message->body);
  if (message->type != kErrorReplyType || !error.IsOk() || error->code == StatusCode::kOk) {
    return {MakeError(StatusCode::kCorrupt, "reply of type {} is malformed", message->type)};
  }
  return {Status(error->code, std::move(error->message)), std::move(error->newer_configuration)};
}

void SendErrorReply(ReplyChannel& channel, const Status& status,
                    std::optional<GroupConfiguration> newer_configuration) {
  channel.SendReply({kErrorReplyType, Serialize(ErrorReply{status.GetCode(), status.GetMessage(),
                                                           std::move(newer_configuration)})});
}

std::string DescribeFailure(const Address& address, const Status& status) {
  const std::string address_text = FormatAddress(address);
  if (status.GetMessage().find(address_text) != std::string::npos) return status.GetMessage();
  return fmt::format("{}: {}", address_text, status.GetMessage());
}

void Dispatcher::AddRoute(uint16_t type, Role role, RequestCallback callback) {
  const bool is_new = routes_.emplace(type, Route{role, std::move(callback)}).second;
  CHECK(is_new, "message type {} has two handlers", type);
}

PayloadReceiver Dispatcher::HandleRequest(const IncomingMessage& message,
                                          std::shared_ptr<ReplyChannel> channel) {
  const auto route = routes_.find(message.type);
  if (route == routes_.end()) {
    SendErrorReply(*channel,
                   MakeError(StatusCode::kInvalidArgument,
                             "this process does not serve message type {}", message.type));
    return {};
  }
  const Peer& peer = channel->GetPeer();
  // The connection closes shortly. The client then presents its other tokens, or gets the cause.
  if (peer.named_token && peer.named_token->is_revoked) {
    SendErrorReply(
        *channel, MakeError(StatusCode::kUnavailable, "{} has been revoked", peer.DescribeToken()));
    return {};
  }
  if (peer.role < route->second.role) {
    const Status status = MakeError(StatusCode::kUnauthenticated,
                                    "the request requires {}, but the client presented {} ({})",
                                    DescribeCredential(route->second.role),
                                    DescribeCredential(peer.role), peer.DescribeToken());
    audit_log_.RecordRefusal(status);
    SendErrorReply(*channel, status);
    return {};
  }
  return route->second.callback(message, std::move(channel));
}

std::vector<std::pair<uint16_t, Role>> Dispatcher::ListRoutes() const {
  std::vector<std::pair<uint16_t, Role>> routes;
  routes.reserve(routes_.size());
  for (const auto& [type, route] : routes_) routes.emplace_back(type, route.role);
  return routes;
}

Status Dispatcher::AuthorizeKeyAccess(const Peer& peer, const KeyAccess& access) {
  Status status = peer.AuthorizeAccess(access);
  if (!status.IsOk()) {
    audit_log_.RecordRefusal(status);
  } else if (access.mode == KeyAccess::Mode::kDeletePrefix) {
    audit_log_.RecordAction(peer, "the deletion of the prefix " + QuoteText(access.key));
  }
  return status;
}

}  // namespace stripecache
