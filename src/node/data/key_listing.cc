#include "node/data/key_listing.h"

#include <algorithm>

namespace stripecache {
namespace {

bool IsInScope(const ListRequest& request, std::string_view key) {
  return request.scope == ListScope::kOneEntry ? key == request.prefix
                                               : key.starts_with(request.prefix);
}

void MarkPendingCommit(Record& record, const Version& version) {
  if (version <= record.version) return;
  record.version = version;
  if (!record.IsValue()) record.kind = RecordKind::kLost;
}

// A set whose writer has died may be committed on members outside the quorum of a prefix delete.
// Its k+m holders always intersect that quorum.
Record GetListedRecord(ObjectStore& store, const ListRequest& request, std::string_view key) {
  Record record = store.GetRecord(request.header.group, key);
  if (!request.invalidates_leases) return record;
  for (const ChunkInfo& chunk : store.GetChunkStore().GetChunks(request.header.group, key))
    MarkPendingCommit(record, chunk.version);
  return record;
}

// Returns the next records in order: more than a page, unless they end. A key of the LossTable
// appears as a tombstone of version zero.
std::vector<KeyedRecord> CollectRecords(ObjectStore& store, const ListRequest& request) {
  const GroupIndex group = request.header.group;
  const std::string& start = std::max(request.prefix, request.start_after);
  std::vector<KeyedRecord> records;
  const auto add_record = [&](std::string_view key) {
    if (!IsInScope(request, key)) return false;
    if (Record record = GetListedRecord(store, request, key);
        record.kind != RecordKind::kNoRecord) {
      records.push_back({std::string(key), std::move(record)});
    }
    return records.size() <= kMaxListedKeyCount;
  };
  if (request.prefix > request.start_after) add_record(request.prefix);
  store.VisitEntries(group, start, [&](const EntryView& entry) { return add_record(entry.key); });
  if (request.scope == ListScope::kKeys) return records;

  const size_t record_count = records.size();
  store.GetLosses().VisitKeys(group, start, [&](LostKey lost) {
    if (!IsInScope(request, lost.key)) return false;
    if (lost.key != request.start_after) {
      records.push_back({std::move(lost.key), {.kind = lost.reason}});
    }
    return records.size() - record_count <= kMaxListedKeyCount;
  });
  std::inplace_merge(records.begin(), records.begin() + static_cast<ptrdiff_t>(record_count),
                     records.end(),
                     [](const auto& left, const auto& right) { return left.key < right.key; });
  return records;
}

void AddPendingCommit(std::vector<KeyedRecord>& records, const std::string& key,
                      const Version& version) {
  auto position = std::ranges::lower_bound(records, key, {}, &KeyedRecord::key);
  if (position == records.end() || position->key != key) position = records.insert(position, {key});
  MarkPendingCommit(position->record, version);
}

}  // namespace

ListReply BuildListReply(ObjectStore& store, const ListRequest& request,
                         const PendingCommits& pending_commits) {
  const GroupIndex group = request.header.group;
  std::vector<KeyedRecord> records = CollectRecords(store, request);
  for (const auto& [key, version] : pending_commits) {
    if (key > request.start_after) AddPendingCommit(records, key, version);
  }
  ListReply reply{.floor = store.GetVersions(group).floor,
                  .has_more = records.size() > kMaxListedKeyCount};
  if (reply.has_more) records.resize(kMaxListedKeyCount);
  for (auto& [key, record] : records) {
    reply.keys.push_back({std::move(key), record.version, record.IsValue()});
  }
  if (request.scope == ListScope::kKeys) return reply;

  for (const auto& [key, record] : records) {
    reply.details.push_back(
        {record.kind, GetValueSize(record), ParseRecordExtension(record.extension).creation_time});
  }
  reply.reset_time = store.GetLosses().GetResetTime(group);
  const LossMarkers& markers = store.GetLosses().GetMarkers();
  if (request.scope == ListScope::kOneEntry) {
    reply.loss_times.direct_time = markers.FindKeyLossTime(group, request.prefix);
  } else {
    reply.loss_times = markers.FindPrefixLossTimes(group, request.prefix);
    reply.incomplete_directory = markers.FindIncompleteDirectory(group, request.prefix);
  }
  return reply;
}

}  // namespace stripecache
