#include "client/listing/page_call.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <random>
#include <tuple>
#include <utility>

namespace stripecache {
namespace {

// Between two such bursts, the loop serves the process's other calls.
constexpr size_t kMaxBurstBatchCount = 16;
// Bounds the memory of a page, and the time to sort it.
constexpr uint64_t kMaxPageKeyCount = 16384;
// How long all nodes may be silent before other members are asked.
constexpr Duration kMaxSilenceTime = 500ms;
// A node serves a listing after its other requests.
constexpr Duration kMinLatenessMargin = 2ms;

}  // namespace

PageCall::PageCall(OperationBase& owner, Options options, Listing& listing,
                   std::function<void(PageMerger&)> on_done)
    : owner_(owner),
      environment_(owner.GetContext().environment),
      state_(owner.GetContext().state),
      options_(std::move(options)),
      on_done_(std::move(on_done)),
      merger_(request_, listing),
      groups_(options_.end_group - options_.first_group),
      stragglers_(
          environment_, std::min(kMaxSilenceTime, owner.GetTimeout() / 8),
          [this] { return answered_batch_count_; }, [this] { ReplaceLateBatches(); }) {
  // In a known outage, a QuorumCall fails sooner.
  if (groups_.size() > 1 && state_.view.GetFeatureLevel() >= FeatureLevel::kLevel4 &&
      !state_.outages.HasOutageSince(environment_.GetTime() - owner.GetTimeout())) {
    PlanBatches();
  } else {
    for (GroupIndex group = options_.first_group; group < options_.end_group; ++group)
      QueueQuorumCall(group);
  }
  ContinuePage();
}

void PageCall::PlanBatches() {
  index_ = VoterIndex::GetLatest(state_);
  counted_batches_.resize(index_->nodes.size());
  // A node that has answered recently has an open connection. At the descriptor limit, asking it
  // first keeps this listing from parking that connection before using it.
  std::minstd_rand generator(environment_.GetRandom());
  std::vector<std::tuple<bool, Duration, uint32_t, uint32_t>> ranks;
  const TimePoint now = environment_.GetTime();
  size_t suspected_count = 0;
  for (uint32_t node_index = 0; node_index < index_->nodes.size(); ++node_index) {
    const Address& address = index_->nodes[node_index].member.address;
    const bool is_suspected = state_.health.IsSuspected(environment_, address);
    suspected_count += is_suspected ? 1 : 0;
    ranks.emplace_back(is_suspected, now - environment_.GetLastReceiveTime(address), generator(),
                       node_index);
  }
  std::ranges::sort(ranks);
  std::vector<uint32_t> node_order;
  node_order.reserve(ranks.size());
  for (const auto& rank : ranks) node_order.push_back(std::get<3>(rank));
  const std::vector<VoterMask> quorums = index_->ChooseQuorums(
      options_.first_group, options_.end_group, node_order, suspected_count, generator());

  std::vector<Seat> seats;
  for (const uint32_t node_index : node_order) {
    seats.clear();
    for (const Seat seat : index_->nodes[node_index].seats) {
      const VoterMask quorum = quorums[seat.group];
      // A member that misses a prefix delete keeps its leases and loss markers.
      if (ChangesNodes() ? quorum != 0 : (quorum & seat.GetBit()) != 0) seats.push_back(seat);
    }
    AddBatches(node_index, seats);
  }
  // The largest batch ends the page, and the others' keys beyond that would be wasted.
  size_t max_seat_count = 1;
  for (const Batch& batch : batches_) max_seat_count = std::max(max_seat_count, batch.seats.size());
  options_.key_count = std::min(
      {options_.key_count, kMaxPageKeyCount, kMaxGroupsKeyCount * groups_.size() / max_seat_count});
}

void PageCall::AddBatches(uint32_t node_index, std::span<const Seat> seats) {
  for (const Seat seat : seats) {
    GetGroup(seat.group).asked_voters |= seat.GetBit();
    GetGroup(seat.group).expected_voters |= seat.GetBit();
  }
  for (size_t count = (seats.size() + kMaxListedGroupCount - 1) / kMaxListedGroupCount; count > 0;
       --count) {
    const std::span<const Seat> part = seats.first(seats.size() / count);
    batches_.push_back({node_index, {part.begin(), part.end()}});
    ++expected_batch_count_;
    seats = seats.subspan(part.size());
  }
}

void PageCall::ScheduleSending() {
  send_timer_ = environment_.StartTimer(0s, [this] {
    send_timer_.reset();
    if (owner_.IsDone()) return;
    for (const auto& [node_index, seats] : std::exchange(replacement_seats_, {}))
      AddBatches(node_index, seats);
    const size_t end_count = std::min(batches_.size(), sent_batch_count_ + kMaxBurstBatchCount);
    while (sent_batch_count_ < end_count) SendBatch(batches_[sent_batch_count_++]);
    ContinuePage();
  });
}

void PageCall::SendBatch(Batch& batch) {
  const Member& member = index_->nodes[batch.node_index].member;
  request_.receiver = member.incarnation;
  request_.groups.clear();
  request_.epoch_digest = 0;
  for (const Seat seat : batch.seats) {
    request_.groups.push_back(seat.group);
    request_.epoch_digest += index_->groups[seat.group].epoch_hash;
  }
  // The batch's share of the keys has a Poisson distribution. Too low a limit costs another page.
  const double mean_count = static_cast<double>(options_.key_count * batch.seats.size()) /
                            static_cast<double>(groups_.size());
  request_.max_key_count = std::min(
      static_cast<uint32_t>(mean_count + 3 * std::sqrt(mean_count) + 3), kMaxGroupsKeyCount);
  activity_time_ = batch.request_time = environment_.GetTime();
  environment_.CountEvent("list.node_request");
  batch.call = StartCall(environment_, member.address, request_,
                         [this, &batch](Response<ListGroupsRequest> response) {
                           if (!owner_.IsDone()) HandleResponse(batch, response);
                         });
}

void PageCall::HandleResponse(Batch& batch, Response<ListGroupsRequest>& response) {
  activity_time_ = environment_.GetTime();
  if (batch.is_expected && response.status.IsOk()) {
    ++answered_batch_count_;
    max_reply_time_ = std::max(max_reply_time_, activity_time_ - batch.request_time);
  }
  EndExpectation(batch);
  batch.reply = std::move(response.reply);
  if (response.status.IsOk()) response.status = batch.reply.ExpandKeys(request_.prefix);
  if (!response.status.IsOk()) {
    owner_.RecordFailure(index_->nodes[batch.node_index].member.address, response);
    const bool is_rejected = GetDefaultVote(response) == Vote::kReject;
    for (const Seat seat : batch.seats)
      is_rejected ? QueueQuorumCall(seat.group) : ReplaceVoter(seat);
  } else if (batch.reply.vote_states.empty()) {
    CountVotes(batch);
  } else {
    HandleEpochMismatch(batch);
  }
  ContinuePage();
}

void PageCall::CountVotes(Batch& batch) {
  const ListReply& reply = batch.reply.listing;
  merger_.AddReply(reply, environment_.GetTime() - options_.listing_start_time);
  counted_batches_[batch.node_index].push_back(&batch);
  has_unnamed_losses_ |= !batch.reply.resets.empty() || !batch.reply.incomplete_directories.empty();
  for (size_t index = 0; index < reply.keys.size(); ++index) {
    const GroupIndex group = GetGroupIndex(reply.keys[index].key, index_->groups.size());
    if (std::ranges::binary_search(batch.seats, group, {}, &Seat::group) &&
        !GetGroup(group).is_resolved) {
      GetGroup(group).keys.push_back({&reply, index});
    }
  }
  for (const Seat seat : batch.seats) {
    Group& group = GetGroup(seat.group);
    if (group.is_resolved) continue;
    group.answered_voters |= seat.GetBit();
    group.expected_voters |= seat.GetBit();
    if (!index_->HasQuorum(seat.group, group.answered_voters)) continue;
    if (ResolveGroup(seat.group)) {
      MarkResolved(group);
    } else {
      environment_.CountEvent("list.floor_needed");
      QueueQuorumCall(seat.group);
    }
  }
}

bool PageCall::ResolveGroup(GroupIndex group_index) {
  const Group& group = GetGroup(group_index);
  if (group.keys.empty() && !has_unnamed_losses_) return true;
  const VoterIndex::Group& voters = index_->groups[group_index];
  GroupReports reports{.keys = group.keys};
  reports.replies.reserve(kMaxSlotCount);
  for (VoterMask rest = group.answered_voters; rest != 0; rest &= rest - 1) {
    for (const Batch* batch : counted_batches_[voters.node_indexes[std::countr_zero(rest)]]) {
      if (std::ranges::binary_search(batch->seats, group_index, {}, &Seat::group))
        reports.replies.push_back(&batch->reply);
    }
  }
  return merger_.ResolveGroup(*voters.configuration, reports, /*has_exact_floors=*/false);
}

void PageCall::HandleEpochMismatch(const Batch& batch) {
  environment_.CountEvent("list.epoch_mismatch");
  const std::vector<GroupVoteState>& states = batch.reply.vote_states;
  std::vector<Seat> matching_seats;
  for (size_t index = 0; index < batch.seats.size(); ++index) {
    const Seat seat = batch.seats[index];
    const Epoch& epoch = index_->groups[seat.group].configuration->epoch;
    if (index >= states.size() || states[index].epoch > epoch) {
      QueueQuorumCall(seat.group);
    } else if (states[index].epoch < epoch || !states[index].can_vote) {
      ReplaceVoter(seat);
    } else if (ChangesNodes() || !GetGroup(seat.group).has_quorum_call) {
      matching_seats.push_back(seat);
    }
  }
  if (matching_seats.size() < batch.seats.size())
    return AddBatches(batch.node_index, matching_seats);
  // The reply contradicts itself, so repeating the request would not end.
  for (const Seat seat : matching_seats) ReplaceVoter(seat);
}

void PageCall::ReplaceVoter(Seat seat) {
  Group& group = GetGroup(seat.group);
  group.expected_voters &= ~seat.GetBit();
  const VoterIndex::Group& voters = index_->groups[seat.group];
  while (!group.is_resolved && !group.has_quorum_call &&
         !index_->HasQuorum(seat.group, group.expected_voters)) {
    const VoterMask unasked_voters = voters.GetAllVoters() & ~group.asked_voters;
    if (!index_->HasQuorum(seat.group, group.expected_voters | unasked_voters))
      return QueueQuorumCall(seat.group);
    Seat replacement{seat.group};
    for (VoterMask rest = unasked_voters; rest != 0; rest &= rest - 1) {
      replacement.position = std::countr_zero(rest);
      const Member& member = index_->nodes[voters.node_indexes[replacement.position]].member;
      if (!state_.health.IsSuspected(environment_, member.address)) break;
    }
    group.asked_voters |= replacement.GetBit();
    group.expected_voters |= replacement.GetBit();
    std::vector<Seat>& seats = replacement_seats_[voters.node_indexes[replacement.position]];
    seats.insert(std::ranges::upper_bound(seats, seat.group, {}, &Seat::group), replacement);
  }
}

void PageCall::EndExpectation(Batch& batch) {
  if (std::exchange(batch.is_expected, false)) --expected_batch_count_;
}

void PageCall::ReplaceLateBatches() {
  if (owner_.IsDone()) return;
  // While replies arrive, the missing ones may be queued behind them.
  const bool is_minority = expected_batch_count_ <= answered_batch_count_;
  const Duration margin = std::max(state_.hedge_policy.GetReplyTimeout(), kMinLatenessMargin);
  for (size_t index = 0; index < sent_batch_count_; ++index) {
    Batch& batch = batches_[index];
    const TimePoint deadline =
        std::max(batch.request_time + 2 * max_reply_time_, activity_time_) + margin;
    if (!batch.is_expected ||
        !stragglers_.IsLate(is_minority ? std::optional(deadline) : std::nullopt, activity_time_)) {
      continue;
    }
    environment_.CountEvent("list.late_node");
    EndExpectation(batch);
    const Address& address = index_->nodes[batch.node_index].member.address;
    if (is_minority && environment_.GetLastReceiveTime(address) < batch.request_time)
      state_.health.SuspectNode(address, environment_.GetTime());
    for (const Seat seat : batch.seats) ReplaceVoter(seat);
  }
  ContinuePage();
}

void PageCall::QueueQuorumCall(GroupIndex group) {
  if (!std::exchange(GetGroup(group).has_quorum_call, true)) queued_groups_.push_back(group);
}

void PageCall::StartQuorumCalls() {
  for (auto& call : quorum_calls_) {
    while (!queued_groups_.empty() && GetGroup(queued_groups_.front()).is_resolved)
      queued_groups_.pop_front();
    if (queued_groups_.empty()) return;
    if (call) continue;
    const GroupIndex group = queued_groups_.front();
    queued_groups_.pop_front();
    environment_.CountEvent("list.group_call");
    call = std::make_unique<QuorumCall<ListRequest>>(
        owner_, group,
        ListRequest{
            .prefix = request_.prefix,
            .start_after = request_.GetEffectiveStart(),
            .invalidates_leases = request_.invalidates_leases,
            .scope = request_.scope == ListScope::kValues ? ListScope::kEntries : request_.scope,
            .removes_losses = request_.removes_losses},
        [this, &call, group](const auto& replies) {
          if (!replies.IsOk()) return owner_.Abort(replies.GetStatus());
          call = nullptr;
          if (!GetGroup(group).is_resolved) HandleQuorumReplies(group, *replies);
          ContinuePage();
        });
  }
}

void PageCall::HandleQuorumReplies(GroupIndex group, const std::vector<ListReply>& replies) {
  std::deque<ListGroupsReply> converted_replies;
  GroupReports reports;
  for (const ListReply& reply : replies) {
    merger_.AddReply(reply, environment_.GetTime() - options_.listing_start_time);
    ListGroupsReply& converted = converted_replies.emplace_back(ListGroupsReply{.listing = reply});
    if (reply.loss_times.direct_time > 0s || reply.loss_times.nested_time > 0s)
      converted.marked_group_mask = GetGroupBit(group);
    if (reply.incomplete_directory)
      converted.incomplete_directories.push_back({*reply.incomplete_directory, GetGroupBit(group)});
    if (reply.reset_time > 0s)
      converted.resets.push_back(
          {static_cast<uint16_t>(group), {reply.reset_time, reply.reset_revision}});
    reports.replies.push_back(&converted);
    for (size_t index = 0; index < reply.keys.size(); ++index)
      reports.keys.push_back({&converted.listing, index});
  }
  std::ignore = merger_.ResolveGroup(*state_.view.GetConfiguration(group), reports,
                                     /*has_exact_floors=*/true);
  MarkResolved(GetGroup(group));
}

void PageCall::MarkResolved(Group& group) {
  group.is_resolved = true;
  group.keys = {};
  --unresolved_count_;
  owner_.RecordProgress();
}

void PageCall::ContinuePage() {
  if ((unresolved_count_ == 0 && (!ChangesNodes() || expected_batch_count_ == 0)) ||
      (options_.stops_at_any_entry && merger_.HasEntry())) {
    return std::exchange(on_done_, nullptr)(merger_);
  }
  StartQuorumCalls();
  if (sent_batch_count_ < batches_.size() || !replacement_seats_.empty()) {
    if (!send_timer_) ScheduleSending();
  } else if (expected_batch_count_ > 0 && !stragglers_.IsCheckScheduled()) {
    stragglers_.ScheduleCheck(std::max(state_.hedge_policy.GetReplyTimeout(), kMinLatenessMargin));
  }
}

}  // namespace stripecache
