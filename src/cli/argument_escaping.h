// Carries the values of a command line through CLI11 unchanged.
//
// CLI11 drops `++`, splits `[a,b]`, takes the next argument as the value of `--name=`, and can
// parse options after `--`. None of that has a switch, so each value gets a prefix that hides it.
#pragma once

#include <span>
#include <string>
#include <vector>

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}  // namespace CLI

namespace stripecache {

// Escapes the positional arguments and the values of the options of `program` and its subcommands.
// Throws CLI::ParseError for `--name=`, and for an argument that only starts with `-h`.
std::vector<std::string> EscapeValues(const CLI::App& program,
                                      std::span<const char* const> arguments);

// Returns a `value` that is not escaped, as from the environment, unchanged.
std::string UnescapeValue(std::string value);

}  // namespace stripecache
