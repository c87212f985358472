#include "node/store/page_scan.h"

#include "node/node_options.h"

namespace stripecache {
namespace {

std::string ScanRange(const ObjectStore& store, GroupIndex group, const KeyRange& range,
                      size_t max_key_count, EntryVisitor visitor) {
  // A long key counts as several, which bounds the bytes of a page.
  constexpr size_t kBytesPerCountedKey = 128;
  std::string last_key = range.last_key;
  size_t key_count = 0;
  store.VisitEntries(group, range.start_after, [&](const EntryView& entry) {
    if (range.IsPastEnd(entry.key)) return false;
    visitor(entry);
    key_count += 1 + entry.key.size() / kBytesPerCountedKey;
    if (key_count < max_key_count) return true;
    last_key = entry.key;
    return false;
  });
  return last_key;
}

}  // namespace

KeyRange ScanNextPage(const NodeContext& context, GroupIndex group, const std::string& start_after,
                      EntryVisitor visitor) {
  return {start_after, ScanRange(context.store, group, {start_after},
                                 context.options.maintenance.page_key_count, visitor)};
}

std::string ScanRequestedRange(const NodeContext& context, GroupIndex group, const KeyRange& range,
                               EntryVisitor visitor) {
  return ScanRange(context.store, group, range, 2 * context.options.maintenance.page_key_count,
                   visitor);
}

}  // namespace stripecache
