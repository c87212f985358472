// The state machine of `top`: has every node count its gets and sets for an interval.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/diagnosis/key_scope.h"
#include "client/runtime/operation.h"

namespace stripecache {

struct TrafficReport {
  using TotalsByName = std::map<std::string, TrafficTotals>;

  TrafficTotals total;
  TotalsByName directories;
  TotalsByName keys;  // Includes the heaviest `max_key_count`.
  TotalsByName nodes;
  bool is_approximate = false;  // See CountTrafficReply.
  // By node id. The report lacks the keys that these nodes count.
  std::map<std::string, Status> failures;
};

// Fails if no node answers, or if one refuses the token.
class TrafficOperation final : public Operation<Result<TrafficReport>> {
 public:
  TrafficOperation(ClientContext context, KeyScope scope, Duration interval, uint32_t max_key_count)
      : Operation(context),
        scope_(std::move(scope)),
        interval_(interval),
        max_key_count_(max_key_count) {}

 private:
  void StartRequests() override;
  // The interval is no time without progress.
  uint64_t GetTransferredBytes() const override {
    return ++check_count_ * (calls_.empty() ? 0 : 1);
  }
  void HandleReply(const std::string& node_id, const Response<CountTrafficRequest>& response);
  void FinishReport();

  const KeyScope scope_;
  const Duration interval_;
  const uint32_t max_key_count_;
  TrafficReport report_;
  std::vector<Handle> calls_;
  size_t reply_count_ = 0;
  mutable uint64_t check_count_ = 0;
  Handle timer_;
};

}  // namespace stripecache
