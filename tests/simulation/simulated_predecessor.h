// The memory of a simulated node whose process has ended.
#pragma once

#include <cstring>
#include <memory>

#include "node/node.h"
#include "node/store/inventory_writer.h"

namespace stripecache {

// Requires that the process of `node` has crashed. With `is_reload`, the incarnation continues.
inline Predecessor MakePredecessor(std::unique_ptr<Node> node, bool is_reload) {
  struct NodeMemory final : PreviousMemory {
    std::unique_ptr<Node> node;

    void MoveBytes(uint64_t address, MutableByteSpan destination) override {
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      std::memcpy(destination.data(), reinterpret_cast<const void*>(address), destination.size());
    }
    void DiscardBytes(uint64_t, uint64_t) override {}
    bool HasFailed() const override { return false; }
  };
  const auto memory = std::make_shared<NodeMemory>();
  Predecessor predecessor{memory, "", is_reload ? node->EncodeSnapshot() : ""};
  node->WriteInventory(
      InventoryWriter([&](ByteSpan bytes) { predecessor.inventory += AsText(bytes); }));
  memory->node = std::move(node);
  return predecessor;
}

}  // namespace stripecache
