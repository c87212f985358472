#include "client/runtime/seed_verifier.h"

#include <algorithm>

#include "client/runtime/client_context.h"
#include "client/runtime/client_runtime.h"

namespace stripecache {
namespace {

constexpr Duration kNameCheckInterval = 100ms;
// After this long without a call, the next one waits for new lookups, but at most kMaxLookupDelay.
constexpr Duration kMaxIdleTime = 3s;
constexpr Duration kMaxLookupDelay = 250ms;
constexpr Duration kLookupPollDelay = 500us;
// Between surveys while the names have moved to addresses that do not serve a cluster.
constexpr Duration kSurveyInterval = 1s;
// How long the present cluster has to answer after the seeds have served another one.
constexpr Duration kReplacementDelay = 1s;
// The same, unless more seeds serve the other cluster than are silent.
constexpr Duration kMinorityReplacementDelay = 30s;

ClusterId GetPresentClusterId(const ClientContext& context) {
  return context.state.view.GetParameters()->cluster_id;
}

// An operation that only sequences others has no timeout.
Duration GetTimeout(const ClientContext& context) {
  return context.timeout == Duration::max() ? context.state.timeout : context.timeout;
}

Status MakeNoSeedError(const ClientContext& context, const SeedSurvey& survey) {
  Status failure = survey.GetFailure();
  if (failure.GetCode() == StatusCode::kUnauthenticated || !context.state.seeds.GetFailure().IsOk())
    return failure;
  return MakeError(StatusCode::kUnavailable, "no seed address is reachable: {}",
                   failure.GetMessage());
}

Status MakeOtherClusterError(const ClientContext& context, const Address& seed,
                             ClusterId cluster_id, std::string_view detail) {
  return MakeError(StatusCode::kUnavailable,
                   "seed {} serves cluster {}, but this process has used the address for cluster "
                   "{}, {}",
                   FormatAddress(seed), FormatClusterId(cluster_id),
                   FormatClusterId(GetPresentClusterId(context)), detail);
}

}  // namespace

bool SeedVerifier::AdmitCall(const ClientContext& context) {
  if (context.client_number == 0) return true;
  if (context.client_number > verified_client_count_) return false;
  const TimePoint now = context.environment.GetTime();
  if (now - name_check_time_ < kNameCheckInterval) return true;
  const bool has_host_names = context.state.seeds.HasHostNames();
  if (has_host_names && now - name_check_time_ > kMaxIdleTime) return false;
  name_check_time_ = now;
  if (has_host_names && !HasConfirmedSeed(context) && now - survey_time_ >= kSurveyInterval) {
    StartSurvey(context);
  }
  return true;
}

void SeedVerifier::AwaitVerdict(const ClientContext& context,
                                const std::shared_ptr<Waiter>& waiter) {
  waiting_calls_.push_back({context.client_number, waiter});
  if (context.client_number > verified_client_count_) return StartSurvey(context);
  if (lookup_timer_) return;
  // A DNS server that is known to be silent must not delay every call of a client that is mostly
  // idle.
  const bool is_dns_failing =
      std::ranges::any_of(context.state.seeds.GetLookups(), [](const NameLookup& lookup) {
        return lookup.is_pending || lookup.status.GetCode() == StatusCode::kUnavailable;
      });
  if (!is_dns_failing) context.state.seeds.StartLookups(kMaxSeedLookupAge);
  const Duration max_delay = is_dns_failing ? 0s : std::min(kMaxLookupDelay, context.timeout / 4);
  AwaitLookups(context, context.environment.GetTime() + max_delay);
}

void SeedVerifier::RecordMap(const ClientContext& context, const Address& source,
                             ClusterId cluster_id) {
  if (cluster_id == GetPresentClusterId(context)) {
    minority_cluster_.reset();
    if (!survey_) first_map_source_ = {source, context.environment.GetTime()};
  } else if (std::ranges::count(context.state.seeds.GetAddresses(), source) > 0) {
    // The seeds define the user's cluster. Any other address may have been reused by a foreign one.
    StartSurvey(context);
  }
}

bool SeedVerifier::HasConfirmedSeed(const ClientContext& context) const {
  return std::ranges::any_of(context.state.seeds.GetAddresses(), [this](const Address& seed) {
    return confirmed_seeds_.contains(seed);
  });
}

void SeedVerifier::AwaitLookups(const ClientContext& context, TimePoint deadline) {
  lookup_timer_ = context.environment.StartTimer(kLookupPollDelay, [this, context, deadline] {
    if (context.state.seeds.HasPendingLookup() && context.environment.GetTime() < deadline) {
      return AwaitLookups(context, deadline);
    }
    lookup_timer_.reset();
    if (!HasConfirmedSeed(context)) return StartSurvey(context);
    NotifyWaiters(context, {});
  });
}

void SeedVerifier::StartSurvey(const ClientContext& context) {
  if (std::exchange(is_verdict_pending_, true)) return;
  context.environment.CountEvent("client.seed_survey");
  survey_time_ = context.environment.GetTime();
  SeedSurvey::Options options{.timeout = GetTimeout(context)};
  if (const auto source = std::exchange(first_map_source_, std::nullopt);
      source && survey_time_ - source->time < kNameCheckInterval) {
    options.known_replies[source->address] = GetPresentClusterId(context);
  }
  if (was_survey_successful_) options.silent_seeds = survey_->ListPendingSeeds();
  // The late replies of a survey that this one replaces could have revoked its verdict.
  if (!survey_ || survey_->IsComplete()) previous_verified_client_count_ = verified_client_count_;
  surveyed_client_count_ = client_count_;
  loop_retention_ = RetainLoop(context.state.runtime);
  survey_.emplace(context.environment, context.state.seeds, std::move(options),
                  [this, context] { HandleSurveyUpdate(context); });
}

void SeedVerifier::HandleSurveyUpdate(const ClientContext& context) {
  const std::map<Address, ClusterId>& replies = survey_->GetReplies();
  if (const Status conflict = survey_->GetConflict(); !conflict.IsOk()) {
    context.environment.CountEvent("client.seed_conflict");
    return FinishSurvey(context, conflict);
  }
  if (replacement_) return;
  if (replies.empty()) {
    // The cluster outlives its seeds, so the clients of a process that knows it can still use it.
    const bool is_known = !context.state.seeds.HasPendingLookup() &&
                          context.state.seeds.GetFailure().IsOk() && HasConfirmedSeed(context);
    if (is_known) return FinishSurvey(context, {});
    if (survey_->IsComplete()) FinishSurvey(context, MakeNoSeedError(context, *survey_));
    return;
  }
  const auto& [seed, cluster_id] = *replies.begin();
  if (cluster_id != GetPresentClusterId(context))
    return StartReplacement(context, seed, cluster_id);
  const std::vector<Address> seeds = context.state.seeds.GetAddresses();
  std::erase_if(confirmed_seeds_,
                [&](const Address& address) { return std::ranges::count(seeds, address) == 0; });
  for (const auto& reply : replies) confirmed_seeds_.insert(reply.first);
  FinishSurvey(context, {});
}

void SeedVerifier::StartReplacement(const ClientContext& context, const Address& seed,
                                    ClusterId cluster_id) {
  Environment& environment = context.environment;
  is_verdict_pending_ = true;
  verified_client_count_ = previous_verified_client_count_;
  const bool is_view_unused = client_count_ > 0 && !has_verified_client_;
  const bool have_names_moved = !confirmed_seeds_.empty() && !HasConfirmedSeed(context);
  replacement_ = Replacement{.awaits_present_cluster = !is_view_unused && !have_names_moved};
  const auto fail = [this, context, seed, cluster_id](std::string_view detail) {
    FinishSurvey(context, MakeOtherClusterError(context, seed, cluster_id, detail));
  };
  std::vector<Handle>& handles = replacement_->handles;
  handles.push_back(
      StartCall(environment, seed, GetMapRequest(), [=, this](Response<GetMapRequest> response) {
        if (!response.status.IsOk() || response.reply.parameters.cluster_id != cluster_id) {
          return fail("and the seed did not send its map");
        }
        replacement_->map = std::move(response.reply);
        ReplaceClusterIfReady(context);
      }));
  const Duration timeout = GetTimeout(context);
  handles.push_back(
      environment.StartTimer(timeout, [fail] { fail("and the seed did not send its map"); }));
  if (!replacement_->awaits_present_cluster) return;
  for (const Address& source : MapRefresher::ListSources(context)) {
    handles.push_back(StartCall(environment, source, GetClusterIdRequest(),
                                [=, this](const Response<GetClusterIdRequest>& response) {
                                  if (response.status.IsOk() &&
                                      response.reply.cluster_id == GetPresentClusterId(context)) {
                                    minority_cluster_.reset();
                                    fail("which still answers at " + FormatAddress(source));
                                  }
                                }));
  }
  handles.push_back(environment.StartTimer(std::min(kReplacementDelay, timeout / 4), [=, this] {
    HandlePresentClusterSilence(context, seed, cluster_id);
  }));
}

// A paused or cut-off cluster is silent too, so one reused address must not outweigh its seeds.
void SeedVerifier::HandlePresentClusterSilence(const ClientContext& context, const Address& seed,
                                               ClusterId cluster_id) {
  const auto silent_count = std::ranges::count_if(
      confirmed_seeds_, [this](const Address& address) { return survey_->IsSilent(address); });
  if (silent_count >= std::ssize(survey_->GetReplies())) {
    const TimePoint now = context.environment.GetTime();
    if (!minority_cluster_ || minority_cluster_->cluster_id != cluster_id ||
        now - minority_cluster_->last_time > kMinorityReplacementDelay) {
      minority_cluster_ = {cluster_id, now};
    }
    minority_cluster_->last_time = now;
    if (now - minority_cluster_->first_time < kMinorityReplacementDelay) {
      return FinishSurvey(context, MakeOtherClusterError(context, seed, cluster_id,
                                                         "whose other seeds are silent"));
    }
  }
  replacement_->awaits_present_cluster = false;
  ReplaceClusterIfReady(context);
}

void SeedVerifier::ReplaceClusterIfReady(const ClientContext& context) {
  if (replacement_->awaits_present_cluster || !replacement_->map) return;
  context.environment.CountEvent("client.cluster_replaced");
  context.state.view.ReplaceCluster(*std::move(replacement_->map));
  replacement_.reset();
  minority_cluster_.reset();
  confirmed_seeds_.clear();
  HandleSurveyUpdate(context);
}

void SeedVerifier::FinishSurvey(const ClientContext& context, const Status& verdict) {
  is_verdict_pending_ = false;
  was_survey_successful_ = verdict.IsOk();
  has_verified_client_ |= verdict.IsOk();
  verified_client_count_ =
      verdict.IsOk() ? surveyed_client_count_ : previous_verified_client_count_;
  replacement_.reset();
  const std::shared_ptr<void> retention =
      survey_->IsComplete() ? std::exchange(loop_retention_, nullptr) : nullptr;
  NotifyWaiters(context, verdict);
}

// A client that is newer than the survey waits again, which starts the next one.
void SeedVerifier::NotifyWaiters(const ClientContext& context, const Status& verdict) {
  name_check_time_ = context.environment.GetTime();
  const uint64_t surveyed_client_count = surveyed_client_count_;
  for (const WaitingCall& call : std::exchange(waiting_calls_, {})) {
    const bool has_failed =
        call.client_number > verified_client_count_ && call.client_number <= surveyed_client_count;
    if (const auto waiter = call.waiter.lock()) (*waiter)(has_failed ? verdict : Status());
  }
}

}  // namespace stripecache
