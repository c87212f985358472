// Tells a client of release 0.3.1 why it cannot use a cluster with zones.
//
// It cannot decode a member set with zones, so it learns no epoch in which it could write.
#pragma once

#include "protocol/data_messages.h"

namespace stripecache {

inline bool IsMapRequestWithoutZones(const IncomingMessage& message) {
  return message.type == GetMapRequest::kType && message.sender_release != Release() &&
         message.sender_release < Release{0, 4, 0};
}

inline PayloadReceiver RefuseMapWithZones(ReplyChannel& channel) {
  SendErrorReply(channel,
                 {StatusCode::kRefused,
                  "the cluster places stripes by zone, which needs a client of release 0.4.0"},
                 std::nullopt);
  return {};
}

}  // namespace stripecache
