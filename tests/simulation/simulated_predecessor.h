// The memory of a simulated node whose process has ended.
#pragma once

#include <cstring>
#include <memory>

#include "node/node.h"
#include "node/reload/crash_state.h"
#include "node/reload/crash_state_writer.h"
#include "node/store/inventory_writer.h"
#include "node/store/object_store.h"

namespace stripecache {

// One successor's connection to a memory keeper.
struct SimulatedKeeper final : PreviousMemory {
  std::unique_ptr<Node> node;  // Null once the keeper or that successor has ended.

  MemoryPool& GetPool() const { return *node->GetContext().store.GetMemory().GetPool(); }

  bool ReadBytes(std::span<const AddressRange> ranges, MutableByteSpan destination) override {
    if (HasFailed()) return false;
    for (const auto& [address, size_bytes] : ranges) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      std::memcpy(destination.data(), reinterpret_cast<const void*>(address), size_bytes);
      destination = destination.subspan(size_bytes);
    }
    return true;
  }
  void FreeRegion(AddressRange region) override {
    if (!HasFailed()) GetPool().SurrenderRegion(region.address);
  }
  bool HasFailed() const override { return node == nullptr; }
};

// Returns what a keeper sends after a crash that has interrupted no update.
inline std::string EncodeCrashState(const Node& node) {
  if (!node.HasCrashState()) return "";
  std::string crash_state;
  std::string buffer;
  const auto append_bytes = [&](ByteSpan bytes) { crash_state += AsText(bytes); };
  node.WriteCrashState(CrashStateWriter(InventoryWriter(append_bytes), buffer));
  return crash_state;
}

// Requires that the process of `node` has crashed. With `is_reload`, the incarnation continues.
// `keepers` lists those of the earlier processes, and is updated for the next call.
inline Predecessor MakePredecessor(std::unique_ptr<Node> node, bool is_reload,
                                   std::vector<std::weak_ptr<SimulatedKeeper>>& keepers) {
  Predecessor predecessor{.snapshot = is_reload ? node->EncodeSnapshot() : "",
                          .resumption_deadline = node->GetResumptionDeadline()};
  node->WriteInventory(
      InventoryWriter([&](ByteSpan bytes) { predecessor.inventory += AsText(bytes); }));
  const auto add_keeper = [&](std::unique_ptr<Node> kept_node) {
    const auto keeper = std::make_shared<SimulatedKeeper>();
    keeper->node = std::move(kept_node);
    std::string regions;
    InventoryWriter([&](ByteSpan bytes) {
      regions += AsText(bytes);
    }).WriteRegions(keeper->GetPool());
    predecessor.sources.push_back({keeper, *Deserialize<PoolRegions>(regions)});
    keepers.push_back(keeper);
  };
  const auto earlier_keepers = std::exchange(keepers, {});
  add_keeper(std::move(node));
  for (const std::weak_ptr<SimulatedKeeper>& reference : earlier_keepers) {
    if (const auto keeper = reference.lock(); keeper && keeper->node) {
      add_keeper(std::move(keeper->node));
    }
  }
  return predecessor;
}

}  // namespace stripecache
