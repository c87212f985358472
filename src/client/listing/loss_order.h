// Decides whether a write may have preceded a loss that left no names.
#pragma once

#include <algorithm>

#include "protocol/cluster_clock.h"
#include "protocol/map_stamp.h"

namespace stripecache {

struct WriteMoment {
  Duration time{0};  // See ClusterClock. 0 precedes every loss.
  MapStamp stamp;
};

// The cluster times of the nodes that a listing has asked.
class ClockSpread {
 public:
  // `elapsed_time` counts from the start of the listing to the reply with `cluster_time`.
  void AddReply(Duration cluster_time, Duration elapsed_time) {
    if (cluster_time <= Duration(0)) return;
    latest_start_time_ = std::max(latest_start_time_, cluster_time - elapsed_time);
    earliest_reply_time_ = std::min(earliest_reply_time_, cluster_time);
  }
  // Returns how far some node is behind another, because it has not learned of a forward step.
  Duration GetLag() const {
    if (latest_start_time_ <= earliest_reply_time_) return Duration(0);
    return IgnoreSmallDifference(latest_start_time_ - earliest_reply_time_);
  }

 private:
  Duration latest_start_time_{0};
  Duration earliest_reply_time_ = Duration::max();
};

// The resets of the groups that a listing has asked.
struct ResetSummary {
  Duration latest_time{0};  // Of a failure. 0 if there is no reset.
  // Its revision follows all the failures, and is unknown unless one term has listed them all. Its
  // generation_sum includes all the resets.
  MapStamp stamp;

  bool HasReset() const { return latest_time > Duration(0); }

  void AddFailure(const GroupFailure& failure) {
    if (failure.time == Duration(0)) return;
    const bool is_ordered = !HasReset() || failure.revision.term_hash == stamp.revision.term_hash;
    stamp.revision = is_ordered ? std::max(stamp.revision, failure.revision) : MapRevision();
    latest_time = std::max(latest_time, failure.time);
  }

  // Returns false only if the writer or its group knew of every failure. The times decide for a
  // write without a stamp.
  bool MayFollow(const WriteMoment& write) const {
    if (!HasReset()) return false;
    if (!write.stamp.IsKnown()) return write.time <= latest_time;
    const MapRevision& known = write.stamp.revision;
    const bool has_later_revision = stamp.revision.IsKnown() &&
                                    known.term_hash == stamp.revision.term_hash &&
                                    known.number >= stamp.revision.number;
    return !has_later_revision && write.stamp.generation_sum != stamp.generation_sum;
  }
};

}  // namespace stripecache
