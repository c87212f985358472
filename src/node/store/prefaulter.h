// Makes the new memory of a pool resident on worker threads. The first access to a huge page can
// take milliseconds, if the kernel has to compact memory or a hypervisor has to supply it.
#pragma once

#include <vector>

#include "net/environment.h"
#include "node/store/memory_budget.h"

namespace stripecache {

class Prefaulter {
 public:
  Prefaulter(Environment& environment, MemoryPool& pool, MemoryBudget& budget)
      : environment_(environment), pool_(pool), budget_(budget) {}

  // Call after an allocation, and regularly for those of compaction.
  void PopulateRegions();

 private:
  Environment& environment_;
  MemoryPool& pool_;
  MemoryBudget& budget_;
  std::vector<MutableByteSpan> regions_;
  Handle tasks_;
};

}  // namespace stripecache
