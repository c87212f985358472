#include "node/data/listing_service.h"

#include <algorithm>
#include <utility>

#include "node/data/lease_table.h"
#include "stripecache/client.h"

namespace stripecache {
namespace {

// A get waits for at most one slice, of about 0.2 ms. On 200 nodes, one suffices for a small
// listing.
constexpr double kSliceShare = 0.25;
// Bounds the memory. A further request first finishes the oldest one, because a rejection would
// make its client ask other nodes.
constexpr size_t kMaxJobCount = 256;

}  // namespace

ListingService::ListingService(NodeContext& context, LeaseTable& leases)
    : context_(context), leases_(leases), indexer_(context, kSliceShare) {
  context_.dispatcher.RegisterHandler<ListRequest>(
      std::bind_front(&ListingService::HandleList, this));
  context_.dispatcher.RegisterHandler<ListGroupsRequest>(
      std::bind_front(&ListingService::HandleListGroups, this));
}

void ListingService::HandleList(const ListRequest& request,
                                const Responder<ListRequest>& responder) {
  if (!context_.groups.AdmitOrReject(request.header, responder)) return;
  KeyListing listing(context_.store, {.groups = {static_cast<uint16_t>(request.header.group)},
                                      .prefix = request.prefix,
                                      .start_after = request.start_after,
                                      .max_key_count = kMaxListedKeyCount,
                                      .scope = request.scope,
                                      .invalidates_leases = request.invalidates_leases,
                                      .removes_losses = request.removes_losses.value_or(false)});
  WorkBudget budget;
  ListGroup(listing, request.header.group, budget);
  ListGroupsReply reply = listing.TakeReply(context_.environment.GetTime());
  reply.listing.generation_sum = context_.groups.GetMapStamp().generation_sum;
  if (!reply.resets.empty()) {
    reply.listing.reset_time = reply.resets.front().failure.time;
    reply.listing.reset_revision = reply.resets.front().failure.revision;
  }
  if (!reply.incomplete_directories.empty())
    reply.listing.incomplete_directory = reply.incomplete_directories.front().directory;
  responder.SendReply(reply.listing);
}

void ListingService::HandleListGroups(ListGroupsRequest request,
                                      Responder<ListGroupsRequest> responder) {
  if (const Status status = ValidateRequest(request); !status.IsOk())
    return responder.SendError(status);
  indexer_.RefreshFilter();
  if (jobs_.empty()) ScheduleSlice();
  jobs_.push_back({KeyListing(context_.store, std::move(request)), std::move(responder)});
  while (jobs_.size() > kMaxJobCount) {
    WorkBudget budget;
    ContinueJob(budget);
  }
}

Status ListingService::ValidateRequest(const ListGroupsRequest& request) const {
  RETURN_IF_ERROR(context_.groups.ValidateReceiver(request.cluster_id, request.receiver));
  if (request.groups.empty() || request.groups.size() > kMaxListedGroupCount ||
      !context_.groups.HasGroup(std::ranges::max(request.groups))) {
    return MakeError(StatusCode::kInvalidArgument, "a listing needs 1 to {} groups below {}",
                     kMaxListedGroupCount, context_.groups.GetParameters().group_count);
  }
  if (request.max_key_count == 0 || request.max_key_count > kMaxGroupsKeyCount) {
    return MakeError(StatusCode::kInvalidArgument, "max_key_count {} is not from 1 to {}",
                     request.max_key_count, kMaxGroupsKeyCount);
  }
  if (std::max({request.prefix.size(), request.start_after.size(), request.delimiter.size()}) >
      kMaxKeyBytes) {
    return MakeError(StatusCode::kInvalidArgument,
                     "prefix, start_after or delimiter exceeds {} bytes", kMaxKeyBytes);
  }
  return {};
}

// The loop serves its readable sockets before it runs the timer.
void ListingService::ScheduleSlice() {
  slice_timer_ = context_.environment.StartTimer(0s, [this] {
    WorkBudget budget(kSliceShare);
    ContinueJob(budget);
    if (!jobs_.empty()) ScheduleSlice();
  });
}

void ListingService::ContinueJob(WorkBudget& budget) {
  Job& job = jobs_.front();
  const ListGroupsRequest& request = job.listing.GetRequest();
  ListGroupsReply reply{.vote_states = CheckEpochs(request)};
  if (reply.vote_states.empty()) {
    // A prefix delete also acts on groups without keys.
    const std::optional<DirectoryFilter::Query> query =
        request.invalidates_leases || request.removes_losses
            ? std::nullopt
            : context_.store.GetDirectoryFilter().CreateQuery(request.prefix);
    while (job.listed_group_count < request.groups.size()) {
      if (budget.IsExhausted()) return context_.environment.CountEvent("listing.yield");
      const GroupIndex group = request.groups[job.listed_group_count++];
      if (query && !query->MayHaveKeys(group)) {
        job.listing.AddGroupWithoutKeys(group);
      } else {
        ListGroup(job.listing, group, budget);
      }
    }
    reply = job.listing.TakeReply(context_.environment.GetTime());
    reply.listing.generation_sum = context_.groups.GetMapStamp().generation_sum;
    reply.CompactKeys(request.prefix);
  }
  job.responder.SendReply(reply);
  jobs_.pop_front();
}

std::vector<GroupVoteState> ListingService::CheckEpochs(const ListGroupsRequest& request) const {
  const GroupTable& groups = context_.groups;
  uint64_t digest = 0;
  bool can_vote = true;
  for (const GroupIndex group : request.groups) {
    digest += groups.GetEpochHash(group);
    can_vote &= groups.CanVote(group);
  }
  if (can_vote && digest == request.epoch_digest) return {};
  std::vector<GroupVoteState> states;
  states.reserve(request.groups.size());
  for (const GroupIndex group : request.groups)
    states.push_back({groups.GetEpoch(group), groups.CanVote(group)});
  return states;
}

void ListingService::ListGroup(KeyListing& listing, GroupIndex group, WorkBudget& budget) {
  const ListGroupsRequest& request = listing.GetRequest();
  PendingCommits pending_commits;
  if (request.invalidates_leases) pending_commits = leases_.InvalidatePrefix(group, request.prefix);
  if (request.removes_losses) {
    // A merged marker, or one that is copied from a member that misses this request, outlives it.
    if (context_.store.GetLosses().GetMarkers().GetSizeBytes() > 0) {
      const Duration now = context_.losses.GetLossTime();
      context_.losses.MergeLosses(group, {.prefix_deletes = {{request.prefix, now}}});
    }
    context_.losses.RecordPrefixDelete(request.prefix);
  }
  listing.AddGroup(group, pending_commits, budget);
  // The client deletes only the keys that its quorum lists, whose members may have markers instead.
  if (request.removes_losses) context_.losses.RemoveLostKeys(group, request.prefix);
}

}  // namespace stripecache
