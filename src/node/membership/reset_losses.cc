#include "node/membership/reset_losses.h"

#include <algorithm>

#include "node/membership/group_table.h"
#include "node/node_options.h"
#include "placement/configuration.h"

namespace stripecache {

bool IsResetFounder(const GroupConfiguration& configuration, const Member& member) {
  const Slot* slot = FindSlot(configuration, member.incarnation);
  return configuration.generation > 0 && slot != nullptr && IsFoundingSlot(*slot);
}

ResetLosses::ResetLosses(NodeContext& context)
    : context_(context), start_time_(context.environment.GetWallTime().time_since_epoch()) {
  context.dispatcher.RegisterHandler<MergeLossesRequest>(
      [this](MergeLossesRequest request, const Responder<MergeLossesRequest>& responder) {
        if (!context_.groups.AdmitOrReject(request.header, responder)) return;
        context_.store.MergeLosses(request.header.group,
                                   {std::move(request.keys), std::move(request.markers)});
        responder.SendReply({});
      });
}

void ResetLosses::RecordReset(const GroupConfiguration& configuration) {
  const GroupIndex group = configuration.group;
  const MemberSet previous = context_.groups.CopyConfiguration(group).current;
  const auto is_predecessor = [this](const Slot& slot) {
    return slot.member.address == context_.self.address && slot.member != context_.self;
  };
  // Readers count the restarts against the S of the new generation.
  const bool is_restart_counted =
      std::ranges::any_of(previous.slots, is_predecessor) &&
      GetIntersectionSize(previous) <= GetIntersectionSize(configuration.current);
  const Duration now = context_.environment.GetWallTime().time_since_epoch();
  context_.store.RecordReset(group, {now, is_restart_counted ? start_time_ : now});

  if (context_.store.GetLosses().GetSizeBytes() == 0) return;
  for (const Slot& slot : configuration.current.slots) {
    if (slot.member != context_.self) SchedulePage({group, slot.member.incarnation}, 0s, {});
  }
}

void ResetLosses::SchedulePage(const Receiver& receiver, Duration delay, const LossCursor& cursor) {
  pending_pages_[receiver] = context_.environment.StartTimer(
      delay, [this, receiver, cursor] { SendPage(receiver, cursor); });
}

void ResetLosses::SendPage(const Receiver& receiver, const LossCursor& cursor) {
  const auto [group, incarnation] = receiver;
  const GroupTable& groups = context_.groups;
  const GroupConfiguration* configuration = groups.GetConfiguration(group);
  const Slot* slot = groups.IsVoter(group) ? FindSlot(*configuration, incarnation) : nullptr;
  LossPage page = context_.store.GetLosses().ReadPage(group, cursor);
  if (slot == nullptr || groups.GetFeatureLevel() < FeatureLevel::kLevel3 ||
      (page.keys.empty() && page.markers.empty() && !page.next_cursor)) {
    pending_pages_.erase(receiver);
    return;
  }
  const MergeLossesRequest request{
      {groups.GetParameters().cluster_id, incarnation, group, configuration->epoch},
      std::move(page.keys),
      std::move(page.markers)};
  const auto handle_response = [this, receiver, cursor, next_cursor = page.next_cursor](
                                   const Response<MergeLossesRequest>& response) {
    if (!response.status.IsOk()) {
      SchedulePage(receiver, context_.options.membership.retry_interval, cursor);
    } else if (next_cursor) {
      SchedulePage(receiver, 0s, *next_cursor);
    } else {
      pending_pages_.erase(receiver);
    }
  };
  pending_pages_[receiver] =
      StartCall(context_.environment, slot->member.address, request, handle_response);
}

}  // namespace stripecache
