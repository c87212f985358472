// Adapts a store with blocking I/O to the asynchronous StateStore interface.
#pragma once

#include <memory>
#include <string>

#include "controller/state_store.h"
#include "net/loop/event_loop.h"

namespace stripecache {

// The methods of StateStore in blocking form.
class BlockingStateStore {
 public:
  virtual ~BlockingStateStore() = default;

  virtual Result<bool> AcquireLeadership() = 0;
  virtual bool HasElection() const { return true; }
  virtual Result<std::string> LoadState() = 0;
  virtual Status SaveState(const std::string& state) = 0;
};

// Runs each call of `store` on another thread, and its callback on `loop`. Destruction of the
// result waits for the call in progress.
std::unique_ptr<StateStore> MakeAsynchronousStore(EventLoop& loop,
                                                  std::unique_ptr<BlockingStateStore> store);

}  // namespace stripecache
