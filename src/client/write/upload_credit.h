// Decides whether a set sends its chunks before the members have admitted them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "protocol/data_messages.h"

namespace stripecache {

// Sending at once saves a round trip. It wastes up to one window if a member is full, or if the
// proposed version fails. See journal/two-round-trips.md.
class UploadCredit {
 public:
  // Returns ReserveRequest::reports_writer.
  bool ClaimReport(TimePoint now) {
    if (report_time_ && now - *report_time_ < kCreditLifetime) return false;
    report_time_ = now;
    return true;
  }

  // `chunk_bytes` is the lowest credit in the replies to a proposal.
  void RecordReservation(TimePoint now, uint64_t chunk_bytes, bool has_conflict) {
    chunk_bytes_ = chunk_bytes;
    expiry_time_ = now + kCreditLifetime;
    penalty_count_ = has_conflict ? kConflictPenaltyCount : std::max(penalty_count_ - 1, 0);
  }
  void RecordOverload() { chunk_bytes_ = 0; }

  bool CoversChunk(const Stripe& stripe) const { return stripe.GetChunkSize() <= chunk_bytes_; }
  bool CoversStripe(TimePoint now, const Stripe& stripe, uint64_t window_bytes,
                    bool is_version_final) const {
    const uint64_t size_bytes = stripe.GetChunkSize();
    if (size_bytes <= kMaxUnclaimedChunkBytes) return true;
    if (chunk_bytes_ == 0 || now >= expiry_time_ || (penalty_count_ > 0 && !is_version_final))
      return false;
    return CoversChunk(stripe) ||
           window_bytes <= size_bytes * stripe.GetChunkCount() / kWasteDivisor;
  }

 private:
  // Each of the two bounds the waste to about an eighth.
  static constexpr int kConflictPenaltyCount = 7;
  static constexpr uint64_t kWasteDivisor = 8;

  uint64_t chunk_bytes_ = 0;
  TimePoint expiry_time_;
  std::optional<TimePoint> report_time_;
  int penalty_count_ = 0;  // The proposals that must succeed before the next one carries bytes.
};

}  // namespace stripecache
