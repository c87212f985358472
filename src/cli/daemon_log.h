// The log of a daemon, which a full pipe or a stalled disk cannot block.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace stripecache {

// Makes spdlog write to standard error from another thread, which queues up to 1 MiB of lines and
// drops the rest. A line is normally written before its call returns. Call before any thread logs.
void StartDaemonLog(const std::string& level);

// Thread-safe, like the function below.
uint64_t GetDroppedLogLineCount();

// Writes the process's last message. A daemon gives up if its log stays blocked.
void WriteExitMessage(std::string_view text);

}  // namespace stripecache
