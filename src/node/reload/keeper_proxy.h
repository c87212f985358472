// Lets the memory in a single-successor keeper survive any number of successors.
#pragma once

#include <string>

#include "common/status.h"
#include "common/time.h"
#include "net/address.h"

namespace stripecache {

// Starts a process that is the one successor of this user's single-successor keeper for
// `listen_address`, if there is one. That process serves its memory as an ordinary keeper does,
// with `snapshot`, and listens by the time this function returns.
Status StartKeeperProxy(const Address& listen_address, const std::string& snapshot,
                        Duration retention);

}  // namespace stripecache
