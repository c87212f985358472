// Runs a range of simulator seeds on several threads.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "cli/command.h"
#include "simulation/simulation.h"

namespace stripecache {
namespace {

struct Options {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  int thread_count = 1;
  uint64_t max_failure_count = 20;
  std::string log_level = "off";
  bool prints_counters = false;
  bool has_listings = false;
  bool has_host_cache = false;
};

thread_local uint64_t current_seed = 0;

// A failed CHECK aborts the process, which would otherwise lose the seed.
void ReportFatalSignal(int signal_number) {
  std::array<char, 64> text{};
  const char* end =
      fmt::format_to(text.data(), "seed {}: signal {}\n", current_seed, signal_number);
  std::ignore = write(STDOUT_FILENO, text.data(), end - text.data());
  _exit(128 + signal_number);
}

Status RunSeeds(const Options& options) {
  spdlog::set_level(spdlog::level::from_str(options.log_level));
  spdlog::set_pattern("%v");
  std::signal(SIGABRT, ReportFatalSignal);
  std::signal(SIGSEGV, ReportFatalSignal);

  std::atomic<uint64_t> next_index = 0;
  std::atomic<uint64_t> failure_count = 0;
  std::mutex mutex;  // Guards the next two and the output.
  CounterMap counters;
  CounterMap failure_counts;
  const auto run_worker = [&] {
    for (uint64_t index = next_index++;
         index < options.seed_count && failure_count < options.max_failure_count;
         index = next_index++) {
      current_seed = options.first_seed + index;
      const SimulationResult result =
          RunSimulation(current_seed, options.has_listings, options.has_host_cache);
      const std::lock_guard lock(mutex);
      for (const auto& [name, count] : result.counters) counters[name] += count;
      ++counters["simulation.seed"];
      if (result.status.IsOk()) continue;
      ++failure_count;
      const std::string& message = result.status.GetMessage();
      ++failure_counts[message.substr(0, message.find(':'))];
      fmt::print("seed {}: {}\n", current_seed, message);
      std::fflush(stdout);
    }
  };
  std::vector<std::jthread> threads(options.thread_count);
  for (std::jthread& thread : threads) thread = std::jthread(run_worker);
  threads.clear();

  if (options.prints_counters) {
    for (const auto& [name, count] : counters) fmt::print("{} {}\n", name, count);
  }
  if (failure_count > 0) {
    for (const auto& [kind, count] : failure_counts) fmt::print("failure.{} {}\n", kind, count);
    return MakeError(StatusCode::kCorrupt, "{} of {} seeds failed", failure_count.load(),
                     counters["simulation.seed"]);
  }
  fmt::print("{} seeds passed\n", options.seed_count);
  return {};
}

}  // namespace
}  // namespace stripecache

int main(int argument_count, char** arguments) {
  stripecache::Options options;
  return stripecache::RunProgram(argument_count, arguments, [&](stripecache::Command& program) {
    stripecache::Command run = program.AddSubcommand("run", "Run simulator seeds");
    run.AddOption("--seed", &options.first_seed, "First seed");
    run.AddOption("--count", &options.seed_count, "Number of seeds");
    run.AddOption("--threads", &options.thread_count, "Number of threads").SetRange(1, 1024);
    run.AddOption("--max-failures", &options.max_failure_count, "Stop after this many failures");
    run.AddOption("--log-level", &options.log_level, "debug: faults and calls; trace: messages")
        .SetChoices({"off", "debug", "trace"});
    run.AddFlag("--counters", &options.prints_counters, "Print the event counters");
    run.AddFlag("--listings", &options.has_listings, "Add a client that lists keys");
    run.AddFlag("--host-cache", &options.has_host_cache, "Let the clients share a host cache");
    run.SetAction([&] { return stripecache::RunSeeds(options); });
  });
}
