// Lets the dry run of a reload test an address that can overlap with one of the running node.
#pragma once

#include <string>
#include <string_view>

#include "common/status.h"

namespace stripecache {

// Both addresses are HOST:PORT or empty. Returns `next_address`, with port 0 if the listener at
// `running_address` is the only one with its port, because the reload closes that listener.
Result<std::string> ChooseDryRunAddress(std::string_view running_address,
                                        std::string_view next_address);

}  // namespace stripecache
