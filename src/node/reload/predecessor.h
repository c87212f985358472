// What a node receives from the processes that ran at its address before it.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "access/access_table.h"
#include "common/time.h"
#include "placement/cluster_map.h"
#include "storage/previous_memory.h"

namespace stripecache {

class MemoryPool;

// Covers the inventory, the snapshot, and the encoding of rows and extents. A program that changes
// one of them must raise the number, and still read the previous format to allow a reload.
inline constexpr uint32_t kHandoverFormat = 1;

struct Predecessor {
  // From the newest process to the oldest. There are several if a process ended before all regions
  // had moved to it.
  std::vector<RegionSource> sources;
  // From Node::WriteInventory of the last process that served. Empty if there is no predecessor.
  std::string inventory;
  // From its Node::EncodeSnapshot or from DecodeCrashState, or empty. Valid only if that process
  // ran no callback after encoding it, and only until a successor runs one.
  std::string snapshot;
  // Not empty if `snapshot` is from DecodeCrashState, and so valid only if the records match these.
  std::string record_checksums;
  // From its Node::GetResumptionDeadline.
  TimePoint resumption_deadline = TimePoint::max();
  // That of the last process, if a snapshot has named it.
  std::optional<IncarnationId> incarnation;
  AccessSnapshot access;  // Empty after a crash.
  // If set, receives the new node's pool before any region moves into it.
  std::function<void(std::shared_ptr<MemoryPool>)> on_pool_created;
};

}  // namespace stripecache
