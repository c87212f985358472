#include "node/membership/state_transfer.h"

#include "node/membership/group_table.h"
#include "node/node_options.h"
#include "placement/configuration.h"

namespace stripecache {
namespace {

constexpr int kMaxHedgeDelayFactor = 8;

}  // namespace

StateTransfer::StateTransfer(NodeContext& context, const GroupConfiguration& configuration,
                             std::function<void()> on_complete)
    : context_(context),
      group_(configuration.group),
      epoch_(configuration.epoch),
      on_complete_(std::move(on_complete)),
      remaining_count_(GetIntersectionSize(configuration.current)) {
  // A retained member is one of its own sources, since it may be one of only S survivors.
  const std::vector<Slot>& slots = configuration.current.slots;
  const size_t first = context.environment.GetRandom() % slots.size();
  for (size_t offset = 0; offset < slots.size(); ++offset) {
    sources_.push_back({slots[(first + offset) % slots.size()].member});
  }
  while (started_count_ < remaining_count_) StartNextSource();
  StartHedgeTimer(context.options.membership.transfer_hedge_delay);
}

void StateTransfer::StartNextSource() {
  while (sources_[started_count_ % sources_.size()].is_complete) ++started_count_;
  RequestPage(sources_[started_count_++ % sources_.size()]);
}

void StateTransfer::RequestPage(Source& source) {
  const GroupHeader header{context_.groups.GetParameters().cluster_id, source.member.incarnation,
                           group_, epoch_};
  if (source.loss_cursor) {
    source.call = StartCall(
        context_.environment, source.member.address, ReadLossesRequest{header, *source.loss_cursor},
        std::bind_front(&StateTransfer::HandleLossPage, this, std::ref(source)));
    return;
  }
  source.call = StartCall(context_.environment, source.member.address,
                          ReadStateRequest{header, source.start_after},
                          std::bind_front(&StateTransfer::HandlePage, this, std::ref(source)));
}

void StateTransfer::HandlePage(Source& source, const Response<ReadStateRequest>& response) {
  if (!response.status.IsOk() || !MergePage(response.reply).IsOk()) {
    if (started_count_ < sources_.size()) StartNextSource();
    return;
  }
  StartHedgeTimer(context_.options.membership.transfer_hedge_delay);
  if (!response.reply.last_key.empty()) {
    context_.environment.CountEvent("membership.transfer_continued");
    source.start_after = response.reply.last_key;
    RequestPage(source);
    return;
  }
  if (!response.reply.has_losses) return CompleteSource(source);
  // The losses follow the records, because a checkpoint can turn a record into a loss.
  source.loss_cursor.emplace();
  RequestPage(source);
}

void StateTransfer::HandleLossPage(Source& source, const Response<ReadLossesRequest>& response) {
  if (!response.status.IsOk()) {
    if (started_count_ < sources_.size()) StartNextSource();
    return;
  }
  StartHedgeTimer(context_.options.membership.transfer_hedge_delay);
  context_.store.MergeLosses(group_, response.reply);
  source.loss_cursor = response.reply.next_cursor;
  source.loss_cursor ? RequestPage(source) : CompleteSource(source);
}

void StateTransfer::CompleteSource(Source& source) {
  source.is_complete = true;
  if (--remaining_count_ > 0) return;
  // The floor rises last, because it makes the store reject the records at or below it.
  context_.store.RaiseVersions(group_, versions_);
  context_.environment.CountEvent("membership.transfer_completed");
  std::exchange(on_complete_, nullptr)();
}

Status StateTransfer::MergePage(const ReadStateReply& page) {
  for (const KeyedRecord& entry : page.records) {
    Status status = context_.store.MergeRecord(group_, entry.key, entry.record);
    if (!status.IsOk() && status.GetCode() != StatusCode::kFenced) return status;
  }
  versions_.clock = std::max(versions_.clock, page.clock);
  versions_.fence = std::max(versions_.fence, page.fence);
  versions_.floor = std::max(versions_.floor, page.floor);
  return {};
}

void StateTransfer::StartHedgeTimer(Duration delay) {
  hedge_timer_ = context_.environment.StartTimer(delay, [this, delay] {
    context_.environment.CountEvent("membership.transfer_hedged");
    StartNextSource();
    StartHedgeTimer(std::min(
        2 * delay, kMaxHedgeDelayFactor * context_.options.membership.transfer_hedge_delay));
  });
}

}  // namespace stripecache
