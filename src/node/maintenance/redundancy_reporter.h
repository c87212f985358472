// Answers GetRedundancyRequest with surveys that start after the request arrives.
#pragma once

#include <list>
#include <map>
#include <optional>

#include "node/maintenance/group_survey.h"

namespace stripecache {

class RedundancyReporter {
 public:
  // Returns the group's last survey in its current epoch, if this node coordinates the group.
  using SummaryLookup = std::function<std::optional<RedundancySummary>(GroupIndex)>;
  using RelayLookup = std::function<RelayMap(GroupIndex)>;

  // Registers the handler.
  RedundancyReporter(NodeContext& context, SummaryLookup get_last_summary, RelayLookup get_relays);

 private:
  struct Query {
    Responder<GetRedundancyRequest> responder;
    std::vector<GroupReachability> remaining_groups;
    bool requires_same_epoch = false;
    std::vector<Member> successors;
    std::map<GroupIndex, GroupSurvey> surveys;
    std::map<GroupIndex, GroupReachability> surveyed_groups;  // Those of `surveys`.
    RedundancySummary total;
    Handle timer;
  };
  using QueryIterator = std::list<Query>::iterator;

  void AdvanceQuery(QueryIterator query);
  // Returns the group's summary if it needs no survey.
  std::optional<RedundancySummary> GetKnownSummary(const GroupReachability& reachability) const;
  void StartSurvey(QueryIterator query, const GroupReachability& reachability);
  // For a group whose survey has failed.
  RedundancySummary SummarizeUnknownGroup(const GroupReachability& reachability) const;
  void FinishQuery(QueryIterator query);

  NodeContext& context_;
  const SummaryLookup get_last_summary_;
  const RelayLookup get_relays_;
  std::list<Query> queries_;
};

}  // namespace stripecache
