// Trimming and escaping of text that users supply, such as keys, node ids and paths.
#pragma once

#include <span>
#include <string>
#include <string_view>

namespace stripecache {

// Removes leading and trailing ASCII whitespace.
std::string_view TrimWhitespace(std::string_view text);

// Returns the value in the `text` of a setting, without surrounding whitespace, a pair of single or
// double quotes, and a trailing comment. Outside quotes, a comment starts with whitespace and #.
std::string_view ParseSettingValue(std::string_view text);

bool IsValidUtf8(std::string_view text);

// Returns one line of valid UTF-8 that is safe for a terminal or a log. A backslash becomes \\, and
// each byte of a control or format character or of invalid UTF-8 becomes \xNN. Distinct inputs stay
// distinct.
std::string EscapeText(std::string_view text);

// Returns `text` escaped and in single quotes, for a message. Truncates it after 200 bytes.
std::string QuoteText(std::string_view text);
// The same for each of `texts`, separated by commas.
std::string QuoteTexts(std::span<const std::string> texts);

// Returns `text` as one word of a POSIX shell's command, in single quotes if it needs them.
std::string QuoteShellWord(std::string_view text);

}  // namespace stripecache
