#include "node/data/write_back_service.h"

#include "node/membership/group_table.h"
#include "node/store/object_store.h"
#include "placement/key_placement.h"

namespace stripecache {
namespace {

constexpr size_t kMaxVerificationCount = 128;
constexpr Duration kVerificationTimeout = 1s;

}  // namespace

WriteBackService::WriteBackService(NodeContext& context) : context_(context) {
  context_.dispatcher.RegisterHandler<WriteBackRequest>(
      std::bind_front(&WriteBackService::HandleWriteBack, this));
}

void WriteBackService::HandleWriteBack(WriteBackRequest request,
                                       Responder<WriteBackRequest> responder) {
  if (!context_.groups.AdmitOrReject(request.header, responder)) return;
  Status status = context_.groups.ValidateKey(request.header.group, request.key);
  if (!status.IsOk()) return responder.SendError(status);
  if (responder.GetPeerRole() > Role::kRead) {
    status = versions_.AdmitVersion(request.header.group, request.record.version);
    return status.IsOk() ? StoreRecord(request, request.record, responder)
                         : responder.SendError(status);
  }
  if (IsStoredAtOrAbove(context_.store.GetRecord(request.header.group, request.key),
                        request.record.version)) {
    return responder.SendReply({});
  }
  if (verifications_.size() == kMaxVerificationCount) {
    return responder.SendError(MakeError(StatusCode::kOverloaded,
                                         "the node is already verifying {} write-backs",
                                         kMaxVerificationCount));
  }
  StartVerification(std::move(request), std::move(responder));
}

void WriteBackService::StartVerification(WriteBackRequest request,
                                         Responder<WriteBackRequest> responder) {
  ReadRequest read{.header = request.header, .key = request.key};
  request.record = {.version = request.record.version};
  const auto verification =
      verifications_.insert(verifications_.end(), {std::move(request), std::move(responder)});
  for (const Member& member : GetVoters(*context_.groups.GetConfiguration(read.header.group))) {
    if (member == context_.self) continue;
    read.header.receiver = member.incarnation;
    verification->calls.push_back(
        StartCall(context_.environment, member.address, read,
                  std::bind_front(&WriteBackService::HandleReport, this, verification)));
  }
  verification->timeout = context_.environment.StartTimer(
      kVerificationTimeout, [this, verification] { RejectUnverified(verification); });
}

void WriteBackService::HandleReport(VerificationIterator verification,
                                    const Response<ReadRequest>& response) {
  const std::optional<Record>& record = response.reply.record;
  if (response.status.IsOk() && record &&
      IsStoredAtOrAbove(*record, verification->request.record.version)) {
    context_.environment.CountEvent("write_back.verified");
    StoreRecord(verification->request, *record, verification->responder);
    verifications_.erase(verification);
  } else if (++verification->reply_count == verification->calls.size()) {
    RejectUnverified(verification);
  }
}

void WriteBackService::RejectUnverified(VerificationIterator verification) {
  context_.environment.CountEvent("write_back.unverified");
  verification->responder.SendError(MakeError(StatusCode::kFenced,
                                              "no reachable member has version {} of the key",
                                              FormatVersion(verification->request.record.version)));
  verifications_.erase(verification);
}

void WriteBackService::StoreRecord(const WriteBackRequest& request, const Record& record,
                                   const Responder<WriteBackRequest>& responder) {
  if (!context_.groups.AdmitOrReject(request.header, responder)) return;
  // Only the floor applies: a fence must not block the readers of a partly committed record.
  const Status status = context_.store.MergeRecord(request.header.group, request.key, record);
  status.IsOk() ? responder.SendReply({}) : responder.SendError(status);
}

}  // namespace stripecache
