// Sends one request to every voter of a group until a quorum accepts it in one epoch.
#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "client/runtime/group_fan_out.h"

namespace stripecache {

enum class Vote : uint8_t {
  kAccept,
  kRetry,   // Ask this member again after a delay.
  kReject,  // The call fails once the members that did not reject are not a quorum.
  kAbort,   // The call fails now.
};

// Accepts success, rejects errors that a retry cannot change, and retries the others.
inline Vote GetDefaultVote(const ResponseBase& response) {
  switch (response.status.GetCode()) {
    case StatusCode::kOk:
      return Vote::kAccept;
    case StatusCode::kInvalidArgument:
    case StatusCode::kUnauthenticated:
      return Vote::kReject;
    default:
      return Vote::kRetry;
  }
}

// Request must be idempotent, and have a GroupHeader `header`, which the call fills in. The count
// restarts when the call moves to another epoch. The owner's timeout bounds the call.
template <typename Request>
class QuorumCall {
 public:
  using Replies = std::vector<typename Request::Reply>;
  using VoteFunction = std::function<Vote(const Response<Request>&)>;

  // `on_done` receives the accepted replies, or the status of the deciding rejection (kConflict if
  // that was a success reply). It may destroy the call, and does not run once `owner` is done.
  // With `fixed_configuration`, the call stays in that epoch, and a newer one is kStaleEpoch.
  QuorumCall(OperationBase& owner, GroupIndex group, Request request,
             std::function<void(Result<Replies>)> on_done, VoteFunction get_vote = GetDefaultVote,
             ConfigurationPointer fixed_configuration = nullptr)
      : owner_(owner),
        context_(owner.GetContext()),
        request_(std::move(request)),
        on_done_(std::move(on_done)),
        get_vote_(std::move(get_vote)),
        is_epoch_fixed_(fixed_configuration != nullptr),
        voters_(owner, is_epoch_fixed_ ? std::move(fixed_configuration)
                                       : context_.state.view.GetConfiguration(group)) {
    voters_.AddPeers(GetVoters(*voters_.GetConfiguration()));
    if (!owner_.IsDone()) SendRequests();
  }
  QuorumCall(const QuorumCall&) = delete;
  QuorumCall& operator=(const QuorumCall&) = delete;

  // `check` runs before the call moves to another configuration, and its error ends the call.
  void SetConfigurationCheck(std::function<Status(const GroupConfiguration&)> check) {
    check_configuration_ = std::move(check);
  }

  // Returns how long the latest reply took, without the retries before it.
  Duration GetReplyTime() const { return reply_time_; }

 private:
  struct Voter : GroupPeer {
    std::optional<Vote> vote = Vote::kRetry;  // Absent while a request is pending.
  };

  void RetryVoters() {
    if (owner_.IsDone()) return;
    if (is_epoch_fixed_) {
      if (voters_.GetLatestConfiguration()->epoch != voters_.GetConfiguration()->epoch)
        return Finish(Status(StatusCode::kStaleEpoch, "the group has a newer epoch"));
    } else if (voters_.AdoptLatestConfiguration()) {
      const GroupConfiguration& configuration = *voters_.GetConfiguration();
      if (Status status = check_configuration_ ? check_configuration_(configuration) : Status();
          !status.IsOk())
        return Finish(std::move(status));
      context_.environment.CountEvent("quorum.epoch_restart");
      replies_.clear();
      voters_.clear();
      voters_.AddPeers(GetVoters(configuration));
    }
    SendRequests();
  }

  void SendRequests() {
    for (Voter& voter : voters_) {
      if (voter.vote != Vote::kRetry) continue;
      voter.vote.reset();

      voters_.SendRequest(voter, request_, [this](Voter& sender, auto& response) {
        HandleResponse(sender, response);
      });
    }
    is_retry_scheduled_ = false;
    timer_ = context_.environment.StartTimer(kRefreshInterval, [this] { RetryVoters(); });
  }

  void HandleResponse(Voter& voter, Response<Request>& response) {
    reply_time_ = context_.environment.GetTime() - voter.request_time - response.handshake_time;
    voter.vote = get_vote_(response);
    if (voter.vote == Vote::kAccept) {
      replies_.push_back(std::move(response.reply));
      if (voters_.HasQuorumWhere([](const Voter& other) { return other.vote == Vote::kAccept; })) {
        Finish(std::move(replies_));
      }
    } else if (voter.vote == Vote::kRetry) {
      // Only a cut-off minority may have the newer epoch, so the pending requests have until the
      // retry to complete a quorum in this one.
      if (voters_.GetLatestConfiguration() != voters_.GetConfiguration() &&
          !voters_.HasQuorumWhere(
              [](const Voter& other) { return !other.vote || other.vote == Vote::kAccept; })) {
        RetryVoters();
      } else if (!std::exchange(is_retry_scheduled_, true)) {
        timer_ =
            context_.environment.StartTimer(backoff_.GetNextDelay(), [this] { RetryVoters(); });
      }
    } else if (voter.vote == Vote::kAbort || !voters_.HasQuorumWhere([](const Voter& other) {
                 return other.vote != Vote::kReject;
               })) {
      Finish(response.status.IsOk() ? Status(StatusCode::kConflict, "no quorum accepts the request")
                                    : response.status);
    }
  }

  void Finish(Result<Replies> outcome) {
    voters_.clear();
    timer_ = {};
    std::exchange(on_done_, nullptr)(std::move(outcome));
  }

  OperationBase& owner_;
  const ClientContext context_;
  Request request_;
  std::function<void(Result<Replies>)> on_done_;
  const VoteFunction get_vote_;
  const bool is_epoch_fixed_;
  GroupFanOut<Voter> voters_;

  std::function<Status(const GroupConfiguration&)> check_configuration_;
  Replies replies_;
  Duration reply_time_{0};
  Backoff backoff_{owner_.GetMaxRetryDelay()};
  bool is_retry_scheduled_ = false;
  Handle timer_;
};

}  // namespace stripecache
