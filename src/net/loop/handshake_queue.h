// Moves a server's TLS handshakes to worker threads while many clients connect at once.
#pragma once

#include <array>
#include <deque>
#include <memory>

#include "net/connection/stream_transfer.h"
#include "net/loop/callback_queue.h"
#include "net/loop/worker_pool.h"

namespace stripecache {

// Belongs to one loop. A server with few new connections starts no thread. See journal/tls.md.
class HandshakeQueue {
 public:
  // That many take the loop about 1% of a second, so they leave the p99 of its requests alone.
  static constexpr int kMaxLoopHandshakesPerSecond = 32;

  explicit HandshakeQueue(CallbackQueue& callback_queue) : callback_queue_(callback_queue) {}

  // Call for each new handshake. Returns whether it belongs on a worker.
  bool CountHandshake(TimePoint now);
  // Runs `transfer` on a worker, and then its connection's FinishTransfer on the loop. Returns
  // false if the process has no worker. A started handshake is urgent, because it holds memory.
  bool QueueTransfer(const std::shared_ptr<StreamTransfer>& transfer, bool is_urgent);
  bool IsFull() const;

 private:
  // Returns false if the process has no worker.
  bool StartJob(std::unique_ptr<Job>& job, const std::shared_ptr<StreamTransfer>& transfer);
  void FinishJob(std::unique_ptr<Job>& job, const StreamTransfer& transfer);

  CallbackQueue& callback_queue_;
  TimePoint interval_end_time_;
  int interval_handshake_count_ = 0;
  std::deque<std::shared_ptr<StreamTransfer>> waiting_transfers_;
  std::array<std::unique_ptr<Job>, 4> jobs_;
};

}  // namespace stripecache
