// Asks every seed of an address list which cluster it serves.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "net/environment.h"
#include "net/name_resolver.h"
#include "protocol/data_messages.h"

namespace stripecache {

// How old the lookup of a seed's name may be when its addresses decide which cluster is used.
inline constexpr Duration kMaxSeedLookupAge = 1s;

std::string FormatClusterId(ClusterId cluster_id);

// A silent seed cannot be told from a slow one, so the survey settles after a short delay, and
// reports the replies that arrive later. See journal/cluster-identity.md.
class SeedSurvey {
 public:
  struct Options {
    Duration timeout{};  // Ends the survey, and bounds its delays.
    // The replies of seeds that have just been asked.
    std::map<Address, ClusterId> known_replies;
    // A result of ListPendingSeeds. The survey does not wait for these once it has a reply.
    std::set<std::string> silent_seeds;
  };

  // `on_update` runs as a callback after each event from IsSettled on. It may destroy the survey.
  SeedSurvey(Environment& environment, NameResolver seeds, Options options,
             std::function<void()> on_update);
  SeedSurvey(const SeedSurvey&) = delete;
  SeedSurvey& operator=(const SeedSurvey&) = delete;

  // Whether a caller should act on the replies so far, of which there may be none.
  bool IsSettled() const { return is_settled_; }
  // Whether no further update follows.
  bool IsComplete() const { return has_timed_out_ || ListPendingSeeds().empty(); }

  const std::map<Address, ClusterId>& GetReplies() const { return replies_; }
  // Returns kUnavailable, with both clusters and a seed of each, if two replies differ.
  Status GetConflict() const;
  // Says why there is no reply. Prefers a permanent error, and kNotReady to kUnavailable.
  Status GetFailure() const;
  // Returns true if `seed` was asked, and has neither replied nor refused the connection.
  bool IsSilent(const Address& seed) const;
  // Returns the names and addresses whose lookup or reply is pending.
  std::set<std::string> ListPendingSeeds() const;

 private:
  void PollLookups(Duration next_delay);
  void AskSeed(const Address& seed);
  void RecordFailure(Status status);
  void HandleEvent();
  // Does nothing if `settle_time_` is earlier.
  void SettleAfter(Duration delay);

  Environment& environment_;
  const NameResolver seeds_;
  const Options options_;
  const std::function<void()> on_update_;
  const TimePoint start_time_ = environment_.GetTime();
  const Duration max_delay_;

  std::set<std::string> pending_names_;
  std::set<Address> pending_addresses_;
  std::set<Address> unreachable_addresses_;
  std::map<Address, ClusterId> replies_;
  std::map<Address, Handle> calls_;
  Status failure_;
  bool has_first_reply_ = false;
  bool is_settled_ = false;
  bool has_timed_out_ = false;
  TimePoint settle_time_ = TimePoint::max();
  Handle lookup_timer_;
  Handle settle_timer_;
  Handle timeout_timer_;
};

}  // namespace stripecache
