#include "protocol/listing_messages.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

#include "stripecache/client.h"

namespace stripecache {

uint64_t HashEpoch(GroupIndex group, const Epoch& epoch) {
  const std::array<uint64_t, 4> fields{group, epoch.configuration_number, epoch.term,
                                       epoch.attempt};
  return XXH3_64bits(fields.data(), sizeof fields);
}

std::string_view GetCommonPrefix(std::string_view key, std::string_view prefix,
                                 std::string_view delimiter) {
  if (delimiter.empty() || !key.starts_with(prefix)) return {};
  const size_t position = key.find(delimiter, prefix.size());
  return position == std::string_view::npos ? "" : key.substr(0, position + delimiter.size());
}

std::string GetPreviousKey(std::string key) {
  if (key.empty()) return key;
  if (key.back() == '\0') return key.substr(0, key.size() - 1);
  key.back() = static_cast<char>(static_cast<uint8_t>(key.back()) - 1);
  return GetLastKeyWithPrefix(key);
}

std::string GetLastKeyWithPrefix(std::string_view prefix) {
  std::string key(prefix);
  key.resize(std::max(key.size(), kMaxKeyBytes), '\xff');
  return key;
}

void ListGroupsReply::CompactKeys(std::string_view prefix) {
  key_overlaps.resize(listing.keys.size());
  for (size_t index = listing.keys.size(); index-- > 0;) {
    std::string& key = listing.keys[index].key;
    const std::string_view previous = index == 0 ? prefix : listing.keys[index - 1].key;
    const size_t start_size = std::ranges::mismatch(key, previous).in1 - key.begin();
    key.erase(0, start_size);
    const size_t end_size = std::min<size_t>(
        std::mismatch(key.rbegin(), key.rend(), previous.rbegin(), previous.rend()).first -
            key.rbegin(),
        UINT8_MAX);
    key.resize(key.size() - end_size);
    key_overlaps[index] = {static_cast<uint16_t>(start_size), static_cast<uint8_t>(end_size)};
  }
}

Status ListGroupsReply::ExpandKeys(std::string_view prefix) {
  if (key_overlaps.size() != listing.keys.size() || listing.keys.size() > kMaxGroupsKeyCount) {
    return MakeError(StatusCode::kCorrupt, "the listing has {} keys and {} overlaps",
                     listing.keys.size(), key_overlaps.size());
  }
  std::string_view previous = prefix;
  for (size_t index = 0; index < listing.keys.size(); ++index) {
    const auto [start_size, end_size] = key_overlaps[index];
    std::string& middle = listing.keys[index].key;
    const size_t size = start_size + middle.size() + end_size;
    if (std::max<size_t>(start_size, end_size) > previous.size() || size > kMaxKeyBytes)
      return MakeError(StatusCode::kCorrupt, "key {} of the listing has an invalid overlap", index);
    std::string key;
    key.reserve(size);
    key.append(previous.substr(0, start_size))
        .append(middle)
        .append(previous.substr(previous.size() - end_size));
    previous = middle = std::move(key);
  }
  return {};
}

std::string ListGroupsRequest::GetEffectiveStart() const {
  const std::string_view common_prefix = GetCommonPrefix(start_after);
  return common_prefix.empty() ? start_after : GetLastKeyWithPrefix(common_prefix);
}

}  // namespace stripecache
