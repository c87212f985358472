#include "node/store/entry.h"

#include <algorithm>
#include <bit>

namespace stripecache {
namespace {

struct Flags {
  uint8_t kind : 3;
  bool is_evicted : 1;
  bool has_generation : 1;
  bool has_expiry : 1;
  bool has_chunk : 1;
  bool has_discard_count : 1;
};

// Set in the stored size of a row that also has uncompressed_bytes.
constexpr uint32_t kCompressedBit = 1U << 31;

// Passes the fields that `flags` selects to `transfer`, in the order of the row.
void TransferHeader(Flags flags, auto& header, uint32_t& size_bytes, const auto& transfer) {
  transfer(header.version.counter, header.version.writer_id);
  if (flags.has_generation) transfer(header.version.generation);
  if (header.HasStripe()) {
    auto& stripe = header.stripe;
    transfer(stripe.id, size_bytes, stripe.data_chunk_count, stripe.parity_chunk_count,
             stripe.checksum, header.history, header.access_time_seconds);
    if ((size_bytes & kCompressedBit) != 0) transfer(header.uncompressed_bytes);
  }
  if (flags.has_expiry) transfer(*header.expiry);
  if (flags.has_chunk) transfer(*header.chunk_index);
  if (flags.has_discard_count) transfer(header.discard_count);
}

struct RowReader {
  ByteReader bytes;
  bool is_valid = true;

  void ReadFields(auto&... fields) { is_valid &= bytes.ReadFields(fields...); }

  EntryHeader ReadHeader() {
    uint8_t flag_bits = 0;
    ReadFields(flag_bits);
    const auto flags = std::bit_cast<Flags>(flag_bits);
    EntryHeader header{.version = {.is_evicted = flags.is_evicted}, .kind = RecordKind{flags.kind}};
    if (flags.has_expiry) header.expiry.emplace();
    if (flags.has_chunk) header.chunk_index.emplace();
    uint32_t size_bytes = 0;
    TransferHeader(flags, header, size_bytes, [this](auto&... fields) { ReadFields(fields...); });
    header.stripe.size_bytes = size_bytes & ~kCompressedBit;
    return header;
  }

  void ReadList(auto& elements) {
    uint16_t count = 0;
    ReadFields(count);
    elements.resize(count);
    for (auto& element : elements) ReadFields(element);
  }
};

}  // namespace

std::string EncodeEntry(const Entry& entry) {
  const EntryHeader& header = entry.header;
  const Flags flags{static_cast<uint8_t>(header.kind), header.version.is_evicted,
                    header.version.generation != 0,    header.expiry.has_value(),
                    header.chunk_index.has_value(),    header.discard_count != 0};
  ByteWriter writer;
  writer.WriteFields(std::bit_cast<uint8_t>(flags));
  auto size_bytes = static_cast<uint32_t>(header.stripe.size_bytes);
  if (header.uncompressed_bytes != 0) size_bytes |= kCompressedBit;
  TransferHeader(flags, header, size_bytes,
                 [&](const auto&... fields) { writer.WriteFields(fields...); });
  if (flags.has_chunk) {
    const auto write_list = [&](const auto& elements) {
      CHECK(elements.size() <= UINT16_MAX);
      writer.WriteFields(static_cast<uint16_t>(elements.size()));
      for (const auto& element : elements) writer.WriteFields(element);
    };
    write_list(entry.chunk.extents);
    write_list(entry.chunk.block_checksums);
  }
  // An extension usually ends in unset fields, so its trailing zeros are stored as a count.
  const std::string_view extension = entry.extension;
  const auto zero_count = static_cast<uint8_t>(
      std::min<size_t>(extension.size() - (extension.find_last_not_of('\0') + 1), UINT8_MAX));
  writer.WriteFields(zero_count);
  std::string row = writer.TakeBytes();
  row += extension.substr(0, extension.size() - zero_count);
  return row;
}

std::optional<Entry> ParseEntry(std::string_view row) {
  RowReader reader{ByteReader(row)};
  std::optional<Entry> entry(std::in_place);
  entry->header = reader.ReadHeader();
  if (entry->header.chunk_index) {
    reader.ReadList(entry->chunk.extents);
    reader.ReadList(entry->chunk.block_checksums);
  }
  uint8_t zero_count = 0;
  reader.ReadFields(zero_count);
  entry->extension = row.substr(row.size() - reader.bytes.GetRemainingSize());
  entry->extension.append(zero_count, '\0');
  if (!reader.is_valid) entry.reset();
  return entry;
}

Entry DecodeEntry(std::string_view row) {
  std::optional<Entry> entry = ParseEntry(row);
  CHECK(entry.has_value());
  return *std::move(entry);
}

EntryHeader DecodeEntryHeader(std::string_view row) {
  RowReader reader{ByteReader(row)};
  const EntryHeader header = reader.ReadHeader();
  CHECK(reader.is_valid);
  return header;
}

ChunkAllocation DecodeChunkExtents(std::string_view row) {
  RowReader reader{ByteReader(row)};
  ChunkAllocation chunk;
  if (reader.ReadHeader().chunk_index) reader.ReadList(chunk.extents);
  CHECK(reader.is_valid);
  return chunk;
}

}  // namespace stripecache
