#include "node/data/absence_service.h"

#include <algorithm>

#include "node/membership/group_table.h"
#include "node/node_options.h"
#include "protocol/maintenance_messages.h"

namespace stripecache {
namespace {

constexpr Duration kEvaluationInterval = 10ms;
// For a node whose heartbeats the controller misses too.
constexpr Duration kShortSilence = 30ms;
// For any other node. A miss costs a recompute, so a reader waits out a brief pause.
constexpr Duration kLongSilence = 2s;
// On a slow network, a suspect also gets this multiple of the time that a quorum needed.
constexpr int kQuorumTimeFactor = 8;
constexpr Duration kSuspectCallLifetime = 10s;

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
  ReadRequest read{.header = request.header, .key = request.key};
  const auto check = checks_.insert(
      checks_.end(),
      {responder, members.quorum_size, *std::move(probes), read, context_.environment.GetTime()});
  for (Probe& probe : check->probes) {
    if (probe.member == context_.self) {
      probe.state = Probe::State::kAnswered;
    } else if (probe.is_suspect) {
      CallSuspect(probe.member, read);
    } else {
      read.header.receiver = probe.member.incarnation;
      probe.call = StartCall(context_.environment, probe.member.address, read,
                             [this, check, &probe](const Response<ReadRequest>& response) {
                               probe.state = ClassifyResponse(response);
                               EvaluateCheck(check);
                             });
    }
  }
  ScheduleEvaluation(check);
}

Result<std::vector<AbsenceService::Probe>> AbsenceService::ListProbes(
    const ConfirmAbsenceRequest& request) const {
  RETURN_IF_ERROR(ValidateKey(request.key));
  // A node that returns from an outage receives a backlog of requests, and each check takes 5 kB.
  const size_t max_check_count =
      std::clamp<size_t>(context_.options.memory_bytes / (2 * kMiB), 64, 256);
  if (checks_.size() == max_check_count) {
    return MakeError(StatusCode::kOverloaded, "the node is already running {} absence checks",
                     max_check_count);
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

AbsenceService::Probe::State AbsenceService::ClassifyResponse(const ResponseBase& response) {
  const StatusCode code = response.status.GetCode();
  if (response.is_connection_refused || code == StatusCode::kNotMember) return Probe::State::kGone;
  return code == StatusCode::kUnavailable ? Probe::State::kSilent : Probe::State::kAnswered;
}

void AbsenceService::CallSuspect(const Member& suspect, ReadRequest read) {
  Environment& environment = context_.environment;
  SuspectCall& shared = suspect_calls_[suspect.incarnation];
  shared.expiry_timer = environment.StartTimer(
      kSuspectCallLifetime, [this, suspect] { suspect_calls_.erase(suspect.incarnation); });
  const TimePoint now = environment.GetTime();
  if (shared.call && now - shared.send_time < kSuspectCallLifetime &&
      environment.GetLastReceiveTime(suspect.address) < shared.send_time) {
    return;
  }
  shared.send_time = now;
  read.header.receiver = suspect.incarnation;
  shared.call = StartCall(environment, suspect.address, read,
                          std::bind_front(&AbsenceService::HandleSuspectResponse, this, suspect));
}

void AbsenceService::HandleSuspectResponse(const Member& suspect, const ResponseBase& response) {
  SuspectCall& shared = suspect_calls_.at(suspect.incarnation);
  const TimePoint send_time = shared.send_time;
  shared.call.reset();
  const Probe::State state = ClassifyResponse(response);
  for (auto next = checks_.begin(); next != checks_.end();) {
    const auto check = next++;
    const auto probe = std::ranges::find(check->probes, suspect, &Probe::member);
    if (probe == check->probes.end() || !probe->IsSilentSuspect()) continue;
    if (state == Probe::State::kAnswered || send_time >= check->start_time) {
      probe->state = state;
      EvaluateCheck(check);
    } else {
      CallSuspect(suspect, check->read);  // The fault may have healed before this check began.
    }
  }
}

void AbsenceService::StartSilence(const Check& check, Probe& probe) {
  Environment& environment = context_.environment;
  SuspectCall& shared = suspect_calls_[probe.member.incarnation];
  if (shared.connection_check_time < check.start_time) {
    const TimePoint now = environment.GetTime();
    if (now - shared.connection_check_time <
        kQuorumTimeFactor * *check.quorum_time + kShortSilence) {
      return;
    }
    shared.connection_check_time = now;
    if (environment.CloseUnacknowledgedConnection(probe.member.address)) shared.call.reset();
    CallSuspect(probe.member, check.read);
  }
  probe.silence_start_time = check.waited_time;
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
  const bool is_refuted = std::ranges::any_of(
      check->probes, [&](const Probe& probe) { return IsRefuted(*check, probe); });
  // After one interval, a reachable host has acknowledged the probe.
  if (!is_refuted && check->quorum_time && check->waited_time > 0s) {
    for (Probe& probe : check->probes) {
      if (probe.IsSilentSuspect() && !probe.silence_start_time) StartSilence(*check, probe);
    }
  }
  const auto is_decided = [&](const Probe& probe) {
    return !probe.IsSilentSuspect() ||
           (probe.silence_start_time &&
            check->waited_time - *probe.silence_start_time >=
                kQuorumTimeFactor * *check->quorum_time +
                    (LacksHeartbeats(probe.member) ? kShortSilence : kLongSilence));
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

bool AbsenceService::LacksHeartbeats(const Member& suspect) const {
  const std::vector<NodeInfo>& nodes = context_.groups.GetNodes();
  const auto node = std::ranges::find(nodes, suspect, &NodeInfo::member);
  return node == nodes.end() || node->state == NodeState::kUnreachable ||
         node->state == NodeState::kDead;
}

bool AbsenceService::IsRefuted(const Check& check, const Probe& probe) const {
  if (!probe.IsSilentSuspect()) return probe.is_suspect && probe.state == Probe::State::kAnswered;
  // A later incarnation at the address gets one interval to identify itself.
  if (!check.quorum_time || check.waited_time == *check.quorum_time) return false;
  // The map lists a node as unreachable for seconds after its return.
  const TimePoint receive_time = context_.environment.GetLastReceiveTime(probe.member.address);
  return receive_time >= check.start_time ||
         (check.start_time - receive_time < kLongSilence && LacksHeartbeats(probe.member));
}

}  // namespace stripecache
