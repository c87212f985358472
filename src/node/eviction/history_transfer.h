// Passes the ages and read counts of values to a group's new members, which evict by them.
#pragma once

#include <span>
#include <vector>

#include "node/store/object_store.h"
#include "protocol/membership_messages.h"

namespace stripecache {

// Returns one history for each of `records`.
std::vector<RelativeHistory> ExportHistories(const ObjectStore& store, GroupIndex group,
                                             std::span<const KeyedRecord> records);

// Call after merging page.records. The history with the most reads wins, because only some members
// see every get of a key.
void MergeHistories(ObjectStore& store, GroupIndex group, const ReadStateReply& page);

}  // namespace stripecache
