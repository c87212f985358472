// Orders a write against the resets of other groups without a clock. See journal/reset-order.md.
#pragma once

#include <compare>
#include <cstdint>

#include "common/serialization.h"

namespace stripecache {

// A version of the cluster map. Only revisions of one term are ordered, because two leaders can
// publish at the same time. Zero if it is unknown.
struct MapRevision {
  uint32_t term_hash = 0;
  uint32_t number = 0;

  STRIPECACHE_FIELDS(term_hash, number)
  auto operator<=>(const MapRevision&) const = default;
  bool IsKnown() const { return term_hash != 0; }
};

constexpr MapRevision MakeMapRevision(uint64_t term, uint64_t number) {
  if (number > UINT32_MAX) return {};
  return {static_cast<uint32_t>(term % 4'294'967'291) + 1, static_cast<uint32_t>(number)};
}

// What some process knew before an event. The two fields may come from different processes.
struct MapStamp {
  MapRevision revision;
  // Over all groups. It is 0 before the first reset, and each reset raises it.
  uint64_t generation_sum = 0;

  STRIPECACHE_FIELDS(revision, generation_sum)
  auto operator<=>(const MapStamp&) const = default;
  // False in the records and replies of release 0.3.1.
  bool IsKnown() const { return *this != MapStamp(); }
  void RaiseTo(const MapStamp& other) {
    if (revision < other.revision) revision = other.revision;
    if (generation_sum < other.generation_sum) generation_sum = other.generation_sum;
  }
};

// Upper bounds of the moment at which a reset group lost its quorum.
struct GroupFailure {
  Duration time{0};  // See ClusterClock. 0 if the group has not been reset.
  // A map that lists the restarts that caused the failure. Unknown after another cause.
  MapRevision revision;

  STRIPECACHE_FIELDS(time, revision)
  // Combines two reports of one failure. A member may learn of it late, so the earlier one counts.
  void MergeReport(const GroupFailure& other) {
    if (other.time > Duration(0) && (time == Duration(0) || other.time < time)) time = other.time;
    if (other.revision.IsKnown() && (!revision.IsKnown() || other.revision < revision))
      revision = other.revision;
  }
};

}  // namespace stripecache
