#include "node/store/prefaulter.h"

namespace stripecache {

void Prefaulter::PopulateRegions() {
  if (!regions_.empty()) return;
  regions_ = pool_.StartPopulation();
  if (regions_.empty()) return;
  tasks_ = environment_.StartTasks(
      regions_.size(), /*call_bytes=*/0, [this](size_t index) { PopulatePages(regions_[index]); },
      [this] {
        regions_.clear();
        pool_.FinishPopulation();
        budget_.UpdateLimit(environment_.GetTime());
        PopulateRegions();
      });
}

}  // namespace stripecache
