#include "node/losses/key_boundaries.h"

#include <utility>

#include "node/losses/marker_prefix.h"

namespace stripecache {
namespace {

// Returns the prefix of all keys that the marker covers.
std::string GetKeyPrefix(std::string_view marker_prefix) {
  std::string prefix = DecodeDirectory(marker_prefix);
  if (prefix.ends_with('*')) prefix.pop_back();
  return prefix;
}

bool HasLongerPrefix(const std::set<std::string, std::less<>>& prefixes, std::string_view start) {
  const auto next = prefixes.upper_bound(start);
  return next != prefixes.end() && next->starts_with(start);
}

}  // namespace

bool KeyBoundaries::DividesMarker(std::string_view marker_prefix) {
  LoadPrefixes();
  return HasLongerPrefix(encoded_directories_, marker_prefix) ||
         HasLongerPrefix(partial_names_, GetKeyPrefix(marker_prefix));
}

bool KeyBoundaries::IsMarkerWider(std::string_view marker_prefix, std::string_view key) {
  LoadPrefixes();
  for (size_t size = GetKeyPrefix(marker_prefix).size();
       size < key.size() && HasLongerPrefix(prefixes_, key.substr(0, size)); ++size) {
    if (prefixes_.contains(key.substr(0, size + 1))) return true;
  }
  return false;
}

uint64_t KeyBoundaries::GetMarkerBytes() {
  LoadPrefixes();
  return marker_bytes_;
}

void KeyBoundaries::LoadPrefixes() {
  if (!pending_source_) return;
  const std::vector<std::string> prefixes = std::exchange(pending_source_, nullptr)();
  *this = {};
  for (const std::string& prefix : prefixes) {
    if (!prefixes_.insert(prefix).second) continue;
    marker_bytes_ += GetLossEntryBytes(prefix);
    if (prefix.ends_with('/')) {
      encoded_directories_.insert(EncodeDirectory(prefix));
    } else {
      partial_names_.insert(prefix);
    }
  }
}

}  // namespace stripecache
