// Sends a notice that may wait for other messages to its receiver.
#pragma once

#include "protocol/rpc.h"

namespace stripecache {

// The notice shares the packet of the connection's next message, which saves its receiver a wakeup.
// Without one, the kernel sends it after about 200 ms or when the connection closes, so the sender
// needs no timer and no running loop. It keeps its order among the connection's messages.
template <typename Request>
void SendBackgroundNotice(Environment& environment, const Address& address, const Request& notice) {
  environment.SendNotice(address, {Request::kType, Serialize(notice), {}, /*is_background=*/true});
}

}  // namespace stripecache
