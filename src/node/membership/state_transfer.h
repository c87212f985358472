// Merges a group's records, clock, fence, floor and losses from S members into the local store.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "node/node_context.h"
#include "node/store/object_store.h"
#include "protocol/membership_messages.h"

namespace stripecache {

// The sources answer only in the epoch of `configuration`, so no operation of an older epoch can
// complete without reaching one of them first. Retries until it succeeds or is destroyed.
class StateTransfer {
 public:
  // `on_complete` never runs inside the constructor, and may destroy the transfer.
  StateTransfer(NodeContext& context, const GroupConfiguration& configuration,
                std::function<void()> on_complete);

 private:
  struct Source {
    Member member;
    std::string start_after;
    std::optional<LossCursor> loss_cursor;  // Present once the records are complete.
    bool is_complete = false;
    Handle call;
  };

  void StartNextSource();
  void RequestPage(Source& source);
  void HandlePage(Source& source, const Response<ReadStateRequest>& response);
  void HandleLossPage(Source& source, const Response<ReadLossesRequest>& response);
  void CompleteSource(Source& source);
  Status MergePage(const ReadStateReply& page);
  void StartHedgeTimer(Duration delay);

  NodeContext& context_;
  const GroupIndex group_;
  const Epoch epoch_;
  std::function<void()> on_complete_;
  std::vector<Source> sources_;
  size_t started_count_ = 0;  // Above sources_.size() once sources are being retried.
  size_t remaining_count_ = 0;
  GroupVersions versions_;
  Handle hedge_timer_;
};

}  // namespace stripecache
