// Where a node keeps the little state that must outlive its process.
#pragma once

#include <functional>
#include <string>

#include "common/status.h"

namespace stripecache {

class NodeStateStore {
 public:
  virtual ~NodeStateStore() = default;

  // Returns what an earlier process saved, or an empty string. Called once, before SaveState.
  virtual std::string LoadState() = 0;
  // One call runs at a time. `callback` runs on the node's thread, never inside the call. Success
  // means that no later process can load an earlier state: it loads `state`, or nothing.
  virtual void SaveState(std::string state, std::function<void(Status)> callback) = 0;
  // Returns why the store lacks the latest `state`. Call it only from the `callback` of SaveState.
  virtual Status GetWriteStatus() const { return {}; }
};

}  // namespace stripecache
