#include "node/store/prefaulter.h"

namespace stripecache {

void Prefaulter::ReplenishPool() {
  if (!regions_.empty()) return;
  regions_ = pool_.ReserveRegions();
  if (regions_.empty()) return;
  tasks_ = environment_.StartTasks(
      regions_.size(), [this](size_t index) { PopulatePages(regions_[index]); },
      [this] {
        regions_.clear();
        pool_.AddReservedRegions();
        budget_.UpdateLimit(environment_.GetTime());
        ReplenishPool();
      });
}

}  // namespace stripecache
