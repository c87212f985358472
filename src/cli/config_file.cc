#include "cli/config_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "common/file.h"
#include "common/text.h"

namespace stripecache {

Result<std::vector<ConfigSetting>> ReadConfigFile(const std::string& path) {
  ASSIGN_OR_RETURN(const std::vector<TextLine> lines, ReadTextLines(path, kMiB));
  std::vector<ConfigSetting> settings;
  for (const TextLine& line : lines) {
    // Text from a web page has no-break spaces, which would be an invisible part of a value.
    const std::string spaced_text = absl::StrReplaceAll(line.text, {{"\u00a0", " "}});
    const std::string_view text = TrimWhitespace(spaced_text);
    if (text.empty() || text.starts_with('#')) continue;
    const size_t separator = text.find('=');
    if (separator == std::string_view::npos)
      return MakeConfigError(path, line.line_number, "expected `name = value`");
    std::string name(TrimWhitespace(text.substr(0, separator)));
    absl::AsciiStrToLower(&name);
    std::ranges::replace(name, '_', '-');
    settings.push_back({line.line_number, std::move(name),
                        std::string(ParseSettingValue(text.substr(separator + 1)))});
  }
  return settings;
}

Status MakeConfigError(const std::string& path, size_t line_number, std::string_view problem) {
  return MakeError(StatusCode::kInvalidArgument, "{}:{}: {}", EscapeText(path), line_number,
                   problem);
}

}  // namespace stripecache
