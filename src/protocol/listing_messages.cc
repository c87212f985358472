#include "protocol/listing_messages.h"

#include <xxhash.h>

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

std::string GetLastKeyWithPrefix(std::string_view prefix) {
  std::string key(prefix);
  key.resize(std::max(key.size(), kMaxKeyBytes), '\xff');
  return key;
}

std::string ListGroupsRequest::GetEffectiveStart() const {
  const std::string_view common_prefix = GetCommonPrefix(start_after);
  return common_prefix.empty() ? start_after : GetLastKeyWithPrefix(common_prefix);
}

}  // namespace stripecache
