#include "s3/http/field_text.h"

#include <absl/strings/ascii.h>
#include <fmt/chrono.h>

#include <algorithm>
#include <charconv>
#include <ctime>

#include "common/text.h"

namespace stripecache {
namespace {

constexpr std::string_view kUnreservedCharacters = "-._~";

std::tm ConvertToUtc(WallTime time) {
  return fmt::gmtime(std::chrono::system_clock::to_time_t(time));
}

std::optional<std::string> DecodeQueryText(std::string_view encoded_text) {
  std::string text(encoded_text);
  std::ranges::replace(text, '+', ' ');
  return DecodeUrlText(text);
}

}  // namespace

const std::string* FindField(const Fields& fields, std::string_view name) {
  const auto field = fields.find(name);
  return field == fields.end() ? nullptr : &field->second;
}

std::string_view GetField(const Fields& fields, std::string_view name) {
  const std::string* value = FindField(fields, name);
  return value != nullptr ? *value : std::string_view();
}

std::string EncodeUrlText(std::string_view text, std::string_view kept_characters) {
  std::string result;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) ||
        std::ranges::count(kUnreservedCharacters, character) > 0 ||
        std::ranges::count(kept_characters, character) > 0) {
      result += character;
    } else {
      result += fmt::format("%{:02X}", static_cast<uint8_t>(character));
    }
  }
  return result;
}

std::optional<std::string> DecodeUrlText(std::string_view text) {
  std::string result;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      result += text[index];
      continue;
    }
    const std::optional<uint64_t> byte = ParseUnsigned(text.substr(index + 1, 2), 16);
    index += 2;
    if (!byte || index >= text.size()) return std::nullopt;
    result += static_cast<char>(*byte);
  }
  return result;
}

std::string EncodeQuery(const Fields& parameters, std::string_view kept_characters) {
  Fields encoded_parameters;
  for (const auto& [name, value] : parameters)
    encoded_parameters.emplace(EncodeUrlText(name), EncodeUrlText(value, kept_characters));
  std::string text;
  for (const auto& [name, value] : encoded_parameters)
    text += fmt::format("{}{}={}", text.empty() ? "" : "&", name, value);
  return text;
}

std::optional<Fields> DecodeQuery(std::string_view text) {
  Fields parameters;
  for (const std::string_view parameter : SplitList(text, '&')) {
    const auto [encoded_name, encoded_value] = SplitPair(parameter, '=');
    std::optional<std::string> name = DecodeQueryText(encoded_name);
    std::optional<std::string> value = DecodeQueryText(encoded_value);
    if (!name || !value || !parameters.emplace(*std::move(name), *std::move(value)).second)
      return std::nullopt;
  }
  return parameters;
}

std::vector<std::string_view> SplitList(std::string_view text, char separator) {
  std::vector<std::string_view> elements;
  while (!text.empty()) {
    const auto [element, rest] = SplitPair(text, separator);
    if (!TrimWhitespace(element).empty()) elements.push_back(TrimWhitespace(element));
    text = rest;
  }
  return elements;
}

std::pair<std::string_view, std::string_view> SplitPair(std::string_view text, char separator) {
  const size_t index = text.find(separator);
  if (index == std::string_view::npos) return {text, ""};
  return {text.substr(0, index), text.substr(index + 1)};
}

std::string ConvertToLowerCase(std::string_view text) {
  return absl::AsciiStrToLower({text.data(), text.size()});
}

std::optional<uint64_t> ParseUnsigned(std::string_view text, int base) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

std::optional<std::chrono::sys_seconds> ParseTime(std::string_view text, const char* format) {
  const std::string terminated_text(text);
  std::tm fields{};
  if (strptime(terminated_text.c_str(), format, &fields) != terminated_text.c_str() + text.size())
    return std::nullopt;
  return std::chrono::sys_seconds(std::chrono::seconds(timegm(&fields)));
}

std::optional<std::chrono::sys_seconds> ParseHttpDate(std::string_view text) {
  for (const char* format : {"%a, %d %b %Y %T GMT", "%a, %d-%b-%y %T GMT", "%a %b %d %T %Y"}) {
    if (const auto time = ParseTime(text, format)) return time;
  }
  return std::nullopt;
}

std::string FormatHttpDate(WallTime time) {
  return fmt::format("{:%a, %d %b %Y %T} GMT", ConvertToUtc(time));
}

std::string FormatIsoDate(WallTime time) {
  return fmt::format("{:%FT%T}.000Z", ConvertToUtc(time));
}

}  // namespace stripecache
