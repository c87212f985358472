#include "storage/row_table.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace stripecache {
namespace {

// Rows are scattered among chunks, so each would otherwise cost a scan a cache miss.
constexpr int kPrefetchDistance = 8;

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

RowTable::Row RowTable::Row::Create(std::byte* data, uint64_t hash) {
  static_assert(sizeof(Row) == sizeof data);
  const Row row{std::bit_cast<uint64_t>(data), static_cast<uint16_t>(hash)};
  CHECK(row.GetData() == data);  // Linux maps addresses of over 48 bits only on request.
  return row;
}

std::byte* RowTable::Row::GetData() const { return std::bit_cast<std::byte*>(uint64_t{address}); }

MutableByteSpan RowTable::Row::GetBytes() const {
  const RowHeader header = ReadHeader(GetData());
  return {GetData(), sizeof header + header.key_size + header.value_size};
}

std::string_view RowTable::Row::GetKey() const {
  return AsText(GetBytes().subspan(sizeof(RowHeader), ReadHeader(GetData()).key_size));
}

std::string_view RowTable::Row::GetValue() const {
  return AsText(GetBytes().last(ReadHeader(GetData()).value_size));
}

uint64_t RowTable::Row::ComputeHash() const { return ComputeRowHash(GetKey(), GetValue()); }

void RowTable::Row::VerifyChecksum() const {
  CHECK(static_cast<uint16_t>(ComputeHash()) == checksum,
        "a row does not match its checksum; the machine's memory may be faulty");
}

void RowTable::Row::PrefetchBytes() const {
  constexpr size_t kCacheLineBytes = 64;
  for (size_t index = 0; index < 3; ++index)
    __builtin_prefetch(GetData() + index * kCacheLineBytes);
}

RowTable::RowSet::Iterator RowTable::FindVerifiedLowerBound(std::string_view key) const {
  const auto position = rows_.FindLowerBound(key);
  if (position != rows_.end()) position->VerifyChecksum();
  // A search that a corrupt key has misled ends beside that row.
  if (auto previous = position; previous != rows_.begin() && !HasKey(position, key))
    (--previous)->VerifyChecksum();
  return position;
}

RowTable::~RowTable() {
  for (const Row& row : rows_) pool_.ResizeRow(row.GetBytes(), 0);
}

bool RowTable::MatchesChecksum() const {
  uint64_t sum = 0;
  std::array<const Row*, kPrefetchDistance> prefetched_rows{};
  const auto add_hash = [&](const Row* row) { sum += row != nullptr ? row->ComputeHash() : 0; };
  size_t row_count = 0;
  rows_.VisitElements([&](const Row& row) {
    row.PrefetchBytes();
    add_hash(std::exchange(prefetched_rows[row_count++ % kPrefetchDistance], &row));
  });
  std::ranges::for_each(prefetched_rows, add_hash);
  return checksum_.Matches(StateChecksum(sum));
}

std::optional<std::string_view> RowTable::FindValue(std::string_view key) const {
  const auto row = FindVerifiedLowerBound(key);
  if (!HasKey(row, key)) return {};
  return row->GetValue();
}

bool RowTable::PutRow(std::string_view key, std::string_view value) {
  const auto position = FindVerifiedLowerBound(key);
  const bool exists = HasKey(position, key);
  const RowHeader header{static_cast<uint32_t>(value.size()), static_cast<uint16_t>(key.size())};
  const uint64_t hash = ComputeRowHash(key, value);
  const uint64_t checksum = checksum_.GetValue() + hash - (exists ? position->ComputeHash() : 0);
  const size_t size = sizeof header + key.size() + value.size();
  const MutableByteSpan previous = exists ? position->GetBytes() : MutableByteSpan();
  const bool is_in_place = size <= previous.size();
  const std::optional<MutableByteSpan> bytes =
      pool_.ResizeRow(is_in_place ? previous : MutableByteSpan(), size);
  if (!bytes) return false;
  const Row row = Row::Create(bytes->data(), hash);
  const auto write_row = [&] {
    std::memcpy(row.GetData(), &header, sizeof header);
    char* text = reinterpret_cast<char*>(row.GetData() + sizeof header);
    std::copy(value.begin(), value.end(), std::copy(key.begin(), key.end(), text));
  };
  checksum_.ApplyUpdate(checksum, [&] {
    if (is_in_place) {
      // If `previous` is a copy, `row` is its original, which has the same contents.
      rows_.ReplaceElement(position, row);
      pool_.GetUndoLog().ApplyUpdate({*bytes}, write_row);
    } else {
      write_row();
      exists ? rows_.ReplaceElement(position, row) : rows_.InsertElement(position, row);
    }
  });
  // This is last, because it may release the pages of `previous`.
  if (!is_in_place) pool_.ResizeRow(previous, 0);
  return true;
}

void RowTable::EraseRow(std::string_view key) {
  const auto row = FindVerifiedLowerBound(key);
  if (!HasKey(row, key)) return;
  const MutableByteSpan bytes = row->GetBytes();
  checksum_.ApplyUpdate(checksum_.GetValue() - row->ComputeHash(),
                        [&] { rows_.EraseElement(row); });
  pool_.ResizeRow(bytes, 0);
}

void RowTable::VisitRows(std::string_view start_after,
                         absl::FunctionRef<bool(std::string_view, std::string_view)> visit) const {
  auto row = FindVerifiedLowerBound(start_after);
  if (HasKey(row, start_after)) ++row;
  auto prefetch_row = [ahead = row, end = rows_.end()]() mutable {
    if (ahead == end) return;
    ahead->PrefetchBytes();
    ++ahead;
  };
  for (int count = 0; count < kPrefetchDistance; ++count) prefetch_row();
  for (; row != rows_.end(); ++row) {
    row->VerifyChecksum();
    if (!visit(row->GetKey(), row->GetValue())) return;
    prefetch_row();
  }
}

bool RowTable::RelocateRow(std::string_view key) {
  const auto row = FindVerifiedLowerBound(key);
  return pool_.RelocateRow(row->GetBytes(), [&](MutableByteSpan target) {
    rows_.ReplaceElement(row, Row::Create(target.data(), row->checksum));
  });
}

void RowTable::VisitRowBytes(absl::FunctionRef<void(MutableByteSpan)> visit) const {
  rows_.VisitElements([&](const Row& row) { visit(row.GetBytes()); });
}

std::pair<std::string_view, std::string_view> RowTable::ParseRow(MutableByteSpan bytes) {
  const Row row = Row::Create(bytes.data(), /*hash=*/0);
  if (bytes.size() < sizeof(RowHeader) || row.GetBytes().size() != bytes.size()) return {};
  return {row.GetKey(), row.GetValue()};
}

bool RowTable::AdoptRow(MutableByteSpan bytes) {
  const auto [key, value] = ParseRow(bytes);
  const uint64_t hash = ComputeRowHash(key, value);
  const Row row = Row::Create(bytes.data(), hash);
  const auto position = rows_.IsAboveAllElements(row) ? rows_.end() : rows_.FindLowerBound(row);
  if (HasKey(position, row.GetKey())) return false;
  rows_.InsertElement(position, row);
  checksum_ = StateChecksum(checksum_.GetValue() + hash);
  return true;
}

void RowTable::RestoreRows() {
  for (auto row = rows_.begin(); row != rows_.end(); ++row) {
    std::byte* data = pool_.RestoreRow(row->GetBytes()).data();
    if (data != row->GetData()) rows_.ReplaceElement(row, Row::Create(data, row->checksum));
  }
}

}  // namespace stripecache
