#include "storage/row_table.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>

namespace stripecache {
namespace {

struct RowHeader {
  uint32_t value_size : 20;
  uint32_t key_size : 12;
};

RowHeader ReadHeader(const std::byte* data) {
  RowHeader header{};
  std::memcpy(&header, data, sizeof header);
  return header;
}

uint64_t ComputeRowHash(std::string_view key, std::string_view value) {
  return XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size()));
}

}  // namespace

MutableByteSpan RowTable::Row::GetBytes() const {
  const RowHeader header = ReadHeader(data);
  return {data, sizeof header + header.key_size + header.value_size};
}

std::string_view RowTable::Row::GetKey() const {
  return AsText(GetBytes().subspan(sizeof(RowHeader), ReadHeader(data).key_size));
}

std::string_view RowTable::Row::GetValue() const {
  return AsText(GetBytes().last(ReadHeader(data).value_size));
}

uint64_t RowTable::Row::ComputeHash() const { return ComputeRowHash(GetKey(), GetValue()); }

RowTable::~RowTable() {
  for (const Row& row : rows_) pool_.ResizeRow(row.GetBytes(), 0);
}

bool RowTable::MatchesChecksum() const {
  uint64_t sum = 0;
  for (const Row& row : rows_) sum += row.ComputeHash();
  return checksum_.Matches(StateChecksum(sum));
}

std::optional<std::string_view> RowTable::FindValue(std::string_view key) const {
  const auto row = rows_.find(key);
  if (row == rows_.end()) return {};
  return row->GetValue();
}

bool RowTable::PutRow(std::string_view key, std::string_view value) {
  const auto position = rows_.lower_bound(key);
  const bool exists = position != rows_.end() && position->GetKey() == key;
  const RowHeader header{static_cast<uint32_t>(value.size()), static_cast<uint16_t>(key.size())};
  const uint64_t checksum =
      checksum_.GetValue() + ComputeRowHash(key, value) - (exists ? position->ComputeHash() : 0);
  const std::optional<MutableByteSpan> bytes = pool_.ResizeRow(
      exists ? position->GetBytes() : MutableByteSpan(), sizeof header + key.size() + value.size());
  if (!bytes) return false;
  checksum_.ApplyUpdate(checksum, [&] {
    std::memcpy(bytes->data(), &header, sizeof header);
    char* text = reinterpret_cast<char*>(bytes->data() + sizeof header);
    std::copy(value.begin(), value.end(), std::copy(key.begin(), key.end(), text));
    if (exists) {
      position->data = bytes->data();
    } else {
      rows_.insert(position, Row{bytes->data()});
    }
  });
  return true;
}

void RowTable::EraseRow(std::string_view key) {
  const auto row = rows_.find(key);
  if (row == rows_.end()) return;
  const MutableByteSpan bytes = row->GetBytes();
  checksum_.ApplyUpdate(checksum_.GetValue() - row->ComputeHash(), [&] { rows_.erase(row); });
  pool_.ResizeRow(bytes, 0);
}

void RowTable::VisitRows(std::string_view start_after,
                         absl::FunctionRef<bool(std::string_view, std::string_view)> visit) const {
  auto row = rows_.upper_bound(start_after);
  // Rows are scattered among chunks, so each would otherwise cost a cache miss.
  constexpr int kPrefetchDistance = 8;
  constexpr int kCacheLineBytes = 64;
  auto prefetch_row = [ahead = row, end = rows_.end()]() mutable {
    if (ahead == end) return;
    __builtin_prefetch(ahead->data);
    __builtin_prefetch(ahead->data + kCacheLineBytes);
    ++ahead;
  };
  for (int count = 0; count < kPrefetchDistance; ++count) prefetch_row();
  for (; row != rows_.end() && visit(row->GetKey(), row->GetValue()); ++row) prefetch_row();
}

bool RowTable::RelocateRow(std::string_view key) {
  const auto row = rows_.find(key);
  std::byte* data = pool_.RelocateRow(row->GetBytes()).data();
  return std::exchange(row->data, data) != data;
}

void RowTable::VisitRowBytes(absl::FunctionRef<void(ByteSpan)> visit) const {
  for (const Row& row : rows_) visit(row.GetBytes());
}

std::pair<std::string_view, std::string_view> RowTable::ParseRow(MutableByteSpan bytes) {
  const Row row{bytes.data()};
  if (bytes.size() < sizeof(RowHeader) || row.GetBytes().size() != bytes.size()) return {};
  return {row.GetKey(), row.GetValue()};
}

bool RowTable::AdoptRow(MutableByteSpan bytes) {
  const Row row{bytes.data()};
  if (rows_.insert(rows_.end(), row)->data != row.data) return false;
  checksum_ = StateChecksum(checksum_.GetValue() + row.ComputeHash());
  return true;
}

void RowTable::RestoreRows() {
  for (const Row& row : rows_) row.data = pool_.RestoreRow(row.GetBytes()).data();
}

}  // namespace stripecache
