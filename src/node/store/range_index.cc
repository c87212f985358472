#include "node/store/range_index.h"

#include <algorithm>

namespace stripecache {
namespace {

constexpr uint8_t kMaxRowCount = 128;
constexpr uint8_t kMaxMergedRowCount = kMaxRowCount / 2;

void CountRow(RangeSummary& range, const EntryHeader& header, bool is_added) {
  AdjustCount(range.row_count, 1, is_added);
  AdjustCount(header.HasStripe() ? range.stripe_counts[GetSizeClass(header.stripe.GetChunkSize())]
                                 : range.tombstone_count,
              1, is_added);
  if (!is_added || header.kind == RecordKind::kNoRecord) return;
  range.highest_version = std::max(range.highest_version, header.version);
  if (header.expiry) range.earliest_expiry = std::min(range.earliest_expiry, *header.expiry);
}

}  // namespace

size_t RangeIndex::FindRangeAfter(std::string_view start_after) const {
  const size_t next_index =
      std::ranges::upper_bound(ranges_, start_after, std::less(), &RangeSummary::start_after) -
      ranges_.begin();
  return SubtractSaturating(next_index, 1);
}

void RangeIndex::VisitRows(size_t index, RowVisitor visit) const {
  size_t remaining_count = ranges_[index].row_count;
  if (remaining_count == 0) return;
  rows_.VisitRows(ranges_[index].start_after, [&](std::string_view key, std::string_view value) {
    visit(key, value);
    return --remaining_count > 0;
  });
}

void RangeIndex::RecordChange(std::string_view key, const EntryHeader* previous,
                              const EntryHeader* current, bool is_misplaced) {
  if (ranges_.empty()) ranges_.emplace_back();
  // No key is empty, so each is above the start of the first range.
  const size_t index =
      std::ranges::lower_bound(ranges_, key, std::less(), &RangeSummary::start_after) -
      ranges_.begin() - 1;
  RangeSummary& range = ranges_[index];
  range.may_have_misplaced_chunk |= is_misplaced;
  if (previous != nullptr) CountRow(range, *previous, false);
  if (current != nullptr) CountRow(range, *current, true);
  if (range.row_count > kMaxRowCount) return SplitRange(index);
  if (current != nullptr) return;
  MergeIfSmall(index);
  if (index > 0) MergeIfSmall(index - 1);
  if (rows_.size() == 0) ranges_.clear();
  if (ranges_.size() <= ranges_.capacity() / 4) ranges_.shrink_to_fit();
}

void RangeIndex::RefreshRange(size_t index) {
  RangeSummary range{.start_after = ranges_[index].start_after,
                     .may_have_misplaced_chunk = ranges_[index].may_have_misplaced_chunk};
  VisitRows(index, [&](std::string_view, std::string_view value) {
    CountRow(range, DecodeEntryHeader(value), true);
  });
  ranges_[index] = std::move(range);
}

void RangeIndex::SplitRange(size_t index) {
  RangeSummary upper = ranges_[index];
  ranges_[index].row_count /= 2;
  upper.row_count -= ranges_[index].row_count;
  VisitRows(index, [&](std::string_view key, std::string_view) { upper.start_after = key; });
  ranges_.insert(ranges_.begin() + static_cast<ptrdiff_t>(index + 1), std::move(upper));
  RefreshRange(index);
  RefreshRange(index + 1);
}

void RangeIndex::MergeIfSmall(size_t left_index) {
  if (left_index + 1 >= ranges_.size()) return;
  RangeSummary& left = ranges_[left_index];
  const RangeSummary& right = ranges_[left_index + 1];
  if (left.row_count > 0 && right.row_count > 0 &&
      left.row_count + right.row_count > kMaxMergedRowCount) {
    return;
  }
  left.row_count += right.row_count;
  left.may_have_misplaced_chunk |= right.may_have_misplaced_chunk;
  ranges_.erase(ranges_.begin() + static_cast<ptrdiff_t>(left_index + 1));
  RefreshRange(left_index);
}

}  // namespace stripecache
