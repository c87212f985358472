// What a node stores for one key, and its compact encoding as the value of a row.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/record.h"
#include "storage/eviction_policy.h"
#include "storage/memory_pool.h"

namespace stripecache {

// A stored record without its extension, and what this node alone knows about the object.
struct EntryHeader {
  Version version;
  RecordKind kind = RecordKind::kNoRecord;
  Stripe stripe;
  std::optional<Duration> expiry;      // Since the epoch of TimePoint.
  std::optional<uint8_t> chunk_index;  // Of the chunk of `stripe` that this node holds.
  // Whether every get of the key reaches this node, without which the next two are not stored.
  bool observes_reads = false;
  AccessHistory history;
  uint32_t access_time_seconds = 0;  // Since the epoch of TimePoint.
};

struct Entry {
  EntryHeader header;
  std::string extension;
  ChunkAllocation chunk;  // Empty without header.chunk_index.
};

// Omits absent fields, because every member of a group pays for every byte.
std::string EncodeEntry(const Entry& entry);
Entry DecodeEntry(std::string_view row);
// Does not allocate.
EntryHeader DecodeEntryHeader(std::string_view row);

}  // namespace stripecache
