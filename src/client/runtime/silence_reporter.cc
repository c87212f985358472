#include "client/runtime/silence_reporter.h"

#include "placement/configuration.h"
#include "protocol/health_messages.h"

namespace stripecache {
namespace {

constexpr Duration kCheckInterval = 100ms;

}  // namespace

void SilenceReporter::CheckGroup(Environment& environment, const ClusterView& view,
                                 NodeHealth& health, GroupIndex group) {
  const TimePoint now = environment.GetTime();
  if (now < next_check_time_) return;
  next_check_time_ = now + kCheckInterval;
  const ConfigurationPointer configuration = view.GetConfiguration(group);
  std::vector<IncarnationId> silent_nodes;
  for (const Slot& slot : configuration->current.slots) {
    if (health.GetSuspicionAge(environment, slot.member.address) >=
        SilentNodesNotice::kMinSilence) {
      silent_nodes.push_back(slot.member.incarnation);
    }
  }
  // A client that reaches no quorum is probably the one that is cut off.
  if (silent_nodes.empty() || silent_nodes.size() >= GetIntersectionSize(configuration->current))
    return;
  next_check_time_ = now + SilentNodesNotice::kMinInterval;
  if (client_id_ == 0) client_id_ = environment.GetRandom();
  for (const Address& controller : view.GetControllers()) {
    SendNotice(environment, controller, SilentNodesNotice{client_id_, silent_nodes});
  }
}

}  // namespace stripecache
