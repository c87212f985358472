// Sends one request to every voter of a group until a quorum accepts it in one epoch.
#pragma once

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "client/runtime/operation.h"
#include "placement/key_placement.h"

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

// Returns whether the `member` fields of the peers that satisfy `is_counted` form a quorum.
template <typename Peer, typename Predicate>
bool HasQuorumAmong(const std::vector<Peer>& peers, const GroupConfiguration& configuration,
                    Predicate is_counted) {
  absl::InlinedVector<IncarnationId, 2 * kMaxSlotCount> counted;
  for (const Peer& peer : peers) {
    if (is_counted(peer)) counted.push_back(peer.member.incarnation);
  }
  return counted.size() >= configuration.current.quorum_size &&
         HasQuorum(configuration, [&](IncarnationId incarnation) {
           return std::find(counted.begin(), counted.end(), incarnation) != counted.end();
         });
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
        group_(group),
        request_(std::move(request)),
        on_done_(std::move(on_done)),
        get_vote_(std::move(get_vote)),
        fixed_configuration_(std::move(fixed_configuration)) {
    SendRequests();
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
  struct Voter {
    Member member;
    std::optional<Vote> vote = Vote::kRetry;  // Absent while a request is pending.
    TimePoint request_time;
    Handle call;
  };

  void SendRequests() {
    if (owner_.IsDone()) return;
    ConfigurationPointer latest = context_.state.view.GetConfiguration(group_);
    if (fixed_configuration_) {
      if (configuration_ && latest->epoch != configuration_->epoch) {
        return Finish(Status(StatusCode::kStaleEpoch, "the group has a newer epoch"));
      }
      latest = fixed_configuration_;
    }
    if (latest != configuration_) {
      if (Status status = check_configuration_ ? check_configuration_(*latest) : Status();
          !status.IsOk())
        return Finish(std::move(status));
      if (configuration_) context_.environment.CountEvent("quorum.epoch_restart");
      configuration_ = std::move(latest);
      replies_.clear();
      voters_.clear();
      for (const Member& member : GetVoters(*configuration_)) voters_.push_back({member});
    }
    for (Voter& voter : voters_) {
      if (voter.vote != Vote::kRetry) continue;
      voter.vote.reset();
      voter.request_time = context_.environment.GetTime();
      request_.header = owner_.MakeHeader(*configuration_, voter.member);
      const auto on_response = [this, &voter](Response<Request> response) {
        HandleResponse(voter, response);
      };
      voter.call = StartCall(context_.environment, voter.member.address, request_, on_response);
    }
    is_retry_scheduled_ = false;
    timer_ = context_.environment.StartTimer(kRefreshInterval, [this] { SendRequests(); });
  }

  void HandleResponse(Voter& voter, Response<Request>& response) {
    if (owner_.IsDone()) return;
    reply_time_ = context_.environment.GetTime() - voter.request_time;
    voter.vote = get_vote_(response);
    if (!response.status.IsOk()) owner_.RecordFailure(voter.member.address, response);
    if (voter.vote == Vote::kAccept) {
      replies_.push_back(std::move(response.reply));
      if (HasQuorumAmong(voters_, *configuration_,
                         [](const Voter& other) { return other.vote == Vote::kAccept; })) {
        Finish(std::move(replies_));
      }
    } else if (voter.vote == Vote::kRetry) {
      // Only a cut-off minority may have the newer epoch, so the pending requests have until the
      // retry to complete a quorum in this one.
      if (context_.state.view.GetConfiguration(group_) != configuration_ &&
          !HasQuorumAmong(voters_, *configuration_, [](const Voter& other) {
            return !other.vote || other.vote == Vote::kAccept;
          })) {
        SendRequests();
      } else if (!std::exchange(is_retry_scheduled_, true)) {
        timer_ =
            context_.environment.StartTimer(backoff_.GetNextDelay(), [this] { SendRequests(); });
      }
    } else if (voter.vote == Vote::kAbort ||
               !HasQuorumAmong(voters_, *configuration_,
                               [](const Voter& other) { return other.vote != Vote::kReject; })) {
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
  const GroupIndex group_;
  Request request_;
  std::function<void(Result<Replies>)> on_done_;
  const VoteFunction get_vote_;
  const ConfigurationPointer fixed_configuration_;
  std::function<Status(const GroupConfiguration&)> check_configuration_;
  ConfigurationPointer configuration_;
  std::vector<Voter> voters_;
  Replies replies_;
  Duration reply_time_{0};
  Backoff backoff_{owner_.GetMaxRetryDelay()};
  bool is_retry_scheduled_ = false;
  Handle timer_;
};

}  // namespace stripecache
