// A typed call that waits for its reply, for command-line tools and tests.
#pragma once

#include <optional>
#include <utility>

#include "net/loop/event_loop.h"
#include "protocol/rpc.h"

namespace stripecache {

// Runs `loop` until the reply arrives. Fails with kUnavailable after `timeout`.
template <typename Request>
Result<typename Request::Reply> CallAndWait(EventLoop& loop, const Address& address,
                                            const Request& request, Duration timeout) {
  std::optional<Response<Request>> response;
  bool is_timed_out = false;
  const Handle timer = loop.StartTimer(timeout, [&] { is_timed_out = true; });
  const Handle call = StartCall(loop, address, request,
                                [&](Response<Request> result) { response = std::move(result); });
  loop.RunUntil([&] { return response.has_value() || is_timed_out; });
  if (!response) {
    return MakeError(StatusCode::kUnavailable, "{} did not reply within {:g} s",
                     FormatAddress(address), ToSeconds(timeout));
  }
  RETURN_IF_ERROR(response->status);
  return std::move(response->reply);
}

}  // namespace stripecache
