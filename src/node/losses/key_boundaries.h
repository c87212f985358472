// The prefixes of namespaces and tokens, which divide the keys among teams.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace stripecache {

// Each `marker_prefix` is in the form of EncodeDirectory, and may end within a component.
class KeyBoundaries {
 public:
  using Source = std::function<std::vector<std::string>()>;

  // Call it whenever the result of `source` changes. It runs at the next query, so a series of
  // changes costs one pass over the prefixes.
  void SetSource(Source source) { pending_source_ = std::move(source); }

  // Whether the marker may cover keys on both sides of a boundary.
  bool DividesMarker(std::string_view marker_prefix);
  // Whether the marker covers keys outside of a prefix that contains `key`, which it also covers.
  bool IsMarkerWider(std::string_view marker_prefix, std::string_view key);
  // Returns the memory of one marker for each prefix.
  uint64_t GetMarkerBytes();

 private:
  using PrefixSet = std::set<std::string, std::less<>>;

  void LoadPrefixes();

  Source pending_source_;
  PrefixSet prefixes_;
  PrefixSet encoded_directories_;  // Of those that end with a slash.
  PrefixSet partial_names_;        // The others.
  uint64_t marker_bytes_ = 0;
};

}  // namespace stripecache
