// Calls between two nodes, or a controller and a node, that pass through another node (message type
// 90).
#pragma once

#include <optional>
#include <string>

#include "protocol/rpc.h"

namespace stripecache {

// Asks a node to send `body` to `destination` as a request of `type`, and to answer with the reply
// or error that it gets. Fails with kUnreachableCode if it gets none within `timeout`, with
// kInvalidArgument for a type outside membership and maintenance, and with kOverloaded.
// For a ReadChunkRequest, whose own errors include kUnreachableCode, kUnavailable replaces that.
struct RelayRequest {
  static constexpr uint16_t kType = 90;
  static constexpr Role kRole = Role::kNode;
  // It differs from kUnavailable, which means that the caller does not reach the relay.
  static constexpr StatusCode kUnreachableCode = StatusCode::kNotFound;
  static constexpr Duration kMaxTimeout = 3s;

  // The unparsed body of a message, which therefore keeps the fields of later releases.
  struct Body {
    std::string bytes;

    void WriteTo(ByteWriter& writer) const {
      for (const char byte : bytes) writer.WriteFields(byte);
    }
    bool ReadFrom(ByteReader& reader) {
      for (char byte = 0; reader.ReadFields(byte);) bytes.push_back(byte);
      return true;
    }
  };
  using Reply = Body;

  Address destination;
  uint16_t type = 0;
  std::string body;
  Duration timeout = kMaxTimeout;

  STRIPECACHE_FIELDS(destination, type, body, timeout)
};

// A RelayRequest as its sender sees it, with the reply of `Request`.
template <typename Request>
struct RelayedRequest : RelayRequest {
  using Reply = typename Request::Reply;

  RelayedRequest(const Address& address, const Request& request,
                 Duration relay_timeout = kMaxTimeout)
      : RelayRequest{address, Request::kType, Serialize(request), relay_timeout} {}
};

// Like StartCall, but through the node at `relay` if that is present.
template <typename Request, typename Callback>
Handle StartRoutedCall(Environment& environment, const Address& address,
                       const std::optional<Address>& relay, const Request& request,
                       Callback callback, Duration relay_timeout = RelayRequest::kMaxTimeout) {
  if (!relay) return StartCall(environment, address, request, std::move(callback));
  return StartCall(
      environment, *relay, RelayedRequest(address, request, relay_timeout),
      [callback = std::move(callback)](Response<RelayedRequest<Request>> response) mutable {
        return callback(Response<Request>{
            {.status = std::move(response.status), .payload_size = response.payload_size},
            std::move(response.reply)});
      });
}

}  // namespace stripecache
