// Merges a group's records, clock, fence, floor and losses from S members into the local store, and
// its leases into the LeaseTable.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "node/data/lease_table.h"
#include "node/membership/route_table.h"
#include "node/membership/witness_survey.h"
#include "node/node_context.h"
#include "node/store/object_store.h"
#include "protocol/membership_messages.h"

namespace stripecache {

// The sources answer only in the transfer's epoch, so no operation of an older epoch can complete
// without reaching one of them first. Retries until it ends or is destroyed.
class StateTransfer {
 public:
  // `on_done` runs on completion, or when a source shows that the pages from before ResumeInEpoch
  // may be outdated. It runs only from the Environment, and may destroy the transfer.
  StateTransfer(NodeContext& context, LeaseTable& leases, const GroupConfiguration& configuration,
                std::function<void()> on_done);

  bool IsComplete() const {
    return CountCompleteSources() == required_count_ && (!survey_ || survey_->IsDone());
  }
  // Keeps the merged pages, but requires new answers from S sources, even after a completion. These
  // prove that no operation has completed with other members since the first page.
  // Requires: `epoch` has the same members in `current` and `next` as the transfer's.
  void ResumeInEpoch(const Epoch& epoch);

 private:
  struct Source {
    Member member;
    std::string start_after;
    std::optional<LossCursor> loss_cursor;  // Present once the records are complete.
    bool is_complete = false;
    std::optional<TimePoint> request_time;  // Of the latest request.
    PeerRoute route;                        // Of the latest request.
    std::optional<TimePoint> unanswered_since;
    std::optional<Handle> call;  // Present while a request is in flight.
  };

  size_t CountCompleteSources() const;
  // Of the incomplete sources that satisfy `is_eligible`, asks the one with the oldest request.
  void StartSource(absl::FunctionRef<bool(const Source&)> is_eligible);
  void StartUnusedSource();
  void RequestPage(Source& source);
  void RecordProgress(Source& source);
  void HandlePage(Source& source, const Response<ReadStateRequest>& response);
  void HandleLossPage(Source& source, const Response<ReadLossesRequest>& response);
  // Also adds a source if fewer than S are complete or have answered within transfer_hedge_delay.
  void RequestNextPage(Source& source);
  void CompleteSource(Source& source);
  Status MergePage(const ReadStateReply& page);
  void StartHedgeTimer(Duration delay);
  void StartSurvey();
  void CancelRequests();
  void FinishTransfer();

  NodeContext& context_;
  LeaseTable& leases_;
  const GroupIndex group_;
  const MemberSet members_;
  const Epoch first_epoch_;
  const size_t required_count_;
  const std::function<void()> on_done_;
  Epoch epoch_;
  std::vector<Source> sources_;
  RouteTable routes_{context_};
  GroupVersions versions_;
  LossMarkers copied_markers_;
  bool has_witnesses_ = false;  // Whether a source has reported any.
  std::optional<WitnessSurvey> survey_;
  Handle hedge_timer_;
};

}  // namespace stripecache
