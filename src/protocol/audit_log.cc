#include "protocol/audit_log.h"

#include <spdlog/spdlog.h>

namespace stripecache {
namespace {

constexpr Duration kInterval = 5s;
constexpr int kMaxRefusalCount = 16;
constexpr size_t kMaxRecentLineCount = 256;

}  // namespace

void AuditLog::RecordAction(const Peer& peer, std::string_view action) {
  const std::string line = fmt::format("audit: {} requests {}", peer.DescribeToken(), action);
  if (InsertLine(line)) spdlog::info("{}", line);
}

void AuditLog::RecordRefusal(const Status& status) {
  const std::string line = "audit: refused: " + status.GetMessage();
  if (InsertLine(line) && ++refusal_count_ <= kMaxRefusalCount) spdlog::warn("{}", line);
}

bool AuditLog::InsertLine(const std::string& line) {
  // Only the log depends on this clock, so a simulation stays deterministic.
  if (const TimePoint now = std::chrono::steady_clock::now(); now >= interval_end_) {
    interval_end_ = now + kInterval;
    refusal_count_ = 0;
    recent_lines_.clear();
  }
  if (recent_lines_.size() == kMaxRecentLineCount) recent_lines_.clear();
  return recent_lines_.insert(line).second;
}

}  // namespace stripecache
