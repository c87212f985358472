// Logs what clients do that an operator must be able to trace to a token.
#pragma once

#include <set>
#include <string>

#include "common/time.h"
#include "net/auth/peer.h"

namespace stripecache {

// One action consists of many requests, so a line is not repeated for a few seconds.
class AuditLog {
 public:
  // `action` follows "requests", as in "a drain of 'node-1'".
  void RecordAction(const Peer& peer, std::string_view action);
  // Omits lines beyond a small rate, so that no client can fill the log with them.
  void RecordRefusal(const Status& status);

 private:
  // Returns false if `line` is recent.
  bool InsertLine(const std::string& line);

  std::set<std::string> recent_lines_;
  TimePoint interval_end_;
  int refusal_count_ = 0;  // In the present interval.
};

}  // namespace stripecache
