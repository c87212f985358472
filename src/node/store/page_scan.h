// Scans a bounded part of a group, so that maintenance never blocks the node's loop for long.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "node/node_context.h"
#include "node/store/object_store.h"
#include "protocol/maintenance_messages.h"

namespace stripecache {

using EntryVisitor = absl::FunctionRef<void(const EntryView&)>;

// For the coordinator: visits one page of keys after `start_after`, and returns its range.
KeyRange ScanNextPage(const NodeContext& context, GroupIndex group, const std::string& start_after,
                      EntryVisitor visitor);

// For the receiver of a request: visits `range`, but at most two pages. Returns the last key of the
// part that it covered.
std::string ScanRequestedRange(const NodeContext& context, GroupIndex group, const KeyRange& range,
                               EntryVisitor visitor);

}  // namespace stripecache
