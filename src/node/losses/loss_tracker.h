// Keeps a node's LossTable current and within its memory limit, and has the clock that dates it.
#pragma once

#include <string_view>

#include "net/environment.h"
#include "node/losses/loss_table.h"
#include "node/store/group_store_map.h"
#include "protocol/cluster_clock.h"

namespace stripecache {

class LossTracker {
 public:
  LossTracker(Environment& environment, const GroupStoreMap& groups, StoreTotals& totals)
      : environment_(environment),
        groups_(groups),
        totals_(totals),
        table_(&totals.directory_filter) {}

  const LossTable& GetTable() const { return table_; }
  // Neither allocates nor locks.
  void WriteInventory(const InventoryWriter& writer) const;
  [[nodiscard]] bool AdoptInventory(ByteReader& reader);
  // See KeyBoundaries::SetSource.
  void SetBoundarySource(KeyBoundaries::Source source) {
    table_.GetMarkers().GetBoundaries().SetSource(std::move(source));
  }

  // Returns 0 until the first SynchronizeClock of this process or a predecessor.
  Duration GetClusterTime() const { return clock_.GetTime(environment_.GetTime()).value_or(0s); }
  // The same, but the wall time instead of 0.
  Duration GetLossTime() const;
  // Follows the controller's `reading`. If the cluster time has stepped forward, moves all losses
  // by that step and returns it, because other nodes may have dated earlier writes by the new time.
  Duration SynchronizeClock(const ClockReading& reading);
  // Call when a value is stored.
  void RecordValue(GroupIndex group, const Record& record);
  // Returns how far the creation time in `extension` may be ahead of the cluster time of its write.
  Duration GetClockLead(GroupIndex group, const Version& version,
                        const RecordExtension& extension) const;

  // Call before a tombstone of `kind` is dropped, so that a crash leaves the tombstone or the name.
  void RecordLoss(GroupIndex group, std::string_view key, RecordKind kind);
  // Call when a key without a record gets one.
  void RecordNewKey(GroupIndex group, std::string_view key) { table_.RemoveKey(group, key); }
  // Call before the group's records are discarded. With `keeps_names`, for a reset, takes linear
  // time and adds its keys to the table. Otherwise, removes the group from the table.
  void RecordDiscard(GroupIndex group, bool keeps_names);
  // Records that the group starts a new generation without the keys that it had at `failure`.
  void RecordReset(GroupIndex group, const GroupFailure& failure) {
    table_.AddReset(group, failure);
  }
  // Records that every key with `prefix` is being deleted, including those without a known name.
  void RecordPrefixDelete(std::string_view prefix);
  // Removes the lost keys with `prefix`, once a prefix delete has listed them.
  void RemoveLostKeys(GroupIndex group, std::string_view prefix) {
    table_.RemoveKeys(group, prefix);
  }
  // Adds another member's losses, except the keys that have a record here.
  void MergeLosses(GroupIndex group, const LossPage& page);
  // The same for the pages of several members, of which some may have missed a prefix delete. The
  // markers wait in `copied_markers` for the deletes of the other members, until MergeMarkers.
  void MergePage(GroupIndex group, const LossPage& page, LossMarkers& copied_markers);
  void MergeMarkers(LossMarkers& copied_markers);
  // Does a bounded amount of work. Call it regularly, because the limit follows the stored bytes.
  void ShrinkTable();

 private:
  Environment& environment_;
  const GroupStoreMap& groups_;
  const StoreTotals& totals_;
  LossTable table_;
  ClusterClock clock_;
};

}  // namespace stripecache
