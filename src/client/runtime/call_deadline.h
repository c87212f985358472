// Ends a call at its ClientContext::deadline.
#pragma once

#include <algorithm>
#include <optional>

#include "client/runtime/client_context.h"

namespace stripecache {

// Returns the ClientContext::deadline of a call that starts at `now`.
inline TimePoint ComputeDeadline(TimePoint now, std::optional<Duration> deadline) {
  return deadline ? now + std::min(*deadline, TimePoint::max() - now) : TimePoint::max();
}

// Aborts `operation` as its timeout would, so a write ends as refused or with an unknown outcome.
// Keep the handle until the operation is destroyed.
template <typename OperationType>
Handle StartDeadlineTimer(const ClientContext& context, OperationType& operation) {
  if (context.deadline == TimePoint::max()) return {};
  const Duration delay = std::max<Duration>(context.deadline - context.environment.GetTime(), 0s);
  return context.environment.StartTimer(delay, [context, &operation] {
    context.environment.CountEvent("client.deadline_exceeded");
    // The call may end before it suspects its map. A backlog shows that the cause is overload.
    ClientState& state = context.state;
    if (!state.scheduler.HasBacklog() && !state.uploads.GetLink().HasBacklog())
      state.map_refresher.RequestRefresh(context);
    operation.Abort({StatusCode::kUnavailable, "the call did not end before its deadline"});
  });
}

// Returns the timeout of an operation that ignores `deadline`, which then limits each of its waits.
// A lease lasts for seconds, and a shorter timeout would only lose it sooner.
inline Duration LimitTimeout(Duration timeout, std::optional<Duration> deadline) {
  return std::min(timeout, std::max<Duration>(deadline.value_or(timeout), 1s));
}

}  // namespace stripecache
