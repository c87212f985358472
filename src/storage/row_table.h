// An ordered map from keys to byte strings, stored in a MemoryPool so that it can be compacted.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string_view>

#include "storage/crash_consistency.h"
#include "storage/crash_safe_set.h"
#include "storage/memory_pool.h"

namespace stripecache {

// A row costs its key and value, a 4-byte header and about 10 bytes of index. Keys have at most
// 4,095 bytes. A returned view is valid until its row is changed or relocated. After a crash and
// UndoLog::UndoUpdate, MatchesChecksum and VisitRowBytes see all of a change or none of it.
// A lookup or VisitRows aborts the process if its result depends on a row that has a bit error. The
// next process then rejects the table, because it does not match GetChecksum.
class RowTable {
 public:
  // `pool` must outlive the table.
  explicit RowTable(MemoryPool& pool) : pool_(pool), rows_(pool.GetUndoLog()) {}
  RowTable(const RowTable&) = delete;
  RowTable& operator=(const RowTable&) = delete;
  ~RowTable();

  size_t size() const { return rows_.size(); }
  // Depends on every key and value, but not on their order or location.
  const StateChecksum& GetChecksum() const { return checksum_; }
  // Reads every row. Does not allocate.
  bool MatchesChecksum() const;
  std::optional<std::string_view> FindValue(std::string_view key) const;
  // Inserts or replaces a row; neither argument may point into it. Returns false, without effect,
  // if the row is new or longer and the pool is at its limit.
  [[nodiscard]] bool PutRow(std::string_view key, std::string_view value);
  void EraseRow(std::string_view key);
  // Calls visit(key, value) for the keys above `start_after`, in order, while it returns true.
  // `visit` must not change the table.
  void VisitRows(std::string_view start_after,
                 absl::FunctionRef<bool(std::string_view, std::string_view)> visit) const;
  // Applies MemoryPool::RelocateRow to the row of `key`, which must exist. Returns whether it
  // moved.
  bool RelocateRow(std::string_view key);

  // Passes each row with its header. Does not allocate.
  void VisitRowBytes(absl::FunctionRef<void(MutableByteSpan)> visit) const;
  // Returns the key and the value in such bytes, or two empty views if they are malformed.
  static std::pair<std::string_view, std::string_view> ParseRow(MutableByteSpan bytes);
  // Takes ownership of a well-formed row from MemoryPool::ClaimRows, unless its key has a row.
  [[nodiscard]] bool AdoptRow(MutableByteSpan bytes);
  // Applies MemoryPool::RestoreRow to every row.
  void RestoreRows();

 private:
  // Points to a header, the key and the value.
  struct Row {
    uint64_t address : 48;
    uint64_t checksum : 16;  // The low bits of ComputeHash, which cost no memory here.

    static Row Create(std::byte* data, uint64_t hash);
    std::byte* GetData() const;
    MutableByteSpan GetBytes() const;
    std::string_view GetKey() const;
    std::string_view GetValue() const;
    uint64_t ComputeHash() const;
    void VerifyChecksum() const;
    void PrefetchBytes() const;
  };
  struct OrderByKey {
    static std::string_view GetKey(std::string_view key) { return key; }
    static std::string_view GetKey(const Row& row) { return row.GetKey(); }
    bool operator()(const auto& left, const auto& right) const {
      return GetKey(left) < GetKey(right);
    }
  };

  using RowSet = CrashSafeSet<Row, OrderByKey>;

  RowSet::Iterator FindVerifiedLowerBound(std::string_view key) const;
  bool HasKey(RowSet::Iterator position, std::string_view key) const {
    return position != rows_.end() && position->GetKey() == key;
  }

  MemoryPool& pool_;
  RowSet rows_;
  StateChecksum checksum_;
};

}  // namespace stripecache
