#include "cli/command.h"

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <cmath>
#include <set>

#include "cli/argument_escaping.h"
#include "cli/config_file.h"
#include "cli/daemon_log.h"
#include "common/release.h"
#include "common/text.h"
#include "common/units.h"

namespace stripecache {
namespace {

constexpr int kUsageExitCode = 2;

int GetExitCode(StatusCode code) {
  switch (code) {
    case StatusCode::kOk:
      return 0;
    case StatusCode::kMiss:
      return 1;
    case StatusCode::kInvalidArgument:
      return kUsageExitCode;
    case StatusCode::kOutcomeUnknown:
      return 4;
    default:
      return 3;
  }
}

// CLI11's own conversion reads "010" as octal and wraps "-1" into an unsigned type.
template <typename Number>
Result<Number> ParseNumber(std::string_view text) {
  Number number{};
  const auto result = std::from_chars(text.begin(), text.end(), number);
  if (result.ec == std::errc() && result.ptr == text.end() && std::isfinite(number)) return number;
  if constexpr (std::is_integral_v<Number>) {
    return MakeError(StatusCode::kInvalidArgument, "{} is not an integer from {} to {}",
                     QuoteText(text), std::numeric_limits<Number>::min(),
                     std::numeric_limits<Number>::max());
  } else {
    return MakeError(StatusCode::kInvalidArgument, "{} is not a number", QuoteText(text));
  }
}

template <typename T, typename Parsed>
CLI::Option* AddParsedOption(CLI::App& app, const std::string& name, T* value,
                             const std::string& description,
                             Result<Parsed> (*parse)(std::string_view)) {
  return app
      .add_option(
          name,
          [=](const CLI::results_t& texts) {
            Result<Parsed> parsed = parse(texts.back());
            if (!parsed.IsOk()) throw CLI::ValidationError(name, parsed.GetStatus().GetMessage());
            *value = *std::move(parsed);
            return true;
          },
          description)
      ->transform(UnescapeValue);
}

Status ApplyConfigFile(CLI::App& app, const std::string& path) {
  ASSIGN_OR_RETURN(const std::vector<ConfigSetting> settings, ReadConfigFile(path));
  std::set<std::string> seen_names;
  for (const auto& [line_number, name, value] : settings) {
    CLI::Option* option = app.get_option_no_throw("--" + name);
    if (option == nullptr || !option->get_configurable()) {
      return MakeConfigError(
          path, line_number,
          fmt::format("the name is not an option of `stripecache {}`", app.get_name()));
    }
    if (!seen_names.insert(name).second)
      return MakeConfigError(path, line_number, name + " is set twice");
    if (option->count() == 0) option->add_result(value);
  }
  return {};
}

std::string DescribeParseError(CLI::App& app, const CLI::ParseError& error) {
  // CLI11 skips unknown arguments to find a subcommand, and reports that one's errors first.
  const std::vector<std::string> skipped = app.remaining();
  if (!skipped.empty() && !app.get_subcommands({}).empty())
    return "the first argument must be a subcommand, not " + QuoteText(UnescapeValue(skipped[0]));
  if (dynamic_cast<const CLI::ExtrasError*>(&error) == nullptr) return error.what();
  std::string message = "these arguments were not expected:";
  for (const std::string& argument : app.remaining(/*recurse=*/true))
    message += " " + QuoteText(UnescapeValue(argument));
  return message;
}

}  // namespace

Option Option::SetRequired() { return Option(option_->required()); }

Option Option::SetRange(double minimum, double maximum) {
  return Option(option_->check([=](const std::string& text) {
    const Result<double> number = ParseNumber<double>(text);
    if (number.IsOk() && *number >= minimum && *number <= maximum) return std::string();
    return fmt::format("{} is not a number from {} to {}", QuoteText(text), minimum, maximum);
  }));
}

Option Option::SetChoices(const std::vector<std::string>& choices) {
  // The transform that is added last runs first.
  return Option(
      option_->transform(CLI::IsMember(choices, CLI::ignore_case))->transform(UnescapeValue));
}

Option Option::SetValueName(const std::string& name) { return Option(option_->type_name(name)); }

Option Option::SetEnvironmentVariable(const std::string& name) {
  return Option(option_->envname(name));
}

Option Option::SetRepeatable() { return Option(option_->allow_extra_args(false)); }

Option Option::ExcludeOption(Option other) { return Option(option_->excludes(other.option_)); }

Option Option::RequireOption(Option other) { return Option(option_->needs(other.option_)); }

bool Option::IsPresent() const { return option_->count() > 0; }

Command Command::AddSubcommand(const std::string& name, const std::string& description) {
  // At most one, so that a key such as "status" is not parsed as a second subcommand.
  app_->require_subcommand(0, 1);
  return {app_->add_subcommand(name, description), selected_action_};
}

bool Command::HasSubcommand(std::string_view name) const {
  return !app_->get_subcommands([name](CLI::App* app) { return app->get_name() == name; }).empty();
}

template <typename T>
Option Command::AddOption(const std::string& name, T* value, const std::string& description) {
  CLI::Option* option = nullptr;
  if constexpr (std::is_same_v<T, std::string>) {
    option =
        app_->add_option(name, *value, description)->default_str(*value)->transform(UnescapeValue);
  } else if constexpr (std::is_same_v<T, std::vector<std::string>>) {
    option = app_->add_option(name, *value, description)->transform(UnescapeValue);
  } else if constexpr (std::is_assignable_v<T&, Duration>) {
    option = AddParsedOption(*app_, name, value, description, ParseDuration)->type_name("DURATION");
    if (const std::optional<Duration> initial = *value)
      option->default_str(FormatDuration(*initial));
  } else if constexpr (std::is_same_v<T, std::optional<int>>) {
    option = AddParsedOption(*app_, name, value, description, ParseNumber<int>)->type_name("N");
  } else {
    option = AddParsedOption(*app_, name, value, description, ParseNumber<T>)->type_name("N");
    if (*value != 0) option->default_str(fmt::format("{}", *value));
  }
  return Option(option);
}

template Option Command::AddOption(const std::string&, std::string*, const std::string&);
template Option Command::AddOption(const std::string&, std::vector<std::string>*,
                                   const std::string&);
template Option Command::AddOption(const std::string&, int*, const std::string&);
template Option Command::AddOption(const std::string&, uint32_t*, const std::string&);
template Option Command::AddOption(const std::string&, uint64_t*, const std::string&);
template Option Command::AddOption(const std::string&, double*, const std::string&);
template Option Command::AddOption(const std::string&, Duration*, const std::string&);
template Option Command::AddOption(const std::string&, std::optional<int>*, const std::string&);
template Option Command::AddOption(const std::string&, std::optional<Duration>*,
                                   const std::string&);

Option Command::AddSizeOption(const std::string& name, uint64_t* size_bytes,
                              const std::string& description) {
  CLI::Option* option = AddParsedOption(*app_, name, size_bytes, description, ParseSize);
  if (*size_bytes != 0) option->default_str(FormatSize(*size_bytes));
  return Option(option->type_name("SIZE"));
}

Option Command::AddFlag(const std::string& name, bool* value, const std::string& description) {
  return Option(app_->add_flag(name, *value, description));
}

void Command::AddClientOptions(ClientOptions* options) {
  AddOption("--address", &options->address, "Comma-separated seeds: any nodes or controllers")
      .SetValueName("HOST:PORT,...")
      .SetEnvironmentVariable("STRIPECACHE_ADDRESS");
  AddOption("--token-file", &options->token_file, "File that contains the token")
      .SetValueName("FILE")
      .SetEnvironmentVariable("STRIPECACHE_TOKEN_FILE");
  AddOption("--timeout", &options->timeout, "Limit on time without progress");
  AddTlsOptions(&options->tls);
}

void Command::AddDeadlineOption(ClientOptions* options) {
  AddOption("--deadline", &options->deadline, "Limit on the duration of a call; none by default");
}

void Command::AddTlsOptions(TlsOptions* options) {
  AddParsedOption(*app_, "--tls", &options->mode,
                  "preferred (off loopback, if the peer has it), required or off", ParseTlsMode)
      ->type_name("MODE")
      ->default_str(std::string(GetTlsModeName(options->mode)))
      ->envname("STRIPECACHE_TLS");
  AddOption("--tls-ca-file", &options->ca_file, "Verify the servers' certificates with this file")
      .SetValueName("FILE")
      .SetEnvironmentVariable("STRIPECACHE_TLS_CA_FILE");
  AddOption("--tls-server-name", &options->server_name,
            "The name in those certificates; default each server's IP address")
      .SetValueName("NAME")
      .SetEnvironmentVariable("STRIPECACHE_TLS_SERVER_NAME");
}

void Command::AddConfigFileOption() {
  // CLI11 runs callbacks in the order of declaration, so the results that this one adds to later
  // options are validated and converted like those from the command line.
  const auto apply_file = [app = app_](const std::string& path) {
    const Status status = ApplyConfigFile(*app, path);
    if (!status.IsOk()) throw CLI::ValidationError("--config", status.GetMessage());
  };
  app_->add_option_function<std::string>("--config", apply_file,
                                         "File of `name = value` lines that set the other options")
      ->type_name("FILE")
      ->transform(UnescapeValue)
      ->configurable(false);
}

void Command::SetAction(Action action) {
  app_->final_callback(
      [selected = selected_action_, action = std::move(action)] { *selected = action; });
}

Status MakeOptionError(std::string_view name, const Status& cause) {
  return MakeError(StatusCode::kInvalidArgument, "{}: {}", name, cause.GetMessage());
}

Status RequireAddress(const ClientOptions& options) {
  if (!options.address.empty()) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "no cluster address: pass --address HOST:PORT or set STRIPECACHE_ADDRESS");
}

