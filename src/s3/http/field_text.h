// The encodings of URLs and header fields: percent-encoding, lists, numbers and dates.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/time.h"

namespace stripecache {

// Header fields or query parameters, by name.
using Fields = std::map<std::string, std::string, std::less<>>;

// Returns null if `fields` lacks `name`.
const std::string* FindField(const Fields& fields, std::string_view name);
// Returns empty text if `fields` lacks `name`.
std::string_view GetField(const Fields& fields, std::string_view name);

// Encodes every byte but letters, digits, "-._~" and `kept_characters`.
std::string EncodeUrlText(std::string_view text, std::string_view kept_characters = "");
// Returns nothing if two hexadecimal digits do not follow a percent sign.
std::optional<std::string> DecodeUrlText(std::string_view text);
// Sorts by the encoded names, as Signature V4 requires.
std::string EncodeQuery(const Fields& parameters, std::string_view kept_characters = "");
// Returns nothing if a name repeats, or an escape is malformed.
std::optional<Fields> DecodeQuery(std::string_view text);

// Returns the elements without surrounding whitespace, and omits empty ones.
std::vector<std::string_view> SplitList(std::string_view text, char separator);
// Returns the text before and after the first `separator`. Without one, the latter is empty.
std::pair<std::string_view, std::string_view> SplitPair(std::string_view text, char separator);
std::string ConvertToLowerCase(std::string_view text);

// Accepts only digits.
std::optional<uint64_t> ParseUnsigned(std::string_view text, int base = 10);

// `format` is that of strptime, for a time in UTC.
std::optional<std::chrono::sys_seconds> ParseTime(std::string_view text, const char* format);
std::optional<std::chrono::sys_seconds> ParseHttpDate(std::string_view text);
std::string FormatHttpDate(WallTime time);
// Has whole seconds, so that it equals the HTTP date.
std::string FormatIsoDate(WallTime time);

}  // namespace stripecache
