#include "controller/reset_poll.h"

namespace stripecache {

ResetPoll::ResetPoll(Environment& environment, SealRequest request, Duration call_timeout,
                     std::function<void(IncarnationId, ConfigureReply)> on_reply)
    : environment_(environment),
      request_(std::move(request)),
      call_timeout_(call_timeout),
      on_reply_(std::move(on_reply)) {}

bool ResetPoll::PollNodes(const std::vector<Member>& nodes) {
  const TimePoint now = environment_.GetTime();
  bool have_all_answered = true;
  for (const Member& node : nodes) {
    Call& call = calls_[node.incarnation];
    if (call.is_answered) continue;
    have_all_answered = false;
    if (now < call.retry_time) continue;
    call.retry_time = now + call_timeout_;
    request_.header.receiver = node.incarnation;
    call.handle = StartCall(environment_, node.address, request_,
                            [this, &call, node](Response<SealRequest> response) {
                              call.is_answered = response.status.IsOk();
                              if (response.status.GetCode() == StatusCode::kNotReady)
                                call.retry_time = {};
                              if (call.is_answered)
                                on_reply_(node.incarnation, std::move(response.reply));
                            });
  }
  return have_all_answered;
}

}  // namespace stripecache
