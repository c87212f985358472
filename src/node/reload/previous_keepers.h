// A starting node's connections to the memory keepers of its previous processes.
#pragma once

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "common/status.h"
#include "node/reload/predecessor.h"

namespace stripecache {

// A keeper exits once neither this object nor a RegionSource refers to it. If the process ends
// before that, the keeper waits for the next one.
class PreviousKeepers {
 public:
  // Connects to this user's keepers for `base_name`, which is from GetKeeperBaseName. The
  // process must be listening on that address, or have locked that directory.
  // Call it once, before the process starts a keeper of its own. Fails, and leaves the memory
  // with the keepers, if their release is below kMinRelease.
  Result<Predecessor> FetchPredecessor(const std::string& base_name);
  // Returns the crash state that belongs to the inventory of that predecessor, or an empty string.
  std::string TakeCrashState() { return std::exchange(crash_state_, {}); }
  // Makes the keepers discard their inventories and snapshots, and drops the references to them.
  // The node must not serve unless this has succeeded.
  Status DiscardStates();

 private:
  class KeeperConnection;

  std::vector<std::shared_ptr<KeeperConnection>> connections_;
  std::string crash_state_;
};

}  // namespace stripecache
