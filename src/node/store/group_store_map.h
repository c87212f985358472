// The GroupStores of a node, and bounded scans over their ranges.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>

#include "node/store/group_store.h"
#include "node/store/work_budget.h"
#include "storage/crash_safe_map.h"

namespace stripecache {

// A position in the sequence of all keys of all groups.
struct ScanCursor {
  GroupIndex group = 0;
  std::string start_after;
};

// A position in a cyclic sequence of all ranges that scatters those of each group.
struct SampleCursor {
  GroupIndex group = 0;
  size_t visited_range_count = 0;
};

class GroupStoreMap {
 public:
  using RangeVisitor = absl::FunctionRef<bool(GroupIndex, GroupStore&, size_t range_index)>;
  using RecordVisitor = absl::FunctionRef<void(GroupIndex, const RecordView&)>;

  GroupStoreMap(MemoryPool& pool, StoreTotals& totals) : pool_(pool), totals_(totals) {}

  size_t size() const { return groups_.size(); }
  auto begin() const { return groups_.begin(); }
  auto end() const { return groups_.end(); }
  auto lower_bound(GroupIndex group) const { return groups_.lower_bound(group); }
  // Both return null if the group was never written.
  GroupStore* FindGroup(GroupIndex group) const;
  std::unique_ptr<GroupStore> ExtractGroup(GroupIndex group);
  GroupStore& GetOrCreateGroup(GroupIndex group);
  // These two visit in order, and are the only methods that work after a crash.
  void VisitGroups(absl::FunctionRef<void(GroupIndex, const GroupStore&)> visit) const;
  // Includes the groups below `group_count` that were never written.
  void VisitChecksums(
      size_t group_count,
      absl::FunctionRef<void(GroupIndex, std::optional<GroupChecksums>)> visit) const;

  // Visits the ranges from `cursor` on that pass `filter`, until `budget` is exhausted. `visit` may
  // change the group, and returns whether it has finished the range. After the last range, resets
  // `cursor` and returns true.
  bool ScanRanges(ScanCursor& cursor, WorkBudget& budget, RangeFilter filter, RangeVisitor visit);

  // Visits the values of `size_class` in the next ranges of `cursor`, each at most once, until it
  // has visited `min_count` or `budget` is exhausted. Returns their number. `visit` must not change
  // the store.
  size_t SampleValues(size_t size_class, size_t min_count, SampleCursor& cursor, WorkBudget& budget,
                      RecordVisitor visit) const;

 private:
  MemoryPool& pool_;
  StoreTotals& totals_;
  CrashSafeMap<GroupIndex, std::unique_ptr<GroupStore>> groups_;
  // Each level of that tree would cost a request a cache miss.
  absl::flat_hash_map<GroupIndex, GroupStore*> stores_by_group_;
};

}  // namespace stripecache
