#include "node/maintenance/page_scan.h"

namespace stripecache {
namespace {

std::string ScanRange(const PageScan& scan, const KeyRange& range, size_t max_key_count,
                      EntryVisitor visitor) {
  // A long key counts as several, which bounds the bytes of a page.
  constexpr size_t kBytesPerCountedKey = 128;
  std::string last_key = range.last_key;
  size_t key_count = 0;
  const auto visit_entry = [&](const EntryView& entry) {
    if (range.IsPastEnd(entry.key)) return false;
    visitor(entry);
    key_count += 1 + entry.key.size() / kBytesPerCountedKey;
    if (key_count < max_key_count) return true;
    last_key = entry.key;
    return false;
  };
  const GroupStore* group = scan.store.GetGroups().FindGroup(scan.group);
  if (group == nullptr) return last_key;
  if (scan.keys != nullptr) {
    for (const std::string& key : *scan.keys) {
      if (key > range.start_after && !group->VisitEntry(key, visit_entry)) break;
    }
  } else if (scan.changed_since) {
    group->VisitChangedEntries(range.start_after, *scan.changed_since, visit_entry);
  } else {
    group->VisitEntries(range.start_after, visit_entry);
  }
  return last_key;
}

}  // namespace

KeyRange PageScan::VisitNextPage(const std::string& start_after, EntryVisitor visitor) const {
  return {start_after, ScanRange(*this, {start_after}, page_key_count, visitor)};
}

std::string PageScan::VisitRange(const KeyRange& range, EntryVisitor visitor) const {
  return ScanRange(*this, range, 2 * page_key_count, visitor);
}

}  // namespace stripecache
