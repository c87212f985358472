#include "node/eviction/history_transfer.h"

#include <algorithm>

namespace stripecache {

std::vector<RelativeHistory> ExportHistories(const ObjectStore& store, GroupIndex group,
                                             std::span<const KeyedRecord> records) {
  const uint32_t tick = ConvertToTick(store.GetChunkStore().GetTurnovers());
  std::vector<RelativeHistory> histories(records.size());
  for (size_t index = 0; index < records.size(); ++index) {
    const std::optional<Entry> entry = store.FindEntry(group, records[index].key);
    if (!entry || entry->header.kind != RecordKind::kValue) continue;
    const AccessHistory& history = entry->header.history;
    histories[index] = {tick - history.access_tick, history.read_count, history.is_read};
  }
  return histories;
}

void MergeHistories(ObjectStore& store, GroupIndex group, const ReadStateReply& page) {
  const uint32_t tick = ConvertToTick(store.GetChunkStore().GetTurnovers());
  for (size_t index = 0; index < std::min(page.records.size(), page.histories.size()); ++index) {
    const auto& [key, record] = page.records[index];
    const auto& [age_ticks, read_count, is_read] = page.histories[index];
    if (!record.IsValue() || (age_ticks == 0 && read_count == 0)) continue;
    std::optional<Entry> entry = store.FindEntry(group, key);
    if (!entry || entry->header.version != record.version) continue;
    const AccessHistory local = entry->header.history;
    const bool is_initial = local.read_count == 0 && local.access_tick == tick;
    // A saturated count does not show which member has seen the latest gets.
    const bool is_newer = read_count == UINT8_MAX && age_ticks < tick - local.access_tick;
    if (is_initial || is_newer || read_count > local.read_count)
      store.UpdateHistory(group, key, *entry, {tick - age_ticks, read_count, is_read});
  }
}

}  // namespace stripecache
