// The requests of one connection, in order.
//
// Many clients send a whole pipeline before they read a reply, so requests are queued while the
// output is blocked. A pipeline frees no memory until all of it has arrived. Only the holders of a
// pipeline slot therefore queue requests, and the budget has room for all of theirs.
#pragma once

#include <deque>

#include "gateway/gateway_context.h"
#include "gateway/socket_stream.h"

namespace stripecache {

// One thread uses a queue.
class RequestQueue {
 public:
  // While `token` has no role, requests are limited to kSmallRequestBytes and none is queued.
  RequestQueue(GatewayContext& gateway, const ConnectionToken& token, BudgetAccount& memory,
               SocketStream& stream);
  ~RequestQueue() { ReleaseSlot(); }

  // Waits for the next request. Fails as ParseRequest does.
  Result<RespRequest> TakeRequest();
  // Gives the slot to the next connection if the peer has stopped sending.
  void ReleaseIdleSlot();

 private:
  struct Entry {
    Result<RespRequest> request;
    bool is_beyond_limit = false;
    uint64_t repeat_count = 1;  // Above 1 only if is_beyond_limit.
  };

  bool QueueRequests(Duration blocked_time);
  void RejectRequest(RespRequest request, uint64_t limit_bytes);
  void ReleaseSlot();

  GatewayContext& gateway_;
  const ConnectionToken& token_;
  BudgetAccount& memory_;
  SocketStream& stream_;
  std::deque<Entry> entries_;
  uint64_t queued_bytes_ = 0;
  bool has_requested_slot_ = false;
  bool has_slot_ = false;
};

}  // namespace stripecache
