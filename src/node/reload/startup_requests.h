// The retries and the timeout of the requests that a process sends before it creates its node.
#pragma once

#include <functional>

#include "net/loop/event_loop.h"

namespace stripecache {

// Runs `loop`, and calls `send_requests` periodically, until `is_done` or for 10 s.
inline void RepeatRequestsUntil(EventLoop& loop, const std::function<void()>& send_requests,
                                const std::function<bool()>& is_done) {
  constexpr Duration kRoundInterval = 500ms;
  constexpr int kRoundCount = 20;
  for (int round = 0; round < kRoundCount && !is_done(); ++round) {
    send_requests();
    bool has_expired = false;
    const Handle timer = loop.StartTimer(kRoundInterval, [&] { has_expired = true; });
    loop.RunUntil([&] { return has_expired || is_done(); });
  }
}

}  // namespace stripecache
