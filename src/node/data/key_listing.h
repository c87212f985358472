// Builds a member's reply to a ListRequest from its records and its LossTable.
#pragma once

#include <map>
#include <string>

#include "node/store/object_store.h"
#include "protocol/data_messages.h"

namespace stripecache {

// The versions that leased writes may still commit, by key.
using PendingCommits = std::map<std::string, Version>;

// For a prefix delete, a key of `pending_commits` or with uncommitted chunks appears with that
// version, and as lost unless it has a value.
ListReply BuildListReply(ObjectStore& store, const ListRequest& request,
                         const PendingCommits& pending_commits);

}  // namespace stripecache
