#include "cli/daemon_log.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <exception>
#include <mutex>

#include "common/bytes.h"
#include "common/standard_error.h"
#include "net/blocking_executor.h"

namespace stripecache {
namespace {

constexpr size_t kMaxQueuedBytes = kMiB;
// A caller waits this long for its line, so that a crash or an exec loses none. After a timeout, no
// caller waits for kStallRecoveryTime. See journal/bugs/full-log-pipe.md.
constexpr Duration kLineTimeout = 50ms;
constexpr Duration kStallRecoveryTime = 10s;

// spdlog's asynchronous logger blocks in its flush and at exit, and throws without a thread.
class DaemonLogSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  uint64_t GetDroppedLineCount() const { return dropped_line_count_; }
  bool WaitUntilWritten() { return writer_.WaitUntilIdle(kFatalMessageTimeout); }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    std::string text;
    const uint64_t unreported_count = unreported_line_count_.exchange(0);
    if (unreported_count > 0) {
      const std::string report =
          fmt::format("dropped {} log lines that standard error did not accept", unreported_count);
      text = FormatLine({message.logger_name, spdlog::level::warn, report});
    }
    text += FormatLine(message);
    const size_t size = text.size();
    if (queued_bytes_ + size > kMaxQueuedBytes) return RecordDrop(unreported_count);
    queued_bytes_ += size;
    const auto write_text = [=, this](std::optional<Duration> timeout) {
      if (!WriteStandardError(text, timeout)) RecordDrop(unreported_count);
      queued_bytes_ -= size;
    };
    std::function<void()> task = std::bind_front(write_text, std::nullopt);
    if (!writer_.TryPostTask(task)) return write_text(0s);
    const TimePoint now = std::chrono::steady_clock::now();
    // Lines that are still queued mean that the stall continues.
    if (now >= wait_resume_time_ &&
        (queued_bytes_ > size || !writer_.WaitUntilIdle(kLineTimeout))) {
      wait_resume_time_ = now + kStallRecoveryTime;
    }
  }

  void flush_() override {}

  std::string FormatLine(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    return fmt::to_string(line);
  }

  // `unreported_count` is the number in the report that was dropped with the line.
  void RecordDrop(uint64_t unreported_count) {
    ++dropped_line_count_;
    unreported_line_count_ += unreported_count + 1;
  }

  std::atomic<size_t> queued_bytes_ = 0;
  std::atomic<uint64_t> dropped_line_count_ = 0;
  std::atomic<uint64_t> unreported_line_count_ = 0;
  TimePoint wait_resume_time_;  // Guarded by mutex_.
  BlockingExecutor writer_{"stripecache-log"};
};

// Null unless the process is a daemon. Never destroyed, because its thread may be blocked at exit.
constinit DaemonLogSink* daemon_sink = nullptr;

}  // namespace

void StartDaemonLog(const std::string& level) {
  if (daemon_sink == nullptr) {
    daemon_sink = new DaemonLogSink();
    std::ignore = std::atexit([] { daemon_sink->WaitUntilWritten(); });
    // The default handler prints the exception with a blocking write.
    static const std::terminate_handler default_handler = std::set_terminate([] {
      alarm(3);
      default_handler();
    });
  }
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "stripecache", spdlog::sink_ptr(daemon_sink, [](const auto*) {})));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::from_str(level));
}

uint64_t GetDroppedLogLineCount() {
  return daemon_sink != nullptr ? daemon_sink->GetDroppedLineCount() : 0;
}

void WriteExitMessage(std::string_view text) {
  if (daemon_sink == nullptr) {
    WriteStandardError(text, std::nullopt);
    return;
  }
  daemon_sink->WaitUntilWritten();
  WriteStandardError(text, kFatalMessageTimeout);
}

}  // namespace stripecache
