#include "node/data/key_listing.h"

#include <algorithm>
#include <utility>

namespace stripecache {
namespace {

// Of a search in the records or the lost keys of one group.
constexpr Duration kSeekCost = 1us;

}  // namespace

void KeyListing::Item::MarkPendingCommit(const Version& pending_version) {
  if (pending_version <= version) return;
  version = pending_version;
  if (details.kind != RecordKind::kValue) details.kind = RecordKind::kLost;
}

KeyListing::KeyListing(ObjectStore& store, ListGroupsRequest request)
    : store_(store),
      request_(std::move(request)),
      start_after_(std::max(request_.GetEffectiveStart(), GetPreviousKey(request_.prefix))) {}

void KeyListing::AddGroup(GroupIndex group, const PendingCommits& pending_commits,
                          WorkBudget& budget) {
  if (const GroupStore* records = store_.GetGroups().FindGroup(group)) {
    reply_.listing.floor = std::max(reply_.listing.floor, records->GetVersions().floor);
    const auto visit_records = [&](std::string_view start_after, KeyVisitor visit) {
      records->VisitEntries(start_after, [&](const EntryView& entry) {
        return visit(entry.key, [&] { return ReadItem(group, entry.key); });
      });
    };
    ScanKeys(visit_records, budget);
  }
  if (HasLosses(request_.scope) && !store_.GetLosses().empty()) {
    const auto visit_lost_keys = [&](std::string_view start_after, KeyVisitor visit) {
      store_.GetLosses().VisitKeys(group, std::max<std::string_view>(start_after, request_.prefix),
                                   [&](const LostKey& lost) {
                                     return lost.key == start_after || visit(lost.key, [&] {
                                              return Item{.details = {lost.reason}};
                                            });
                                   });
    };
    ScanKeys(visit_lost_keys, budget);
    AddReset(group);
  }
  for (const auto& [key, version] : pending_commits) {
    if (key <= start_after_ || !IsInScope(key)) continue;
    AddItem(key, {.details = {RecordKind::kLost}});
    if (const auto item = items_.find(key); item != items_.end())
      item->second.MarkPendingCommit(version);
  }
}

void KeyListing::AddGroupWithoutKeys(GroupIndex group) {
  reply_.listing.floor = std::max(reply_.listing.floor, store_.GetTotals().max_floor);
  if (HasLosses(request_.scope)) AddReset(group);
}

void KeyListing::AddReset(GroupIndex group) {
  if (const GroupFailure failure = store_.GetLosses().GetFailure(group); failure.time > 0s)
    reply_.resets.push_back({static_cast<uint16_t>(group), failure});
}

// A set whose writer has died may be committed on members outside the quorum of a prefix delete.
// Its k+m holders always intersect that quorum.
std::optional<KeyListing::Item> KeyListing::ReadItem(GroupIndex group, std::string_view key) {
  const Record record = store_.GetRecord(group, key);
  Item item{record.version, {record.kind}};
  if (request_.scope != ListScope::kKeys) {
    item.details.size_bytes = GetValueSize(record);
    const RecordExtension extension = ParseRecordExtension(record.extension);
    item.details.creation_time = extension.creation_time;
    item.map_stamp = extension.map_stamp;
    if (record.IsValue())
      item.clock_lead = store_.GetLossTracker().GetClockLead(group, record.version, extension);
  }
  if (request_.invalidates_leases) {
    for (const ChunkInfo& chunk : store_.GetChunkStore().GetChunks(group, key))
      item.MarkPendingCommit(chunk.version);
  }
  if (item.details.kind == RecordKind::kNoRecord) return {};
  return item;
}

void KeyListing::ScanKeys(absl::FunctionRef<void(std::string_view, KeyVisitor)> visit_keys,
                          WorkBudget& budget) {
  // Hashing spreads the keys evenly, so a group rarely has more among the first ones. But each
  // group may have every common prefix, and this bounds the searches for them.
  const size_t max_count = 2 * request_.max_key_count / request_.groups.size() + 10;
  size_t count = 0;
  std::optional<std::string> next_start;
  const auto visit_key = [&](std::string_view key,
                             absl::FunctionRef<std::optional<Item>()> get_item) {
    if (!IsInScope(key)) return false;
    budget.AddCost(kSeekCost);
    if (FollowsValue(key)) {
      next_start = GetLastKeyWithPrefix(request_.GetCommonPrefix(key));
    } else if (const std::optional<Item> item = get_item()) {
      AddItem(key, *item);
    } else {
      return true;
    }
    if (++count < max_count) return !next_start;
    next_start.reset();
    if (IsInScope(key)) EndAt(std::string(key));
    return false;
  };
  budget.AddCost(kSeekCost);
  visit_keys(start_after_, visit_key);
  while (next_start) visit_keys(*std::exchange(next_start, std::nullopt), visit_key);
}

bool KeyListing::IsInScope(std::string_view key) const {
  if (last_key_ && key > *last_key_) return false;
  return request_.scope == ListScope::kOneEntry ? key == request_.prefix
                                                : key.starts_with(request_.prefix);
}

bool KeyListing::FollowsValue(std::string_view key) const {
  const std::string_view common_prefix = request_.GetCommonPrefix(key);
  if (common_prefix.empty()) return false;
  auto previous = items_.lower_bound(absl::string_view(key.data(), key.size()));
  return previous != items_.begin() && (--previous)->first.starts_with(common_prefix) &&
         previous->second.details.kind == RecordKind::kValue;
}

void KeyListing::AddItem(std::string_view key, const Item& item) {
  auto next = std::next(items_.try_emplace(std::string(key), item).first);
  if (const std::string_view common_prefix = request_.GetCommonPrefix(key);
      !common_prefix.empty() && item.details.kind == RecordKind::kValue) {
    while (next != items_.end() && next->first.starts_with(common_prefix))
      next = items_.erase(next);
  }
  if (items_.size() > request_.max_key_count) EndAt(std::prev(items_.end(), 2)->first);
}

void KeyListing::EndAt(std::string last_key) {
  items_.erase(items_.upper_bound(last_key), items_.end());
  last_key_ = std::move(last_key);
}

void KeyListing::AddLossMarkers() {
  const LossMarkers& markers = store_.GetLosses().GetMarkers();
  if (request_.scope == ListScope::kOneEntry) {
    reply_.listing.loss_times.direct_time =
        markers.FindKeyLossTime(request_.groups.front(), request_.prefix);
    return;
  }
  uint64_t group_mask = 0;
  for (const GroupIndex group : request_.groups) group_mask |= GetGroupBit(group);
  const PrefixLosses losses = markers.FindPrefixLosses(group_mask, request_.prefix);
  reply_.listing.loss_times = losses.times;
  reply_.marked_group_mask = losses.group_mask;
  while (auto found = markers.FindIncompleteDirectory(group_mask, request_.prefix)) {
    group_mask &= ~found->group_mask;
    reply_.incomplete_directories.push_back(*std::move(found));
    if (group_mask == 0) break;
  }
}

ListGroupsReply KeyListing::TakeReply(TimePoint now) {
  ListReply& listing = reply_.listing;
  listing.has_more = last_key_.has_value();
  listing.min_record_age = Duration::max();
  for (const auto& [key, item] : items_) {
    listing.keys.push_back({key, item.version, item.details.kind == RecordKind::kValue});
    if (request_.scope != ListScope::kKeys) listing.details.push_back(item.details);
    if (HasLosses(request_.scope)) listing.map_stamps.push_back(item.map_stamp);
    if (HasLosses(request_.scope) && item.clock_lead != 0s) {
      listing.clock_leads.resize(items_.size());
      listing.clock_leads[listing.keys.size() - 1] = item.clock_lead;
    }
    listing.min_record_age =
        std::min(listing.min_record_age, now - store_.GetRecentWrites().GetWriteTimeBound(key));
  }
  if (HasLosses(request_.scope)) AddLossMarkers();
  listing.cluster_time = store_.GetLossTracker().GetClusterTime();
  return std::move(reply_);
}

}  // namespace stripecache
