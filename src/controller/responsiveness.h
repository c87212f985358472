// Judges, from what its peers and clients observe, whether a node is slow or must lose its slots.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "controller/controller_options.h"
#include "protocol/health_messages.h"

namespace stripecache {

// Returns the highest value that more than half of `delays`, and at least two, reach, or else zero.
Duration ComputeMajorityDelay(std::vector<Duration> delays);

// Each judgment has a balance of time, which rises while the node's delay is high and falls while
// it is not. The judgment starts when the balance reaches its timeout, and ends when it reaches
// zero.
class Responsiveness {
 public:
  // Adds `elapsed` time in which the node's delay was `delay`, and most nodes' `typical_delay`.
  // Only `quarantine_delay`, which is at most `delay`, counts toward a quarantine.
  void RecordDelay(Duration delay, Duration quarantine_delay, Duration typical_delay,
                   Duration elapsed, const FailureDetectionOptions& options);

  bool IsSlow() const { return slow_.is_active || NeedsQuarantine(); }
  bool NeedsQuarantine() const { return quarantine_.is_active; }
  Duration GetDelay() const { return delay_; }

 private:
  struct Judgment {
    Duration balance{0};
    bool is_active = false;

    void AdvanceTime(bool is_delay_high, Duration elapsed, Duration timeout);
  };

  Duration delay_{0};
  Judgment slow_;
  Judgment quarantine_;
  int quarantine_count_ = 0;
};

// The recent reports of one problem of a node. One client alone may itself be at fault.
class ClientReports {
 public:
  void RecordReport(uint64_t client_id);
  void AdvanceTime(Duration elapsed);
  bool HasTwoClients() const { return lifetimes_.back() > 0s; }

 private:
  // The times until the reports of the last two clients expire.
  std::array<Duration, 2> lifetimes_{};
  uint64_t last_client_id_ = 0;
};

}  // namespace stripecache
