#include "net/loop/handshake_queue.h"

#include <algorithm>

#include "net/connection/connection.h"

namespace stripecache {
namespace {

// The work of at least 100 ms, for which a loop stops accepting.
constexpr size_t kMaxWaitingCount = 1024;

}  // namespace

bool HandshakeQueue::CountHandshake(TimePoint now) {
  if (now >= interval_end_time_) {
    // During a burst, the loop runs none.
    const bool is_burst = now < interval_end_time_ + 1s &&
                          interval_handshake_count_ > 2 * kMaxLoopHandshakesPerSecond;
    interval_handshake_count_ = is_burst ? kMaxLoopHandshakesPerSecond : 0;
    interval_end_time_ = now + 1s;
  }
  return ++interval_handshake_count_ > kMaxLoopHandshakesPerSecond;
}

bool HandshakeQueue::QueueTransfer(const std::shared_ptr<StreamTransfer>& transfer,
                                   bool is_urgent) {
  const auto job = std::ranges::find(jobs_, nullptr, &std::unique_ptr<Job>::get);
  if (job != jobs_.end()) return StartJob(*job, transfer);
  is_urgent ? waiting_transfers_.push_front(transfer) : waiting_transfers_.push_back(transfer);
  return true;
}

bool HandshakeQueue::IsFull() const { return waiting_transfers_.size() >= kMaxWaitingCount; }

bool HandshakeQueue::StartJob(std::unique_ptr<Job>& job,
                              const std::shared_ptr<StreamTransfer>& transfer) {
  job = std::make_unique<Job>(
      1, [transfer](size_t) { transfer->MoveBytes(); },
      [this, &job, transfer] {
        callback_queue_.PostCallback([this, &job, transfer] { FinishJob(job, *transfer); });
      });
  if (!job->OfferTasks(/*call_bytes=*/0)) job = nullptr;
  return job != nullptr;
}

void HandshakeQueue::FinishJob(std::unique_ptr<Job>& job, const StreamTransfer& transfer) {
  job = nullptr;
  for (; job == nullptr && !waiting_transfers_.empty(); waiting_transfers_.pop_front()) {
    // Workers never end, so this cannot fail after a success.
    if (waiting_transfers_.front()->GetConnection() != nullptr)
      CHECK(StartJob(job, waiting_transfers_.front()));
  }
  if (Connection* connection = transfer.GetConnection()) connection->FinishTransfer();
}

}  // namespace stripecache
