// Builds the store's DirectoryFilter in slices, at the first listing and whenever it is full.
#pragma once

#include <optional>
#include <string>

#include "node/node_context.h"
#include "node/store/work_budget.h"

namespace stripecache {

// The store adds each new key itself, so one pass over the present ones completes the filter.
class DirectoryIndexer {
 public:
  // `slice_share` is that of a WorkBudget.
  DirectoryIndexer(NodeContext& context, double slice_share)
      : context_(context), slice_share_(slice_share) {}

  // Starts a pass if one is due. Requires a map.
  void RefreshFilter();

 private:
  void ScheduleSlice();
  // Returns whether the group is complete.
  bool AddKeys(GroupIndex group, WorkBudget& budget);

  NodeContext& context_;
  const double slice_share_;
  std::optional<Handle> slice_timer_;
  // The position in the first incomplete group, whose records precede its lost keys.
  bool is_at_lost_keys_ = false;
  std::string last_key_;
};

}  // namespace stripecache
