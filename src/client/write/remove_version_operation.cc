#include "client/write/remove_version_operation.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "client/runtime/call_runner.h"
#include "client/write/write_operation.h"
#include "common/text.h"

namespace stripecache {
namespace {

// Their delays add up to 255 ms.
constexpr int kMaxFencedAttemptCount = 8;

Vote AbortIfFenced(const ResponseBase& response) {
  return response.status.GetCode() == StatusCode::kFenced ? Vote::kAbort : GetDefaultVote(response);
}

// The inverse of FormatVersion, for the version of a value.
Result<Version> ParseValueVersion(std::string_view text) {
  Version version;
  if (text.size() == FormatVersion(version).size()) {
    const char* const end = text.data() + text.size();
    const char* position = text.data();
    const auto parse_field = [&](auto& field) {
      position = std::from_chars(position, end, field, 16).ptr;
      if (position != end) ++position;
    };
    parse_field(version.generation);
    parse_field(version.counter);
    parse_field(version.writer_id);
  }
  if (FormatVersion(version) == text) return version;
  return MakeError(StatusCode::kInvalidArgument, "version {} is malformed", QuoteText(text));
}

}  // namespace

Call RemoveVersionAsync(const Client& client, std::string_view key, std::string_view version,
                        RecordKind kind, Callback<Status> on_done) {
  const Result<Version> parsed = ParseValueVersion(version);
  return client.GetCallRunner().StartOperation<RemoveVersionOperation>(
      parsed.IsOk() ? ValidateKey(key) : parsed.GetStatus(), std::move(on_done),
      VersionRemoval{std::string(key), parsed.IsOk() ? *parsed : Version(), kind});
}

void RemoveVersionOperation::Abort(const Status& cause) {
  Finish(MakeWriteError(cause, /*has_sent_commit=*/commit_.has_value()));
}

// Unlike a read, a listing has the floor of a member that has a record.
void RemoveVersionOperation::StartRequests() {
  group_ = GetGroupIndex(removal_.key, parameters_.group_count);
  listing_.emplace(*this, group_,
                   ListRequest{.prefix = removal_.key, .scope = ListScope::kOneEntry},
                   [this](const auto& replies) {
                     if (!replies.IsOk()) return Abort(replies.GetStatus());
                     if (fenced_attempt_count_ <= kMaxFencedAttemptCount) RecordProgress();
                     tombstone_ = {ChooseVersion(*replies), removal_.kind};
                     CommitTombstone();
                   });
}

// A member has every value up to its floor that a get can still return. So unless its record is a
// later value, no such value lies between the removed version and its floor.
Version RemoveVersionOperation::ChooseVersion(const std::vector<ListReply>& replies) const {
  Version version =
      std::max(removal_.version, Version{state_.view.GetConfiguration(group_)->generation});
  for (const ListReply& reply : replies) {
    ListedKey record;
    for (const ListedKey& listed : reply.keys) {
      if (listed.key == removal_.key && listed.version > record.version) record = listed;
    }
    if (record.is_value && record.version > removal_.version) continue;
    version = std::max({version, record.version, reply.floor});
  }
  if (++version.writer_id == 0) ++version.counter;
  version.is_evicted = removal_.kind != RecordKind::kDeleted;
  return version;
}

// The fence ensures that a checkpoint gives the tombstone to every member. One that has dropped the
// previous tombstone would otherwise keep the key in its loss table.
void RemoveVersionOperation::CommitTombstone() {
  commit_.emplace(
      *this, group_, CommitRequest{{}, removal_.key, tombstone_},
      [this](const auto& replies) {
        if (replies.GetCode() == StatusCode::kFenced &&
            ++fenced_attempt_count_ > kMaxFencedAttemptCount) {
          return WriteBackTombstone();
        }
        FinishAttempt(replies.GetStatus());
      },
      AbortIfFenced);
}

// After an interrupted checkpoint, the floor stays below the fence until every member answers.
void RemoveVersionOperation::WriteBackTombstone() {
  environment_.CountEvent("remove_version.write_back");
  write_back_.emplace(
      *this, group_, WriteBackRequest{{}, removal_.key, tombstone_},
      [this](const auto& replies) { FinishAttempt(replies.GetStatus()); }, AbortIfFenced);
}

void RemoveVersionOperation::FinishAttempt(const Status& status) {
  if (status.GetCode() == StatusCode::kFenced) {
    retry_timer_ = environment_.StartTimer(backoff_.GetNextDelay(), [this] {
      if (!IsDone()) StartRequests();
    });
    return;
  }
  if (!status.IsOk()) return Abort(status);
  SendSavedNotices(GetContext(), {group_, removal_.key, tombstone_.version});
  Finish({});
}

}  // namespace stripecache
