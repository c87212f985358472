// Checks for a reader whether the nodes that do not answer it are absent for this node too.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <vector>

#include "node/node_context.h"
#include "protocol/absence_messages.h"

namespace stripecache {

// A suspect is absent if a quorum answers this node's probes, while the suspect refuses the
// connection, has been replaced by another incarnation, or stays silent. The result changes no
// state: it only lets the reader report a miss instead of waiting for its timeout.
//
// Silence counts only from a moment, after the request, at which no TCP retransmission backoff was
// delaying the probe. A node that is still answering its backlog after an outage is not silent.
class AbsenceService {
 public:
  explicit AbsenceService(NodeContext& context);

 private:
  struct Probe {
    enum class State : uint8_t { kSilent, kAnswered, kGone };

    bool IsSilentSuspect() const { return is_suspect && state == State::kSilent; }

    Member member;
    bool is_suspect = false;
    State state = State::kSilent;
    Handle call;                                 // A suspect has a SuspectCall instead.
    std::optional<Duration> silence_start_time;  // In terms of Check::waited_time.
  };

  // The probe of one suspect, which all checks share. One for each check would accumulate during a
  // long pause, and delay the node's first answers after it by seconds.
  struct SuspectCall {
    std::optional<Handle> call;  // Present until it is answered or fails.
    TimePoint send_time;
    TimePoint connection_check_time;
    Handle expiry_timer;
  };

  struct Check {
    Responder<ConfirmAbsenceRequest> responder;
    size_t quorum_size = 0;
    std::vector<Probe> probes;
    ReadRequest read;
    TimePoint start_time;
    // The sum of the timer intervals, which excludes a pause of this process.
    Duration waited_time{0};
    std::optional<Duration> quorum_time;  // waited_time when a quorum had answered.
    Handle timer;
  };
  using CheckIterator = std::list<Check>::iterator;

  void HandleRequest(const ConfirmAbsenceRequest& request,
                     const Responder<ConfirmAbsenceRequest>& responder);
  Result<std::vector<Probe>> ListProbes(const ConfirmAbsenceRequest& request) const;
  static Probe::State ClassifyResponse(const ResponseBase& response);
  // Does nothing while the suspect has an earlier call to answer, and has sent nothing since.
  void CallSuspect(const Member& suspect, ReadRequest read);
  void HandleSuspectResponse(const Member& suspect, const ResponseBase& response);
  // Sets probe.silence_start_time, unless the connection for an earlier check needs more time.
  void StartSilence(const Check& check, Probe& probe);
  void ScheduleEvaluation(CheckIterator check);
  // Answers and erases `check` if its result is known.
  void EvaluateCheck(CheckIterator check);
  bool LacksHeartbeats(const Member& suspect) const;
  bool IsRefuted(const Check& check, const Probe& probe) const;

  NodeContext& context_;
  std::list<Check> checks_;
  std::map<IncarnationId, SuspectCall> suspect_calls_;
};

}  // namespace stripecache
