// Helpers that create and propagate errors, and assertions for invariants.
#pragma once

#include <fmt/core.h>

#include <string_view>
#include <utility>

#include "stripecache/status.h"

namespace stripecache {

template <typename... Arguments>
Status MakeError(StatusCode code, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// Returns kSystemError with the message "`operation`: <description of errno>".
Status MakeSystemError(std::string_view operation);

[[noreturn]] void AbortOnFailedCheck(const char* file, int line, const char* condition,
                                     std::string_view operands = {});

}  // namespace stripecache

// Aborts unless `condition` holds, in release builds too. Optional format arguments print operands.
#define CHECK(condition, ...)                       \
  ((condition) ? void()                             \
               : ::stripecache::AbortOnFailedCheck( \
                     __FILE__, __LINE__, #condition __VA_OPT__(, fmt::format(__VA_ARGS__))))

#define RETURN_IF_ERROR(expression)                                                    \
  do {                                                                                 \
    if (::stripecache::Status failure = (expression); !failure.IsOk()) return failure; \
  } while (false)

#define STRIPECACHE_CONCATENATE_TOKENS(left, right) left##right
#define STRIPECACHE_RESULT_NAME(line) STRIPECACHE_CONCATENATE_TOKENS(result_, line)

// ASSIGN_OR_RETURN(auto size, ParseSize(text)) unwraps a Result or returns its Status.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define ASSIGN_OR_RETURN(target, ...)                     \
  auto STRIPECACHE_RESULT_NAME(__LINE__) = (__VA_ARGS__); \
  if (!STRIPECACHE_RESULT_NAME(__LINE__).IsOk()) {        \
    return STRIPECACHE_RESULT_NAME(__LINE__).GetStatus(); \
  }                                                       \
  target = *std::move(STRIPECACHE_RESULT_NAME(__LINE__))
// NOLINTEND(bugprone-macro-parentheses)
