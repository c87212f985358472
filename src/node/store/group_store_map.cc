#include "node/store/group_store_map.h"

namespace stripecache {

GroupStore* GroupStoreMap::FindGroup(GroupIndex group) const {
  const auto found = stores_by_group_.find(group);
  return found != stores_by_group_.end() ? found->second : nullptr;
}

std::unique_ptr<GroupStore> GroupStoreMap::ExtractGroup(GroupIndex group) {
  const auto found = groups_.find(group);
  if (found == groups_.end()) return nullptr;
  stores_by_group_.erase(group);
  return std::move(groups_.extract(found).mapped());
}

GroupStore& GroupStoreMap::GetOrCreateGroup(GroupIndex group) {
  if (GroupStore* store = FindGroup(group)) return *store;
  auto store = std::make_unique<GroupStore>(pool_, totals_);
  GroupStore& result = *(stores_by_group_[group] = store.get());
  groups_.try_emplace(group, std::move(store));
  return result;
}

void GroupStoreMap::VisitGroups(
    absl::FunctionRef<void(GroupIndex, const GroupStore&)> visit) const {
  groups_.VisitEntries([&](GroupIndex group, const auto& store) { visit(group, *store); });
}

void GroupStoreMap::VisitChecksums(
    size_t group_count,
    absl::FunctionRef<void(GroupIndex, std::optional<GroupChecksums>)> visit) const {
  GroupIndex next_group = 0;
  VisitGroups([&](GroupIndex group, const GroupStore& store) {
    if (group >= group_count) return;
    while (next_group < group) visit(next_group++, std::nullopt);
    visit(next_group++, store.GetChecksums());
  });
  while (next_group < group_count) visit(next_group++, std::nullopt);
}

bool GroupStoreMap::ScanRanges(ScanCursor& cursor, WorkBudget& budget, RangeFilter filter,
                               RangeVisitor visit) {
  for (auto position = groups_.lower_bound(cursor.group); position != groups_.end(); ++position) {
    const auto& [group, store] = *position;
    if (cursor.group != group) cursor = {group};
    const RangeIndex& ranges = store->GetRanges();
    budget.AddCost(kRowVisitCost);
    for (size_t index = ranges.FindRangeAfter(cursor.start_after); index < ranges.size();) {
      if (budget.IsExhausted()) {
        cursor.start_after = ranges[index].start_after;
        return false;
      }
      if (!filter(ranges[index])) {
        budget.AddCost(kRangeSkipCost);
        ++index;
        continue;
      }
      budget.AddCost(kRowVisitCost, ranges[index].row_count);
      cursor.start_after = ranges[index].start_after;
      std::string last_key = index + 1 < ranges.size() ? ranges[index + 1].start_after : "";
      if (!visit(group, *store, index)) return false;
      if (last_key.empty()) break;
      index = ranges.FindRangeAfter(last_key);
    }
  }
  cursor = {};
  return true;
}

size_t GroupStoreMap::SampleValues(size_t size_class, size_t min_count, SampleCursor& cursor,
                                   WorkBudget& budget, RecordVisitor visit) const {
  size_t visited_count = 0;
  const SampleCursor start = cursor;
  auto position = groups_.lower_bound(cursor.group);
  for (size_t group_count = 0; group_count <= groups_.size() && !groups_.empty();
       ++group_count, ++position) {
    if (position == groups_.end()) position = groups_.begin();
    const GroupIndex group = position->first;
    const GroupStore& store = *position->second;
    if (cursor.group != group || group_count > 0) cursor = {group};
    const RangeIndex& ranges = store.GetRanges();
    size_t end_count = ranges.size();
    if (group_count == groups_.size()) {
      end_count = group == start.group ? std::min(end_count, start.visited_range_count) : 0;
    }
    budget.AddCost(kRowVisitCost);
    for (; cursor.visited_range_count < end_count; ++cursor.visited_range_count) {
      if (visited_count >= min_count || budget.IsExhausted()) return visited_count;
      budget.AddCost(kRangeSkipCost);
      const size_t index = ScatterIndex(cursor.visited_range_count + group, ranges.size());
      if (ranges[index].stripe_counts[size_class] == 0) continue;
      budget.AddCost(kRowVisitCost, ranges[index].row_count);
      store.VisitRecords(index, [&](const RecordView& record) {
        if (record.header.kind == RecordKind::kValue &&
            GetSizeClass(record.header.stripe.GetChunkSize()) == size_class) {
          ++visited_count;
          visit(group, record);
        }
      });
    }
  }
  return visited_count;
}

}  // namespace stripecache
