#include "protocol/health_messages.h"

#include <algorithm>
#include <array>

namespace stripecache {
namespace {

struct ProblemText {
  std::string_view name;
  std::string_view description;
};

const ProblemText& GetProblemText(NodeProblem problem) {
  static constexpr auto kTexts = std::to_array<ProblemText>({
      {"unreachable_by_peers", "answers the controller, but not the other nodes"},
      {"slow", "answers much more slowly than the other nodes"},
      {"unstable", "keeps failing, so it gets no slots until it has stayed up for longer"},
      {"no_heartbeats", "runs, but its heartbeats do not arrive; check its --controllers"},
      {"unreachable_by_clients", "answers the other nodes, but not some clients"},
      {"unreachable_by_controller", "answers the controller only through other nodes"},
      {"slow_for_clients",
       "transfers chunks much more slowly than the other nodes; check its link"},
      {"unknown", "has a problem that only a later release can describe"},
  });
  return kTexts[std::min(static_cast<size_t>(problem), kTexts.size() - 1)];
}

}  // namespace

std::string_view GetNodeProblemName(NodeProblem problem) { return GetProblemText(problem).name; }

std::string_view DescribeNodeProblem(NodeProblem problem) {
  return GetProblemText(problem).description;
}

}  // namespace stripecache
