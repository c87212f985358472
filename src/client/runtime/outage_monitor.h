// Remembers since when a group has had no quorum, so that later calls need not wait as long again.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "common/time.h"
#include "placement/cluster_map.h"

namespace stripecache {

struct ClientContext;

// A probe reads one group until a quorum answers, also while the client is otherwise idle. If no
// probe succeeds, not even those of random other groups, the outage applies to every group.
class OutageMonitor {
 public:
  // Reports a call that has made no progress since `start_time`. Without a map, `group` is 0.
  void ReportStall(const ClientContext& context, GroupIndex group, TimePoint start_time);
  std::optional<TimePoint> GetOutageStart(GroupIndex group, TimePoint now) const;
  // Returns whether any group has had no quorum since `time`.
  bool HasOutageSince(TimePoint time) const;

 private:
  class Probe;

  void StartProbe(const ClientContext& context, GroupIndex group, TimePoint start_time);

  std::map<GroupIndex, std::shared_ptr<Probe>> probes_;
  std::optional<GroupIndex> first_group_;  // Of the first probe, until any probe ends.
};

}  // namespace stripecache
