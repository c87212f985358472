// Writes to standard error without waiting forever for a reader that has stalled.
#pragma once

#include <optional>
#include <string_view>

#include "common/time.h"

namespace stripecache {

// How long a process that is about to end waits for its last message to be read.
inline constexpr Duration kFatalMessageTimeout = 1s;

// Returns false if a write fails, or if a pipe or socket stays full for `timeout`. Another writer
// can fill a shared pipe between the check and the write, which then blocks.
bool WriteStandardError(std::string_view text, std::optional<Duration> timeout);

}  // namespace stripecache
