// Where controllers elect a leader and keep the cluster's state.
#pragma once

#include <functional>
#include <string>

#include "common/status.h"

namespace stripecache {

// What the store shows about other controllers that may have reset a group during a leader's term.
enum class ElectionState : uint8_t {
  kSoleLeader,
  kReelected,  // A rival may have led, but the store has no state of one.
  kPossibleRival,
};

// Safety does not depend on the store: it may be old or empty, and may elect two leaders.
//
// The controller makes one call at a time. Each callback runs exactly once, on the controller's
// thread and never inside the call, unless that thread's Environment has stopped.
class StateStore {
 public:
  virtual ~StateStore() = default;

  // Acquires or renews the leadership if possible, and reports whether this controller has it.
  virtual void AcquireLeadership(std::function<void(Result<bool>)> callback) = 0;
  // Whether a grant of the leadership shows that no other controller leads.
  virtual bool HasElection() const { return true; }
  // Reports the last saved state, or an empty string if there is none.
  virtual void LoadState(std::function<void(Result<std::string>)> callback) = 0;
  virtual void SaveState(std::string state, std::function<void(Status)> callback) = 0;
};

}  // namespace stripecache
