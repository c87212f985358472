#include "node/maintenance/chunk_loss_reporter.h"

#include "placement/key_placement.h"
#include "protocol/chunk_loss_messages.h"

namespace stripecache {

ChunkLossReporter::ChunkLossReporter(NodeContext& context) : context_(context) {
  context.chunks.SetChunkLossListener([this] { ScheduleReports(0s); });
}

void ChunkLossReporter::ScheduleReports(Duration delay) {
  timer_ = context_.environment.StartTimer(delay, [this] { SendReports(); });
}

void ChunkLossReporter::SendReports() {
  const MaintenanceOptions& options = context_.options.maintenance;
  const TimePoint now = context_.environment.GetTime();
  for (const GroupIndex group : context_.chunks.TakeGroupsWithChunkLoss()) {
    const GroupConfiguration* configuration = context_.groups.GetConfiguration(group);
    if (configuration == nullptr) continue;
    for (const Member& member : GetVoters(*configuration)) {
      Report& report = reports_[member.address];
      report.groups.insert(group);
      report.expiry = now + 2 * options.idle_round_interval;
    }
  }
  std::erase_if(reports_, [now](const auto& entry) { return entry.second.expiry <= now; });
  for (auto& [address, report] : reports_) {
    report.call = StartCall(context_.environment, address,
                            ReportChunkLossRequest{{report.groups.begin(), report.groups.end()}},
                            [this, receiver = address](const auto& response) {
                              if (response.status.GetCode() != StatusCode::kUnavailable)
                                reports_.erase(receiver);
                            });
  }
  if (!reports_.empty()) ScheduleReports(options.call_timeout);
}

}  // namespace stripecache
