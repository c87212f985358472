#include "node/eviction/object_remover.h"

#include <absl/algorithm/container.h>

#include "protocol/maintenance_messages.h"

namespace stripecache {
namespace {

constexpr Duration kRetryInterval = 100ms;
// Also the retry interval of a stalled batch.
constexpr Duration kStallTimeout = 1s;
// A call has no timeout of its own, and a batch without a quorum blocks the evictions of its group.
constexpr Duration kUnansweredRetryInterval = 20s;

}  // namespace

ObjectRemover::ObjectRemover(Environment& environment, Dispatcher& dispatcher, const Member& self,
                             const GroupTable& groups, ObjectStore& store)
    : environment_(environment), self_(self), groups_(groups), store_(store) {
  dispatcher.RegisterHandler<SavedBatchNotice>(
      [this](const SavedBatchNotice& notice, const auto& responder) {
        HandleSaved(notice);
        responder.SendReply({});
      });
}

void ObjectRemover::RemoveObjects(GroupIndex group, std::vector<std::string> keys,
                                  EvictionCause cause) {
  const auto batch =
      batches_.insert(batches_.end(), {.group = group, .start_time = environment_.GetTime()});
  for (std::string& key : keys) AddTombstone(*batch, std::move(key), cause);
  SendTombstones(batch);
  ScheduleRetries();
}

bool ObjectRemover::HasBatchOlderThan(Duration age) const {
  const TimePoint cutoff = environment_.GetTime() - age;
  return absl::c_any_of(batches_, [&](const Batch& batch) { return batch.start_time < cutoff; });
}

bool ObjectRemover::ConfirmQuorum(GroupIndex group) {
  if (IsBlocked(group)) return false;
  if (stalled_counts_.empty() || confirmed_groups_.contains(group)) return true;
  if (std::ranges::count(batches_, group, &Batch::group) == 0) RemoveObjects(group, {});
  return false;
}

size_t ObjectRemover::GetBatchCount() const {
  return std::ranges::count(batches_, false, &Batch::is_stalled);
}

size_t ObjectRemover::GetRecentBatchCount() const {
  return std::ranges::count(batches_, false, &Batch::is_overdue);
}

uint64_t ObjectRemover::GetInFlightBytes(uint64_t weight) const {
  uint64_t size_bytes = 0;
  for (const Batch& batch : batches_) {
    if (!batch.is_stalled) size_bytes += batch.local_bytes * (batch.is_overdue ? 1 : weight);
  }
  return size_bytes;
}

uint64_t ObjectRemover::GetEvictionCount() const {
  return absl::c_accumulate(eviction_counts_, uint64_t{0});
}

void ObjectRemover::AddTombstone(Batch& batch, std::string key, EvictionCause cause) {
  const EntryHeader header = store_.FindEntry(batch.group, key)->header;
  const bool is_expired = store_.IsExpired(header);
  const Record tombstone =
      MakeEvictionRecord(header.version, is_expired ? RecordKind::kExpired : RecordKind::kEvicted);
  const Status status = store_.MergeRecord(batch.group, key, tombstone);
  CHECK(status.IsOk(), "{}", status.GetMessage());  // The row exists, and it shrinks.
  if (is_expired) {
    environment_.CountEvent("eviction.expired");
  } else {
    environment_.CountEvent("eviction.evicted");
    store_.GetRemovalHistory().RecordEviction(batch.group, key, cause);
    const Duration age = environment_.GetTime().time_since_epoch() -
                         std::chrono::seconds(header.access_time_seconds);
    ++eviction_counts_[static_cast<size_t>(cause)];
    eviction_age_ += (age - eviction_age_) / std::min<int64_t>(GetEvictionCount(), 64);
  }
  if (header.chunk_index) batch.local_bytes += GetHolderBytes(header.stripe);
  batch.tombstones.push_back({std::move(key), tombstone});
}

void ObjectRemover::SendTombstones(BatchIterator batch) {
  batch->configuration = *groups_.GetConfiguration(batch->group);
  batch->send_time = environment_.GetTime();
  batch->acknowledged.clear();
  batch->calls.clear();
  batch->has_failed_call = false;
  InstallRecordsRequest request{.header = {.cluster_id = groups_.GetParameters().cluster_id,
                                           .group = batch->group,
                                           .epoch = batch->configuration.epoch},
                                .records = batch->tombstones};
  for (const Member& member : GetVoters(batch->configuration)) {
    if (member == self_) continue;
    request.header.receiver = member.incarnation;
    batch->calls.push_back(StartCall(
        environment_, member.address, request,
        [this, batch, incarnation = member.incarnation](Response<InstallRecordsRequest> response) {
          if (response.status.IsOk()) {
            HandleAcknowledgement(batch, incarnation);
          } else {
            batch->has_failed_call = true;
          }
        }));
  }
  HandleAcknowledgement(batch, self_.incarnation);
}

void ObjectRemover::HandleAcknowledgement(BatchIterator batch, IncarnationId member) {
  batch->acknowledged.push_back(member);
  if (!HasQuorum(batch->configuration, [&](IncarnationId incarnation) {
        return absl::c_linear_search(batch->acknowledged, incarnation);
      })) {
    return;
  }
  confirmed_groups_.insert(batch->group);
  if (batch->tombstones.empty()) return EraseBatch(batch);
  SavedBatchNotice saved{batch->group};
  for (auto& [key, tombstone] : batch->tombstones) {
    store_.GetChunkStore().FreeSupersededChunks(batch->group, key, tombstone.version);
    saved.records.push_back({std::move(key), tombstone.version});
  }
  for (const Member& holder : GetChunkHolders(batch->configuration)) {
    if (holder != self_) SendNotice(environment_, holder.address, saved);
  }
  EraseBatch(batch);
}

void ObjectRemover::EraseBatch(BatchIterator batch) {
  if (batch->is_stalled && --stalled_counts_[batch->group] == 0)
    stalled_counts_.erase(batch->group);
  batches_.erase(batch);
}

void ObjectRemover::HandleSaved(const SavedBatchNotice& notice) {
  const GroupConfiguration* configuration = groups_.GetConfiguration(notice.group);
  for (const auto& [key, version] : notice.records) {
    // A version from before a reset may exceed every present one.
    if (configuration != nullptr && configuration->generation == version.generation) {
      store_.GetChunkStore().FreeSupersededChunks(notice.group, key, version);
    }
  }
}

void ObjectRemover::ScheduleRetries() {
  if (retry_timer_ || batches_.empty()) return;
  retry_timer_ = environment_.StartTimer(kRetryInterval, [this] {
    retry_timer_.reset();
    MarkLateBatches();
    RetryBatches();
    ScheduleRetries();
  });
}

void ObjectRemover::MarkLateBatches() {
  for (Batch& batch : batches_) {
    const Duration age = environment_.GetTime() - batch.start_time;
    batch.is_overdue = age >= kRetryInterval;
    if (age < kStallTimeout || std::exchange(batch.is_stalled, true)) continue;
    ++stalled_counts_[batch.group];
    if (!batch.tombstones.empty()) confirmed_groups_.clear();
  }
}

void ObjectRemover::RetryBatches() {
  const TimePoint now = environment_.GetTime();
  WorkBudget budget;
  for (size_t count = batches_.size(); count > 0 && !budget.IsExhausted(); --count) {
    const auto batch = batches_.begin();
    batches_.splice(batches_.end(), batches_, batch);
    if (now - batch->send_time < kRetryInterval) continue;
    budget.AddCost(kRowWriteCost, batch->tombstones.size());
    // If a record has changed, its writer or a checkpoint frees the chunks.
    const size_t changed_count =
        std::erase_if(batch->tombstones, [&](const KeyedRecord& tombstone) {
          return store_.GetRecord(batch->group, tombstone.key).version != tombstone.record.version;
        });
    if (!groups_.IsVoter(batch->group) || (changed_count > 0 && batch->tombstones.empty())) {
      EraseBatch(batch);
    } else if ((batch->has_failed_call &&
                (!batch->is_stalled || now - batch->send_time >= kStallTimeout)) ||
               now - batch->send_time >= kUnansweredRetryInterval ||
               groups_.GetEpoch(batch->group) != batch->configuration.epoch) {
      if (batch->is_stalled) budget.AddCost(kBatchCost);
      environment_.CountEvent("eviction.retry");
      SendTombstones(batch);
    }
  }
}

}  // namespace stripecache
