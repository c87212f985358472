#include "node/data/directory_indexer.h"

#include "node/store/object_store.h"

namespace stripecache {
namespace {

constexpr Duration kKeyCost = 3 * kRowVisitCost;
// Leaves the loop idle for most of a pass, so that few requests meet a slice.
constexpr Duration kSliceInterval = 1ms;

}  // namespace

void DirectoryIndexer::RefreshFilter() {
  DirectoryFilter& filter = context_.store.GetDirectoryFilter();
  const uint32_t group_count = context_.groups.GetParameters().group_count;
  if (slice_timer_ || (filter.GetGroupCount() == group_count && !filter.IsFull())) return;
  context_.environment.CountEvent("listing.filter_build");
  filter.Reset(group_count,
               context_.store.GetTotals().record_count + context_.store.GetLosses().GetKeyCount());
  ScheduleSlice();
}

void DirectoryIndexer::ScheduleSlice() {
  slice_timer_ = context_.environment.StartTimer(kSliceInterval, [this] {
    slice_timer_.reset();
    DirectoryFilter& filter = context_.store.GetDirectoryFilter();
    for (WorkBudget budget(slice_share_); filter.GetCompleteGroupCount() < filter.GetGroupCount();
         filter.CompleteGroup()) {
      if (!AddKeys(filter.GetCompleteGroupCount(), budget)) return ScheduleSlice();
    }
  });
}

bool DirectoryIndexer::AddKeys(GroupIndex group, WorkBudget& budget) {
  const std::string start_after = last_key_;
  const auto add_key = [&](std::string_view key) {
    context_.store.GetDirectoryFilter().AddKey(key);
    budget.AddCost(kKeyCost);
    if (budget.IsExhausted()) last_key_ = key;
    return !budget.IsExhausted();
  };
  budget.AddCost(kRowVisitCost);
  if (budget.IsExhausted()) return false;
  if (!is_at_lost_keys_) {
    if (const GroupStore* records = context_.store.GetGroups().FindGroup(group))
      records->VisitEntries(start_after,
                            [&](const EntryView& entry) { return add_key(entry.key); });
    if (budget.IsExhausted()) return false;
    last_key_.clear();
  }
  context_.store.GetLosses().VisitKeys(group,
                                       std::exchange(is_at_lost_keys_, true) ? start_after : "",
                                       [&](const LostKey& lost) { return add_key(lost.key); });
  if (budget.IsExhausted()) return false;
  is_at_lost_keys_ = false;
  last_key_.clear();
  return true;
}

}  // namespace stripecache
