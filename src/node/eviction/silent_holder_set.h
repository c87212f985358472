// The chunk holders that the map calls reachable, but that do not answer.
#pragma once

#include <map>

#include "node/node_context.h"

namespace stripecache {

// The map does not show a failure in its first seconds, or while the controller is down.
class SilentHolderSet {
 public:
  explicit SilentHolderSet(NodeContext& context) : context_(context) {}

  // Adds `holder` until it answers this node, the map shows its absence, or no held group names it.
  void AddHolder(const Member& holder);
  bool Contains(IncarnationId holder) const { return probes_.contains(holder); }

 private:
  struct Probe {
    Handle call;
    Handle timer;
  };

  void SendProbe(Member holder);

  NodeContext& context_;
  std::map<IncarnationId, Probe> probes_;
};

}  // namespace stripecache
