// Builds a member's reply to a ListRequest from its records and its LossTable.
#pragma once

#include "node/store/object_store.h"
#include "protocol/data_messages.h"

namespace stripecache {

ListReply BuildListReply(ObjectStore& store, const ListRequest& request);

}  // namespace stripecache
