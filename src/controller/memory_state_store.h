// A StateStore in memory, for simulations and tests.
#pragma once

#include <string>
#include <utility>

#include "controller/state_store.h"
#include "net/environment.h"

namespace stripecache {

class MemoryStateStore final : public StateStore {
 public:
  // The caller owns `contents`, so it can keep, share, clear or roll back the saved state.
  MemoryStateStore(Environment& environment, std::string& contents)
      : environment_(environment), contents_(contents) {}

  // Sets the result of later AcquireLeadership calls, which is initially true.
  void SetLeadership(Result<bool> leadership) { leadership_ = std::move(leadership); }
  void SetLeadershipDelay(Duration delay) { leadership_delay_ = delay; }
  // Makes the store behave like a file.
  void DisableElection() { has_election_ = false; }
  // Sets the result of later SaveState calls, which save the state in any case.
  void SetSaveStatus(Status status) { save_status_ = std::move(status); }

  void AcquireLeadership(std::function<void(Result<bool>)> callback) override {
    timer_ =
        environment_.StartTimer(leadership_delay_, [this, callback] { callback(leadership_); });
  }
  bool HasElection() const override { return has_election_; }
  void LoadState(std::function<void(Result<std::string>)> callback) override {
    timer_ = environment_.StartTimer(0s, [this, callback] { callback(contents_); });
  }
  void SaveState(std::string state, std::function<void(Status)> callback) override {
    contents_ = std::move(state);
    timer_ = environment_.StartTimer(0s, [this, callback] { callback(save_status_); });
  }

 private:
  Environment& environment_;
  std::string& contents_;
  Result<bool> leadership_ = true;
  Duration leadership_delay_{0};
  bool has_election_ = true;
  Status save_status_;
  Handle timer_;
};

}  // namespace stripecache
