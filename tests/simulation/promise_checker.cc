#include "simulation/promise_checker.h"

#include <spdlog/spdlog.h>

#include "placement/configuration.h"
#include "protocol/maintenance_messages.h"
#include "protocol/membership_messages.h"

namespace stripecache {

PromiseChecker::PromiseChecker(SimulatedCluster& cluster, bool allows_eviction)
    : cluster_(cluster), allows_eviction_(allows_eviction) {
  for (SimulatedNode& node : cluster.GetNodes()) WatchNode(node);
}

void PromiseChecker::WatchNode(SimulatedNode& node) {
  node.GetGroups().AddListener([this, &node](GroupIndex group) {
    const GroupConfiguration configuration = node.GetGroups().CopyConfiguration(group);
    const auto [entry, is_new] =
        configurations_.try_emplace({group, configuration.epoch}, configuration);
    if (is_new) CheckConfiguration(entry->second);
    if (entry->second != configuration) {
      ReportViolation("one epoch has two configurations: " + FormatConfiguration(configuration));
    }
    const std::pair id(group, node.member.incarnation);
    installed_[id] = &entry->second;
    voters_.erase(id);
    if (node.GetGroups().IsVoter(group)) voters_.insert(id);
  });
}

bool PromiseChecker::HasLiveQuorum(const GroupConfiguration& configuration) const {
  return HasQuorum(configuration, [&](IncarnationId member) {
    return cluster_.FindNode(member) != nullptr && voters_.contains({configuration.group, member});
  });
}

void PromiseChecker::CheckConfiguration(const GroupConfiguration& configuration) {
  cluster_.LogEvent("installed {}", FormatConfiguration(configuration));
  if (generation_end_times_[configuration.group]
          .try_emplace(configuration.generation, Duration::max())
          .second) {
    CheckReset(configuration);
  }
  // A decision has an even configuration number, and its amendments the next odd one.
  for (const auto& [id, other] : configurations_) {
    if (other.group == configuration.group && other.generation == configuration.generation &&
        other.epoch.configuration_number / 2 == configuration.epoch.configuration_number / 2 &&
        ListMembers(other.current) != ListMembers(configuration.current)) {
      ReportViolation(fmt::format("the group has split into {} and {}", FormatConfiguration(other),
                                  FormatConfiguration(configuration)));
    }
  }
}

void PromiseChecker::CheckReset(const GroupConfiguration& configuration) {
  const GroupConfiguration* latest = nullptr;
  for (const auto& [id, other] : installed_) {
    if (id.first == configuration.group && cluster_.FindNode(id.second) != nullptr &&
        (latest == nullptr || other->epoch > latest->epoch)) {
      latest = other;
    }
  }
  for (auto& [generation, end_time] : generation_end_times_[configuration.group]) {
    if (generation != configuration.generation) {
      end_time = std::min(end_time, cluster_.GetElapsedTime());
    }
  }
  if (latest != nullptr && latest->epoch < configuration.epoch && HasLiveQuorum(*latest)) {
    ReportViolation("a reset replaced the live quorum of " + FormatConfiguration(*latest));
  }
}

void PromiseChecker::ObserveMessage(const SentMessage& message) {
  if (message.IsRequest<CommitRequest>()) {
    const Record record = Deserialize<CommitRequest>(message.body)->record;
    if (committed_stripes_.try_emplace(record.version, record.stripe).first->second !=
        record.stripe) {
      ReportViolation("two stripes have version " + FormatVersion(record.version));
    }
  } else if (message.IsRequest<UploadRequest>() && !failed_nodes_.empty()) {
    const UploadRequest upload = *Deserialize<UploadRequest>(message.body);
    if (failed_nodes_.contains(upload.header.receiver) &&
        cluster_.FindNode(upload.header.receiver) != nullptr) {
      RecordChunkFailure(upload.chunk, upload.header.receiver);
    }
  } else if (message.IsRequest<WriteBackRequest>()) {
    ObserveRecord(Deserialize<WriteBackRequest>(message.body)->record);
  } else if (message.IsRequest<InstallRecordsRequest>()) {
    const auto request = Deserialize<InstallRecordsRequest>(message.body);
    for (const KeyedRecord& entry : request->records) ObserveRecord(entry.record);
  } else if (message.IsReplyTo<ReadStateRequest>() && !message.is_error) {
    const auto reply = Deserialize<ReadStateReply>(message.body);
    for (const KeyedRecord& entry : reply->records) ObserveRecord(entry.record);
  }
}

void PromiseChecker::ObserveRecord(const Record& record) {
  Version version = record.version;
  version.is_evicted = false;
  if ((record.kind == RecordKind::kEvicted && allows_eviction_) ||
      (record.kind == RecordKind::kLost && HasTooManyFailedHolders(version))) {
    removal_times_.try_emplace(version, cluster_.GetElapsedTime());
  }
}

void PromiseChecker::RecordNodeFailure(const SimulatedNode& node) {
  if (!node.node) return;
  failed_nodes_.insert(node.member.incarnation);
  for (const GroupIndex group : node.GetGroups().GetHeldGroups()) {
    for (const ChunkInfo& chunk : node.ReadGroup(group).chunks) {
      RecordChunkFailure(chunk.id, node.member.incarnation);
    }
  }
}

// It counts as the failure of a separate holder, because its node can later lose another chunk.
void PromiseChecker::RecordChunkCorruption(ChunkId chunk) {
  RecordChunkFailure(chunk, IncarnationId{chunk.index});
}

void PromiseChecker::RecordChunkFailure(ChunkId chunk, IncarnationId holder) {
  StripeFailures& failures = stripe_failures_[chunk.stripe_id];
  failures.holders.insert(holder);
  failures.chunk_indexes.insert(chunk.index);
}

void PromiseChecker::ClearFailures() {
  failed_nodes_.clear();
  // A stripe that is wider than its shrunken group cannot regain all its chunks.
  const size_t slot_count = cluster_.GetLatestConfiguration(0).current.slots.size();
  for (const auto& [version, stripe] : committed_stripes_) {
    if (std::cmp_less_equal(stripe.GetChunkCount(), slot_count)) stripe_failures_.erase(stripe.id);
  }
}

bool PromiseChecker::HasTooManyFailedHolders(const Version& version) {
  for (const SimulatedNode& node : cluster_.GetNodes()) {
    if (failed_nodes_.contains(node.member.incarnation)) RecordNodeFailure(node);
  }
  const Stripe& stripe = committed_stripes_.at(version);
  // Two failures of one chunk count once, as do two chunks that one node held in turn.
  const StripeFailures& failures = stripe_failures_[stripe.id];
  return std::min(failures.holders.size(), failures.chunk_indexes.size()) >
         stripe.parity_chunk_count;
}

void PromiseChecker::RecordWrite(const std::string& key, const RecordedCall& call,
                                 const Record* record,
                                 std::optional<Duration> computation_start_time) {
  if (record != nullptr && computation_start_time) {
    for (const ObservedCall& other : calls_by_key_[key]) {
      if (other.call.type != CallType::kGet && other.version &&
          other.call.start_time > *computation_start_time && other.version < record->version) {
        ReportViolation(
            fmt::format("a computed result of {} overrides {}", key, FormatCall(other.call)));
      }
    }
  }
  cluster_.LogEvent("{}: {} {}", key, FormatCall(call),
                    record != nullptr ? FormatVersion(record->version) : "");
  calls_by_key_[key].push_back({call});
  if (record != nullptr) calls_by_key_[key].back().version = record->version;
}

void PromiseChecker::RecordRead(const std::string& key, const RecordedCall& call,
                                const Record& record) {
  cluster_.LogEvent("{}: {} {} {}", key, FormatCall(call), GetRecordKindName(record.kind),
                    FormatVersion(record.version));
  // A reader that finds too few chunks writes no tombstone, so the value can return with its
  // holders. If that miss is justified, it must be ordered like a hit.
  const bool is_unreadable = record.kind == RecordKind::kLost && !record.version.is_evicted &&
                             HasTooManyFailedHolders(record.version);
  calls_by_key_[key].push_back({call, record.version, record.IsValue() || is_unreadable});
}

void PromiseChecker::ReportViolation(std::string_view description) {
  if (HasViolation()) return;
  violation_ = MakeError(StatusCode::kCorrupt, "at {:.6f}: {}",
                         ToSeconds(cluster_.GetElapsedTime()), description);
}

Status PromiseChecker::FinishCheck() {
  for (const auto& [key, calls] : calls_by_key_) {
    if (const Status status = CheckKey(key, calls); !status.IsOk()) {
      return MakeError(status.GetCode(), "{}: {}", key, status.GetMessage());
    }
  }
  return violation_;
}

Status PromiseChecker::CheckKey(const std::string& key,
                                const std::vector<ObservedCall>& observed_calls) const {
  const GroupIndex group = GetGroupIndex(key, cluster_.GetOptions().parameters.group_count);
  std::map<Version, uint64_t> value_ids;
  for (const auto& [call, version, is_value_version] : observed_calls) {
    if (call.type == CallType::kSet && version) value_ids[*version] = call.value_id;
  }
  std::vector<RecordedCall> calls;
  for (auto [call, version, is_value_version] : observed_calls) {
    if (is_value_version) {
      call.code = StatusCode::kOk;
      if (call.value_id == 0) call.value_id = value_ids[*version];
    } else if (call.type == CallType::kSet && version) {
      Duration& loss_time = call.earliest_loss_time;
      if (const auto removal = removal_times_.find(*version); removal != removal_times_.end()) {
        loss_time = std::min(loss_time, removal->second);
      }
      // A reset before the set's start explains no loss, even if it ended the set's generation.
      const auto& end_times = generation_end_times_.at(group);
      for (const auto& [generation, end_time] : end_times) {
        if (end_time >= std::max(call.start_time, end_times.at(version->generation))) {
          loss_time = std::min(loss_time, end_time);
        }
      }
    }
    calls.push_back(call);
  }
  return CheckLinearizability(calls);
}

}  // namespace stripecache
