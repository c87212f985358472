// Scans a bounded part of a group, so that maintenance never blocks the node's loop for long.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "node/store/object_store.h"
#include "protocol/maintenance_messages.h"

namespace stripecache {

using EntryVisitor = absl::FunctionRef<void(const EntryView&)>;

struct PageScan {
  const ObjectStore& store;
  GroupIndex group = 0;
  size_t page_key_count = 0;
  // If set, the scan is that of GroupStore::VisitChangedEntries.
  std::optional<Version> changed_since;
  // If set, the scan covers only these keys, which are sorted.
  const std::vector<std::string>* keys = nullptr;

  // For the coordinator: visits one page of keys after `start_after`, and returns its range.
  KeyRange VisitNextPage(const std::string& start_after, EntryVisitor visitor) const;
  // For the receiver of a request: visits `range`, but at most two pages. Returns the last key of
  // the part that it covered.
  std::string VisitRange(const KeyRange& range, EntryVisitor visitor) const;
};

}  // namespace stripecache
