// The state machine that deletes many keys, several at a time.
#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "client/write/write_operation.h"

namespace stripecache {

// Returns the error of a call that `cause` has ended after it may have deleted keys.
inline Status MakePartialDeleteError(const Status& cause, std::string_view progress) {
  if (cause.GetCode() == StatusCode::kInterrupted) return cause;
  return MakeError(StatusCode::kOutcomeUnknown, "{}: {}", progress, cause.GetMessage());
}

// Succeeds with the number of keys. A failure is kOutcomeUnknown, since some keys may be deleted.
// It is kUnauthenticated only if no commit was sent.
class BulkDeleteOperation final : public Operation<Result<uint64_t>> {
 public:
  // Only the single deletes have a timeout, which excludes their wait for admission.
  BulkDeleteOperation(ClientContext context, std::vector<std::string> keys)
      : Operation({context.environment, context.state, kNoTimeout}),
        write_context_(context),
        keys_(std::move(keys)) {}

  void Abort(const Status& cause) override {
    if (cause.GetCode() == StatusCode::kUnauthenticated && !HasSentCommit()) return Finish(cause);
    Finish(MakePartialDeleteError(
        cause, fmt::format("only {} of {} deletes are confirmed", deleted_count_, keys_.size())));
  }

  bool HasSentCommit() const {
    return deleted_count_ > 0 || std::ranges::any_of(writes_, [](const auto& write) {
             return write && write->GetCommittedRecord() != nullptr;
           });
  }

 private:
  void StartRequests() override {
    for (auto& write : writes_) DeleteNextKey(write);
  }

  void DeleteNextKey(std::unique_ptr<WriteOperation>& write) {
    if (deleted_count_ == keys_.size()) Finish(deleted_count_);
    if (IsDone() || next_key_index_ == keys_.size()) return;
    write = std::make_unique<WriteOperation>(write_context_, Write{keys_[next_key_index_++]});
    write->Start([this, &write](const Result<Version>& version) {
      if (!version.IsOk()) return Abort(version.GetStatus());
      ++deleted_count_;
      RecordProgress();
      DeleteNextKey(write);
    });
  }

  const ClientContext write_context_;
  const std::vector<std::string> keys_;
  size_t next_key_index_ = 0;
  uint64_t deleted_count_ = 0;
  std::array<std::unique_ptr<WriteOperation>, 32> writes_;
};

}  // namespace stripecache
