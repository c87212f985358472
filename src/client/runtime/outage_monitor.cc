#include "client/runtime/outage_monitor.h"

#include "client/runtime/client_runtime.h"
#include "client/runtime/quorum_call.h"

namespace stripecache {
namespace {

constexpr size_t kMaxProbeCount = 8;
constexpr int kRandomGroupCount = 3;

}  // namespace

class OutageMonitor::Probe final : public Operation<Status> {
 public:
  Probe(const ClientContext& context, GroupIndex group, TimePoint stall_start_time)
      : Operation({context.environment, context.state, kNoTimeout}),
        group_(group),
        stall_start_time_(stall_start_time) {}

  // A call can stall for other reasons, so the probe itself must have waited just as long.
  std::optional<TimePoint> GetOutageStart(TimePoint now) const {
    if (now - start_time_ < start_time_ - stall_start_time_) return std::nullopt;
    return stall_start_time_;
  }

  Duration GetMaxRetryDelay() const override { return 1s; }

 private:
  void StartRequests() override {
    // Few keys, if any, have this prefix, so the replies are small.
    call_.emplace(*this, group_, ListRequest{{}, std::string(8, '\xff')},
                  [this](const auto& replies) { Finish(replies.GetStatus()); });
  }

  const GroupIndex group_;
  const TimePoint stall_start_time_;
  const TimePoint start_time_ = environment_.GetTime();
  const std::shared_ptr<void> loop_retention_ = RetainLoop(state_.runtime);
  std::optional<QuorumCall<ListRequest>> call_;
};

void OutageMonitor::ReportStall(const ClientContext& context, GroupIndex group,
                                TimePoint start_time) {
  if (probes_.empty()) {
    first_group_ = group;
    // Later calls then know which controllers are silent too.
    context.state.map_refresher.CheckForRecovery(context);
    const auto parameters = context.state.view.GetParameters();
    for (int count = 0; parameters && count < kRandomGroupCount; ++count) {
      StartProbe(context, context.environment.GetRandom() % parameters->group_count, start_time);
    }
  }
  StartProbe(context, group, start_time);
}

void OutageMonitor::StartProbe(const ClientContext& context, GroupIndex group,
                               TimePoint start_time) {
  if (probes_.size() == kMaxProbeCount || probes_.contains(group)) return;
  context.environment.CountEvent("client.outage_probe");
  probes_[group] = std::make_shared<Probe>(context, group, start_time);
  probes_[group]->Start([this, group](const Status&) {
    first_group_.reset();
    probes_.erase(group);
  });
}

bool OutageMonitor::HasOutageSince(TimePoint time) const {
  return std::ranges::any_of(probes_, [time](const auto& probe) {
    return probe.second->GetOutageStart(TimePoint::max()) <= time;
  });
}

std::optional<TimePoint> OutageMonitor::GetOutageStart(GroupIndex group, TimePoint now) const {
  const auto probe = probes_.find(first_group_.value_or(group));
  return probe == probes_.end() ? std::nullopt : probe->second->GetOutageStart(now);
}

}  // namespace stripecache
