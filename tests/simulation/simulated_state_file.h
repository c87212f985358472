// A node's state file on a simulated disk.
#pragma once

#include <string>
#include <utility>

#include "net/environment.h"
#include "node/membership/node_state_store.h"

namespace stripecache {

// A write takes a random time, and is lost if the process crashes first.
struct SimulatedStateFile final : NodeStateStore {
  std::string contents;            // Tests may clear it or roll it back before a restart.
  Environment* process = nullptr;  // The latest incarnation.
  Duration max_write_time = 20ms;
  Handle write_timer;

  std::string LoadState() override { return contents; }
  void SaveState(std::string state, std::function<void(Status)> callback) override {
    write_timer =
        process->StartTimer(Duration(process->GetRandom() % max_write_time.count()),
                            [this, state = std::move(state), callback = std::move(callback)] {
                              contents = state;
                              callback({});
                            });
  }
};

}  // namespace stripecache
