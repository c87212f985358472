#include "net/loop/transfer_round.h"

#include <poll.h>
#include <sched.h>

#include <algorithm>
#include <atomic>

namespace stripecache {
namespace {

// Longer rounds synchronize the transfer threads less often, but delay timers and other replies.
constexpr Duration kMaxRoundTime = 1ms;

class TransferRound {
 public:
  TransferRound(size_t connection_count, TransferDirection direction, TimePoint deadline)
      : is_read_(direction == TransferDirection::kRead),
        deadline_(deadline),
        unstarted_count_(connection_count) {}

  void TransferPayload(Connection& connection) {
    --unstarted_count_;
    while (TransferUntilBlocked(connection) == TransferState::kBlocked &&
           WaitForSocket(connection)) {
    }
  }

 private:
  bool HasTimeLeft() const { return std::chrono::steady_clock::now() < deadline_; }

  TransferState TransferUntilBlocked(Connection& connection) {
    ++active_count_;
    TransferState state{};
    do {
      state = is_read_ ? connection.ReadLargePayload() : connection.WriteLargePayload();
    } while (state == TransferState::kReady && HasTimeLeft());
    --active_count_;
    return state;
  }

  // Waits only while the thread has no other connection to serve and the round continues anyway.
  bool WaitForSocket(const Connection& connection) const {
    for (; unstarted_count_ == 0 && active_count_ > 0 && HasTimeLeft(); sched_yield()) {
      if (connection.IsSocketReady(is_read_ ? POLLIN : POLLOUT)) return true;
    }
    return false;
  }

  const bool is_read_;
  const TimePoint deadline_;
  std::atomic<size_t> unstarted_count_;
  std::atomic<size_t> active_count_ = 0;
};

}  // namespace

void RunTransferRound(const ConnectionContext& context, std::span<Connection* const> connections,
                      TransferDirection direction) {
  if (connections.empty()) return;
  TimePoint deadline;
  if (context.use_transfer_threads && connections.size() > 1) {
    // The first rounds are short, so that the other chunks of a stripe can join soon.
    const TimePoint now = context.environment->GetTime();
    deadline =
        now + (context.is_saturated ? kMaxRoundTime
                                    : std::min(now - context.payload_start_time, kMaxRoundTime));
  }
  TransferRound round(connections.size(), direction, deadline);
  context.environment->RunParallel(
      connections.size(), [&](size_t index) { round.TransferPayload(*connections[index]); });
}

}  // namespace stripecache
