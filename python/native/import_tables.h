// Redirects the calls that loaded shared libraries make to functions of other libraries.
#pragma once

#include <span>
#include <string_view>

namespace stripecache {

struct ImportReplacement {
  std::string_view symbol;
  void* function;
};

// Writes each replacement to the global offset table of every library that has been loaded since
// the previous call, except those that contain one of `excluded_addresses`. A library that was
// modified is never unloaded. Not thread-safe, but other threads may run or load libraries.
// Throws std::system_error if a table cannot be made writable.
void ReplaceImports(std::span<const ImportReplacement> replacements,
                    std::span<const void* const> excluded_addresses);

}  // namespace stripecache
