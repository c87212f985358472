#include "controller/delta_tracker.h"

#include <utility>

namespace stripecache {

void DeltaTracker::AddConfiguration(const GroupConfiguration& configuration,
                                    ConfigureRequest& request) {
  Group& group = groups_[configuration.group];
  if (group.latest.epoch != configuration.epoch) {
    group.previous = std::exchange(group.latest, configuration);
    absl::erase_if(group.reported_epochs,
                   [&](const auto& entry) { return entry.second != group.previous.epoch; });
  }
  const auto entry = group.reported_epochs.extract(request.header.receiver);
  if (entry.empty()) return request.groups.configurations.push_back(configuration);
  request.deltas.push_back(BuildDelta(
      entry.mapped() == group.latest.epoch ? group.latest : group.previous, configuration));
}

void DeltaTracker::RecordReport(IncarnationId incarnation, const GroupReport& report) {
  Group& group = groups_[report.group];
  if (report.epoch == Epoch()) return;
  if (report.epoch == group.latest.epoch || report.epoch == group.previous.epoch)
    group.reported_epochs[incarnation] = report.epoch;
}

}  // namespace stripecache
