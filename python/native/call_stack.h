// Identifies a native caller, which has no frame in the Python interpreter.
#pragma once

#include <string_view>

namespace stripecache {

// Returns whether this thread's stack has a function of a shared library whose file name contains
// `name_part`.
bool IsLibraryOnStack(std::string_view name_part);

}  // namespace stripecache
