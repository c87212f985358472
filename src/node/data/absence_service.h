// Checks for a reader whether the nodes that do not answer it are absent for this node too.
#pragma once

#include <list>
#include <optional>
#include <vector>

#include "node/node_context.h"
#include "protocol/absence_messages.h"

namespace stripecache {

// A suspect is absent if a quorum answers this node's probes, while the suspect refuses the
// connection, has been replaced by another incarnation, or stays silent. The result changes no
// state: it only lets the reader report a miss instead of waiting for its timeout.
class AbsenceService {
 public:
  explicit AbsenceService(NodeContext& context);

 private:
  struct Probe {
    enum class State : uint8_t { kSilent, kAnswered, kGone };

    Member member;
    bool is_suspect = false;
    State state = State::kSilent;
    Handle call;
  };

  struct Check {
    Responder<ConfirmAbsenceRequest> responder;
    size_t quorum_size = 0;
    std::vector<Probe> probes;
    // The sum of the timer intervals, which excludes a pause of this process.
    Duration waited_time{0};
    std::optional<Duration> quorum_time;  // waited_time when a quorum had answered.
    Handle timer;
  };
  using CheckIterator = std::list<Check>::iterator;

  void HandleRequest(const ConfirmAbsenceRequest& request,
                     const Responder<ConfirmAbsenceRequest>& responder);
  Result<std::vector<Probe>> ListProbes(const ConfirmAbsenceRequest& request) const;
  void ScheduleEvaluation(CheckIterator check);
  // Answers and erases `check` if its result is known.
  void EvaluateCheck(CheckIterator check);
  Duration GetRequiredSilence(const Member& suspect) const;

  NodeContext& context_;
  std::list<Check> checks_;
};

}  // namespace stripecache