int RunProgram(int argument_count, const char* const* arguments,
               const std::function<void(Command& program)>& add_commands) {
  CLI::App app("A distributed, erasure-coded, in-memory cache for large objects", "stripecache");
  app.set_version_flag("--version", fmt::format("stripecache {}", GetReleaseVersion()));
  app.get_formatter()->column_width(36);
  Command::Action action;
  Command program(&app, &action);
  add_commands(program);
  try {
    std::vector<std::string> escaped =
        EscapeValues(app, {arguments + 1, arguments + argument_count});
    std::ranges::reverse(escaped);  // CLI11 takes them from the back.
    app.parse(escaped);
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    std::fputs(
        fmt::format("stripecache: {} (see --help)\n", DescribeParseError(app, error)).c_str(),
        stderr);
    return kUsageExitCode;
  }
  if (!action) {
    std::fputs(app.help().c_str(), stderr);
    return kUsageExitCode;
  }
  // Creates the logger before any thread starts: ThreadSanitizer cannot see that the shared library
  // synchronizes its lazy initialization.
  spdlog::default_logger_raw();
  const Status status = action();
  if (!status.IsOk()) WriteExitMessage(fmt::format("stripecache: {}\n", status.GetMessage()));
  return GetExitCode(status.GetCode());
}

}  // namespace stripecache
