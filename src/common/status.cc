#include "common/status.h"

#include <array>
#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "common/standard_error.h"

namespace stripecache {

std::string_view GetStatusCodeName(StatusCode code) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"ok", "miss", "invalid_argument", "refused", "outcome_unknown", "unavailable",
       "unauthenticated", "interrupted", "corrupt", "system_error", "stale_epoch", "not_ready",
       "not_member", "fenced", "overloaded", "not_found", "conflict"});
  const auto index = static_cast<size_t>(code);
  return index < kNames.size() ? kNames[index] : "unknown";
}

Status MakeSystemError(std::string_view operation) {
  return MakeError(StatusCode::kSystemError, "{}: {}", operation,
                   std::generic_category().message(errno));
}

void AbortOnFailedCheck(const char* file, int line, const char* condition,
                        std::string_view operands) {
  WriteStandardError(fmt::format("{}:{}: check failed: {} {}\n", file, line, condition, operands),
                     kFatalMessageTimeout);
  std::abort();
}

}  // namespace stripecache
