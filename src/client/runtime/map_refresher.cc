#include "client/runtime/map_refresher.h"

#include <algorithm>

#include "client/runtime/client_context.h"

namespace stripecache {
namespace {

constexpr Duration kMinInterval = 50ms;
constexpr Duration kMaxInterval = 1s;
constexpr Duration kFeatureLevelPollInterval = 1min;
constexpr Duration kRecoveryCheckInterval = 20ms;
constexpr Duration kFirstMapSilence = 2500ms;
constexpr int kQuickRetryCount = 8;
constexpr size_t kMaxCallCount = 16;

}  // namespace

void MapRefresher::AwaitFirstMap(const ClientContext& context,
                                 const std::shared_ptr<Waiter>& waiter) {
  while (!waiters_.empty() && waiters_.back().expired()) waiters_.pop_back();
  waiters_.push_back(waiter);
  if (waiters_.size() > 1) return;
  context.state.seeds.StartLookups(kMaxSeedLookupAge);
  // The fetch of an expired call continues, since it may take longer than any call's deadline.
  if (context.deadline != TimePoint::max() && !first_map_request_times_.empty()) return;
  untried_sources_.clear();
  failed_sources_.clear();
  authentication_failure_ = {};
  calls_.clear();
  first_map_request_times_.clear();
  unanswered_count_ = 0;
  FetchMap(context);
}

void MapRefresher::RequestRefresh(const ClientContext& context) {
  const Duration elapsed = context.environment.GetTime() - last_event_time_;
  if (elapsed > 4 * kMaxInterval) unchanged_count_ = 0;
  Duration interval = kMinInterval * (1 << std::min(unchanged_count_, 5));
  // Without a map nothing else uses the link, so a silent seed delays the next one only briefly.
  if (context.state.view.GetParameters() || untried_sources_.empty()) {
    interval += unanswered_count_ * kMaxInterval / 4;
  }
  // Where a map normally arrives quickly, silence means a dead source and not a busy link.
  if (unanswered_count_ > 0 && unanswered_count_ <= kQuickRetryCount) {
    interval = std::min(interval, std::max(kMinInterval, 4 * unanswered_count_ * fetch_duration_));
  }
  interval = std::min({interval, kMaxInterval, context.timeout / 4});
  if (elapsed >= std::max(interval, std::min(2 * fetch_duration_, context.timeout / 4))) {
    FetchMap(context);
  }
}

void MapRefresher::CheckForRecovery(const ClientContext& context) {
  const TimePoint now = context.environment.GetTime();
  if (now - recovery_check_time_ < kRecoveryCheckInterval) return;
  recovery_check_time_ = now;
  for (const Address& controller : context.state.view.GetControllers()) {
    unanswered_check_times_.try_emplace(controller, now);
    FetchMapFrom(context, controller);
  }
}

bool MapRefresher::MayHaveChangedSince(TimePoint time) const {
  const TimePoint recent_time = time - 2 * kMaxInterval;
  return last_change_time_ >= recent_time ||
         std::ranges::any_of(
             unanswered_check_times_,
             [&](const auto& check) { return check.second >= time - kMaxInterval; }) ||
         (last_map_request_time_ >= recent_time &&
          last_map_request_time_ < time - kRecoveryCheckInterval);
}

void MapRefresher::PollFeatureLevel(const ClientContext& context) {
  if (context.state.view.GetFeatureLevel() < kMaxFeatureLevel &&
      context.environment.GetTime() - last_event_time_ >= kFeatureLevelPollInterval) {
    FetchMap(context);
  }
}

std::vector<Address> MapRefresher::ListSources(const ClientContext& context) {
  auto sources = context.state.view.SampleMapSources(context.environment.GetRandom());
  std::ranges::copy(context.state.seeds.GetAddresses(), std::back_inserter(sources));
  return sources;
}

std::optional<Address> MapRefresher::TakeNextSource(const ClientContext& context) {
  Environment& environment = context.environment;
  // A suggested source may have an old map, so it gets only every second fetch.
  was_source_suggested_ = suggested_source_ && !was_source_suggested_;
  if (was_source_suggested_) return std::exchange(suggested_source_, std::nullopt);
  if (untried_sources_.empty()) untried_sources_ = ListSources(context);
  if (untried_sources_.empty()) return std::nullopt;
  std::swap(untried_sources_[environment.GetRandom() % untried_sources_.size()],
            untried_sources_.back());
  const auto unsuspected =
      std::find_if(untried_sources_.rbegin(), untried_sources_.rend(), [&](const Address& address) {
        return !context.state.health.IsSuspected(environment, address);
      });
  if (unsuspected != untried_sources_.rend()) std::swap(*unsuspected, untried_sources_.back());
  const Address source = untried_sources_.back();
  untried_sources_.pop_back();
  return source;
}

void MapRefresher::FetchMap(const ClientContext& context) {
  Environment& environment = context.environment;
  const std::optional<Address> next_source = TakeNextSource(context);
  if (!next_source) {
    const Status failure = context.state.seeds.GetFailure();
    if (!failure.IsOk()) return NotifyWaiters(failure);
    last_failure_ = "the DNS server did not answer for any seed";
    return;
  }
  const Address source = *next_source;
  last_event_time_ = environment.GetTime();
  // Many processes may start at once behind a slow link, which repeated requests would overload.
  if (!context.state.view.GetParameters()) {
    const auto [entry, is_new] = first_map_request_times_.try_emplace(source);
    const TimePoint activity_time = std::max(entry->second, environment.GetLastReceiveTime(source));
    if (!is_new &&
        last_event_time_ - activity_time < std::min(kFirstMapSilence, context.timeout / 4))
      return;
    entry->second = last_event_time_;
  }
  ++unanswered_count_;
  FetchMapFrom(context, source);
}

void MapRefresher::FetchMapFrom(const ClientContext& context, const Address& source) {
  Environment& environment = context.environment;
  environment.CountEvent("client.map_fetch");
  if (calls_.size() == kMaxCallCount) calls_.pop_front();
  // A stale map may replace only a configuration that had failed before the request.
  GetMapChangesRequest request{.known = context.state.view.GetVersion()};
  for (const auto& [group, epoch] : failing_epochs_) request.required_groups.push_back(group);
  calls_.push_back(
      StartCall(environment, source, request,
                [this, context, source, failing_epochs = failing_epochs_, known = request.known,
                 start_time = environment.GetTime()](Response<GetMapChangesRequest> response) {
                  last_event_time_ = context.environment.GetTime();
                  if (response.status.IsOk()) {
                    unanswered_check_times_.erase(source);
                    fetch_duration_ = last_event_time_ - start_time;
                    last_map_request_time_ = std::max(last_map_request_time_, start_time);
                  }
                  HandleMap(context, source, failing_epochs, known, std::move(response));
                }));
}

void MapRefresher::HandleMap(const ClientContext& context, const Address& source,
                             const FailingEpochs& failing_epochs, const MapVersion& known,
                             Response<GetMapChangesRequest> response) {
  unanswered_count_ = std::max(unanswered_count_ - 1, 0);
  first_map_request_times_.erase(source);
  if (response.status.IsOk())
    response.status = RequireMinFeatureLevel(response.reply.feature_level);
  if (!response.status.IsOk()) return HandleFailure(context, source, response.status);
  auto& [map, version, update, feature_level] = response.reply;
  const ClusterId cluster_id = (map ? map->parameters : update->parameters).cluster_id;
  ClusterView& view = context.state.view;
  if (update) context.environment.CountEvent("client.map_update");
  const Result<bool> has_changed =
      map ? view.MergeMap(*std::move(map), failing_epochs)
          : view.MergeUpdate(*std::move(update), feature_level, failing_epochs);
  if (has_changed.IsOk()) view.RecordVersion(known, version);
  context.state.seed_verifier.RecordMap(context, source, cluster_id);
  if (!has_changed.IsOk()) return HandleFailure(context, source, has_changed.GetStatus());
  if (*has_changed) last_change_time_ = last_event_time_;
  unchanged_count_ = *has_changed ? 0 : unchanged_count_ + 1;
  unanswered_count_ = 0;
  failing_epochs_.clear();
  last_failure_.clear();
  NotifyWaiters({});
}

void MapRefresher::HandleFailure(const ClientContext& context, const Address& source,
                                 const Status& status) {
  last_failure_ = DescribeFailure(source, status);
  const StatusCode code = status.GetCode();
  if (code == StatusCode::kUnauthenticated) authentication_failure_ = {code, last_failure_};
  // A wrong address or token fails at once. A seed that is still starting gets the whole timeout.
  if (!waiters_.empty() && code != StatusCode::kNotReady && code != StatusCode::kOverloaded) {
    failed_sources_.insert(source);
  }
  if (!untried_sources_.empty()) return FetchMap(context);
  if (!context.state.seeds.HasPendingLookup() &&
      std::ranges::all_of(context.state.seeds.GetAddresses(),
                          [this](const Address& seed) { return failed_sources_.contains(seed); })) {
    NotifyWaiters(
        authentication_failure_.IsOk()
            ? MakeError(StatusCode::kUnavailable, "no seed address is reachable: {}", last_failure_)
            : authentication_failure_);
  }
}

void MapRefresher::NotifyWaiters(const Status& status) {
  for (const std::weak_ptr<Waiter>& weak_waiter : std::exchange(waiters_, {})) {
    if (const auto waiter = weak_waiter.lock()) (*waiter)(status);
  }
}

}  // namespace stripecache
