// The methods that copy a LossTable into tombstones of its groups. Unlike the rows of
// loss_archive.cc, release 0.2 replicates these, so they outlast its restarts and new members.

#include <xxhash.h>

#include <algorithm>

#include "node/store/object_store.h"
#include "stripecache/client.h"

namespace stripecache {
namespace {

// A key has kKeyPrefix, an ItemType, the hash of a name, and that name's first kMaxNameBytes. The
// extension is the item with the rest of the name.
constexpr std::string_view kKeyPrefix = "\x01stripecache-loss\x01";
constexpr size_t kNameOffset = kKeyPrefix.size() + 1 + sizeof(uint64_t);
constexpr size_t kMaxNameBytes = kMaxKeyBytes - kNameOffset;

// The last two have only a time. kIncomplete says that some of the group's losses have no record.
// A group with too many markers has kSummary ones instead, which cover them and sort first.
enum class ItemType : char {
  kKey = 'k',
  kMarker = 'm',
  kSummary = 'c',
  kReset = 'r',
  kIncomplete = 'i'
};

std::string MakeRecordKey(ItemType type, std::string_view name = "", uint64_t seed = 0) {
  return fmt::format("{}{}{}{}", kKeyPrefix, static_cast<char>(type),
                     Serialize(uint64_t{XXH3_64bits_withSeed(name.data(), name.size(), seed)}),
                     name.substr(0, kMaxNameBytes));
}

// Whether the record stands for more keys than the table from which it came.
bool IsInexactRecordKey(std::string_view key) {
  if (key.size() < kNameOffset) return false;
  const ItemType type{key[kKeyPrefix.size()]};
  return type == ItemType::kSummary || type == ItemType::kIncomplete;
}

// These return false if memory is exhausted.
bool StoreRecord(GroupStore& store, const std::string& key, std::string extension) {
  return store.ReplaceEntry(key, store.FindEntry(key),
                            {.version = kLossRecordVersion, .kind = RecordKind::kDeleted},
                            std::move(extension));
}

template <typename Item>
bool StoreItems(GroupStore& store, ItemType type, const std::vector<Item>& items,
                std::string Item::*name) {
  return std::ranges::all_of(items, [&](Item item) {
    // The summaries of two members can have one prefix with different times, and both must remain.
    const std::string bytes = Serialize(item);
    const std::string key = MakeRecordKey(
        type, item.*name, type == ItemType::kSummary ? XXH3_64bits(bytes.data(), bytes.size()) : 0);
    (item.*name).erase(0, kMaxNameBytes);
    return StoreRecord(store, key, Serialize(item));
  });
}

// Stops once the result has more than `max_count` markers.
std::vector<LossMarker> ListMarkers(const LossMarkers& markers, GroupIndex group,
                                    size_t max_count) {
  std::vector<LossMarker> list;
  for (std::optional<std::string> prefix = ""; prefix && list.size() <= max_count;) {
    std::vector<LossMarker> page;
    prefix = markers.ReadPage(group, *prefix, page);
    std::ranges::move(page, std::back_inserter(list));
  }
  return list;
}

// `summary` has at most `max_marker_count` markers, which cover those of `losses`.
bool StoreGroupLosses(const LossTable& losses, const LossMarkers& summary, GroupIndex group,
                      GroupStore& store, size_t max_marker_count) {
  const Duration reset_time = losses.GetResetTime(group);
  if (reset_time > 0s &&
      !StoreRecord(store, MakeRecordKey(ItemType::kReset), Serialize(reset_time)))
    return false;
  std::vector<LostKey> keys;
  losses.VisitKeys(group, "", [&](LostKey key) {
    keys.push_back(std::move(key));
    return true;
  });
  if (!StoreItems(store, ItemType::kKey, keys, &LostKey::key)) return false;
  const std::vector<LossMarker> markers = ListMarkers(losses.GetMarkers(), group, max_marker_count);
  if (markers.size() <= max_marker_count)
    return StoreItems(store, ItemType::kMarker, markers, &LossMarker::prefix);
  return StoreItems(store, ItemType::kSummary, ListMarkers(summary, group, max_marker_count),
                    &LossMarker::prefix);
}

std::vector<std::string> ListRecordKeys(const GroupStore& store) {
  std::vector<std::string> keys;
  store.VisitEntries(kKeyPrefix, [&](const EntryView& entry) {
    if (entry.version == kLossRecordVersion && entry.kind == RecordKind::kDeleted)
      keys.emplace_back(entry.key);
    return entry.key.starts_with(kKeyPrefix);
  });
  return keys;
}

}  // namespace

bool IsIncompleteLossRecord(const KeyedRecord& entry) {
  return entry.record.version == kLossRecordVersion && IsInexactRecordKey(entry.key);
}

void ObjectStore::StoreLossRecords() {
  // The members of a group have different markers, and each will store those of all.
  constexpr uint64_t kLimitBytesPerMarker = 512;
  constexpr uint64_t kMinMarkerCount = 16;
  const uint64_t total_marker_count =
      LossTable::GetLimitBytes(totals_.chunk_bytes) / kLimitBytesPerMarker;
  const std::string incomplete_key = MakeRecordKey(ItemType::kIncomplete);
  std::vector<std::pair<GroupIndex, GroupStore*>> real_groups;
  for (const auto& [group, store] : groups_) {
    if (group < kMaxGroupCount) real_groups.emplace_back(group, store.get());
  }
  // These records are first, because the others may exhaust the memory.
  for (const auto& entry : real_groups)
    StoreRecord(*entry.second, incomplete_key, Serialize(GetWallTime()));
  const size_t max_marker_count =
      std::max(kMinMarkerCount, total_marker_count / std::max<size_t>(groups_.size(), 1));
  LossMarkers summary;
  summary.AddSummary(losses_.GetMarkers(), max_marker_count);
  for (const auto& [group, store] : real_groups) {
    if (!StoreGroupLosses(losses_, summary, group, *store, max_marker_count)) continue;
    if (auto entry = store->FindEntry(incomplete_key))
      store->EraseEntry(incomplete_key, *std::move(entry));
  }
}

void ObjectStore::MergeLossRecord(GroupIndex group, std::string_view key, const Record& record) {
  if (key.size() < kNameOffset) return;
  const std::string_view name_start = key.substr(kNameOffset);
  ByteReader reader(record.extension);
  LossPage page;
  if (const ItemType type{key[kKeyPrefix.size()]}; type == ItemType::kKey) {
    if (!reader.ReadFields(page.keys.emplace_back())) return;
    page.keys[0].key.insert(0, name_start);
  } else if (type == ItemType::kMarker || type == ItemType::kSummary) {
    if (!reader.ReadFields(page.markers.emplace_back())) return;
    page.markers[0].prefix.insert(0, name_start);
  } else if (!reader.ReadFields(page.reset_time)) {
    return;
  }
  MergeLosses(group, page);
}

void ObjectStore::MergeStoredLossRecords() {
  // A group whose losses the node already has needs no inexact record, which fails intact datasets.
  std::vector<std::pair<GroupIndex, std::vector<std::string>>> keys_by_group;
  for (const auto& [group, store] : groups_) {
    std::vector<std::string> keys = ListRecordKeys(*store);
    if (keys.empty()) continue;
    if (const LossPage page = losses_.ReadPage(group, {});
        !page.keys.empty() || !page.markers.empty() || page.next_cursor) {
      std::erase_if(keys, IsInexactRecordKey);
    }
    keys_by_group.emplace_back(group, std::move(keys));
  }
  for (const auto& [group, keys] : keys_by_group) {
    for (const std::string& key : keys) MergeLossRecord(group, key, GetRecord(group, key));
  }
}

void ObjectStore::EraseLossRecords() {
  for (const auto& [group, store] : groups_) {
    for (const std::string& key : ListRecordKeys(*store))
      store->EraseEntry(key, *store->FindEntry(key));
  }
}

}  // namespace stripecache
