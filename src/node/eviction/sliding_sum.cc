#include "node/eviction/sliding_sum.h"

#include <algorithm>

namespace stripecache {

void SlidingSum::AddAmount(TimePoint now, double amount) {
  if (intervals_.empty() || now - intervals_.back().start_time >= resolution_) StartInterval(now);
  totals_.sum += amount;
  totals_.square_sum += amount * amount;
}

void SlidingSum::StartInterval(TimePoint now) {
  intervals_.erase(intervals_.begin(),
                   std::ranges::lower_bound(intervals_, now - window_, {}, &Interval::start_time));
  intervals_.push_back({now, totals_});
}

SlidingSum::Totals SlidingSum::GetTotalsSince(TimePoint time) const {
  const auto first = std::ranges::lower_bound(intervals_, time, {}, &Interval::start_time);
  if (first == intervals_.end()) return {};
  return {totals_.sum - first->earlier_totals.sum,
          totals_.square_sum - first->earlier_totals.square_sum};
}

}  // namespace stripecache
