// Confirms, before groups are reset, that no node knows a newer configuration of them.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "protocol/membership_messages.h"

namespace stripecache {

class ResetPoll {
 public:
  // `on_reply` must adopt the newer configurations, and must not destroy the poll.
  ResetPoll(Environment& environment, SealRequest request, Duration call_timeout,
            std::function<void(IncarnationId, ConfigureReply)> on_reply);

  const std::vector<GroupEpoch>& GetGroups() const { return request_.groups; }

  // Asks those of `nodes` that have not answered, and returns whether all have.
  bool PollNodes(const std::vector<Member>& nodes);

 private:
  struct Call {
    bool is_answered = false;
    TimePoint retry_time;
    Handle handle;
  };

  Environment& environment_;
  SealRequest request_;
  const Duration call_timeout_;
  const std::function<void(IncarnationId, ConfigureReply)> on_reply_;
  std::map<IncarnationId, Call> calls_;
};

}  // namespace stripecache
