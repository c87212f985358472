#include "node/losses/marker_prefix.h"

#include <algorithm>

namespace stripecache {

std::string EncodeDirectory(std::string_view key) {
  std::string prefix;
  for (size_t size = key.find('/'); size != std::string_view::npos; size = key.find('/')) {
    prefix.push_back(static_cast<char>(std::min(size, kMaxEncodedSize)));
    prefix.append(key.substr(0, size));
    if (size >= kMaxEncodedSize) prefix.push_back('/');
    key.remove_prefix(size + 1);
  }
  return prefix;
}

std::string DecodeDirectory(std::string_view prefix) {
  std::string directory;
  while (!prefix.empty()) {
    const size_t encoded_size = static_cast<uint8_t>(prefix[0]);
    prefix.remove_prefix(1);
    const bool has_slash = encoded_size == kMaxEncodedSize;
    const size_t size = has_slash ? prefix.find('/') : encoded_size;
    directory.append(prefix.substr(0, size));
    if (size > prefix.size()) return directory + '*';
    directory.push_back('/');
    prefix.remove_prefix(size + (has_slash ? 1 : 0));
  }
  return directory;
}

}  // namespace stripecache
