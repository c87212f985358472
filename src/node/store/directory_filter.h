// A Bloom filter of the directories in which each group has a key, so that a listing searches few
// groups. See journal/listing.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "placement/key_placement.h"

namespace stripecache {

// A directory is a prefix that ends with one of a key's first 8 slashes or colons. Its bits for all
// groups share three cache lines. No key is ever removed, so the owner rebuilds a full filter.
class DirectoryFilter {
 private:
  using Line = std::array<uint64_t, 8>;
  static constexpr size_t kHashCount = 3;

 public:
  // Valid until the filter changes.
  class Query {
   public:
    // Returns false only if the group has no key in the directory.
    bool MayHaveKeys(GroupIndex group) const;

   private:
    friend class DirectoryFilter;

    uint64_t directory_hash_ = 0;
    GroupIndex complete_group_count_ = 0;
    std::array<Line, kHashCount> lines_{};
  };

  // Empties the filter, and sizes it for `key_count` keys like the present ones. Until the first
  // call it has no memory, and ignores AddKey.
  void Reset(uint32_t group_count, uint64_t key_count);
  void AddKey(std::string_view key);
  // Declares that each key of the first incomplete group has been added since Reset.
  void CompleteGroup() {
    ++complete_group_count_;
    needed_bit_count_ = set_bit_count_;
  }

  uint32_t GetGroupCount() const { return group_count_; }
  GroupIndex GetCompleteGroupCount() const { return complete_group_count_; }
  // Returns whether more than about 4% of the groups pass a query without having a key.
  bool IsFull() const;
  // Returns the query for the longest directory that `prefix` starts with, if it has one.
  std::optional<Query> CreateQuery(std::string_view prefix) const;

 private:
  size_t GetLineIndex(uint64_t directory_hash, size_t hash_index) const;

  std::vector<Line> lines_;
  uint64_t set_bit_count_ = 0;
  uint64_t needed_bit_count_ = 0;  // Set by the end of the last build, without the keys since then.
  uint32_t group_count_ = 0;
  GroupIndex complete_group_count_ = 0;
};

}  // namespace stripecache
