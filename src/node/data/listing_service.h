// Serves listings, in slices that yield to the other requests.
#pragma once

#include <deque>

#include "node/data/directory_indexer.h"
#include "node/data/key_listing.h"
#include "node/node_context.h"

namespace stripecache {

class LeaseTable;

class ListingService {
 public:
  // Registers the handlers of ListRequest and ListGroupsRequest.
  ListingService(NodeContext& context, LeaseTable& leases);

 private:
  struct Job {
    KeyListing listing;
    Responder<ListGroupsRequest> responder;
    size_t listed_group_count = 0;
  };

  void HandleList(const ListRequest& request, const Responder<ListRequest>& responder);
  void HandleListGroups(ListGroupsRequest request, Responder<ListGroupsRequest> responder);
  Status ValidateRequest(const ListGroupsRequest& request) const;
  void ScheduleSlice();
  // Works on the oldest job until it ends or `budget` is exhausted.
  void ContinueJob(WorkBudget& budget);
  // Returns ListGroupsReply::vote_states.
  std::vector<GroupVoteState> CheckEpochs(const ListGroupsRequest& request) const;
  void ListGroup(KeyListing& listing, GroupIndex group, WorkBudget& budget);

  NodeContext& context_;
  LeaseTable& leases_;
  DirectoryIndexer indexer_;
  std::deque<Job> jobs_;
  Handle slice_timer_;
};

}  // namespace stripecache
