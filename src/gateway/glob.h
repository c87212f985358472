// The key patterns of SCAN and KEYS: *, ?, [a-c], [^a] and backslash escapes.
//
// fnmatch cannot serve here, because keys may contain zero bytes.
#pragma once

#include <bitset>
#include <string>
#include <string_view>
#include <vector>

namespace stripecache {

class GlobPattern {
 public:
  // Every pattern is valid. An unclosed bracket extends to the end.
  explicit GlobPattern(std::string_view pattern);

  // Takes time proportional to the product of both lengths at most.
  bool MatchesKey(std::string_view key) const;
  // Returns bytes with which every matching key starts.
  const std::string& GetLiteralPrefix() const { return literal_prefix_; }

 private:
  struct Element {
    bool is_star = false;
    std::bitset<256> accepted_bytes;
  };

  std::vector<Element> elements_;
  std::string literal_prefix_;
};

}  // namespace stripecache
