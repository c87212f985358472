#include "node/eviction/expiry_scanner.h"

namespace stripecache {
namespace {

constexpr Duration kPassInterval = 1s;
constexpr Duration kStepInterval = 1ms;
// Every member sends batches to all others, which merge them between two polls of their sockets.
constexpr size_t kMaxRecentBatchCount = 2;

}  // namespace

ExpiryScanner::ExpiryScanner(Environment& environment, const GroupTable& groups, ObjectStore& store,
                             ObjectRemover& remover)
    : environment_(environment), groups_(groups), store_(store), remover_(remover) {
  // The random phase keeps the members of a group from all removing the same objects.
  ScheduleStep(Duration(environment_.GetRandom() % kPassInterval.count()));
}

void ExpiryScanner::ScheduleStep(Duration delay) {
  timer_ = environment_.StartTimer(delay, [this] {
    // Half of the batches remain available to eviction.
    if (store_.GetTotals().expiring_record_count == 0 ||
        remover_.GetBatchCount() >= ObjectRemover::kMaxBatchCount / 2) {
      return ScheduleStep(kPassInterval);
    }
    const bool has_ended =
        remover_.GetRecentBatchCount() < kMaxRecentBatchCount && RemoveExpiredObjects();
    ScheduleStep(has_ended ? kPassInterval : kStepInterval);
  });
}

bool ExpiryScanner::RemoveExpiredObjects() {
  const Duration now = environment_.GetTime().time_since_epoch();
  WorkBudget budget;
  return store_.GetGroups().ScanRanges(
      cursor_, budget, [&](const RangeSummary& range) { return range.earliest_expiry <= now; },
      [&](GroupIndex group, GroupStore& store, size_t range_index) {
        if (remover_.IsBlocked(group)) return true;
        store.RefreshRange(range_index);
        std::vector<std::string> keys;
        store.VisitRecords(range_index, [&](const RecordView& record) {
          if (store_.IsExpired(record.header)) keys.emplace_back(record.key);
        });
        if (!keys.empty() && groups_.IsVoter(group)) {
          budget.AddCost(ObjectRemover::kBatchCost);
          budget.AddCost(kRowWriteCost, keys.size());
          remover_.RemoveObjects(group, std::move(keys));
        }
        return true;
      });
}

}  // namespace stripecache
