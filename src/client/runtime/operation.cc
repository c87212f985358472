#include "client/runtime/operation.h"

#include "placement/key_placement.h"

namespace stripecache {
namespace {

constexpr Duration kProgressCheckInterval = 50ms;
// During a known outage a call still gets this long, in case the cluster has just returned.
constexpr Duration kFirstCheckDelay = 80ms;
// A stall becomes a suspected outage after a quarter of the timeout, or at most this long.
constexpr Duration kMaxProbeDelay = 2500ms;
// How many newer epochs restart the timeout of one operation.
constexpr int kMaxProgressEpochCount = 4;

}  // namespace

void OperationBase::StartWithMap() {
  last_check_time_ = last_progress_time_ = environment_.GetTime();
  StartProgressTimer(std::min(kFirstCheckDelay, timeout_));
  const std::optional<ClusterParameters> parameters = state_.view.GetParameters();
  if (parameters && state_.seed_verifier.AdmitCall(GetContext())) {
    parameters_ = *parameters;
    has_started_requests_ = true;
    state_.map_refresher.PollFeatureLevel(GetContext());
    if (timeout_ != kNoTimeout && state_.outages.HasOutageSince(last_check_time_ - timeout_))
      state_.map_refresher.CheckForRecovery(GetContext());
    return StartRequests();
  }
  map_waiter_ = std::make_shared<MapRefresher::Waiter>(
      [this](const Status& status) { status.IsOk() ? StartWithMap() : Abort(status); });
  if (parameters) return state_.seed_verifier.AwaitVerdict(GetContext(), map_waiter_);
  state_.map_refresher.AwaitFirstMap(GetContext(), map_waiter_);
}

void OperationBase::StartProgressTimer(Duration delay) {
  progress_timer_ = environment_.StartTimer(delay, [this] { CheckProgress(); });
}

void OperationBase::MarkDone() {
  is_done_ = true;
  if (last_group_) {
    state_.silence_reporter.CheckGroup(environment_, state_.view, state_.health, *last_group_);
  }
  progress_timer_ = {};
  map_waiter_ = nullptr;
}

GroupHeader OperationBase::MakeHeader(const GroupConfiguration& configuration,
                                      const Member& receiver) {
  // On a slow link, each epoch costs a round trip that is no silence of the members.
  if (last_group_ == configuration.group && configuration.epoch > last_epoch_ &&
      ++epoch_change_count_ <= kMaxProgressEpochCount) {
    RecordProgress();
  }
  last_group_ = configuration.group;
  last_epoch_ = configuration.epoch;
  return {parameters_.cluster_id, receiver.incarnation, configuration.group, configuration.epoch};
}

void OperationBase::RecordFailure(const Address& address, ResponseBase& response) {
  last_failure_ = DescribeFailure(address, response.status);
  if (response.newer_configuration) {
    state_.view.MergeConfiguration(*std::exchange(response.newer_configuration, std::nullopt));
  }
  if (response.status.GetCode() == StatusCode::kNotMember)
    state_.map_refresher.SuggestSource(address);
  if (response.status.GetCode() == StatusCode::kUnavailable) {
    state_.health.SuspectNode(address, environment_.GetTime());
  }
}

void OperationBase::CheckProgress() {
  if (has_started_requests_ && state_.view.GetParameters() != parameters_) {
    is_cluster_replaced_ = true;
    return Abort({StatusCode::kUnavailable, "a new cluster replaced the one that the call used"});
  }
  const uint64_t bytes = GetTransferredBytes();
  if (bytes > std::exchange(transferred_bytes_, bytes)) RecordProgress();
  // Time during which this process did not run says nothing about the cluster.
  const TimePoint now = environment_.GetTime();
  const Duration suspended_time =
      now - std::exchange(last_check_time_, now) - 2 * kProgressCheckInterval;
  if (suspended_time > 0s)
    last_progress_time_ = std::min(last_progress_time_ + suspended_time, now);
  const Duration idle_time = now - last_progress_time_;
  if (idle_time >= timeout_) return AbortAtTimeout(/*is_known_outage=*/false);
  if (CheckOutage(now)) return AbortAtTimeout(/*is_known_outage=*/true);
  // Every known member may have left the group, so that none can report its new configuration.
  // Silence without any error is more often overload, which map transfers would worsen.
  const Duration min_idle_time =
      last_failure_.empty() ? std::min(timeout_ / 4, kMaxProbeDelay) : kRefreshInterval;
  if (!state_.view.GetParameters() || idle_time >= min_idle_time) {
    if (last_group_ && !last_failure_.empty()) {
      state_.map_refresher.ReportFailingEpoch(*last_group_, last_epoch_);
    }
    state_.map_refresher.RequestRefresh(GetContext());
  }
  StartProgressTimer(std::min(kProgressCheckInterval, timeout_ - idle_time));
}

bool OperationBase::CheckOutage(TimePoint now) {
  if (has_progress_ || timeout_ == kNoTimeout || (has_started_requests_ && !last_group_)) {
    return false;
  }
  const GroupIndex group = last_group_.value_or(0);
  const std::optional<TimePoint> outage_start_time = state_.outages.GetOutageStart(group, now);
  if (outage_start_time || now - last_progress_time_ >= std::min(timeout_ / 4, kMaxProbeDelay)) {
    state_.outages.ReportStall(GetContext(), group, last_progress_time_);
  }
  if (!outage_start_time || now - *outage_start_time < timeout_) return false;
  if (!has_started_requests_) return true;
  if (state_.map_refresher.MayHaveChangedSince(last_progress_time_)) return false;
  // The probe lags behind a recovery, so the call also needs evidence of its own: members that are
  // still silent after their usual reply time.
  const ConfigurationPointer configuration = state_.view.GetConfiguration(group);
  const MemberList voters = GetVoters(*configuration);
  return now - last_progress_time_ >= 2 * state_.hedge_policy.GetReplyTimeout() &&
         !HasQuorum(*configuration, [&](IncarnationId incarnation) {
           const Member& voter = *std::ranges::find(voters, incarnation, &Member::incarnation);
           return environment_.GetLastReceiveTime(voter.address) >= last_progress_time_;
         });
}

void OperationBase::AbortAtTimeout(bool is_known_outage) {
  environment_.CountEvent(is_known_outage ? "client.known_outage" : "client.timeout");
  const std::string& failure =
      last_failure_.empty() ? state_.map_refresher.GetLastFailure() : last_failure_;
  Abort(MakeError(
      StatusCode::kUnavailable, "{} within the timeout of {:g} s{}{}{}",
      has_started_requests_ ? "too few nodes answered" : "no seed address sent the cluster map",
      ToSeconds(timeout_), is_known_outage ? ", counted from an earlier call" : "",
      failure.empty() ? "" : "; last error: ", failure));
}

}  // namespace stripecache
