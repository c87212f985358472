#include "node/membership/relay_service.h"

#include <algorithm>

#include "protocol/data_messages.h"
#include "protocol/loss_messages.h"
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

// Verifies nothing, because the caller of the relay does.
class BufferSink final : public PayloadSink {
 public:
  explicit BufferSink(std::shared_ptr<ChunkBuffer> buffer) : buffer_(std::move(buffer)) {}

  MutableByteSpan GetBuffer() override {
    return SliceSegments(buffer_->segments, offset_, kBlockBytes).front();
  }
  void CommitBytes(size_t size) override { offset_ += size; }

 private:
  const std::shared_ptr<ChunkBuffer> buffer_;
  uint64_t offset_ = 0;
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
void RelayService::ForwardCall(RelayRequest request, const Responder<RelayRequest>& responder,
                               StatusCode unreachable_code) {
  if (calls_.size() == kMaxCallCount) {
    return responder.SendError(
        MakeError(StatusCode::kOverloaded, "the node is already relaying {} calls", kMaxCallCount));
  }
  Environment& environment = context_.environment;
  environment.CountEvent("membership.call_relayed");
  const auto forwarded = calls_.emplace(calls_.end());
  const auto fail_call = [=, this](const Status& status) {
    const bool is_unreachable = status.GetCode() == StatusCode::kUnavailable;
    responder.SendError(is_unreachable ? Status(unreachable_code, status.GetMessage()) : status);
    calls_.erase(forwarded);
  };
  const auto finish_call = [=, this](const RelayRequest::Body& reply, Payload payload) {
    const bool is_background = !payload.segments.empty();
    responder.SendReply(reply, std::move(payload), is_background);
    calls_.erase(forwarded);
  };
  const auto handle_response = [=, this](const Response<UnparsedRequest<Request>>& response) {
    if (!response.status.IsOk() || response.payload_size == 0) {
      response.status.IsOk() ? finish_call(response.reply, {}) : fail_call(response.status);
      return PayloadReceiver();
    }
    const auto buffer = context_.memory.AllocateFreeChunk(response.payload_size);
    if (!buffer) {
      fail_call(MakeError(StatusCode::kOverloaded,
                          "the relay has no free memory for a payload of {} bytes",
                          response.payload_size));
      return PayloadReceiver();
    }
    const auto on_complete = [=](const Status& status) {
      if (!status.IsOk()) return fail_call(status);
      finish_call(response.reply, MakePayload(buffer, 0, response.payload_size));
    };
    return PayloadReceiver{std::make_shared<BufferSink>(buffer), on_complete};
  };
  forwarded->call = StartCall(environment, request.destination,
                              UnparsedRequest<Request>{{std::move(request.body)}}, handle_response);
  forwarded->timeout = environment.StartTimer(
      std::clamp<Duration>(request.timeout, 0s, RelayRequest::kMaxTimeout), [fail_call] {
        fail_call({StatusCode::kUnavailable, "the relay got no reply within its timeout"});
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
    case SyncAccessRequest::kType:
      return ForwardCall<SyncAccessRequest>(std::move(request), responder);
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
    case ReadStateRequest::kType:
      return ForwardCall<ReadStateRequest>(std::move(request), responder);
    case ReadLossesRequest::kType:
      return ForwardCall<ReadLossesRequest>(std::move(request), responder);
    case ReadChunkRequest::kType:
      return ForwardCall<ReadChunkRequest>(std::move(request), responder, StatusCode::kUnavailable);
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
