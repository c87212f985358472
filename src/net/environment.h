// The only source of I/O, time and randomness for protocol state machines.
//
// EventLoop implements it with sockets, and the simulator with a seeded event queue. One thread at
// a time uses an Environment. Callbacks run on that thread, and never inside the call that
// registered them.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "common/buffer_guard.h"
#include "common/bytes.h"
#include "common/release.h"
#include "common/status.h"
#include "common/time.h"
#include "net/address.h"
#include "net/auth/peer.h"

namespace stripecache {

// Bulk bytes that follow a message body in frames.
struct Payload {
  Segments segments;
  // Keeps `segments` valid and unchanged. Released when the transport no longer reads them.
  std::shared_ptr<const void> owner;
  // If set, the transport may pass the pages to the kernel by reference. It increments the count
  // first, and decrements it only when the peer confirms that it has consumed the bytes. While the
  // count is positive the pages must not be overwritten, even after `owner` is released: unmap
  // them or discard them with MADV_DONTNEED instead. The payload of a request may be overwritten
  // once its call is cancelled: it is passed by reference only to a loopback address,
  // so only a server on the same machine can see the new bytes, which fail its checksums.
  std::shared_ptr<std::atomic<uint32_t>> zero_copy_reference_count;
  // If set, the transport adds the payload bytes that it has passed to the network.
  std::shared_ptr<std::atomic<uint64_t>> sent_byte_count;
  // Once this is revoked, the transport sends zeros instead of `segments`.
  BufferGuard* guard = nullptr;
};

struct OutgoingMessage {
  uint16_t type = 0;
  std::string body;
  Payload payload;
  // Payload frames of a background message yield to those of other messages.
  bool is_background = false;
};

// `body` is valid only during the callback that receives it.
struct IncomingMessage {
  uint16_t type = 0;
  std::string_view body;
  uint64_t payload_size = 0;
  Release sender_release;  // Only in a request.
  // Only in a reply: how long the request waited for its connection, which no later one will.
  Duration handshake_time{0};
};

// The destination of an incoming payload. Its methods run one at a time, but possibly while
// another thread runs a callback.
class PayloadSink {
 public:
  virtual ~PayloadSink() = default;
  // Returns a non-empty buffer for the next bytes of the payload.
  virtual MutableByteSpan GetBuffer() = 0;
  // Reports that the first `size` bytes of that buffer are filled. Runs on the thread that got the
  // buffer, before that thread uses another sink.
  virtual void CommitBytes(size_t size) = 0;
};

// What to do with the payload of an incoming message. Without `sink`, the payload is discarded, its
// sender is told to stop, and neither callback runs.
struct PayloadReceiver {
  std::shared_ptr<PayloadSink> sink;
  // Runs once: after the last byte (also if payload_size is 0), or when the transfer fails.
  std::function<void(Status)> on_complete;
  // Optional. Runs after more bytes have arrived; consecutive arrivals may share one call.
  std::function<void()> on_progress;
  // Once this is revoked, the transport discards the remaining bytes.
  BufferGuard* guard = nullptr;
};

// Receives the reply to a call, or a transport error: kRefused if the connection was refused,
// kUnavailable if it failed otherwise, and kUnauthenticated or kNotMember if the handshake did.
using ReplyCallback = std::function<PayloadReceiver(Result<IncomingMessage>)>;

// The server's end of one call. It may outlive its connection; the reply is then discarded.
class ReplyChannel {
 public:
  virtual ~ReplyChannel() = default;
  virtual const Peer& GetPeer() const = 0;
  // Returns false once the connection is known to be closed.
  virtual bool IsConnected() const { return true; }
  // Call at most once.
  virtual void SendReply(OutgoingMessage reply) = 0;
};

using RequestCallback =
    std::function<PayloadReceiver(const IncomingMessage&, std::shared_ptr<ReplyChannel>)>;

class Environment;

// Owns a timer, a call or tasks, and must not outlive its Environment. Destruction or assignment
// cancels it: afterwards no callback runs, and the transport accesses neither its sink nor its
// payload. A cancelled request may still be delivered. A callback may destroy its own handle.
class [[nodiscard]] Handle {
 public:
  Handle() = default;
  Handle(Environment* environment, uint64_t id) : environment_(environment), id_(id) {}
  Handle(Handle&& other) noexcept
      : environment_(std::exchange(other.environment_, nullptr)), id_(other.id_) {}
  Handle& operator=(Handle&& other) noexcept {
    Handle previous(std::move(other));
    std::swap(environment_, previous.environment_);
    std::swap(id_, previous.id_);
    return *this;
  }
  inline ~Handle();

 private:
  Environment* environment_ = nullptr;
  uint64_t id_ = 0;
};

class Environment {
 public:
  virtual ~Environment() = default;

  virtual TimePoint GetTime() = 0;
  // May jump in either direction, so safety must not depend on it.
  virtual WallTime GetWallTime() = 0;
  virtual uint64_t GetRandom() = 0;

  virtual Handle StartTimer(Duration delay, std::function<void()> callback) = 0;

  // Sends `request`, connecting first if necessary. `callback` runs at most once. A call has no
  // timeout of its own, and calls have no delivery order. A request without a payload is still
  // sent after cancellation, within the limit of the connection's queue. If a reused connection
  // turns out to be closed, the request is sent again on a new one, so it may be delivered twice.
  virtual Handle StartCall(const Address& address, OutgoingMessage request,
                           ReplyCallback callback) = 0;

  // Sends a request that has no payload and gets no reply. Delivery is best effort.
  virtual void SendNotice(const Address& address, OutgoingMessage notice) = 0;

  // Returns when bytes from `address` last arrived on an outgoing connection, replies to cancelled
  // calls included, or TimePoint() if that is unknown.
  virtual TimePoint GetLastReceiveTime(const Address& address) = 0;

  // Closes the connection for requests to `address` if that host has not acknowledged all of its
  // packets, and returns whether it did. The next call then reconnects at once, instead of waiting
  // for TCP's retransmission backoff. The calls in flight are sent again or fail.
  virtual bool CloseUnacknowledgedConnection(const Address& address) = 0;

  // Runs task(0) to task(task_count - 1) on worker threads, which start them in this order, and
  // then `on_done` as a callback. Cancellation skips the tasks that have not started and waits for
  // the others, so each should take at most a millisecond. Tasks must not use the Environment.
  // Workers prefer the tasks of the call with the fewest `call_bytes`; see common/work_priority.h.
  virtual Handle StartTasks(size_t task_count, uint64_t call_bytes,
                            std::function<void(size_t)> task, std::function<void()> on_done) = 0;

  // See common/page_residency.h.
  virtual bool HasAbsentPages(MutableByteSpan bytes) = 0;

  // Adds `amount` to a counter, for metrics and for the simulator's branch coverage. `name` is a
  // string literal of the form "component.event".
  virtual void AddToCounter(std::string_view name, uint64_t amount) = 0;
  void CountEvent(std::string_view name) { AddToCounter(name, 1); }

 private:
  friend class Handle;
  // Does nothing if the timer or call has finished. Ids are never reused.
  virtual void CancelHandle(uint64_t id) = 0;
};

Handle::~Handle() {
  if (environment_ != nullptr) environment_->CancelHandle(id_);
}

}  // namespace stripecache
