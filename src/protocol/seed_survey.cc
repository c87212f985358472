#include "protocol/seed_survey.h"

#include <algorithm>

#include "common/units.h"
#include "protocol/rpc.h"

namespace stripecache {
namespace {

// How long the other seeds have after the first reply, and after the replies of a majority.
constexpr Duration kMinorityDelay = 500ms;
constexpr Duration kMinMajorityDelay = 50ms;
constexpr Duration kFirstLookupPollDelay = 250us;
constexpr Duration kMaxLookupPollDelay = 32ms;

}  // namespace

std::string FormatClusterId(ClusterId cluster_id) {
  return fmt::format("{:016x}", static_cast<uint64_t>(cluster_id));
}

SeedSurvey::SeedSurvey(Environment& environment, NameResolver seeds, Options options,
                       std::function<void()> on_update)
    : environment_(environment),
      seeds_(std::move(seeds)),
      options_(std::move(options)),
      on_update_(std::move(on_update)),
      max_delay_(std::min(kMinorityDelay, options_.timeout / 4)) {
  seeds_.StartLookups(kMaxSeedLookupAge);
  for (const NameLookup& lookup : seeds_.GetLookups()) pending_names_.insert(lookup.name.text);
  lookup_timer_ = environment_.StartTimer(0s, [this] { PollLookups(kFirstLookupPollDelay); });
  SettleAfter(max_delay_);
  timeout_timer_ = environment_.StartTimer(options_.timeout, [this] {
    has_timed_out_ = true;
    for (auto& [seed, call] : calls_) call = {};
    HandleEvent();
  });
}

// The addresses that a failed lookup has kept may belong to anybody, so they are not asked.
void SeedSurvey::PollLookups(Duration next_delay) {
  const size_t previous_count = pending_names_.size();
  for (const NameLookup& lookup : seeds_.GetLookups()) {
    if (lookup.is_pending || pending_names_.erase(lookup.name.text) == 0) continue;
    if (lookup.status.IsOk()) {
      for (const Address& seed : lookup.name.addresses) AskSeed(seed);
    } else {
      RecordFailure({StatusCode::kUnavailable, lookup.status.GetMessage()});
    }
  }
  if (!pending_names_.empty()) {
    lookup_timer_ = environment_.StartTimer(next_delay, [this, next_delay] {
      PollLookups(std::min(2 * next_delay, kMaxLookupPollDelay));
    });
  }
  if (pending_names_.size() < previous_count) HandleEvent();
}

void SeedSurvey::AskSeed(const Address& seed) {
  if (const auto known = options_.known_replies.find(seed); known != options_.known_replies.end()) {
    replies_.insert(*known);
    return;
  }
  if (calls_.contains(seed)) return;
  pending_addresses_.insert(seed);
  calls_[seed] = StartCall(
      environment_, seed, GetClusterIdRequest(),
      [this, seed](const Response<GetClusterIdRequest>& response) {
        pending_addresses_.erase(seed);
        if (response.status.IsOk()) {
          replies_[seed] = response.reply.cluster_id;
        } else {
          RecordFailure({response.status.GetCode(), DescribeFailure(seed, response.status)});
        }
        if (response.status.GetCode() == StatusCode::kUnavailable &&
            !response.is_connection_refused) {
          unreachable_addresses_.insert(seed);
        }
        HandleEvent();
      });
}

void SeedSurvey::RecordFailure(Status status) {
  if (failure_.IsOk() || failure_.GetCode() == StatusCode::kUnavailable ||
      (failure_.GetCode() == StatusCode::kNotReady &&
       status.GetCode() != StatusCode::kUnavailable)) {
    failure_ = std::move(status);
  }
}

void SeedSurvey::HandleEvent() {
  if (!replies_.empty() && !std::exchange(has_first_reply_, true)) {
    is_settled_ = false;
    settle_time_ = TimePoint::max();
    SettleAfter(max_delay_);
  }
  const std::set<std::string> pending_seeds = ListPendingSeeds();
  if (IsComplete()) {
    is_settled_ = true;
    lookup_timer_ = {};
    settle_timer_ = {};
    timeout_timer_ = {};
  } else if (!GetConflict().IsOk() ||
             (has_first_reply_ && std::ranges::includes(options_.silent_seeds, pending_seeds))) {
    is_settled_ = true;
  } else if (replies_.size() > pending_seeds.size()) {
    SettleAfter(std::max(kMinMajorityDelay, 2 * (environment_.GetTime() - start_time_)));
  }
  if (!is_settled_) return;
  const std::function<void()> on_update = on_update_;  // It may destroy the survey.
  on_update();
}

void SeedSurvey::SettleAfter(Duration delay) {
  const TimePoint time = environment_.GetTime() + delay;
  if (is_settled_ || time >= settle_time_) return;
  settle_time_ = time;
  settle_timer_ = environment_.StartTimer(delay, [this] {
    is_settled_ = true;
    HandleEvent();
  });
}

Status SeedSurvey::GetConflict() const {
  for (const auto& [seed, cluster_id] : replies_) {
    const auto& [first_seed, first_cluster_id] = *replies_.begin();
    if (cluster_id == first_cluster_id) continue;
    return MakeError(StatusCode::kUnavailable,
                     "the seed addresses belong to different clusters: {} serves cluster {}, and "
                     "{} serves cluster {}",
                     FormatAddress(first_seed), FormatClusterId(first_cluster_id),
                     FormatAddress(seed), FormatClusterId(cluster_id));
  }
  return {};
}

Status SeedSurvey::GetFailure() const {
  if (Status failure = seeds_.GetFailure(); !failure.IsOk()) return failure;
  if (!failure_.IsOk()) return failure_;
  return MakeError(
      StatusCode::kUnavailable, "{} did not reply within {}",
      pending_addresses_.empty() ? "the DNS server" : FormatAddress(*pending_addresses_.begin()),
      FormatDuration(options_.timeout));
}

bool SeedSurvey::IsSilent(const Address& seed) const {
  return pending_addresses_.contains(seed) || unreachable_addresses_.contains(seed);
}

std::set<std::string> SeedSurvey::ListPendingSeeds() const {
  std::set<std::string> seeds = pending_names_;
  for (const Address& address : pending_addresses_) seeds.insert(FormatAddress(address));
  return seeds;
}

}  // namespace stripecache
