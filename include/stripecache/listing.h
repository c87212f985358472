// The arguments and the result of Client::List.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace stripecache {

// Each string has at most kMaxKeyBytes, and may be empty.
struct ListQuery {
  std::string prefix;
  // Only greater keys and common prefixes are listed.
  std::string start_after;
  // On the sum of the keys and common prefixes. Must be positive.
  std::optional<uint64_t> limit;
  // A key that contains it after `prefix` is replaced by its common prefix: its start, up to and
  // including the first such occurrence.
  std::string delimiter;
};

// The fields are those of ObjectInfo.
struct ListedObject {
  std::string key;
  uint64_t size_bytes = 0;
  std::string version;
  std::chrono::system_clock::time_point creation_time;
};

struct ListPage {
  std::vector<ListedObject> objects;         // Sorted by key.
  std::vector<std::string> common_prefixes;  // Sorted and distinct.
  // The `start_after` of the next page. Present only if `limit` has excluded something.
  std::optional<std::string> next_start_after;
};

}  // namespace stripecache
