#include "common/text.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace stripecache {
namespace {

struct Character {
  size_t size_bytes = 0;  // 0 if the input does not start with valid UTF-8.
  uint32_t code_point = 0;
};

Character DecodeFirstCharacter(std::string_view text) {
  const auto first_byte = static_cast<uint8_t>(text[0]);
  const auto size = static_cast<size_t>(std::countl_one(first_byte));
  if (size == 0) return {1, first_byte};
  if (size == 1 || size > 4 || size > text.size()) return {};
  uint32_t code_point = first_byte & (0x7fU >> size);
  for (const char byte : text.substr(1, size - 1)) {
    if (std::countl_one(static_cast<uint8_t>(byte)) != 1) return {};
    code_point = code_point << 6 | (static_cast<uint8_t>(byte) & 0x3fU);
  }
  static constexpr std::array<uint32_t, 5> kMinCodePointBySize = {0, 0, 0x80, 0x800, 0x10000};
  const bool is_surrogate = code_point >= 0xd800 && code_point <= 0xdfff;
  if (code_point < kMinCodePointBySize[size] || code_point > 0x10ffff || is_surrogate) return {};
  return {size, code_point};
}

// The general categories Cc, Cf, Zl and Zp of Unicode 15. A format character (Cf) is invisible, or
// reorders the text around it.
bool IsControlCharacter(uint32_t code_point) {
  struct Range {
    uint32_t first = 0;
    uint32_t last = 0;
  };
  static constexpr auto kRanges = std::to_array<Range>(
      {{0x0, 0x1f},        {0x7f, 0x9f},       {0xad, 0xad},       {0x600, 0x605},
       {0x61c, 0x61c},     {0x6dd, 0x6dd},     {0x70f, 0x70f},     {0x890, 0x891},
       {0x8e2, 0x8e2},     {0x180e, 0x180e},   {0x200b, 0x200f},   {0x2028, 0x202e},
       {0x2060, 0x2064},   {0x2066, 0x206f},   {0xfeff, 0xfeff},   {0xfff9, 0xfffb},
       {0x110bd, 0x110bd}, {0x110cd, 0x110cd}, {0x13430, 0x1343f}, {0x1bca0, 0x1bca3},
       {0x1d173, 0x1d17a}, {0xe0001, 0xe0001}, {0xe0020, 0xe007f}});
  const auto* range = std::ranges::lower_bound(kRanges, code_point, {}, &Range::last);
  return range != kRanges.end() && range->first <= code_point;
}

}  // namespace

std::string_view TrimWhitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r\n\f\v";
  const size_t begin = text.find_first_not_of(kWhitespace);
  if (begin == std::string_view::npos) return {};
  return text.substr(begin, text.find_last_not_of(kWhitespace) + 1 - begin);
}

std::string_view ParseSettingValue(std::string_view text) {
  const std::string_view trimmed = TrimWhitespace(text);
  if (trimmed.starts_with('"') || trimmed.starts_with('\'')) {
    for (size_t end = 0; (end = trimmed.find(trimmed[0], end + 1)) != std::string_view::npos;) {
      const std::string_view rest = TrimWhitespace(trimmed.substr(end + 1));
      if (rest.empty() || rest.starts_with('#')) return trimmed.substr(1, end - 1);
    }
  }
  return TrimWhitespace(text.substr(0, std::min(text.find(" #"), text.find("\t#"))));
}

bool IsValidUtf8(std::string_view text) {
  while (!text.empty()) {
    const size_t size = DecodeFirstCharacter(text).size_bytes;
    if (size == 0) return false;
    text.remove_prefix(size);
  }
  return true;
}

std::string EscapeText(std::string_view text) {
  std::string escaped;
  while (!text.empty()) {
    const Character character = DecodeFirstCharacter(text);
    if (character.size_bytes == 0 || IsControlCharacter(character.code_point)) {
      escaped += fmt::format("\\x{:02x}", static_cast<uint8_t>(text[0]));
      text.remove_prefix(1);
    } else {
      if (text[0] == '\\') escaped += '\\';
      escaped += text.substr(0, character.size_bytes);
      text.remove_prefix(character.size_bytes);
    }
  }
  return escaped;
}

std::string QuoteText(std::string_view text) {
  constexpr size_t kMaxQuotedBytes = 200;
  return fmt::format("'{}'{}", EscapeText(text.substr(0, kMaxQuotedBytes)),
                     text.size() > kMaxQuotedBytes ? "..." : "");
}

std::string QuoteTexts(std::span<const std::string> texts) {
  std::string list;
  for (const std::string& text : texts) list += (list.empty() ? "" : ", ") + QuoteText(text);
  return list;
}

std::string QuoteShellWord(std::string_view text) {
  constexpr std::string_view kPlainCharacters =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.:@/";
  if (!text.empty() && text.find_first_not_of(kPlainCharacters) == std::string_view::npos)
    return std::string(text);
  std::string word = "'";
  for (const char character : text)
    word += character == '\'' ? R"('\'')" : std::string(1, character);
  return word + "'";
}

}  // namespace stripecache
