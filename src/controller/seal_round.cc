#include "controller/seal_round.h"

#include "protocol/relay_messages.h"

namespace stripecache {

SealRound::SealRound(Environment& environment, const ControllerOptions& options,
                     const NodeRegistry& registry, RequestSource find_request,
                     ReplyCallback on_reply)
    : environment_(environment),
      options_(options),
      registry_(registry),
      find_request_(std::move(find_request)),
      on_reply_(std::move(on_reply)) {}

bool SealRound::PollNodes() {
  age_ += options_.tick_interval;
  bool is_waiting = false;
  for (const RegisteredNode& node : registry_.GetNodes()) {
    const SealRequest* shared_request = find_request_(node.GetIncarnation());
    if (node.IsDead() || shared_request == nullptr) continue;
    Call& call = calls_[node.GetIncarnation()];
    if (call.is_answered) continue;
    is_waiting |= node.IsReachable();
    if (age_ < call.retry_age) continue;
    call.retry_age = age_ + options_.call_timeout;
    SealRequest request = *shared_request;
    request.header.receiver = node.GetIncarnation();
    call.handle =
        StartRoutedCall(environment_, node.info.member.address, node.relay, request,
                        std::bind_front(&SealRound::HandleResponse, this, node.info.member));
  }
  return !is_waiting || age_ > options_.call_timeout;
}

void SealRound::HandleResponse(const Member& node, Response<SealRequest> response) {
  Call& call = calls_[node.incarnation];
  if (response.status.GetCode() == StatusCode::kNotReady) call.retry_age = 0s;
  if (!response.status.IsOk()) return;
  call.is_answered = true;
  answered_addresses_.insert(node.address);
  for (const IncarnationId incarnation : response.reply.incarnations) {
    state_file_owners_[incarnation] = node.incarnation;
  }
  on_reply_(node.incarnation, std::move(response.reply));
}

bool SealRound::HasAnswered(IncarnationId incarnation) const {
  const auto call = calls_.find(incarnation);
  return call != calls_.end() && call->second.is_answered;
}

std::optional<IncarnationId> SealRound::FindStateFileOwner(IncarnationId incarnation) const {
  const auto owner = state_file_owners_.find(incarnation);
  return owner == state_file_owners_.end() ? std::nullopt : std::optional(owner->second);
}

}  // namespace stripecache
