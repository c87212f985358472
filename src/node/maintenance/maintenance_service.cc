#include "node/maintenance/maintenance_service.h"

#include "protocol/chunk_loss_messages.h"

namespace stripecache {

MaintenanceService::MaintenanceService(NodeContext& context, const UploadTracker& uploads,
                                       SubstituteTable& substitutes, RepairAllowance& allowance,
                                       const AccessTracker& accesses,
                                       SourceReleaseCallback release_sources)
    : context_(context),
      release_sources_(std::move(release_sources)),
      allocator_(context, substitutes, allowance),
      repair_queue_(context, allocator_, substitutes, accesses),
      scrubber_(context),
      reporter_(
          context,
          [this](GroupIndex group) {
            const auto coordinator = coordinators_.find(group);
            return coordinator == coordinators_.end() ? std::nullopt
                                                      : coordinator->second.GetReusableRedundancy();
          },
          [this](GroupIndex group) {
            const auto coordinator = coordinators_.find(group);
            return coordinator == coordinators_.end() ? RelayMap()
                                                      : coordinator->second.GetRelays();
          }) {
  RegisterCheckpointHandlers(context);
  context.dispatcher.RegisterHandler<ProbeRequest>(
      [this, &uploads, &substitutes](const ProbeRequest& request,
                                     const Responder<ProbeRequest>& responder) {
        const Status status = CheckReceiver(request.header);
        if (!status.IsOk()) return responder.SendError(status);
        ProbeReply reply = DescribeGroup(context_, uploads, request.header);
        reply.free_bytes = allocator_.OfferFreeBytes(request.header.group);
        reply.evictable_bytes = allocator_.OfferEvictableBytes(request.header.group);
        // The coordinator then assigns this node's chunks to spares, whose links may work.
        if (repair_queue_.LacksHolders()) reply.free_bytes = reply.evictable_bytes = 0;
        reply.retained_sources = substitutes.ListRetainedSources(request.header.group);
        reply.has_failed_reads = repair_queue_.HasFailedReads();
        const auto coordinator = coordinators_.find(request.header.group);
        if (reply.is_voter && coordinator != coordinators_.end()) {
          coordinator->second.HandleProbe(request);
        }
        responder.SendReply(reply);
      });
  context.dispatcher.RegisterHandler<InventoryRequest>(
      [this, &substitutes](const InventoryRequest& request,
                           const Responder<InventoryRequest>& responder) {
        const Status status = CheckReceiver(request.header);
        if (!status.IsOk()) return responder.SendError(status);
        InventoryReply reply = ListInventory(context_, request);
        reply.selected_substitutes = substitutes.ListSelectedChunks(request.header.group);
        responder.SendReply(reply);
      });
  context.dispatcher.RegisterHandler<FreeSourceChunksNotice>(
      [this](const FreeSourceChunksNotice& notice, const auto& responder) {
        const Status status = context_.groups.AdmitRequest(notice.header, GroupRole::kChunkSource);
        if (!status.IsOk()) return responder.SendError(status);
        if (context_.groups.GetRole(notice.header.group) == GroupRole::kChunkSource) {
          FreeSourceChunks(context_, notice);
        }
        responder.SendReply({});
      });
  context.dispatcher.RegisterHandler<ReportChunkLossRequest>(
      [this](const ReportChunkLossRequest& request, const auto& responder) {
        for (const GroupIndex group : request.groups) {
          const auto coordinator = coordinators_.find(group);
          if (coordinator != coordinators_.end()) coordinator->second.HandleChunkLoss();
        }
        responder.SendReply({});
      });
  context.groups.AddListener([this](GroupIndex group) { RestartCoordinator(group); });
}

RedundancySummary MaintenanceService::GetRedundancy() const {
  RedundancySummary total;
  for (const auto& [group, coordinator] : coordinators_) {
    total.Add(coordinator.GetRedundancy().value_or(RedundancySummary()));
  }
  return total;
}

void MaintenanceService::RestartCoordinator(GroupIndex group) {
  coordinators_.erase(group);
  if (context_.groups.IsVoter(group) && !context_.groups.GetConfiguration(group)->next) {
    coordinators_.try_emplace(group, context_, group, release_sources_);
  }
}

Status MaintenanceService::CheckReceiver(const GroupHeader& header) const {
  Status status = context_.groups.AdmitRequest(header);
  const StatusCode code = status.GetCode();
  return code == StatusCode::kStaleEpoch || code == StatusCode::kNotReady ? Status() : status;
}

}  // namespace stripecache
