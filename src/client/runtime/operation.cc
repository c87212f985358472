#include "client/runtime/operation.h"

namespace stripecache {
namespace {

constexpr Duration kProgressCheckInterval = 50ms;
constexpr size_t kMaxMapCallCount = 16;

}  // namespace

void OperationBase::StartWithMap() {
  RecordProgress();
  last_check_time_ = last_progress_time_;
  progress_timer_ = environment_.StartTimer(std::min(kProgressCheckInterval, state_.timeout),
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
  if (idle_time >= state_.timeout) {
    environment_.CountEvent("client.timeout");
    return Abort(MakeError(
        StatusCode::kUnavailable, "{} within the timeout of {:g} s{}{}",
        has_started_requests_ ? "too few nodes answered" : "no seed address sent the cluster map",
        ToSeconds(state_.timeout), last_failure_.empty() ? "" : "; last error: ", last_failure_));
  }
  // Every known member may have left the group, so that none can report its new configuration.
  const bool is_source_silent = is_map_pending_ && !untried_map_sources_.empty();
  const Duration refresh_interval =
      is_source_silent ? 0s : std::min(idle_time / 4, 4 * kRefreshInterval);
  // Silence without any error is more often overload, which map transfers would worsen.
  const Duration min_idle_time = last_failure_.empty() ? state_.timeout / 4 : kRefreshInterval;
  if ((!has_started_requests_ || idle_time >= min_idle_time) &&
      now - last_map_request_time_ >= refresh_interval) {
    FetchMap();
  }
  progress_timer_ = environment_.StartTimer(
      std::min(kProgressCheckInterval, state_.timeout - idle_time), [this] { CheckProgress(); });
}

void OperationBase::FetchMap() {
  environment_.CountEvent("client.map_fetch");
  last_map_request_time_ = environment_.GetTime();
  is_map_pending_ = true;
  if (untried_map_sources_.empty()) {
    untried_map_sources_ = state_.view.SampleMapSources(environment_.GetRandom());
    untried_map_sources_.insert(untried_map_sources_.end(), state_.seeds.begin(),
                                state_.seeds.end());
  }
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

void OperationBase::HandleMap(const Address& address, const Epoch& tried_epoch,
                              Response<GetMapRequest> response) {
  is_map_pending_ = false;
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
