// Gets one page of a listing from a quorum of every group.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "client/listing/page_merger.h"
#include "client/listing/voter_index.h"
#include "client/runtime/quorum_call.h"
#include "client/runtime/straggler_detector.h"

namespace stripecache {

// Asks each of a covering set of nodes for its groups at once, and replaces the nodes that fail or
// are late. Any group that this does not resolve gets a QuorumCall, which handles newer epochs,
// retries and errors. So does every group below FeatureLevel::kLevel4.
class PageCall {
 public:
  struct Options {
    // Without the fields that depend on the receiver, and without max_key_count.
    ListGroupsRequest request;
    GroupIndex first_group = 0;
    GroupIndex end_group = 0;  // Above first_group.
    // The page should cover about this many keys, if the replies can hold them.
    uint64_t key_count = 0;
    bool stops_at_any_entry = false;
    TimePoint listing_start_time;
  };

  // Aborts `owner` if the members reject the listing. `on_done` may destroy the call, and does not
  // run once `owner` is done.
  PageCall(OperationBase& owner, Options options, Listing& listing,
           std::function<void(PageMerger&)> on_done);
  PageCall(const PageCall&) = delete;
  PageCall& operator=(const PageCall&) = delete;

 private:
  using Seat = VoterIndex::Seat;

  struct Group {
    VoterMask asked_voters = 0;
    VoterMask expected_voters = 0;  // Those that have answered, or are not late yet.
    VoterMask answered_voters = 0;
    bool has_quorum_call = false;  // Started or queued.
    bool is_resolved = false;
    std::vector<KeyReport> keys;  // Of the voters that have answered.
  };

  // One ListGroupsRequest.
  struct Batch {
    uint32_t node_index = 0;
    std::vector<Seat> seats;
    bool is_expected = true;  // Neither late nor ended.
    TimePoint request_time;
    Handle call;
    ListGroupsReply reply;
  };

  Group& GetGroup(GroupIndex group) { return groups_[group - options_.first_group]; }
  bool ChangesNodes() const { return request_.invalidates_leases || request_.removes_losses; }
  void PlanBatches();
  void AddBatches(uint32_t node_index, std::span<const Seat> seats);
  void ScheduleSending();
  void SendBatch(Batch& batch);
  void HandleResponse(Batch& batch, Response<ListGroupsRequest>& response);
  void CountVotes(Batch& batch);
  // Like PageMerger::ResolveGroup, with the replies of answered_voters.
  bool ResolveGroup(GroupIndex group);
  void HandleEpochMismatch(const Batch& batch);
  // Stops expecting the vote, and queues requests to other members if the group needs them.
  void ReplaceVoter(Seat seat);
  void EndExpectation(Batch& batch);
  void ReplaceLateBatches();

  void QueueQuorumCall(GroupIndex group);
  void StartQuorumCalls();
  void HandleQuorumReplies(GroupIndex group, const std::vector<ListReply>& replies);
  void MarkResolved(Group& group);
  // Starts the queued work, or ends the call. May destroy it.
  void ContinuePage();

  OperationBase& owner_;
  Environment& environment_;
  ClientState& state_;
  Options options_;
  ListGroupsRequest& request_ = options_.request;
  std::function<void(PageMerger&)> on_done_;
  PageMerger merger_;
  std::vector<Group> groups_;
  size_t unresolved_count_ = groups_.size();

  std::shared_ptr<const VoterIndex> index_;
  std::deque<Batch> batches_;
  std::vector<std::vector<const Batch*>> counted_batches_;  // By node index.
  bool has_unnamed_losses_ = false;                         // In any of those.
  size_t sent_batch_count_ = 0;
  size_t expected_batch_count_ = 0;
  size_t answered_batch_count_ = 0;
  std::map<uint32_t, std::vector<Seat>> replacement_seats_;  // By node index.
  TimePoint activity_time_;                                  // Of the latest request or reply.
  Duration max_reply_time_{0};
  std::optional<Handle> send_timer_;
  StragglerDetector stragglers_;

  std::deque<GroupIndex> queued_groups_;
  std::array<std::unique_ptr<QuorumCall<ListRequest>>, 32> quorum_calls_;
};

}  // namespace stripecache
