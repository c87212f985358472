#include "node/reload/keeper_multiplexer.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>

#include "node/reload/keeper_protocol.h"
#include "node/reload/memory_handover.h"
#include "node/reload/previous_keepers.h"

namespace stripecache {
namespace {

struct RegionLocation {
  PreviousMemory* memory = nullptr;  // Null if no keeper has the region.
  uint64_t address = 0;
};

// `address` is in `layout`, which is that of the process that wrote the inventory.
RegionLocation LocateRegion(const PoolLayout& layout, std::span<const RegionSource> sources,
                            uint64_t address) {
  for (size_t tier = 0; tier < layout.size(); ++tier) {
    const uint64_t offset = address - layout[tier].base_address;
    if (offset >= layout[tier].region_count * layout[tier].region_bytes) continue;
    const uint64_t index = offset / layout[tier].region_bytes;
    for (const auto& [memory, regions] : sources) {
      const auto& [base_address, states] = regions[tier];
      if (index < states.size() && states[index] == RegionState::kPresent)
        return {memory.get(), base_address + offset};
    }
  }
  return {};
}

}  // namespace

Status RunKeeperMultiplexer(const char* socket_text, const std::string& base_name) {
  int socket = -1;
  if (!absl::SimpleAtoi(socket_text, &socket))
    return {StatusCode::kInvalidArgument, "socket_text must be a file descriptor"};
  // A keeper has no log, so the standard descriptors may be sockets.
  spdlog::set_level(spdlog::level::off);
  prctl(PR_SET_NAME, kKeeperProcessName);
  if (socket > 0) close_range(0, socket - 1, 0);
  close_range(socket + 1, ~0U, 0);

  PreviousKeepers keepers;
  ASSIGN_OR_RETURN(Predecessor predecessor, keepers.FetchSections(base_name, /*is_reload=*/false));
  RETURN_IF_ERROR(keepers.DiscardStates());
  const PoolLayout layout = MemoryHandover::ReadLayout(predecessor.inventory);
  SendSection(socket, std::exchange(predecessor.inventory, {}));
  std::vector<std::byte> reply;
  // Each request is for one whole region.
  for (KeeperRequest request; !ReceiveRequests(socket, {&request, 1}).empty();) {
    const auto [memory, address] = LocateRegion(layout, predecessor.sources, request.address);
    const AddressRange range{address, request.sent_bytes};
    reply.resize(request.sent_bytes);
    // The chunks of a lost region then fail their checksums.
    if (memory == nullptr || !memory->ReadBytes({&range, 1}, reply))
      std::ranges::fill(reply, std::byte{0});
    if (memory != nullptr && request.freed_bytes > 0)
      memory->FreeRegion({address, request.freed_bytes});
    if (!SendBytes(socket, reply)) break;
  }
  return {};
}

}  // namespace stripecache
