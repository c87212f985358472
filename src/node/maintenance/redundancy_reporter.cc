#include "node/maintenance/redundancy_reporter.h"

#include <algorithm>

#include "node/node_options.h"

namespace stripecache {
namespace {

constexpr size_t kMaxQueryCount = 16;
constexpr size_t kMaxSurveyCountPerQuery = 8;

int CountReachableNodes(const std::vector<SurveyedNode>& nodes) {
  return static_cast<int>(std::ranges::count(nodes, true, &SurveyedNode::is_reachable));
}

// A holder that answers the caller but not this node may have a chunk that an object seems to lack.
RedundancySummary SummarizeSurvey(const SurveyResult& result, int expected_reply_count) {
  RedundancySummary summary = result.summary;
  const int silent_count = expected_reply_count - CountReachableNodes(result.nodes);
  const int min_redundancy = summary.min_redundancy.value_or(0);
  if (min_redundancy < 0 && min_redundancy + silent_count >= 0) {
    summary.min_redundancy.reset();
    summary.unsurveyed_group_count = 1;
  }
  return summary;
}

// Sets during a short outage of a zone leave their chunks on the spares of the other zones.
bool MayExceedZoneLimit(NodeContext& context, GroupIndex group) {
  const std::optional<SlotNumber> slot =
      FindSlotNumber(context.groups.GetConfiguration(group)->current, context.self);
  if (!slot || !slot->zones.IsEnabled()) return false;
  const auto keys = context.store.ListMisplacedKeys(group, *slot);
  return !keys || !keys->empty();
}

}  // namespace

RedundancyReporter::RedundancyReporter(NodeContext& context, SummaryLookup get_last_summary,
                                       RelayLookup get_relays)
    : context_(context),
      get_last_summary_(std::move(get_last_summary)),
      get_relays_(std::move(get_relays)) {
  context.dispatcher.RegisterHandler<GetRedundancyRequest>(
      [this](GetRedundancyRequest request, const Responder<GetRedundancyRequest>& responder) {
        if (queries_.size() == kMaxQueryCount) {
          return responder.SendError(MakeError(
              StatusCode::kOverloaded, "{} redundancy queries are running", kMaxQueryCount));
        }
        const auto query = queries_.insert(
            queries_.end(), {responder, std::move(request.groups), request.requires_same_epoch,
                             std::move(request.successors)});
        query->timer = context_.environment.StartTimer(context_.options.maintenance.status_timeout,
                                                       [this, query] { FinishQuery(query); });
        AdvanceQuery(query);
      });
}

void RedundancyReporter::AdvanceQuery(QueryIterator query) {
  while (!query->remaining_groups.empty() && query->surveys.size() < kMaxSurveyCountPerQuery) {
    const GroupReachability& reachability = query->remaining_groups.back();
    if (query->requires_same_epoch &&
        (!get_last_summary_(reachability.group) ||
         reachability.epoch != context_.groups.GetEpoch(reachability.group))) {
      ++query->total.unsurveyed_group_count;
    } else if (const std::optional<RedundancySummary> summary = GetKnownSummary(reachability)) {
      query->total.Add(*summary);
    } else {
      StartSurvey(query, reachability);
    }
    query->remaining_groups.pop_back();
  }
  if (query->surveys.empty()) FinishQuery(query);
}

std::optional<RedundancySummary> RedundancyReporter::GetKnownSummary(
    const GroupReachability& reachability) const {
  const GroupIndex group = reachability.group;
  if (!context_.groups.IsVoter(group)) return RedundancySummary{.unsurveyed_group_count = 1};
  if (context_.store.GetSummary(group).objects.object_count == 0) return RedundancySummary();
  // Sets since a healthy survey stored all their chunks on nodes that are still reachable.
  const std::optional<RedundancySummary> last = get_last_summary_(group);
  const bool is_healthy = last && last->min_redundancy && last->degraded_object_count == 0 &&
                          reachability.unreachable.empty() &&
                          reachability.epoch == context_.groups.GetEpoch(group);
  return is_healthy && !MayExceedZoneLimit(context_, group) ? last : std::nullopt;
}

void RedundancyReporter::StartSurvey(QueryIterator query, const GroupReachability& reachability) {
  const GroupIndex group = reachability.group;
  const GroupConfiguration& configuration = *context_.groups.GetConfiguration(group);
  const std::vector<IncarnationId>& unreachable = reachability.unreachable;
  std::vector<SurveyedNode> nodes;
  for (const Member& member : GetChunkHolders(configuration)) {
    const bool is_reachable =
        member == context_.self ||
        std::find(unreachable.begin(), unreachable.end(), member.incarnation) == unreachable.end();
    const bool is_member = nodes.size() < configuration.current.slots.size();
    const auto successor = std::ranges::find(query->successors, member.address, &Member::address);
    if (!is_reachable && successor != query->successors.end()) {
      nodes.push_back({*successor, /*is_reachable=*/true, HolderState::kGone});
      continue;
    }
    nodes.push_back({member, is_reachable, is_member ? HolderState::kVoter : HolderState::kGone});
  }
  const int expected_reply_count = CountReachableNodes(nodes);
  query->surveyed_groups[group] = reachability;
  query->surveys.try_emplace(
      group, context_, group, std::move(nodes),
      GroupSurvey::Options{.call_timeout = context_.options.maintenance.status_timeout * 3 / 4,
                           .relays = get_relays_(group),
                           .may_lack_records = true},
      [this, query, group, expected_reply_count,
       epoch = configuration.epoch](const SurveyResult& result) {
        // A node that has left the group has discarded the records that it was surveying.
        const bool is_outdated =
            !context_.groups.IsVoter(group) ||
            (query->requires_same_epoch && epoch != context_.groups.GetEpoch(group));
        RedundancySummary summary = is_outdated ? RedundancySummary{.unsurveyed_group_count = 1}
                                                : SummarizeSurvey(result, expected_reply_count);
        const GroupReachability queried = query->surveyed_groups.extract(group).mapped();
        // Every holder has answered the caller, so a silent one is busy, and has lost nothing.
        if (!query->requires_same_epoch && queried.unreachable.empty() &&
            summary.degraded_object_count > 0 &&
            CountReachableNodes(result.nodes) < expected_reply_count) {
          summary = SummarizeUnknownGroup(queried);
        }
        query->total.Add(summary);
        query->surveys.erase(group);
        AdvanceQuery(query);
      });
}

RedundancySummary RedundancyReporter::SummarizeUnknownGroup(
    const GroupReachability& reachability) const {
  // Most objects of a group have a chunk on any one of its members.
  const uint64_t degraded_count =
      reachability.unreachable.empty()
          ? get_last_summary_(reachability.group)
                .value_or(RedundancySummary())
                .degraded_object_count
          : context_.store.GetSummary(reachability.group).objects.object_count;
  return {.degraded_object_count = degraded_count, .unsurveyed_group_count = 1};
}

void RedundancyReporter::FinishQuery(QueryIterator query) {
  for (const GroupReachability& reachability : query->remaining_groups)
    query->total.Add(SummarizeUnknownGroup(reachability));
  for (const auto& [group, reachability] : query->surveyed_groups)
    query->total.Add(SummarizeUnknownGroup(reachability));
  query->responder.SendReply(query->total);
  queries_.erase(query);
}

}  // namespace stripecache
