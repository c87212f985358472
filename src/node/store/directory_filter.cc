#include "node/store/directory_filter.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

namespace stripecache {
namespace {

constexpr int kMaxDirectoryDepth = 8;
constexpr uint64_t kLineBitCount = 512;
constexpr uint64_t kMinLineCount = 64;
constexpr uint64_t kBitsPerKey = 16;
constexpr uint64_t kMaxBitsPerKey = 128;  // Enough if all 8 directories of each key are new.

// Calls visit(hash) for each directory of `key`, the shortest first.
template <typename Visitor>
void VisitDirectories(std::string_view key, const Visitor& visit) {
  uint64_t hash = 0;
  for (int depth = 0; depth < kMaxDirectoryDepth; ++depth) {
    const auto end =
        std::ranges::find_if(key, [](char byte) { return byte == '/' || byte == ':'; });
    if (end == key.end()) return;
    const size_t size = end - key.begin() + 1;
    visit(hash = XXH3_64bits_withSeed(key.data(), size, hash));
    key.remove_prefix(size);
  }
}

// The finalizer of SplitMix64.
uint64_t MixBits(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

// Returns the index of a word in a line, and the mask of a bit in that.
std::pair<size_t, uint64_t> LocateBit(uint64_t pair_hash, size_t hash_index) {
  const uint64_t bit_index = (pair_hash >> 16 * hash_index) % kLineBitCount;
  return {bit_index / 64, uint64_t{1} << bit_index % 64};
}

}  // namespace

bool DirectoryFilter::Query::MayHaveKeys(GroupIndex group) const {
  if (group >= complete_group_count_) return true;
  const uint64_t pair_hash = MixBits(directory_hash_ + group);
  for (size_t hash_index = 0; hash_index < kHashCount; ++hash_index) {
    const auto [word_index, mask] = LocateBit(pair_hash, hash_index);
    if ((lines_[hash_index][word_index] & mask) == 0) return false;
  }
  return true;
}

void DirectoryFilter::Reset(uint32_t group_count, uint64_t key_count) {
  // Deep keys need more bits.
  const uint64_t bit_count =
      std::clamp(5 * needed_bit_count_, kBitsPerKey * key_count, kMaxBitsPerKey * key_count);
  lines_ = std::vector<Line>(std::max(bit_count / kLineBitCount, kMinLineCount));
  set_bit_count_ = 0;
  group_count_ = group_count;
  complete_group_count_ = 0;
}

size_t DirectoryFilter::GetLineIndex(uint64_t directory_hash, size_t hash_index) const {
  return MixBits(~directory_hash + hash_index) % lines_.size();
}

void DirectoryFilter::AddKey(std::string_view key) {
  if (lines_.empty()) return;
  const GroupIndex group = GetGroupIndex(key, group_count_);
  VisitDirectories(key, [&](uint64_t directory_hash) {
    const uint64_t pair_hash = MixBits(directory_hash + group);
    for (size_t hash_index = 0; hash_index < kHashCount; ++hash_index) {
      const auto [word_index, mask] = LocateBit(pair_hash, hash_index);
      uint64_t& word = lines_[GetLineIndex(directory_hash, hash_index)][word_index];
      set_bit_count_ += (word & mask) == 0 ? 1 : 0;
      word |= mask;
    }
  });
}

bool DirectoryFilter::IsFull() const { return set_bit_count_ > lines_.size() * kLineBitCount / 3; }

std::optional<DirectoryFilter::Query> DirectoryFilter::CreateQuery(std::string_view prefix) const {
  std::optional<Query> query;
  if (lines_.empty()) return query;
  VisitDirectories(prefix, [&](uint64_t hash) { query.emplace().directory_hash_ = hash; });
  if (!query) return query;
  query->complete_group_count_ = complete_group_count_;
  for (size_t hash_index = 0; hash_index < kHashCount; ++hash_index)
    query->lines_[hash_index] = lines_[GetLineIndex(query->directory_hash_, hash_index)];
  return query;
}

}  // namespace stripecache
