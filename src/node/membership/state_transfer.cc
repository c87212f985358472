#include "node/membership/state_transfer.h"

#include <algorithm>
#include <atomic>

#include "node/eviction/history_transfer.h"
#include "node/membership/group_table.h"
#include "node/node_options.h"
#include "placement/configuration.h"
#include "protocol/relay_messages.h"

namespace stripecache {
namespace {

constexpr int kMaxHedgeDelayFactor = 8;
// After this time without a page from a source, the repeated requests to it also try relays.
constexpr Duration kRelayDelay = 2s;

}  // namespace

StateTransfer::StateTransfer(NodeContext& context, LeaseTable& leases,
                             const GroupConfiguration& configuration, std::function<void()> on_done)
    : context_(context),
      leases_(leases),
      group_(configuration.group),
      members_(configuration.current),
      first_epoch_(configuration.epoch),
      required_count_(GetIntersectionSize(configuration.current)),
      on_done_(std::move(on_done)) {
  // A retained member is one of its own sources, since it may be one of only S survivors.
  const std::vector<Slot>& slots = configuration.current.slots;
  const size_t first = context.environment.GetRandom() % slots.size();
  for (size_t offset = 0; offset < slots.size(); ++offset) {
    sources_.push_back({slots[(first + offset) % slots.size()].member});
  }
  ResumeInEpoch(first_epoch_);
}

size_t StateTransfer::CountCompleteSources() const {
  return std::ranges::count_if(sources_, &Source::is_complete);
}

void StateTransfer::ResumeInEpoch(const Epoch& epoch) {
  epoch_ = epoch;
  // The sources with the most progress come first, and those that have stalled longest come last.
  std::ranges::stable_sort(sources_, std::greater(), [](const Source& source) {
    return std::tuple(source.is_complete, std::string_view(source.start_after),
                      source.request_time.value_or(TimePoint::max()));
  });
  for (Source& source : sources_) source = {source.member, std::move(source.start_after)};
  for (size_t count = 0; count < required_count_; ++count) StartUnusedSource();
  survey_.reset();
  // The change may end before a retained member has its pages. A new member surveys last, so that
  // it also finds the leases that begin during its transfer.
  if (FindSlot(members_, context_.self.incarnation) != nullptr && leases_.HasWitnesses(group_))
    StartSurvey();
  StartHedgeTimer(context_.options.membership.transfer_hedge_delay);
}

void StateTransfer::StartSource(absl::FunctionRef<bool(const Source&)> is_eligible) {
  Source* oldest = nullptr;
  for (Source& source : sources_) {
    if (source.is_complete || !is_eligible(source)) continue;
    if (oldest == nullptr || source.request_time < oldest->request_time) oldest = &source;
  }
  if (oldest != nullptr) RequestPage(*oldest);
}

void StateTransfer::StartUnusedSource() {
  StartSource([](const Source& source) { return !source.request_time; });
}

void StateTransfer::RequestPage(Source& source) {
  const TimePoint now = context_.environment.GetTime();
  if (!source.unanswered_since) source.unanswered_since = now;
  if (now - *source.unanswered_since >= kRelayDelay) routes_.RecordFailure(source.route);
  source.request_time = now;
  source.route = routes_.ChooseRoute(source.member.address);
  const GroupHeader header{context_.groups.GetParameters().cluster_id, source.member.incarnation,
                           group_, epoch_};
  const auto start_call = [&](const auto& request, auto handler) {
    source.call = StartRoutedCall(context_.environment, source.member.address, source.route.relay,
                                  request, std::bind_front(handler, this, std::ref(source)));
  };
  if (source.loss_cursor) {
    start_call(ReadLossesRequest{header, *source.loss_cursor}, &StateTransfer::HandleLossPage);
  } else {
    start_call(ReadStateRequest{header, source.start_after}, &StateTransfer::HandlePage);
  }
}

void StateTransfer::RecordProgress(Source& source) {
  if (source.route.relay) context_.environment.CountEvent("membership.transfer_relayed");
  routes_.RecordSuccess(source.route);
  source.unanswered_since.reset();
  StartHedgeTimer(context_.options.membership.transfer_hedge_delay);
}

void StateTransfer::HandlePage(Source& source, const Response<ReadStateRequest>& response) {
  source.call.reset();
  if (!response.status.IsOk()) return StartUnusedSource();
  const ReadStateReply& page = response.reply;
  if (epoch_ != first_epoch_ && page.epoch_before_proposal.value_or(epoch_) >= first_epoch_) {
    context_.environment.CountEvent("membership.transfer_outdated");
    return FinishTransfer();
  }
  if (!MergePage(page).IsOk()) return StartUnusedSource();
  RecordProgress(source);
  if (!page.last_key.empty()) {
    context_.environment.CountEvent("membership.transfer_continued");
    source.start_after = page.last_key;
    return RequestNextPage(source);
  }
  if (!page.has_losses) return CompleteSource(source);
  // The losses follow the records, because a checkpoint can turn a record into a loss.
  source.loss_cursor.emplace();
  RequestNextPage(source);
}

void StateTransfer::HandleLossPage(Source& source, const Response<ReadLossesRequest>& response) {
  source.call.reset();
  if (!response.status.IsOk()) return StartUnusedSource();
  RecordProgress(source);
  context_.losses.MergePage(group_, response.reply, copied_markers_);
  source.loss_cursor = response.reply.next_cursor;
  source.loss_cursor ? RequestNextPage(source) : CompleteSource(source);
}

void StateTransfer::RequestNextPage(Source& source) {
  RequestPage(source);
  const TimePoint stall_cutoff =
      *source.request_time - context_.options.membership.transfer_hedge_delay;
  const auto is_active = [&](const Source& other) {
    return other.is_complete || other.request_time >= stall_cutoff;
  };
  if (std::cmp_less(std::ranges::count_if(sources_, is_active), required_count_)) {
    StartSource([&](const Source& other) { return !other.call && !is_active(other); });
  }
}

void StateTransfer::CompleteSource(Source& source) {
  // The floor rises last, because it makes the store reject the records at or below it. A crash
  // must not leave a transfer that IsComplete without it.
  if (CountCompleteSources() + 1 == required_count_) {
    context_.losses.MergeMarkers(copied_markers_);
    context_.store.RaiseVersions(group_, versions_);
    CancelRequests();
    if (has_witnesses_ && !survey_) StartSurvey();
    context_.environment.CountEvent("membership.transfer_completed");
  }
  std::atomic_signal_fence(std::memory_order_seq_cst);
  source.is_complete = true;
  if (IsComplete()) FinishTransfer();
}

void StateTransfer::StartSurvey() {
  survey_.emplace(context_, group_, epoch_, members_, [this](const auto& confirmed_leases) {
    for (const WitnessGrant& lease : confirmed_leases) leases_.ConfirmLease(group_, lease);
    if (IsComplete()) FinishTransfer();
  });
}

Status StateTransfer::MergePage(const ReadStateReply& page) {
  for (const KeyedRecord& entry : page.records) {
    Status status = context_.store.MergeRecord(group_, entry.key, entry.record);
    if (!status.IsOk() && status.GetCode() != StatusCode::kFenced) return status;
  }
  MergeHistories(context_.store, group_, page);
  for (const PendingCommit& commit : page.pending_commits)
    leases_.MergePendingCommit(group_, commit);
  has_witnesses_ |= page.has_witnesses;
  versions_.clock = std::max(versions_.clock, page.clock);
  versions_.fence = std::max(versions_.fence, page.fence);
  versions_.floor = std::max(versions_.floor, page.floor);
  return {};
}

void StateTransfer::StartHedgeTimer(Duration delay) {
  hedge_timer_ = context_.environment.StartTimer(delay, [this, delay] {
    context_.environment.CountEvent("membership.transfer_hedged");
    StartSource([](const Source&) { return true; });
    StartHedgeTimer(std::min(
        2 * delay, kMaxHedgeDelayFactor * context_.options.membership.transfer_hedge_delay));
  });
}

void StateTransfer::CancelRequests() {
  hedge_timer_ = {};
  for (Source& source : sources_) source.call.reset();
}

void StateTransfer::FinishTransfer() {
  CancelRequests();
  const std::function<void()> on_done = on_done_;  // The call may destroy on_done_.
  on_done();
}

}  // namespace stripecache
