// The memory of a host cache, for simulated clients.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "client/host_cache/host_cache.h"
#include "simulation/simulated_network.h"

namespace stripecache {

// Like the kernel's, a private mapping shows later changes to the memory, so a test sees it when a
// result changes. Must be owned by a shared_ptr.
class SimulatedHostMemory final : public HostMemory,
                                  public std::enable_shared_from_this<SimulatedHostMemory> {
 public:
  // Each call that needs a resource fails with `failure_probability`.
  SimulatedHostMemory(SimulatedNetwork& network, uint64_t unit_bytes, uint64_t unit_count,
                      double failure_probability = 0);

  const Layout& GetLayout() const override { return layout_; }
  Result<Buffer> MapRange(uint64_t offset, uint64_t size_bytes, Access access) override;
  bool RunExclusively(uint64_t offset, uint64_t size_bytes,
                      absl::FunctionRef<void()> function) override;
  uint64_t GetChangeStamp() override { return change_stamp_; }
  bool HasRoom(uint64_t /*size_bytes*/) override { return has_room && !DrawFailure(); }
  bool CommitPages(uint64_t /*offset*/, uint64_t /*size_bytes*/) override { return !DrawFailure(); }
  void DiscardPage(uint64_t offset) override;

  uint64_t GetCommittedBytes() const;
  // Inverts a byte of the values, unless that is mapped.
  void DamageByte(uint64_t offset);

  bool has_room = true;

 private:
  bool DrawFailure() {
    return failure_probability_ > 0 && network_.DrawBoolean(failure_probability_);
  }

  SimulatedNetwork& network_;
  const double failure_probability_;
  const std::unique_ptr<HostCacheTables> tables_ = std::make_unique<HostCacheTables>();
  std::vector<std::atomic<uint64_t>> entry_ids_;
  std::vector<UnitHeader> headers_;
  std::vector<std::atomic<PageState>> page_states_;
  std::vector<std::byte> bytes_;
  const Layout layout_;
  uint64_t change_stamp_ = 1;
  std::list<std::pair<uint64_t, uint64_t>> locks_;  // The begin and end of each mapping.
};

}  // namespace stripecache
