#include "node/maintenance/checkpoint.h"

#include "node/maintenance/page_scan.h"
#include "node/node_options.h"
#include "protocol/storage_messages.h"

namespace stripecache {
namespace {

PageScan MakeScan(const NodeContext& context, GroupIndex group,
                  std::optional<Version> changed_since) {
  // Dropping a tombstone and its chunk takes far longer than surveying a key.
  const size_t page_key_count = (context.options.maintenance.page_key_count + 1) / 2;
  return {context.store, group, page_key_count, changed_since};
}

bool IsCollected(const EntryView& entry, const Version& base) {
  return entry.kind == RecordKind::kValue ? entry.version > base
                                          : entry.kind != RecordKind::kNoRecord;
}

CollectReply CollectRecords(NodeContext& context, const CollectRequest& request) {
  const GroupIndex group = request.header.group;
  context.store.RaiseVersions(group, {.clock = request.fence, .fence = request.fence});

  const PageScan scan = MakeScan(context, group, request.base);
  const GroupSummary summary = context.store.GetSummary(group);
  if (summary.record_digest == request.record_digest) {
    if (summary.unreferenced_chunk_count == 0) return {std::nullopt, request.range.last_key};
    // The page ends where this member's scan for unreferenced chunks will.
    return {std::nullopt, scan.VisitRange(request.range, [](const EntryView&) {})};
  }
  std::vector<KeyedRecord> records;
  std::string last_key = scan.VisitRange(request.range, [&](const EntryView& entry) {
    if (IsCollected(entry, request.base)) records.push_back({std::string(entry.key)});
  });
  for (auto& [key, record] : records) record = context.store.GetRecord(group, key);
  return {std::move(records), std::move(last_key)};
}

Status InstallRecords(NodeContext& context, const InstallRecordsRequest& request) {
  for (const auto& [key, record] : request.records) {
    Status status = context.store.MergeRecord(request.header.group, key, record);
    if (status.GetCode() == StatusCode::kFenced) {
      // Another checkpoint has dropped the key's tombstone here, and the floor stands for it.
      context.environment.CountEvent("checkpoint.install_below_floor");
    } else if (!status.IsOk()) {
      return status;
    }
  }
  return {};
}

void FreeUnreferencedChunks(NodeContext& context, const DropRequest& request) {
  const GroupIndex group = request.header.group;
  std::vector<KeyVersion> superseding;
  std::vector<KeyedChunk> abandoned;
  Version highest_version;
  const PageScan scan = MakeScan(context, group, request.floor);
  scan.VisitRange(request.range, [&](const EntryView& entry) {
    // After the install phase, a value up to the floor is the merged record, and a key without a
    // record has no merged value. Any other record may have arrived after the merge.
    const bool is_merged_value = entry.kind == RecordKind::kValue && entry.version <= request.floor;
    if (!is_merged_value && entry.kind != RecordKind::kNoRecord) return;
    for (const ChunkView& chunk : entry.chunks) {
      if (chunk.version.generation == request.floor.generation)
        highest_version = std::max(highest_version, chunk.version);
      if (chunk.version > request.floor) continue;
      if (is_merged_value && chunk.id.stripe_id == entry.stripe.id) continue;
      if (is_merged_value && chunk.version < entry.version) {
        superseding.push_back({std::string(entry.key), entry.version});
      } else {
        abandoned.push_back({std::string(entry.key), chunk.id});
      }
    }
  });
  // A node that left the group and returned has lost the clock that an upload raised. If no other
  // member saw that write's reservation, no fence would reach the chunk before the next write.
  context.store.RaiseVersions(group, {.clock = highest_version});
  for (const auto& [key, version] : superseding) {
    context.chunks.FreeSupersededChunks(group, key, version);
  }
  for (const auto& [key, chunk] : abandoned) {
    context.chunks.FreeChunk(group, key, chunk);
    context.environment.CountEvent("checkpoint.dropped_chunk");
  }
}

void DropGarbage(NodeContext& context, const DropRequest& request) {
  const GroupIndex group = request.header.group;
  context.store.RaiseVersions(group, {.floor = request.floor});
  for (const auto& [key, version] : request.merged) {
    context.chunks.FreeSupersededChunks(group, key, version);
    if (version <= request.floor) context.store.DropTombstone(group, key, version);
  }
  if (context.store.GetSummary(group).unreferenced_chunk_count > 0) {
    FreeUnreferencedChunks(context, request);
  }
}

}  // namespace

void RegisterCheckpointHandlers(NodeContext& context) {
  context.dispatcher.RegisterHandler<CollectRequest>(
      [&context](const CollectRequest& request, const Responder<CollectRequest>& responder) {
        if (!context.groups.AdmitOrReject(request.header, responder)) return;
        responder.SendReply(CollectRecords(context, request));
      });
  context.dispatcher.RegisterHandler<InstallRecordsRequest>(
      [&context](const InstallRecordsRequest& request,
                 const Responder<InstallRecordsRequest>& responder) {
        if (!context.groups.AdmitOrReject(request.header, responder)) return;
        const Status status = InstallRecords(context, request);
        if (!status.IsOk()) return responder.SendError(status);
        responder.SendReply({});
      });
  context.dispatcher.RegisterHandler<DropRequest>(
      [&context](const DropRequest& request, const Responder<DropRequest>& responder) {
        if (!context.groups.AdmitOrReject(request.header, responder)) return;
        DropGarbage(context, request);
        responder.SendReply({});
      });
}

Checkpoint::Checkpoint(NodeContext& context, GroupIndex group, MemberList members, RelayMap relays,
                       std::optional<Version> fence, std::function<void(bool)> on_done)
    : context_(context),
      group_(group),
      members_(std::move(members)),
      fence_(fence),
      base_(context.store.GetVersions(group).floor),
      on_done_(std::move(on_done)),
      calls_(context, group, context.options.maintenance.call_timeout, std::move(relays)) {
  CollectPage("");
}

void Checkpoint::CollectPage(const std::string& start_after) {
  const PageScan scan = MakeScan(context_, group_, base_);
  range_ = scan.VisitNextPage(start_after, [&](const EntryView& entry) {
    if (!IsCollected(entry, base_)) return;
    merged_.emplace_hint(merged_.end(), entry.key, MergedRecord{{entry.version}});
  });
  const TimePoint now = context_.environment.GetTime();
  for (auto& [key, merged] : merged_) {
    // The versions differ if the value has expired here, which the other members may not have seen.
    const Version digested_version = merged.record.version;
    merged = {context_.store.GetRecord(group_, key), now};
    merged.is_in_digest = merged.record.version == digested_version;
  }

  const CollectRequest request{{},
                               fence_.value_or(Version()),
                               base_,
                               range_,
                               context_.store.GetSummary(group_).record_digest};
  for (size_t index = 0; index < members_.size(); ++index) {
    calls_.AddCall(members_[index], request,
                   [this, index](CollectReply reply) { MergeReply(index, std::move(reply)); });
  }
  ContinueAfterReplies([this] { InstallPage(); });
}

void Checkpoint::MergeReply(size_t member_index, CollectReply reply) {
  range_.TruncateAt(reply.last_key);
  if (!reply.records) {
    matching_members_.set(member_index);
    return;
  }
  const TimePoint now = context_.environment.GetTime();
  for (auto& [key, record] : *reply.records) {
    const Version version = record.version;
    const auto [position, is_new] = merged_.try_emplace(std::move(key));
    MergedRecord& merged = position->second;
    if (is_new || version > merged.record.version) merged = {std::move(record), now};
    if (version == merged.record.version) merged.holders.set(member_index);
  }
}

void Checkpoint::InstallPage() {
  const TimePoint now = context_.environment.GetTime();
  std::vector<InstallRecordsRequest> requests(members_.size());
  DropRequest drop{{}, fence_.value_or(Version()), range_};
  for (auto& [key, merged] : merged_) {
    if (range_.IsPastEnd(key)) break;
    Record& record = merged.record;
    if (record.time_to_live) {
      *record.time_to_live -= std::min(*record.time_to_live, now - merged.receive_time);
    }
    if (merged.is_in_digest) merged.holders |= matching_members_;
    for (size_t index = 0; index < members_.size(); ++index) {
      if (!merged.holders[index]) requests[index].records.push_back({key, record});
    }
    if (!record.IsValue() || record.version > drop.floor) {
      drop.merged.push_back({key, record.version});
    }
  }
  std::vector<KeyVersion> saved_records;
  if (fence_) {
    drop_pages_.push_back(std::move(drop));
  } else {
    saved_records = std::move(drop.merged);
  }
  merged_.clear();
  matching_members_.reset();

  // A member that lacks no merged record has acknowledged them all with its CollectReply.
  for (size_t index = 0; index < members_.size(); ++index) {
    if (requests[index].records.empty()) continue;
    context_.environment.AddToCounter("checkpoint.installed_record",
                                      requests[index].records.size());
    calls_.AddCall(members_[index], std::move(requests[index]), [](EmptyReply) {});
  }
  ContinueAfterReplies([this, saved_records = std::move(saved_records)]() mutable {
    if (!saved_records.empty()) SendSavedNotices(std::move(saved_records));
    // A raised floor would reject the records of later pages, so all are installed first.
    if (range_.last_key.empty()) return DropNextPage();
    CollectPage(range_.last_key);
  });
}

void Checkpoint::SendSavedNotices(std::vector<KeyVersion> records) {
  if (members_.size() < context_.groups.GetConfiguration(group_)->current.quorum_size) return;
  const SavedBatchNotice notice{group_, std::move(records)};
  for (const Member& member : members_) calls_.SendRoutedNotice(member.address, notice);
}

void Checkpoint::DropNextPage() {
  if (drop_pages_.empty()) {
    context_.environment.CountEvent(fence_ ? "checkpoint.completed" : "checkpoint.merged_only");
    return std::exchange(on_done_, nullptr)(true);
  }
  for (const Member& member : members_) {
    calls_.AddCall(member, drop_pages_.back(), [](EmptyReply) {});
  }
  drop_pages_.pop_back();
  ContinueAfterReplies([this] { DropNextPage(); });
}

void Checkpoint::ContinueAfterReplies(std::function<void()> next_step) {
  calls_.WaitForReplies([this, next_step = std::move(next_step)](bool is_acknowledged_by_all) {
    if (is_acknowledged_by_all) return next_step();
    context_.environment.CountEvent("checkpoint.aborted");
    std::exchange(on_done_, nullptr)(false);
  });
}

}  // namespace stripecache
