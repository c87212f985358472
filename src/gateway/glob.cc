#include "gateway/glob.h"

#include <algorithm>
#include <cstdint>
#include <optional>

namespace stripecache {
namespace {

bool ConsumeCharacter(std::string_view& pattern, char character) {
  const bool is_present = pattern.starts_with(character);
  if (is_present) pattern.remove_prefix(1);
  return is_present;
}

uint8_t TakeLiteral(std::string_view& pattern) {
  if (pattern.size() > 1) ConsumeCharacter(pattern, '\\');
  const uint8_t byte = pattern.front();
  pattern.remove_prefix(1);
  return byte;
}

// Consumes what follows an opening bracket.
std::bitset<256> TakeByteClass(std::string_view& pattern) {
  const bool is_negated = ConsumeCharacter(pattern, '^');
  std::bitset<256> bytes;
  while (!pattern.empty() && !ConsumeCharacter(pattern, ']')) {
    const int first = TakeLiteral(pattern);
    const bool is_range = pattern.size() > 1 && pattern[1] != ']' && ConsumeCharacter(pattern, '-');
    const int last = is_range ? TakeLiteral(pattern) : first;
    for (int byte = std::min(first, last); byte <= std::max(first, last); ++byte) bytes.set(byte);
  }
  return is_negated ? ~bytes : bytes;
}

}  // namespace

GlobPattern::GlobPattern(std::string_view pattern) {
  while (!pattern.empty()) {
    Element& element = elements_.emplace_back();
    if (ConsumeCharacter(pattern, '*')) {
      element.is_star = true;
    } else if (ConsumeCharacter(pattern, '?')) {
      element.accepted_bytes.set();
    } else if (ConsumeCharacter(pattern, '[')) {
      element.accepted_bytes = TakeByteClass(pattern);
    } else {
      const uint8_t byte = TakeLiteral(pattern);
      element.accepted_bytes.set(byte);
      if (literal_prefix_.size() + 1 == elements_.size())
        literal_prefix_ += static_cast<char>(byte);
    }
  }
}

bool GlobPattern::MatchesKey(std::string_view key) const {
  // Only the latest star needs to backtrack: it can absorb whatever an earlier one could.
  std::optional<size_t> index_after_star;
  size_t offset_after_star = 0;
  size_t index = 0;
  for (size_t offset = 0; offset < key.size() || index < elements_.size();) {
    const bool has_element = index < elements_.size();
    if (has_element && elements_[index].is_star) {
      index_after_star = ++index;
      offset_after_star = offset;
    } else if (has_element && offset < key.size() &&
               elements_[index].accepted_bytes[static_cast<uint8_t>(key[offset])]) {
      ++index;
      ++offset;
    } else if (index_after_star && offset_after_star < key.size()) {
      index = *index_after_star;
      offset = ++offset_after_star;
    } else {
      return false;
    }
  }
  return true;
}

}  // namespace stripecache
