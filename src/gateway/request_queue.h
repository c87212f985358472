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
  RequestQueue(GatewayContext& gateway, SocketStream& stream)
      : gateway_(gateway), stream_(stream) {}
  ~RequestQueue() { ReleaseSlot(); }

  // Until this call, requests are limited to kSmallRequestBytes and none is queued.
  void EnableLargeRequests();

  // Waits for the next request. Fails as ParseRequest does.
  Result<RespRequest> TakeRequest();

 private:
  struct Entry {
    Result<RespRequest> request;
    uint64_t repeat_count = 1;  // Above 1 only for rejected requests.
  };

  bool QueueRequests(Duration blocked_time);
  void ReleaseSlot();

  GatewayContext& gateway_;
  SocketStream& stream_;
  BufferBudget* budget_ = nullptr;
  std::deque<Entry> entries_;
  uint64_t queued_bytes_ = 0;
  bool has_slot_ = false;
};

}  // namespace stripecache
