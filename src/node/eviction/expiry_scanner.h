// Frees expired objects that nobody reads.
#pragma once

#include "node/eviction/object_remover.h"

namespace stripecache {

// Each pass reads only the key ranges whose earliest expiry has passed.
class ExpiryScanner {
 public:
  ExpiryScanner(Environment& environment, const GroupTable& groups, ObjectStore& store,
                ObjectRemover& remover);

 private:
  void ScheduleStep(Duration delay);
  // Returns whether the pass has ended.
  bool RemoveExpiredObjects();

  Environment& environment_;
  const GroupTable& groups_;
  ObjectStore& store_;
  ObjectRemover& remover_;
  ScanCursor cursor_;
  Handle timer_;
};

}  // namespace stripecache
