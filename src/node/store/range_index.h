// Summarizes a group's rows in ranges of about 100 keys, so that scans can skip most of them.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "node/store/entry.h"
#include "node/store/store_totals.h"
#include "storage/row_table.h"

namespace stripecache {

// Describes the rows above `start_after`, up to the `start_after` of the next range.
struct RangeSummary {
  std::string start_after;
  // Bounds, which the removal of a row does not tighten.
  Version highest_version;
  Duration earliest_expiry = Duration::max();
  bool may_have_misplaced_chunk = false;
  uint8_t row_count = 0;
  uint8_t tombstone_count = 0;
  std::array<uint8_t, kSizeClassCount> stripe_counts{};  // By size class.
};

// Maps any `count` consecutive numbers below 2^32 to all indexes below `count`, and adjacent
// numbers to distant indexes. Adjacent keys share a prefix, and often their popularity.
inline size_t ScatterIndex(uint64_t number, size_t count) {
  constexpr uint64_t kPrimeAboveAnyCount = 2'654'435'761;
  return number * kPrimeAboveAnyCount % count;
}

// The ranges cover all keys, unless there is no row. Their indexes change with RecordChange.
class RangeIndex {
 public:
  using RowVisitor = absl::FunctionRef<void(std::string_view key, std::string_view value)>;

  explicit RangeIndex(const RowTable& rows) : rows_(rows) {}

  size_t size() const { return ranges_.size(); }
  const RangeSummary& operator[](size_t index) const { return ranges_[index]; }
  // Returns the index of the range in which the keys above `start_after` begin.
  size_t FindRangeAfter(std::string_view start_after) const;
  // `visit` must not change the table.
  void VisitRows(size_t index, RowVisitor visit) const;

  // Call after each change of the table. `previous` is null for a new row, and `current` for an
  // erased one.
  void RecordChange(std::string_view key, const EntryHeader* previous, const EntryHeader* current,
                    bool is_misplaced);
  void MarkMisplaced(size_t index, bool may_have_misplaced_chunk) {
    ranges_[index].may_have_misplaced_chunk = may_have_misplaced_chunk;
  }
  // Recomputes the summary from the rows, which tightens its bounds.
  void RefreshRange(size_t index);

 private:
  void SplitRange(size_t index);
  void MergeIfSmall(size_t left_index);

  const RowTable& rows_;
  std::vector<RangeSummary> ranges_;
};

}  // namespace stripecache
