// Serves write-backs, and verifies those of peers that may only read.
#pragma once

#include <list>
#include <vector>

#include "node/data/version_validator.h"
#include "node/node_context.h"
#include "protocol/data_messages.h"

namespace stripecache {

// A peer with Role::kRead could invent a record, so the node ignores the one in its request. It
// asks the other members instead, and stores what they report.
class WriteBackService {
 public:
  explicit WriteBackService(NodeContext& context);

 private:
  struct Verification {
    WriteBackRequest request;
    Responder<WriteBackRequest> responder;
    size_t reply_count = 0;
    std::vector<Handle> calls;
    Handle timeout;
  };
  using VerificationIterator = std::list<Verification>::iterator;

  void HandleWriteBack(WriteBackRequest request, Responder<WriteBackRequest> responder);
  void StartVerification(WriteBackRequest request, Responder<WriteBackRequest> responder);
  void HandleReport(VerificationIterator verification, const Response<ReadRequest>& response);
  void RejectUnverified(VerificationIterator verification);
  void StoreRecord(const WriteBackRequest& request, const Record& record,
                   const Responder<WriteBackRequest>& responder);

  NodeContext& context_;
  VersionValidator versions_{context_};
  std::list<Verification> verifications_;
};

}  // namespace stripecache
