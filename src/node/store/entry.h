// What a node stores for one key, and its compact encoding as the value of a row.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "node/store/access_history.h"
#include "protocol/record.h"
#include "storage/memory_pool.h"

namespace stripecache {

// A stored record without its extension, and what this node alone knows about the object.
struct EntryHeader {
  Version version;
  RecordKind kind = RecordKind::kNoRecord;
  Stripe stripe;
  uint32_t uncompressed_bytes = 0;     // As in the extension, for the totals.
  std::optional<Duration> expiry;      // Since the epoch of TimePoint.
  std::optional<uint8_t> chunk_index;  // Of the chunk of `stripe` that this node holds.
  AccessHistory history;
  uint32_t access_time_seconds = 0;  // Since the epoch of TimePoint.
  // How often the group had discarded its records when this one was stored, modulo 256.
  uint8_t discard_count = 0;

  // A row of kind kNoRecord describes a chunk whose record was discarded.
  bool HasStripe() const { return kind == RecordKind::kValue || chunk_index; }
};

struct Entry {
  EntryHeader header;
  std::string extension;
  ChunkAllocation chunk;  // Empty without header.chunk_index.
};

// Omits absent fields, because every member of a group pays for every byte. Rows pass to
// the next program at a reload, so a change needs a new kHandoverFormat.
std::string EncodeEntry(const Entry& entry);
// Returns nothing if `row` is malformed. The functions below require that it is not.
std::optional<Entry> ParseEntry(std::string_view row);
Entry DecodeEntry(std::string_view row);
// Does not allocate.
EntryHeader DecodeEntryHeader(std::string_view row);
// Omits the block checksums, and so rarely allocates.
ChunkAllocation DecodeChunkExtents(std::string_view row);

}  // namespace stripecache
