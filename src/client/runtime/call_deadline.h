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
  Environment& environment = context.environment;
  return environment.StartTimer(
      std::max<Duration>(context.deadline - environment.GetTime(), 0s), [&environment, &operation] {
        environment.CountEvent("client.deadline_exceeded");
        operation.Abort({StatusCode::kUnavailable, "the call did not end before its deadline"});
      });
}

}  // namespace stripecache
