#include "node/store/overcommit.h"

#include <algorithm>

#include "node/store/process_meter.h"

namespace stripecache {

void Overcommit::RecordAdoption(uint64_t inherited_bytes, uint64_t headroom_bytes) {
  const MemoryUsage usage = pool_.GetUsage();
  inherited_bytes_ = inherited_bytes;
  max_limit_bytes_ = std::max(usage.committed_bytes, usage.GetOccupiedBytes() + headroom_bytes);
}

void Overcommit::UpdateSize(uint64_t limit_bytes, uint64_t object_bytes, uint64_t headroom_bytes) {
  if (object_bytes + headroom_bytes <= limit_bytes) is_active_ = false;
  inherited_bytes_ = std::min(inherited_bytes_, object_bytes + headroom_bytes);
  // Memory that the node has released does not count toward a later overcommit.
  if (!is_active_) {
    max_limit_bytes_ =
        std::min(max_limit_bytes_, pool_.GetUsage().GetOccupiedBytes() + headroom_bytes);
  }
}

uint64_t Overcommit::RaiseLimit(uint64_t limit_bytes, bool may_start) {
  limit_bytes =
      std::clamp(inherited_bytes_, limit_bytes, limit_bytes + ProcessMeter::kMinMarginBytes / 2);
  is_active_ |=
      may_start && std::min(pool_.GetUsage().GetOccupiedBytes(), max_limit_bytes_) > limit_bytes;
  return is_active_ ? std::max(limit_bytes, max_limit_bytes_) : limit_bytes;
}

}  // namespace stripecache
