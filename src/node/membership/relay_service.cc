#include "node/membership/relay_service.h"

#include <algorithm>

#include "protocol/maintenance_messages.h"
#include "protocol/membership_messages.h"
#include "protocol/storage_messages.h"

namespace stripecache {
namespace {

// Lets one node carry a heartbeat, a probe and a configuration for each of 1,000 others.
constexpr size_t kMaxCallCount = 4096;

template <typename Request>
struct UnparsedRequest : RelayRequest::Body {
  static constexpr uint16_t kType = Request::kType;
  using Reply = RelayRequest::Body;
};

template <typename Notice>
void ForwardNotice(Environment& environment, RelayRequest request) {
  SendNotice(environment, request.destination, UnparsedRequest<Notice>{{std::move(request.body)}});
}

}  // namespace

RelayService::RelayService(NodeContext& context) : context_(context) {
  context.dispatcher.RegisterHandler<RelayRequest>(
      std::bind_front(&RelayService::HandleRequest, this));
}

template <typename Request>
void RelayService::ForwardCall(RelayRequest request, const Responder<RelayRequest>& responder) {
  if (calls_.size() == kMaxCallCount) {
    return responder.SendError(
        MakeError(StatusCode::kOverloaded, "the node is already relaying {} calls", kMaxCallCount));
  }
  Environment& environment = context_.environment;
  environment.CountEvent("membership.call_relayed");
  const auto forwarded = calls_.emplace(calls_.end());
  const auto finish_call = [this, forwarded,
                            responder](const Response<UnparsedRequest<Request>>& response) {
    if (response.status.IsOk()) {
      responder.SendReply(response.reply);
    } else if (response.status.GetCode() == StatusCode::kUnavailable) {
      responder.SendError({RelayRequest::kUnreachableCode, response.status.GetMessage()});
    } else {
      responder.SendError(response.status);
    }
    calls_.erase(forwarded);
  };
  forwarded->call = StartCall(environment, request.destination,
                              UnparsedRequest<Request>{{std::move(request.body)}}, finish_call);
  forwarded->timeout = environment.StartTimer(
      std::clamp<Duration>(request.timeout, 0s, RelayRequest::kMaxTimeout), [finish_call] {
        finish_call({{{StatusCode::kUnavailable, "the relay got no reply within its timeout"}}});
      });
}

void RelayService::HandleRequest(RelayRequest request, const Responder<RelayRequest>& responder) {
  switch (request.type) {
    case HeartbeatRequest::kType:
      return ForwardCall<HeartbeatRequest>(std::move(request), responder);
    case IdentifyRequest::kType:
      return ForwardCall<IdentifyRequest>(std::move(request), responder);
    case ConfigureRequest::kType:
      return ForwardCall<ConfigureRequest>(std::move(request), responder);
    case SealRequest::kType:
      return ForwardCall<SealRequest>(std::move(request), responder);
    case GetMapRequest::kType:
      return ForwardCall<GetMapRequest>(std::move(request), responder);
    case ProbeRequest::kType:
      return ForwardCall<ProbeRequest>(std::move(request), responder);
    case CollectRequest::kType:
      return ForwardCall<CollectRequest>(std::move(request), responder);
    case InstallRecordsRequest::kType:
      return ForwardCall<InstallRecordsRequest>(std::move(request), responder);
    case DropRequest::kType:
      return ForwardCall<DropRequest>(std::move(request), responder);
    case InventoryRequest::kType:
      return ForwardCall<InventoryRequest>(std::move(request), responder);
    case ReleaseSourcesNotice::kType:
      return ForwardNotice<ReleaseSourcesNotice>(context_.environment, std::move(request));
    case RepairNotice::kType:
      return ForwardNotice<RepairNotice>(context_.environment, std::move(request));
    case FreeSourceChunksNotice::kType:
      return ForwardNotice<FreeSourceChunksNotice>(context_.environment, std::move(request));
    case SavedBatchNotice::kType:
      return ForwardNotice<SavedBatchNotice>(context_.environment, std::move(request));
    default:
      responder.SendError(MakeError(StatusCode::kInvalidArgument,
                                    "nodes do not relay message type {}", request.type));
  }
}

}  // namespace stripecache
