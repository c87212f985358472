// Progress messages of the benchmark.
#pragma once

#include <fmt/core.h>

#include <cstdio>

namespace stripecache {

// Writes one line to standard error. Unlike fmt::print, it does not throw if the stream is closed.
template <typename... Arguments>
void PrintProgress(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
  std::fputs(("bench: " + text + "\n").c_str(), stderr);
}

}  // namespace stripecache
