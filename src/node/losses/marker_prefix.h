// The form in which a loss marker names its directory.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace stripecache {

inline constexpr size_t kMaxEncodedSize = 255;

// Approximates the heap memory of a key or marker.
inline uint64_t GetLossEntryBytes(std::string_view key) { return 128 + key.size(); }

// Includes the final slash. Empty for a key without one.
inline std::string_view GetDirectory(std::string_view key) {
  return key.substr(0, key.rfind('/') + 1);
}

// Returns the prefix of the marker for the directory of `key`: the size of each component in one
// byte, followed by the component. Merged markers of generated names, such as UUIDs, therefore
// cover no sibling whose name has another size.
std::string EncodeDirectory(std::string_view key);

// Reverses EncodeDirectory. Appends "*" to a component of which `prefix` has only the start.
std::string DecodeDirectory(std::string_view prefix);

}  // namespace stripecache
