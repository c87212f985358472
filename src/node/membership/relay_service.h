// Forwards requests from a controller or a peer to the nodes that it cannot reach directly.
#pragma once

#include <list>

#include "node/node_context.h"
#include "protocol/relay_messages.h"

namespace stripecache {

class RelayService {
 public:
  explicit RelayService(NodeContext& context);

 private:
  struct ForwardedCall {
    Handle call;
    Handle timeout;
  };

  void HandleRequest(RelayRequest request, const Responder<RelayRequest>& responder);
  template <typename Request>
  void ForwardCall(RelayRequest request, const Responder<RelayRequest>& responder,
                   StatusCode unreachable_code = RelayRequest::kUnreachableCode);

  NodeContext& context_;
  std::list<ForwardedCall> calls_;
};

}  // namespace stripecache
