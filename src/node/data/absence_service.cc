#include "node/data/absence_service.h"

#include <algorithm>

#include "node/membership/group_table.h"
#include "protocol/maintenance_messages.h"

namespace stripecache {
namespace {

constexpr size_t kMaxCheckCount = 256;
constexpr Duration kEvaluationInterval = 10ms;
// For a node whose heartbeats the controller misses too.
constexpr Duration kShortSilence = 30ms;
// For any other node. A miss costs a recompute, so a reader waits out a brief pause.
constexpr Duration kLongSilence = 2s;
// On a slow network, a suspect also gets this multiple of the time that a quorum needed.
constexpr int kQuorumTimeFactor = 8;

}  // namespace

AbsenceService::AbsenceService(NodeContext& context) : context_(context) {
  context_.dispatcher.RegisterHandler<ConfirmAbsenceRequest>(
      std::bind_front(&AbsenceService::HandleRequest, this));
}

void AbsenceService::HandleRequest(const ConfirmAbsenceRequest& request,
                                   const Responder<ConfirmAbsenceRequest>& responder) {
  if (!context_.groups.AdmitOrReject(request.header, responder)) return;
  Result<std::vector<Probe>> probes = ListProbes(request);
  if (!probes.IsOk()) return responder.SendError(probes.GetStatus());

  const MemberSet& members = context_.groups.GetConfiguration(request.header.group)->current;
  const auto check =
      checks_.insert(checks_.end(), {responder, members.quorum_size, *std::move(probes)});
  ReadRequest read{.header = request.header, .key = request.key};
  for (Probe& probe : check->probes) {
    if (probe.member == context_.self) {
      probe.state = Probe::State::kAnswered;
      continue;
    }
    read.header.receiver = probe.member.incarnation;
    probe.call = StartCall(context_.environment, probe.member.address, read,
                           [this, check, &probe](const Response<ReadRequest>& response) {
                             const StatusCode code = response.status.GetCode();
                             if (response.is_connection_refused || code == StatusCode::kNotMember) {
                               probe.state = Probe::State::kGone;
                             } else if (code != StatusCode::kUnavailable) {
                               probe.state = Probe::State::kAnswered;
                             }
                             EvaluateCheck(check);
                           });
  }
  ScheduleEvaluation(check);
}

Result<std::vector<AbsenceService::Probe>> AbsenceService::ListProbes(
    const ConfirmAbsenceRequest& request) const {
  RETURN_IF_ERROR(ValidateKey(request.key));
  if (checks_.size() == kMaxCheckCount) {
    return MakeError(StatusCode::kOverloaded, "the node is already running {} absence checks",
                     kMaxCheckCount);
  }
  // The addresses come from the configuration, so a reader cannot make the node connect elsewhere.
  std::vector<Probe> probes;
  for (const Member& member :
       GetChunkHolders(*context_.groups.GetConfiguration(request.header.group))) {
    probes.push_back({member, std::ranges::count(request.suspects, member.incarnation) > 0});
  }
  if (std::ranges::count_if(probes, &Probe::is_suspect) != std::ssize(request.suspects)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the {} suspects are not distinct members or chunk sources of group {}",
                     request.suspects.size(), request.header.group);
  }
  return probes;
}

void AbsenceService::ScheduleEvaluation(CheckIterator check) {
  check->timer = context_.environment.StartTimer(kEvaluationInterval, [this, check] {
    check->waited_time += kEvaluationInterval;
    ScheduleEvaluation(check);
    EvaluateCheck(check);
  });
}

void AbsenceService::EvaluateCheck(CheckIterator check) {
  const size_t answer_count =
      std::ranges::count(check->probes, Probe::State::kAnswered, &Probe::state);
  if (!check->quorum_time && answer_count >= check->quorum_size) {
    check->quorum_time = check->waited_time;
  }
  const bool is_refuted = std::ranges::any_of(check->probes, [](const Probe& probe) {
    return probe.is_suspect && probe.state == Probe::State::kAnswered;
  });
  const auto is_decided = [&](const Probe& probe) {
    return !probe.is_suspect || probe.state == Probe::State::kGone ||
           check->waited_time >=
               kQuorumTimeFactor * *check->quorum_time + GetRequiredSilence(probe.member);
  };
  if (is_refuted || (check->quorum_time && std::ranges::all_of(check->probes, is_decided))) {
    context_.environment.CountEvent(is_refuted ? "absence.refuted" : "absence.confirmed");
    check->responder.SendReply({.is_confirmed = !is_refuted});
  } else if (!check->quorum_time && check->waited_time >= kLongSilence) {
    check->responder.SendError(MakeError(StatusCode::kNotReady,
                                         "{} nodes of the group answer this member, which needs {}",
                                         answer_count, check->quorum_size));
  } else {
    return;
  }
  checks_.erase(check);
}

Duration AbsenceService::GetRequiredSilence(const Member& suspect) const {
  const std::vector<NodeInfo>& nodes = context_.groups.GetNodes();
  const auto node = std::ranges::find(nodes, suspect, &NodeInfo::member);
  const bool lacks_heartbeats = node == nodes.end() || node->state == NodeState::kUnreachable ||
                                node->state == NodeState::kDead;
  return lacks_heartbeats ? kShortSilence : kLongSilence;
}

}  // namespace stripecache
