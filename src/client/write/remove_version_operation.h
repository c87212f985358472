// The state machine that removes one version of a key, and never a later one.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/runtime/operation.h"
#include "client/runtime/quorum_call.h"
#include "stripecache/client.h"

namespace stripecache {

struct VersionRemoval {
  std::string key;
  Version version;                         // A read must have returned it.
  RecordKind kind = RecordKind::kDeleted;  // Of the tombstone, which also replaces an earlier one.
};

// Reserves no version, because that would exceed those of the sets in progress. The tombstone
// directly follows the removed version, a member's floor, or another tombstone.
//
// Succeeds also if the key has a later value. Has the errors of WriteOperation.
class RemoveVersionOperation final : public Operation<Status> {
 public:
  // Requires a valid key.
  RemoveVersionOperation(ClientContext context, VersionRemoval removal)
      : Operation(context), removal_(std::move(removal)) {}

  void Abort(const Status& cause) override;

 private:
  void StartRequests() override;
  Version ChooseVersion(const std::vector<ListReply>& replies) const;
  void CommitTombstone();
  void WriteBackTombstone();
  void FinishAttempt(const Status& status);

  const VersionRemoval removal_;
  GroupIndex group_ = 0;
  Record tombstone_;
  int fenced_attempt_count_ = 0;
  std::optional<QuorumCall<ListRequest>> listing_;
  std::optional<QuorumCall<CommitRequest>> commit_;
  std::optional<QuorumCall<WriteBackRequest>> write_back_;
  Backoff backoff_;
  Handle retry_timer_;
};

// `version` is that of an ObjectInfo.
Call RemoveVersionAsync(const Client& client, std::string_view key, std::string_view version,
                        RecordKind kind, Callback<Status> on_done);

}  // namespace stripecache
