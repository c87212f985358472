#include "admin/admin_client.h"

#include <algorithm>
#include <thread>

#include "admin/call_batch.h"
#include "common/units.h"
#include "protocol/data_messages.h"

namespace stripecache {
namespace {

constexpr Duration kRetryInterval = 100ms;
// Limits how long a paused former leader delays the next attempt. A leader may wait 2.3 s for
// heartbeats before it replies.
constexpr Duration kLeaderAttemptTimeout = 5s;

// Returns the first successful reply, or else the most specific error.
template <typename Request>
Result<typename Request::Reply> CallAnyAddress(EventLoop& loop,
                                               const std::vector<Address>& addresses,
                                               const Request& request, Duration timeout) {
  if (addresses.empty()) return MakeError(StatusCode::kUnavailable, "no address is known");
  Result<typename Request::Reply> result =
      MakeError(StatusCode::kUnavailable, "{} did not reply within {}",
                FormatAddress(addresses.front()), FormatDuration(timeout));
  CallBatch batch(loop, timeout);
  for (const Address& address : addresses) {
    batch.AddCall(address, request, [&](Response<Request> response) {
      // `init` goes to the seeds, and a node answers a controller's message type with this code.
      if (std::is_same_v<Request, FormClusterRequest> &&
          response.status.GetCode() == StatusCode::kInvalidArgument) {
        response.status = {StatusCode::kUnavailable,
                           "none of the addresses is that of the leading controller"};
      }
      if (response.status.IsOk()) {
        result = std::move(response.reply);
        batch.FinishEarly();
      } else if (result.GetCode() == StatusCode::kUnavailable ||
                 (IsTransientError(result.GetCode()) &&
                  !IsTransientError(response.status.GetCode()))) {
        result = response.status;
      }
    });
  }
  batch.WaitForResponses();
  return result;
}

}  // namespace

Result<AdminClient> AdminClient::Create(const ClientOptions& options) {
  if (options.timeout <= 0s)
    return MakeError(StatusCode::kInvalidArgument, "timeout must be positive");
  ASSIGN_OR_RETURN(std::vector<Address> seeds, ResolveAddressList(options.address));
  ASSIGN_OR_RETURN(Credentials credentials, Credentials::LoadForClient(options.token_file));
  ASSIGN_OR_RETURN(auto loop, EventLoop::Create({.credentials = std::move(credentials)}));
  return AdminClient(std::move(loop), std::move(seeds), options.timeout);
}

Result<ClusterMap> AdminClient::FetchMap() {
  // The seeds of a long command, such as a drain, may have stopped since it started.
  std::vector<Address> addresses = seeds_;
  std::ranges::copy_if(controllers_, std::back_inserter(addresses), [this](const Address& address) {
    return std::ranges::count(seeds_, address) == 0;
  });
  return CallAnyAddress(*loop_, addresses, GetMapRequest(), timeout_);
}

Result<ClusterStatus> AdminClient::FetchStatusFromSeeds() {
  return CallAnyAddress(*loop_, seeds_, GetClusterStatusRequest(), timeout_);
}

template <typename Request>
Result<typename Request::Reply> AdminClient::CallLeader(const Request& request) {
  if (controllers_.empty()) {
    ASSIGN_OR_RETURN(const ClusterMap map, FetchMap());
    controllers_ = map.controllers;
  }
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout_;
  while (true) {
    auto result =
        CallAnyAddress(*loop_, controllers_, request, std::min(timeout_, kLeaderAttemptTimeout));
    if (!IsTransientError(result.GetCode())) return result;
    if (std::chrono::steady_clock::now() >= deadline) {
      return MakeError(StatusCode::kUnavailable, "no controller is available after {}: {}",
                       FormatDuration(timeout_), result.GetStatus().GetMessage());
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

Status AdminClient::FormCluster(const FormClusterRequest& request) {
  // A seed node may know a cluster that the controller cannot reach.
  if (FetchMap().IsOk()) return {StatusCode::kRefused, "a cluster already exists"};
  controllers_ = seeds_;
  return CallLeader(request).GetStatus();
}

template Result<ClusterStatus> AdminClient::CallLeader(const GetClusterStatusRequest&);
template Result<EmptyReply> AdminClient::CallLeader(const DrainRequest&);
template Result<EmptyReply> AdminClient::CallLeader(const DeclareDeadRequest&);
template Result<EmptyReply> AdminClient::CallLeader(const RaiseFeatureLevelRequest&);

}  // namespace stripecache
