#include "node/reload/successor_monitor.h"

#include <spdlog/spdlog.h>

#include "common/units.h"
#include "storage/process_memory.h"

namespace stripecache {
namespace {

constexpr Duration kPollInterval = 200ms;
// A standby that has been silent for this long has ended or is paused.
constexpr Duration kRequestLifetime = 1s;
constexpr Duration kWarningInterval = 1min;

}  // namespace

SuccessorMonitor::SuccessorMonitor(Node& node, const HandoverDirectory& directory,
                                   std::function<void()> on_handover)
    : node_(node),
      environment_(node.GetContext().environment),
      directory_(directory),
      on_handover_(std::move(on_handover)),
      timer_(environment_.StartTimer(kPollInterval, [this] { PollRequests(); })) {}

void SuccessorMonitor::AwaitSuccessor(Duration timeout, Duration margin_timeout,
                                      std::function<void()> on_timeout) {
  spdlog::info("waiting for a successor for {}", FormatDuration(timeout));
  stop_time_ = environment_.GetTime();
  timeout_ = timeout;
  margin_timeout_ = margin_timeout;
  on_timeout_ = std::move(on_timeout);
}

bool SuccessorMonitor::IsAcceptable(const HandoverRequest& request) {
  if (!request.is_replacement && !stop_time_) return false;
  const uint64_t resident_bytes =
      std::min(node_.GetContext().options.memory_bytes, ReadResidentBytes());
  if (request.memory_limit_bytes >= resident_bytes) return true;
  if (environment_.GetTime() >= next_warning_time_) {
    next_warning_time_ = environment_.GetTime() + kWarningInterval;
    spdlog::warn(
        "refusing a handover: the node has {}, but the standby's container is limited to {}; lower "
        "--memory before that limit",
        FormatSize(resident_bytes), FormatSize(request.memory_limit_bytes));
  }
  return false;
}

void SuccessorMonitor::PollRequests() {
  if (has_passed_) return;
  timer_ = environment_.StartTimer(kPollInterval, [this] { PollRequests(); });
  const TimePoint now = environment_.GetTime();
  for (const HandoverRequest& request : directory_.ReceiveRequests()) {
    if (IsAcceptable(request)) request_time_ = now;
  }
  if (now > request_time_ + kRequestLifetime) {
    check_.reset();
    if (on_timeout_ && now >= std::max(*stop_time_, request_time_) + timeout_)
      std::exchange(on_timeout_, nullptr)();
    return;
  }
  if (!check_) {
    spdlog::info("a standby is waiting to take over");
    check_.emplace(node_, [this] {
      has_passed_ = true;
      on_handover_();
    });
  }
  if (stop_time_ && now >= *stop_time_ + margin_timeout_) check_->DropMargin();
}

}  // namespace stripecache
