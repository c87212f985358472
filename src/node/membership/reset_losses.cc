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

ResetLosses::ResetLosses(NodeContext& context) : context_(context) {
  context.dispatcher.RegisterHandler<MergeLossesRequest>(
      [this](MergeLossesRequest request, const Responder<MergeLossesRequest>& responder) {
        if (!context_.groups.AdmitOrReject(request.header, responder)) return;
        context_.losses.MergeLosses(request.header.group,
                                    {.keys = std::move(request.keys),
                                     .markers = std::move(request.markers),
                                     .prefix_deletes = std::move(request.prefix_deletes)});
        responder.SendReply({});
      });
}

void ResetLosses::RecordHeartbeatReply(const ClockReading& reading, MapRevision revision) {
  revision_ = revision;
  if (const Duration step = context_.losses.SynchronizeClock(reading); step > 0s) {
    for (auto& [address, process] : latest_processes_) process.join_time += step;
  }
}

void ResetLosses::RecordNode(const Member& member) {
  Process& process = latest_processes_[member.address];
  if (process.incarnation != member.incarnation) {
    process = {member.incarnation, context_.losses.GetLossTime(), revision_};
  } else if (process.revision.term_hash != revision_.term_hash) {
    process.revision = revision_;
  }
}

GroupFailure ResetLosses::FindFailure(const MemberSet& members) const {
  const Duration now = context_.losses.GetLossTime();
  std::vector<Duration> exit_times;
  std::vector<MapRevision> exit_revisions;
  for (const Slot& slot : members.slots) {
    const auto found = latest_processes_.find(slot.member.address);
    const bool is_restarted =
        found != latest_processes_.end() && found->second.incarnation != slot.member.incarnation;
    exit_times.push_back(is_restarted ? found->second.join_time : now);
    if (is_restarted && found->second.revision.term_hash == revision_.term_hash)
      exit_revisions.push_back(found->second.revision);
  }
  if (exit_times.empty()) return {now};
  std::ranges::sort(exit_times);
  std::ranges::sort(exit_revisions);
  const size_t index = GetIntersectionSize(members) - 1;
  return {exit_times[index], index < exit_revisions.size() ? exit_revisions[index] : MapRevision()};
}

void ResetLosses::RecordReset(const GroupConfiguration& configuration) {
  const GroupIndex group = configuration.group;
  context_.losses.RecordReset(group, FindFailure(context_.groups.CopyConfiguration(group).current));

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
  if (slot == nullptr || (page.keys.empty() && page.markers.empty() && !page.next_cursor)) {
    pending_pages_.erase(receiver);
    return;
  }
  const MergeLossesRequest request{
      {groups.GetParameters().cluster_id, incarnation, group, configuration->epoch},
      std::move(page.keys),
      std::move(page.markers),
      context_.store.GetLosses().GetMarkers().ListPrefixDeletes()};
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
