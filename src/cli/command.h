// Declares the subcommands and options of the stripecache program.
//
// These classes hide CLI11, which takes several seconds to compile in each translation unit.
//
//   void AddExampleCommand(Command& program) {
//     Command command = program.AddSubcommand("example", "Do something");
//     auto options = std::make_shared<ExampleOptions>();
//     command.AddOption("--nodes", &options->node_count, "Number of nodes").SetRange(1, 1000);
//     command.SetAction([options] { return RunExample(*options); });
//   }
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/time.h"
#include "stripecache/client.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
class Option;
}  // namespace CLI

namespace stripecache {

// A reference to an option. Valid until the program's action has returned.
class Option {
 public:
  explicit Option(CLI::Option* option) : option_(option) {}

  Option SetRequired();
  // Inclusive bounds for a number.
  Option SetRange(double minimum, double maximum);
  Option SetChoices(const std::vector<std::string>& choices);
  // The placeholder in the help text, such as "DIR".
  Option SetValueName(const std::string& name);
  Option SetEnvironmentVariable(const std::string& name);
  // Each occurrence of a list option has exactly one value.
  Option SetRepeatable();
  Option ExcludeOption(Option other);
  Option RequireOption(Option other);

  // Returns whether the user supplied the option. Call it from the action.
  bool IsPresent() const;

 private:
  CLI::Option* option_;
};

// A reference to the program or one of its subcommands.
//
// A `name` without leading dashes declares a positional argument. The initial `*value` is the
// default, which the help text shows. `value` must stay valid until the action has returned.
class Command {
 public:
  // The exit code follows from the status code: 1 for kMiss, 2 for kInvalidArgument, 4 for
  // kOutcomeUnknown and 3 for any other error. The message goes to standard error.
  using Action = std::function<Status()>;

  Command(CLI::App* app, Action* selected_action) : app_(app), selected_action_(selected_action) {}

  Command AddSubcommand(const std::string& name, const std::string& description);
  bool HasSubcommand(std::string_view name) const;

  // T is std::string, std::vector<std::string>, int, uint32_t, uint64_t, double, Duration,
  // std::optional<int> or std::optional<Duration>.
  template <typename T>
  Option AddOption(const std::string& name, T* value, const std::string& description);
  // Accepts sizes such as 375MB or 2GiB.
  Option AddSizeOption(const std::string& name, uint64_t* size_bytes,
                       const std::string& description);
  Option AddFlag(const std::string& name, bool* value, const std::string& description);

  // Adds --address, --token-file, --timeout and the TLS options, with their environment variables.
  void AddClientOptions(ClientOptions* options);
  // Adds --deadline, for a command that uses a Client.
  void AddDeadlineOption(ClientOptions* options);
  // Adds --tls, --tls-ca-file and --tls-server-name, with their environment variables.
  void AddTlsOptions(TlsOptions* options);

  // Adds --config, a file of `name = value` lines that set this command's other options. The
  // command line takes precedence. Call it before adding those options.
  void AddConfigFileOption();

  void SetAction(Action action);

 private:
  CLI::App* app_;
  Action* selected_action_;
};

// Returns kInvalidArgument with the option's `name` and the message of `cause`.
Status MakeOptionError(std::string_view name, const Status& cause);

// Fails with kInvalidArgument if neither --address nor its environment variable was given.
Status RequireAddress(const ClientOptions& options);

// Parses the arguments, runs the selected action, and returns the exit code.
int RunProgram(int argument_count, const char* const* arguments,
               const std::function<void(Command& program)>& add_commands);

}  // namespace stripecache
