#include "simulation/simulated_host_memory.h"

#include <algorithm>

namespace stripecache {

SimulatedHostMemory::SimulatedHostMemory(SimulatedNetwork& network, uint64_t unit_bytes,
                                         uint64_t unit_count, double failure_probability)
    : network_(network),
      failure_probability_(failure_probability),
      entry_ids_(unit_count),
      headers_(unit_count),
      page_states_(unit_count / kUnitsPerPage),
      bytes_(unit_count * unit_bytes),
      layout_{*tables_, entry_ids_, headers_, page_states_, unit_bytes} {}

Result<Buffer> SimulatedHostMemory::MapRange(uint64_t offset, uint64_t size_bytes,
                                             Access /*access*/) {
  if (DrawFailure()) return Status(StatusCode::kSystemError, "no descriptor is free");
  const auto lock = locks_.emplace(locks_.end(), offset, offset + size_bytes);
  const auto release = [memory = shared_from_this(), lock](void*) { memory->locks_.erase(lock); };
  return Buffer{MutableByteSpan(bytes_).subspan(offset, size_bytes), {this, release}, size_bytes};
}

bool SimulatedHostMemory::RunExclusively(uint64_t offset, uint64_t size_bytes,
                                         absl::FunctionRef<void()> function) {
  const auto is_conflict = [&](const auto& lock) {
    return lock.first < offset + size_bytes && offset < lock.second;
  };
  if (std::ranges::any_of(locks_, is_conflict) || DrawFailure()) return false;
  function();
  return true;
}

void SimulatedHostMemory::DiscardPage(uint64_t offset) {
  std::ranges::fill(MutableByteSpan(bytes_).subspan(offset, kUnitsPerPage * layout_.unit_bytes),
                    std::byte{0});
}

uint64_t SimulatedHostMemory::GetCommittedBytes() const {
  const auto is_used = [](PageState state) { return state != PageState::kAbsent; };
  return std::ranges::count_if(page_states_, is_used) * kUnitsPerPage * layout_.unit_bytes;
}

void SimulatedHostMemory::DamageByte(uint64_t offset) {
  ++change_stamp_;
  RunExclusively(offset, 1, [&] { bytes_[offset] ^= std::byte{0xff}; });
}

}  // namespace stripecache
