#include "cli/argument_escaping.h"

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "common/text.h"

namespace stripecache {
namespace {

constexpr char kEscapePrefix = '\0';  // No argument can contain it.

std::string EscapeValue(std::string_view value) { return kEscapePrefix + std::string(value); }

const CLI::App* FindSubcommand(const CLI::App& command, const std::string& name) {
  const auto matches =
      command.get_subcommands([&](const CLI::App* other) { return other->get_name() == name; });
  return matches.empty() ? nullptr : matches[0];
}

bool TakesValue(const CLI::App& command, const std::string& option_name) {
  const CLI::Option* option = command.get_option_no_throw(option_name);
  return option != nullptr && option->get_items_expected_max() > 0;
}

}  // namespace

std::vector<std::string> EscapeValues(const CLI::App& program,
                                      std::span<const char* const> arguments) {
  std::vector<std::string> escaped;
  const CLI::App* command = &program;
  bool is_value_next = false;
  bool have_options_ended = false;
  for (const std::string argument : arguments) {
    const size_t separator = argument.starts_with("--") ? argument.find('=') : std::string::npos;
    if (std::exchange(is_value_next, false) || have_options_ended) {
      escaped.push_back(EscapeValue(argument));
    } else if (argument == "--") {
      have_options_ended = true;
    } else if (!argument.starts_with('-')) {
      const CLI::App* subcommand = FindSubcommand(*command, argument);
      if (subcommand != nullptr) command = subcommand;
      escaped.push_back(subcommand != nullptr ? argument : EscapeValue(argument));
    } else if (separator == argument.size() - 1) {
      throw CLI::ArgumentMismatch(QuoteText(argument) + " has no value");
    } else if (argument.starts_with("-h") && argument != "-h") {
      // `get -hot` would print the help in place of the value, and succeed.
      throw CLI::ArgumentMismatch(QuoteText(argument) +
                                  " is not an option; write `--` before a key with a leading dash");
    } else if (separator != std::string::npos &&
               TakesValue(*command, argument.substr(0, separator))) {
      escaped.push_back(argument.substr(0, separator + 1) +
                        EscapeValue(argument.substr(separator + 1)));
    } else {
      is_value_next = TakesValue(*command, argument);
      escaped.push_back(argument);
    }
  }
  return escaped;
}

std::string UnescapeValue(std::string value) {
  if (value.starts_with(kEscapePrefix)) value.erase(0, 1);
  return value;
}

}  // namespace stripecache
