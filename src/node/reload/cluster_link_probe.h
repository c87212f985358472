// Checks that other nodes and the leading controller accept this process's node secret.
#pragma once

#include <map>
#include <string>

#include "node/node_context.h"

namespace stripecache {

// A link that has worked once is not checked again.
class ClusterLinkProbe {
 public:
  explicit ClusterLinkProbe(NodeContext& context) : context_(context) {}

  // Each starts the calls that are needed, and returns the result of earlier ones: an empty string
  // if the link works, and otherwise the cause.
  std::string PollPeers();
  std::string PollControllers();

 private:
  struct Target {
    Status status{StatusCode::kUnavailable, "no reply yet"};
    bool is_pending = false;
    Handle call;
  };
  using Targets = std::map<Address, Target>;

  // `evaluate` returns the Status for a Response<Request>.
  template <typename Request, typename Evaluate>
  void ProbeTarget(const Address& address, Target& target, Evaluate evaluate);
  static std::string DescribeFailure(const Targets& targets);

  NodeContext& context_;
  Targets peers_;
  Targets controllers_;
};

}  // namespace stripecache
