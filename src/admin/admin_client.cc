#include "admin/admin_client.h"

#include <algorithm>
#include <functional>

#include "admin/call_batch.h"
#include "common/units.h"
#include "protocol/access_messages.h"
#include "protocol/data_messages.h"
#include "protocol/seed_survey.h"

namespace stripecache {
namespace {

constexpr Duration kRetryInterval = 100ms;
// After this long without a reply, the request is sent again. A leader may wait 2.3 s for
// heartbeats, and then 4 s for its store, before it replies.
constexpr Duration kLeaderAttemptTimeout = 10s;
// Limits how long a silent controller, which may be the leader, delays another one's refusal.
constexpr Duration kRefusalDelay = 5s;

// Keeps the first successful reply in `result`, or else the most specific error.
template <typename Request>
void MergeResponse(Response<Request> response, Result<typename Request::Reply>& result) {
  // `init` goes to the seeds, and a node answers a controller's message type with this code.
  if (std::is_same_v<Request, FormClusterRequest> &&
      response.status.GetCode() == StatusCode::kInvalidArgument) {
    response.status = {StatusCode::kUnavailable,
                       "none of the addresses is that of the leading controller"};
  }
  if (result.IsOk()) return;
  if (response.status.IsOk()) {
    result = std::move(response.reply);
  } else if (result.GetCode() == StatusCode::kUnavailable ||
             (IsTransientError(result.GetCode()) && !IsTransientError(response.status.GetCode()))) {
    result = response.status;
  }
}

Status MakeNoReplyError(const std::vector<Address>& addresses, Duration timeout) {
  if (addresses.empty()) return MakeError(StatusCode::kUnavailable, "no address is known");
  return MakeError(StatusCode::kUnavailable, "{} did not reply within {}",
                   FormatAddress(addresses.front()), FormatDuration(timeout));
}

std::string DescribeOtherCluster(const Address& address, ClusterId actual, ClusterId expected) {
  return fmt::format("{} serves cluster {}, and not cluster {}", FormatAddress(address),
                     FormatClusterId(actual), FormatClusterId(expected));
}

// Returns the first successful reply, or else the most specific error.
template <typename Request>
Result<typename Request::Reply> CallAnyAddress(
    EventLoop& loop, const std::vector<Address>& addresses, const Request& request,
    Duration timeout,
    const std::function<Status(const Address&, const typename Request::Reply&)>& validate =
        nullptr) {
  Result<typename Request::Reply> result = MakeNoReplyError(addresses, timeout);
  CallBatch batch(loop, timeout);
  for (const Address& address : addresses) {
    batch.AddCall(address, request, [&, address](Response<Request> response) {
      if (validate && response.status.IsOk()) response.status = validate(address, response.reply);
      MergeResponse(std::move(response), result);
      if (result.IsOk()) batch.FinishEarly();
    });
  }
  batch.WaitForResponses();
  return result;
}

// Like CallAnyAddress, but repeats the request after a transient error. Each address has its own
// attempts, so a silent one does not delay those of the others. Skips an address while it
// serves another cluster than `cluster_id`.
template <typename Request>
Result<typename Request::Reply> CallAnyAddressWithRetries(EventLoop& loop,
                                                          const std::vector<Address>& addresses,
                                                          const Request& request,
                                                          std::optional<ClusterId> cluster_id,
                                                          Duration timeout) {
  struct Attempt {
    Handle call;
    Handle retry_timer;
    bool is_pending = false;
  };
  Result<typename Request::Reply> result = MakeNoReplyError(addresses, timeout);
  std::vector<Attempt> attempts(addresses.size());
  std::function<void(size_t)> start_attempt;
  const auto schedule_attempt = [&](size_t index, Duration delay) {
    attempts[index].retry_timer = loop.StartTimer(delay, [&, index] { start_attempt(index); });
  };
  const auto finish_attempt = [&](size_t index, Response<Request> response) {
    attempts[index].is_pending = false;
    MergeResponse(std::move(response), result);
    schedule_attempt(index, kRetryInterval);
  };
  const auto send_request = [&](size_t index) {
    attempts[index].call =
        StartCall(loop, addresses[index], request, std::bind_front(finish_attempt, index));
  };
  const auto check_cluster = [&](size_t index, const Response<GetClusterIdRequest>& response) {
    if (response.status.IsOk() && response.reply.cluster_id != cluster_id) {
      const std::string message =
          DescribeOtherCluster(addresses[index], response.reply.cluster_id, *cluster_id);
      return finish_attempt(index, {{Status(StatusCode::kUnavailable, message)}});
    }
    if (response.status.GetCode() != StatusCode::kUnavailable) return send_request(index);
    finish_attempt(index, {{response.status}});
  };
  start_attempt = [&](size_t index) {
    if (!IsTransientError(result.GetCode())) return;
    attempts[index].is_pending = true;
    schedule_attempt(index, kLeaderAttemptTimeout);
    if (!cluster_id) return send_request(index);
    attempts[index].call = StartCall(loop, addresses[index], GetClusterIdRequest(),
                                     std::bind_front(check_cluster, index));
  };
  bool has_timed_out = false;
  const Handle timer = loop.StartTimer(timeout, [&] { has_timed_out = true; });
  for (size_t index = 0; index < addresses.size(); ++index) start_attempt(index);
  loop.RunUntil([&] { return has_timed_out || !IsTransientError(result.GetCode()); });
  const Handle refusal_timer = loop.StartTimer(kRefusalDelay, [&] { has_timed_out = true; });
  loop.RunUntil([&] {
    return has_timed_out || result.IsOk() || std::ranges::none_of(attempts, &Attempt::is_pending);
  });
  return result;
}

}  // namespace

Result<AdminClient> AdminClient::Create(const ClientOptions& options) {
  if (options.timeout <= 0s)
    return MakeError(StatusCode::kInvalidArgument, "timeout must be positive");
  ASSIGN_OR_RETURN(NameResolver seeds, NameResolver::Create(options.address));
  seeds.WaitForAddress(options.timeout);
  RETURN_IF_ERROR(seeds.GetFailure());
  if (seeds.GetAddresses().empty()) {
    return MakeError(StatusCode::kUnavailable, "the DNS server did not reply within {}",
                     FormatDuration(options.timeout));
  }
  ASSIGN_OR_RETURN(Credentials credentials,
                   Credentials::LoadForClient(options.token_file, options.tls));
  ASSIGN_OR_RETURN(auto loop, EventLoop::Create({.credentials = std::move(credentials)}));
  return AdminClient(std::move(loop), std::move(seeds), options.timeout);
}

Result<ClusterId> AdminClient::SurveySeeds() {
  const SeedSurvey survey(*loop_, seeds_, {.timeout = timeout_}, [] {});
  loop_->RunUntil(
      [&] { return survey.IsComplete() || (survey.IsSettled() && !survey.GetReplies().empty()); });
  if (const Status conflict = survey.GetConflict(); !conflict.IsOk()) {
    return Status(StatusCode::kRefused, conflict.GetMessage());
  }
  if (survey.GetReplies().empty()) return survey.GetFailure();
  return survey.GetReplies().begin()->second;
}

Result<ClusterMap> AdminClient::FetchMap() {
  if (!cluster_id_) {
    ASSIGN_OR_RETURN(cluster_id_, SurveySeeds());
  }
  // The seeds of a long command, such as a drain, may have stopped since it started.
  std::vector<Address> addresses = seeds_.GetAddresses();
  for (const Address& controller : controllers_) {
    if (std::ranges::count(addresses, controller) == 0) addresses.push_back(controller);
  }
  const auto validate = [this](const Address& source, const ClusterMap& map) {
    if (map.parameters.cluster_id == cluster_id_) return Status();
    return Status(StatusCode::kRefused,
                  DescribeOtherCluster(source, map.parameters.cluster_id, *cluster_id_));
  };
  return CallAnyAddress(*loop_, addresses, GetMapRequest(), timeout_, validate);
}

Result<ClusterStatus> AdminClient::FetchStatusFromSeeds() {
  return CallAnyAddress(*loop_, seeds_.GetAddresses(), GetClusterStatusRequest(), timeout_);
}

template <typename Request>
Result<typename Request::Reply> AdminClient::CallLeader(const Request& request) {
  if (controllers_.empty()) {
    ASSIGN_OR_RETURN(const ClusterMap map, FetchMap());
    controllers_ = map.controllers;
  }
  auto result = CallAnyAddressWithRetries(*loop_, controllers_, request, cluster_id_, timeout_);
  if (!IsTransientError(result.GetCode())) return result;
  return MakeError(StatusCode::kUnavailable, "no controller is available after {}: {}",
                   FormatDuration(timeout_), result.GetStatus().GetMessage());
}

Status AdminClient::FormCluster(const FormClusterRequest& request) {
  // A seed node may know a cluster that the controller cannot reach.
  const Result<ClusterId> cluster_id = SurveySeeds();
  if (cluster_id.IsOk()) return {StatusCode::kRefused, "a cluster already exists"};
  if (cluster_id.GetCode() == StatusCode::kRefused) return cluster_id.GetStatus();
  controllers_ = seeds_.GetAddresses();
  return CallLeader(request).GetStatus();
}

template Result<ClusterStatus> AdminClient::CallLeader(const GetClusterStatusRequest&);
template Result<ListAccessReply> AdminClient::CallLeader(const ListAccessRequest&);
template Result<EmptyReply> AdminClient::CallLeader(const CreateTokenRequest&);
template Result<EmptyReply> AdminClient::CallLeader(const RevokeTokenRequest&);
template Result<EmptyReply> AdminClient::CallLeader(const ChangeNamespaceRequest&);
template Result<EmptyReply> AdminClient::CallLeader(const DrainRequest&);
template Result<EmptyReply> AdminClient::CallLeader(const DeclareDeadRequest&);
template Result<EmptyReply> AdminClient::CallLeader(const EnableZonesRequest&);
template Result<EmptyReply> AdminClient::CallLeader(const RaiseFeatureLevelRequest&);

}  // namespace stripecache
