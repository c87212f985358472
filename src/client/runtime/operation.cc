#include "client/runtime/operation.h"

namespace stripecache {
namespace {

constexpr Duration kProgressCheckInterval = 50ms;
constexpr size_t kMaxMapCallCount = 16;
// How long the client's cluster has to answer after a seed has served another cluster.
constexpr Duration kClusterReplacementDelay = 1s;

}  // namespace

void OperationBase::StartWithMap() {
  RecordProgress();
  last_check_time_ = last_progress_time_;
  progress_timer_ = environment_.StartTimer(std::min(kProgressCheckInterval, timeout_),
                                            [this] { CheckProgress(); });
  if (const auto parameters = state_.view.GetParameters()) {
    parameters_ = *parameters;
    has_started_requests_ = true;
    StartRequests();
  } else {
    FetchMap();
  }
}

void OperationBase::MarkDone() {
  is_done_ = true;
  progress_timer_ = {};
  map_calls_.clear();
  replacement_calls_.clear();
  replacement_timer_ = {};
}

void OperationBase::RecordFailure(const Address& address, ResponseBase& response) {
  const std::string address_text = FormatAddress(address);
  last_failure_ = response.status.GetMessage();
  if (last_failure_.find(address_text) == std::string::npos) {
    last_failure_ = fmt::format("{}: {}", address_text, last_failure_);
  }
  if (response.newer_configuration) {
    state_.view.MergeConfiguration(*std::exchange(response.newer_configuration, std::nullopt));
  }
  if (response.status.GetCode() == StatusCode::kUnavailable) {
    state_.health.SuspectNode(address, environment_.GetTime());
  }
}

void OperationBase::CheckProgress() {
  if (has_started_requests_ && state_.view.GetParameters() != parameters_) {
    is_cluster_replaced_ = true;
    return Abort({StatusCode::kUnavailable, "a new cluster replaced the one that the call used"});
  }
  if (const uint64_t bytes = GetTransferredBytes(); bytes != transferred_bytes_) {
    transferred_bytes_ = bytes;
    RecordProgress();
  }
  // Time during which this process did not run says nothing about the cluster.
  const TimePoint now = environment_.GetTime();
  const Duration suspended_time =
      now - std::exchange(last_check_time_, now) - 2 * kProgressCheckInterval;
  if (suspended_time > 0s)
    last_progress_time_ = std::min(last_progress_time_ + suspended_time, now);
  const Duration idle_time = now - last_progress_time_;
  if (idle_time >= timeout_) {
    environment_.CountEvent("client.timeout");
    return Abort(MakeError(
        StatusCode::kUnavailable, "{} within the timeout of {:g} s{}{}",
        has_started_requests_ ? "too few nodes answered" : "no seed address sent the cluster map",
        ToSeconds(timeout_), last_failure_.empty() ? "" : "; last error: ", last_failure_));
  }
  // Every known member may have left the group, so that none can report its new configuration.
  const bool is_source_silent = is_map_pending_ && !untried_map_sources_.empty();
  const Duration refresh_interval =
      is_source_silent ? 0s : std::min(idle_time / 4, 4 * kRefreshInterval);
  // Silence without any error is more often overload, which map transfers would worsen.
  const Duration min_idle_time = last_failure_.empty() ? timeout_ / 4 : kRefreshInterval;
  if ((!has_started_requests_ || idle_time >= min_idle_time) &&
      now - last_map_request_time_ >= refresh_interval) {
    FetchMap();
  }
  progress_timer_ = environment_.StartTimer(std::min(kProgressCheckInterval, timeout_ - idle_time),
                                            [this] { CheckProgress(); });
}

std::vector<Address> OperationBase::ListMapSources() {
  std::vector<Address> sources = state_.view.SampleMapSources(environment_.GetRandom());
  sources.insert(sources.end(), state_.seeds.begin(), state_.seeds.end());
  return sources;
}

void OperationBase::FetchMap() {
  environment_.CountEvent("client.map_fetch");
  last_map_request_time_ = environment_.GetTime();
  is_map_pending_ = true;
  if (untried_map_sources_.empty()) untried_map_sources_ = ListMapSources();
  std::swap(untried_map_sources_[environment_.GetRandom() % untried_map_sources_.size()],
            untried_map_sources_.back());
  const Address address = untried_map_sources_.back();
  untried_map_sources_.pop_back();
  if (map_calls_.size() == kMaxMapCallCount) map_calls_.erase(map_calls_.begin());
  map_calls_.push_back(
      StartCall(environment_, address, GetMapRequest(),
                [this, address, epoch = last_epoch_](Response<GetMapRequest> response) {
                  HandleMap(address, epoch, std::move(response));
                }));
}

void OperationBase::StartClusterReplacement(ClusterMap map) {
  for (const Address& address : ListMapSources()) {
    replacement_calls_.push_back(StartCall(
        environment_, address, GetMapRequest(), [this](const Response<GetMapRequest>& response) {
          if (response.status.IsOk() && response.reply.parameters == parameters_) {
            replacement_timer_ = {};
          }
        }));
  }
  replacement_timer_ = environment_.StartTimer(
      std::min(kClusterReplacementDelay, timeout_ / 4), [this, map = std::move(map)] {
        environment_.CountEvent("client.cluster_replaced");
        state_.view.ReplaceCluster(parameters_.cluster_id, map);
      });
}

void OperationBase::HandleMap(const Address& address, const Epoch& tried_epoch,
                              Response<GetMapRequest> response) {
  is_map_pending_ = false;
  // The seeds define the user's cluster. Any other address may have been reused by a foreign one.
  if (response.status.IsOk() && has_started_requests_ && replacement_calls_.empty() &&
      response.reply.parameters != parameters_ && std::ranges::count(state_.seeds, address) > 0) {
    StartClusterReplacement(response.reply);
  }
  if (response.status.IsOk()) {
    // A stale map may replace only a configuration that this call has already tried.
    const bool is_failing = last_group_ && !last_failure_.empty() &&
                            state_.view.GetConfiguration(*last_group_)->epoch == tried_epoch;
    response.status =
        state_.view.MergeMap(std::move(response.reply), is_failing ? last_group_ : std::nullopt);
  }
  if (response.status.IsOk()) {
    if (!has_started_requests_) StartWithMap();
    return;
  }
  RecordFailure(address, response);
  const StatusCode code = response.status.GetCode();
  if (code == StatusCode::kUnauthenticated) authentication_failure_ = {code, last_failure_};
  // A wrong address or token fails at once. A seed that is still starting gets the whole timeout.
  if (code != StatusCode::kNotReady && code != StatusCode::kOverloaded)
    failed_sources_.insert(address);
  if (!untried_map_sources_.empty()) return FetchMap();
  if (!has_started_requests_ &&
      std::all_of(state_.seeds.begin(), state_.seeds.end(),
                  [this](const Address& seed) { return failed_sources_.contains(seed); })) {
    Abort(
        authentication_failure_.IsOk()
            ? MakeError(StatusCode::kUnavailable, "no seed address is reachable: {}", last_failure_)
            : authentication_failure_);
  }
}

}  // namespace stripecache
