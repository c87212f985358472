// Notices when new values accumulate without their usual first reads.
#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "node/store/access_history.h"

namespace stripecache {

// A burst may be a scan, or the output of a stage whose readers have not started. Nothing tells the
// two apart, and the rates that were learned before it do not describe it.
class WriteBurstDetector {
 public:
  // A new value has a read count of 0, or of 1 if it was computed after a miss.
  static constexpr size_t kReadCountLimit = 2;

  void RecordWrite(uint8_t read_count, double size_bytes);
  void RecordHit(AccessHistory history);
  // Call after at least one tick. The usual rates decay by `weight`.
  void EndInterval(size_t tick_count, double weight);

  // Returns the read count of the values of the present burst, if there is one.
  std::optional<uint8_t> FindBurst() const;

  STRIPECACHE_FIELDS(usual_, recent_)

 private:
  struct Counts {
    double write_count = 0;
    double written_bytes = 0;
    double first_read_count = 0;

    void AddCounts(const Counts& other);

    STRIPECACHE_FIELDS(write_count, written_bytes, first_read_count)
  };
  // The last element has the higher read counts.
  using Interval = std::array<Counts, kReadCountLimit + 1>;

  Interval usual_;
  // One for each tick, the newest first. They must cover less than the protection of unread values.
  std::array<Interval, 5> recent_;
};

}  // namespace stripecache
