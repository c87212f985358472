#include "simulation/promise_checker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "protocol/listing_messages.h"
#include "protocol/maintenance_messages.h"
#include "protocol/membership_messages.h"

namespace stripecache {

PromiseChecker::PromiseChecker(SimulatedCluster& cluster)
    : cluster_(cluster),
      chunks_(cluster),
      groups_(cluster, std::bind_front(&PromiseChecker::ReportViolation, this)),
      evictions_(cluster) {
  for (SimulatedNode& node : cluster.GetNodes()) WatchNode(node);
}

void PromiseChecker::WatchNode(SimulatedNode& node) {
  groups_.WatchNode(node);
  evictions_.WatchNode(node);
}

void PromiseChecker::ObserveMessage(const SentMessage& message) {
  if (message.IsRequest<CommitRequest>()) {
    const Record record = Deserialize<CommitRequest>(message.body)->record;
    if (committed_stripes_.try_emplace(record.version, record.stripe).first->second !=
        record.stripe) {
      ReportViolation("wrong_answer", "two stripes have version " + FormatVersion(record.version));
    }
  } else if (message.IsRequest<ConfigureRequest>()) {
    const auto request = Deserialize<ConfigureRequest>(message.body);
    for (const auto& proposal : request->groups.configurations) groups_.RecordProposal(proposal);
    for (const ConfigurationDelta& delta : request->deltas) groups_.RecordProposal(delta);
  } else if (message.IsRequest<SealRequest>()) {
    const auto request = Deserialize<SealRequest>(message.body);
    for (const GroupConfiguration& reset : request->resets.configurations)
      groups_.RecordProposal(reset);
  } else if (message.IsRequest<WriteBackRequest>()) {
    const auto request = Deserialize<WriteBackRequest>(message.body);
    ObserveRecord(message.source, request->key, request->record);
  } else if (message.IsRequest<EvictionCandidatesNotice>()) {
    const auto notice = Deserialize<EvictionCandidatesNotice>(message.body);
    for (const std::string& key : notice->keys) evictions_.RecordNomination(message.source, key);
  } else if (message.IsRequest<InstallRecordsRequest>()) {
    const auto request = Deserialize<InstallRecordsRequest>(message.body);
    for (const KeyedRecord& entry : request->records)
      ObserveRecord(message.source, entry.key, entry.record);
  } else if (message.IsReplyTo<ReadStateRequest>() && !message.is_error) {
    const auto reply = Deserialize<ReadStateReply>(message.body);
    for (const KeyedRecord& entry : reply->records)
      ObserveRecord(message.source, entry.key, entry.record);
  } else if (message.IsReplyTo<ListRequest>() && !message.is_error) {
    ObserveListing(*Deserialize<ListReply>(message.body));
  } else if (message.IsReplyTo<ListGroupsRequest>() && !message.is_error) {
    ObserveListing(Deserialize<ListGroupsReply>(message.body)->listing);
  } else if (message.is_error &&
             (message.IsReplyTo<UploadRequest>() || message.IsReplyTo<CommitRequest>()) &&
             Deserialize<ErrorReply>(message.body)->code == StatusCode::kFenced) {
    last_fence_times_[message.destination] = cluster_.GetElapsedTime();
  }
}

void PromiseChecker::ObserveListing(const ListReply& reply) {
  for (const ListedKey& listed : reply.keys) {
    Version version = listed.version;
    if (std::exchange(version.is_evicted, false))
      listed_removal_times_.try_emplace(version, cluster_.GetElapsedTime());
  }
}

bool PromiseChecker::WasWriteFenced(const Address& client, Duration start_time) const {
  const auto entry = last_fence_times_.find(client);
  return entry != last_fence_times_.end() && entry->second >= start_time;
}

void PromiseChecker::ObserveRecord(const Address& sender, const std::string& key,
                                   const Record& record) {
  if (record.kind != RecordKind::kEvicted && record.kind != RecordKind::kLost) return;
  Version version = record.version;
  version.is_evicted = false;
  RemovalTimes& times = removal_times_[version];
  const Stripe& stripe = committed_stripes_.at(version);
  // The node that evicts is the first to send the tombstone.
  if (record.kind == RecordKind::kEvicted && times.any == Duration::max()) {
    cluster_.LogEvent("{} evicts {}", sender.ip.back(), key);
    if (const Status status = evictions_.ExplainEviction(sender, key, stripe); !status.IsOk()) {
      ReportViolation(
          "unjustified_eviction",
          fmt::format("{} evicts {}, but {}", FormatAddress(sender), key, status.GetMessage()));
    }
    times.with_cause = cluster_.GetElapsedTime();
  }
  times.any = std::min(times.any, cluster_.GetElapsedTime());
  if (times.with_cause == Duration::max() && chunks_.IsDestroyed(stripe)) {
    times.with_cause = cluster_.GetElapsedTime();
  }
}

void PromiseChecker::RecordWrite(const std::string& key, const RecordedCall& call,
                                 const Record* record,
                                 std::optional<Duration> computation_start_time) {
  if (record != nullptr && computation_start_time) {
    for (const ObservedCall& other : calls_by_key_[key]) {
      if (other.call.type != CallType::kGet && other.version &&
          other.call.start_time > *computation_start_time && other.version < record->version) {
        ReportViolation("wrong_answer", fmt::format("a computed result of {} overrides {}", key,
                                                    FormatCall(other.call)));
      }
    }
  }
  cluster_.LogEvent("{}: {} {}", key, FormatCall(call),
                    record != nullptr ? FormatVersion(record->version) : "");
  calls_by_key_[key].push_back({call});
  if (record != nullptr) calls_by_key_[key].back().version = record->version;
}

void PromiseChecker::RecordRead(const std::string& key, const RecordedCall& call,
                                const Record& record, const Address& client,
                                const ChunkLedger::Snapshot& start) {
  // A reader that finds too few chunks writes no tombstone, so the value can return with its
  // holders. If that miss has a cause, it must be ordered like a hit.
  const bool is_unreadable = record.kind == RecordKind::kLost && !record.version.is_evicted;
  ObservedCall observed{call, record.version, record.IsValue() || is_unreadable};
  if (is_unreadable) {
    const Stripe& stripe = committed_stripes_.at(record.version);
    observed.is_false_miss =
        !chunks_.IsDestroyed(stripe) &&
        !chunks_.WasUnreadable(stripe, client, start, chunks_.TakeSnapshot(key));
  }
  cluster_.LogEvent("{}: {} {} {} by {}{}", key, FormatCall(call), GetRecordKindName(record.kind),
                    FormatVersion(record.version), FormatAddress(client),
                    observed.is_false_miss ? " without a cause" : "");
  calls_by_key_[key].push_back(observed);
}

void PromiseChecker::ReportViolation(std::string_view kind, std::string_view description) {
  if (HasViolation()) return;
  violation_ = MakeError(StatusCode::kCorrupt, "{}: at {:.6f}: {}", kind,
                         ToSeconds(cluster_.GetElapsedTime()), description);
}

Status PromiseChecker::FinishCheck() {
  for (const auto& [key, calls] : calls_by_key_) {
    if (const Status status = CheckCreations(calls); !status.IsOk())
      return MakeError(status.GetCode(), "wrong_answer: {}: {}", key, status.GetMessage());
    Status status = CheckKey(key, ToleratedMiss::kNone);
    if (status.IsOk()) continue;
    std::string_view kind = "wrong_answer";
    for (const auto& [tolerated, name] : {std::pair(ToleratedMiss::kFalseMiss, "false_miss"),
                                          {ToleratedMiss::kDiscardedObject, "discarded_object"},
                                          {ToleratedMiss::kDiscardedGroup, "discarded_group"}}) {
      const Status remaining = CheckKey(key, tolerated);
      if (remaining.IsOk()) {
        kind = name;
        break;
      }
      status = remaining;
    }
    return MakeError(status.GetCode(), "{}: {}: {}", kind, key, status.GetMessage());
  }
  RETURN_IF_ERROR(violation_);
  for (const RememberedReason& read : remembered_reasons_)
    RETURN_IF_ERROR(CheckRememberedReason(read));
  return {};
}

Status PromiseChecker::CheckRememberedReason(const RememberedReason& read) const {
  const CallType type = read.reason == RecordKind::kDeleted ? CallType::kDelete : CallType::kSet;
  Version saved_version;
  std::optional<Version> matching_version;
  for (const ObservedCall& observed : calls_by_key_.at(read.key)) {
    const RecordedCall& call = observed.call;
    if (call.type == CallType::kGet || !observed.version) continue;
    if (call.type == type) matching_version = std::max(matching_version, observed.version);
    if (call.code == StatusCode::kOk && call.end_time < read.start_time)
      saved_version = std::max(saved_version, *observed.version);
  }
  if (matching_version >= saved_version) return {};
  return MakeError(StatusCode::kCorrupt, "wrong_miss_reason: {}: {} for the read at {:.6f}",
                   read.key, GetRecordKindName(read.reason), ToSeconds(read.start_time));
}

Status PromiseChecker::CheckCreations(const std::vector<ObservedCall>& calls) const {
  std::map<Version, const RecordedCall*> writes;
  std::set<Version> read_versions;
  for (const auto& [call, version, is_value_version, is_false_miss] : calls) {
    if (version && call.type != CallType::kGet) writes[*version] = &call;
    if (version && is_value_version) read_versions.insert(*version);
  }
  auto present = writes.end();  // The last value that took effect, unless it may be gone.
  for (auto entry = writes.begin(); entry != writes.end(); ++entry) {
    const auto& [version, call] = *entry;
    const bool has_effect = call->code == StatusCode::kOk || read_versions.contains(version);
    if (has_effect && version.IsCreation() && present != writes.end() &&
        present->first.generation == version.generation) {
      // A set that nobody has read may instead directly precede a later write that it overlaps.
      const auto is_overlapped = [&](const auto& later) {
        return later.second->start_time <= present->second->end_time;
      };
      if (present->first.IsCreation() || read_versions.contains(present->first) ||
          std::none_of(std::next(entry), writes.end(), is_overlapped)) {
        return MakeError(StatusCode::kCorrupt, "the creation {} replaces {}", FormatCall(*call),
                         FormatCall(*present->second));
      }
    }
    if (call->type == CallType::kDelete || call->earliest_loss_time != Duration::max() ||
        removal_times_.contains(version)) {
      present = writes.end();
    } else if (has_effect) {
      present = entry;
    }
  }
  return {};
}

auto PromiseChecker::ListWrites() const -> std::map<std::string, std::vector<VersionedWrite>> {
  std::map<std::string, std::vector<VersionedWrite>> writes;
  for (const auto& [key, calls] : calls_by_key_) {
    for (const ObservedCall& observed : calls) {
      if (observed.call.type == CallType::kGet || !observed.version) continue;
      RecordedCall call = observed.call;
      call.earliest_loss_time =
          GetEarliestLossTime(key, call, *observed.version, ToleratedMiss::kDiscardedGroup);
      if (const auto listed = listed_removal_times_.find(*observed.version);
          listed != listed_removal_times_.end())
        call.earliest_loss_time = std::min(call.earliest_loss_time, listed->second);
      writes[key].push_back({call, *observed.version});
    }
  }
  return writes;
}

bool PromiseChecker::HasResetAfterSet(const std::string& key, Duration end_time) const {
  const auto calls = calls_by_key_.find(key);
  return calls != calls_by_key_.end() &&
         std::ranges::any_of(calls->second, [&](const ObservedCall& observed) {
           return observed.call.type == CallType::kSet &&
                  groups_.GetResetTime(cluster_.GetGroup(key), /*generation=*/0,
                                       observed.call.start_time,
                                       /*requires_cause=*/false) <= end_time;
         });
}

Duration PromiseChecker::GetEarliestLossTime(const std::string& key, const RecordedCall& set,
                                             const Version& version,
                                             ToleratedMiss tolerated) const {
  const auto entry = removal_times_.find(version);
  const RemovalTimes removal = entry != removal_times_.end() ? entry->second : RemovalTimes();
  return std::min(
      {set.earliest_loss_time,
       tolerated >= ToleratedMiss::kDiscardedObject ? removal.any : removal.with_cause,
       groups_.GetResetTime(cluster_.GetGroup(key), version.generation, set.start_time,
                            /*requires_cause=*/tolerated < ToleratedMiss::kDiscardedGroup)});
}

Status PromiseChecker::CheckKey(const std::string& key, ToleratedMiss tolerated) const {
  const std::vector<ObservedCall>& observed_calls = calls_by_key_.at(key);
  std::map<Version, uint64_t> value_ids;
  for (const ObservedCall& observed : observed_calls) {
    if (observed.call.type == CallType::kSet && observed.version) {
      value_ids[*observed.version] = observed.call.value_id;
    }
  }
  std::vector<RecordedCall> calls;
  for (auto [call, version, is_value_version, is_false_miss] : observed_calls) {
    if (is_value_version && (!is_false_miss || tolerated >= ToleratedMiss::kFalseMiss)) {
      call.code = StatusCode::kOk;
      if (call.value_id == 0) call.value_id = value_ids[*version];
    } else if (call.type == CallType::kSet && version) {
      call.earliest_loss_time = GetEarliestLossTime(key, call, *version, tolerated);
    }
    calls.push_back(call);
  }
  return CheckLinearizability(calls);
}

}  // namespace stripecache
