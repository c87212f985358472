#include "client/runtime/call_runner.h"

#include <algorithm>
#include <mutex>
#include <set>
#include <tuple>
#include <vector>

#include "client/host_cache/process_host_cache.h"
#include "net/loop/close_on_fork.h"

namespace stripecache {
namespace {

// The runtimes and states that the Clients of this process use.
struct RuntimeRegistry {
  // The token file, its tokens, the tuning, the connection limit and the TLS options.
  using Key = std::tuple<std::string, std::vector<std::string>, std::string, size_t, TlsOptions>;
  struct Entry {
    std::weak_ptr<ClientRuntime> runtime;
    std::shared_ptr<ConnectionLimit> connection_limit;
    // By the text of the seeds, whose addresses can change, and whether they are all loopback.
    std::map<std::pair<std::set<std::string>, bool>, std::weak_ptr<LoopPool>> pools_by_seeds;
  };

  // Half of the descriptors are left to the host program.
  const size_t max_connection_count = sysconf(_SC_OPEN_MAX) / 2;
  const std::shared_ptr<ConnectionLimit> connection_limit =
      CreateDescriptorLimit(max_connection_count);
  std::mutex mutex;
  std::map<Key, Entry> entries;  // Guarded by `mutex`.
};

// Waits only briefly, since the caller may be an event loop. A call waits for the remaining
// lookups.
Result<NameResolver> ResolveSeeds(const ClientOptions& options) {
  constexpr Duration kMaxLookupDelay = 100ms;
  ASSIGN_OR_RETURN(NameResolver seeds, NameResolver::Create(options.address));
  seeds.WaitForAddress(std::min(kMaxLookupDelay, options.timeout / 4));
  return seeds;
}

}  // namespace

Result<std::shared_ptr<CallRunner>> CallRunner::Create(ClientOptions options) {
  if (options.timeout <= 0s) {
    return MakeError(StatusCode::kInvalidArgument, "timeout of {:g} s is not positive",
                     ToSeconds(options.timeout));
  }
  if (options.deadline && *options.deadline <= 0s) {
    return MakeError(StatusCode::kInvalidArgument, "deadline of {:g} s is not positive",
                     ToSeconds(*options.deadline));
  }
  ASSIGN_OR_RETURN(const NameResolver seeds, ResolveSeeds(options));
  if (Status failure = seeds.GetFailure(); failure.GetCode() == StatusCode::kInvalidArgument) {
    return failure;
  }
  if (const char* text = std::getenv("STRIPECACHE_TUNING");
      text != nullptr && options.tuning.empty())
    options.tuning = text;
  ASSIGN_OR_RETURN(const ClientTuning tuning, ParseClientTuning(options.tuning));
  ASSIGN_OR_RETURN(Credentials credentials,
                   Credentials::LoadForClient(options.token_file, options.tls));
  std::shared_ptr<CallRunner> runner(
      new CallRunner(std::move(options), tuning, std::move(credentials)));
  ASSIGN_OR_RETURN(auto process, runner->CreateProcessState(seeds));
  runner->process_ = process.release();
  return runner;
}

CallRunner::CallRunner(ClientOptions options, ClientTuning tuning, Credentials credentials)
    : options_(std::move(options)), tuning_(tuning), credentials_(std::move(credentials)) {}

CallRunner::~CallRunner() {
  const ProcessState* process = process_;
  if (process != nullptr && process->fork_count == EventLoop::GetForkCount()) delete process;
}

Result<const CallRunner::ProcessState*> CallRunner::GetProcessState() {
  const ProcessState* process = process_;
  if (process != nullptr && process->fork_count == EventLoop::GetForkCount()) return process;
  ASSIGN_OR_RETURN(const NameResolver seeds, ResolveSeeds(options_));
  ASSIGN_OR_RETURN(auto replacement, CreateProcessState(seeds));
  return process_.compare_exchange_strong(process, replacement.get()) ? replacement.release()
                                                                      : process;
}

Result<std::unique_ptr<CallRunner::ProcessState>> CallRunner::CreateProcessState(
    const NameResolver& seeds) const {
  // The token may have been rotated since Create. After a failure the old one stays in use.
  Credentials credentials = credentials_;
  if (process_ != nullptr) std::ignore = credentials.ReloadFiles();
  ASSIGN_OR_RETURN(auto get_host_cache, CreateHostCacheGetter());
  auto& registry = GetProcessInstance<RuntimeRegistry>();
  const std::lock_guard lock(registry.mutex);
  std::erase_if(registry.entries, [](const auto& entry) { return entry.second.runtime.expired(); });
  RuntimeRegistry::Entry private_entry;
  RuntimeRegistry::Entry& entry =
      options_.shares_connections
          ? registry.entries[{options_.token_file, credentials.GetPresentedTokens(),
                              options_.tuning, options_.max_connection_count, options_.tls}]
          : private_entry;
  const size_t limit = options_.max_connection_count;
  if (entry.runtime.expired())
    entry.connection_limit = limit > 0 ? CreateConnectionLimit(limit) : registry.connection_limit;
  const EventLoopOptions loop_options{.credentials = std::move(credentials),
                                      .connection_limit = entry.connection_limit,
                                      .use_transfer_threads = tuning_.use_transfer_threads};
  std::shared_ptr<ClientRuntime> runtime = entry.runtime.lock();
  if (runtime == nullptr) {
    ASSIGN_OR_RETURN(auto loop, EventLoop::Create(loop_options));
    entry.runtime = runtime = std::make_shared<ClientRuntime>(std::move(loop));
  }
  std::set<std::string> names;
  for (const NameLookup& lookup : seeds.GetLookups()) names.insert(lookup.name.text);
  const std::vector<Address> addresses = seeds.GetAddresses();
  const bool is_local = !addresses.empty() && std::ranges::all_of(addresses, IsLoopbackAddress);
  std::erase_if(entry.pools_by_seeds, [](const auto& other) { return other.second.expired(); });
  std::weak_ptr<LoopPool>& shared_loops = entry.pools_by_seeds[{std::move(names), is_local}];
  std::shared_ptr<LoopPool> loops = shared_loops.lock();
  if (loops == nullptr) {
    ClientTuning tuning = tuning_;
    tuning.is_link_encrypted =
        !is_local && loop_options.credentials.GetTls().GetOptions().mode != TlsMode::kOff;
    // No link leads to a cluster on this host, so its window only bounds the bytes in the sockets.
    if (is_local) {
      tuning.share_link = false;
      if (!tuning.fixed_window_bytes) tuning.fixed_window_bytes = 256 * kMiB;
    }
    auto state =
        std::make_unique<ClientState>(runtime->GetLoop(), addresses, options_.timeout, tuning,
                                      tuning.share_link ? AttachHostTable() : nullptr);
    state->seeds = seeds;
    state->get_host_cache = std::move(get_host_cache);
    shared_loops = loops = std::make_shared<LoopPool>(
        ClientLoop::Create(std::move(runtime), std::move(state)), loop_options,
        LoopPool::ChooseLimits(is_local, limit > 0 ? limit : registry.max_connection_count));
  }
  return std::make_unique<ProcessState>(ProcessState{std::move(loops)});
}

void CallRunner::PostCallback(std::function<void()> callback) {
  const Result<const ProcessState*> process = GetProcessState();
  if (!process.IsOk() || !(*process)->main_loop.runtime->EnsureDriver().IsOk()) return callback();
  (*process)->main_loop.runtime->Post(std::move(callback));
}

Result<std::shared_ptr<const ClientLoop>> CallRunner::ChooseLoopForWaiting(LoopChoice choice) {
  ASSIGN_OR_RETURN(const ProcessState* process, GetProcessState());
  if (process->main_loop.runtime->IsInCallback()) {
    return Status(StatusCode::kInvalidArgument,
                  "a callback cannot make a blocking call; use the asynchronous method");
  }
  if (choice == LoopChoice::kAnyLoop && tuning_.use_transfer_threads &&
      *process->is_cluster_verified)
    return process->loops->AssignCall();
  return std::shared_ptr<const ClientLoop>(process->loops, &process->main_loop);
}

Duration CallRunner::GetClusterTime() {
  const Result<const ProcessState*> process = GetProcessState();
  const Duration offset =
      process.IsOk() ? (*process)->main_loop.state->cluster_time_offset.load() : 0s;
  return offset != 0s ? std::chrono::steady_clock::now().time_since_epoch() + offset
                      : std::chrono::system_clock::now().time_since_epoch();
}

MapStamp CallRunner::GetWriteStamp() {
  const Result<const ProcessState*> process = GetProcessState();
  if (!process.IsOk()) return {};
  const ClientState& state = *(*process)->main_loop.state;
  return {state.write_revision, state.write_generation_sum};
}

ClientStatistics CallRunner::GetStatistics() {
  const Result<const ProcessState*> process = GetProcessState();
  return process.IsOk() ? (*process)->statistics->GetStatistics()
                        : StatisticsRecorder().GetStatistics();
}

std::map<std::string, uint64_t> CallRunner::GetCounters() {
  const Result<const ProcessState*> process = GetProcessState();
  if (!process.IsOk()) return {};
  std::map<std::string, uint64_t> counters = (*process)->loops->GetCounters();
  for (const auto& [name, count] : (*process)->initial_counters) counters[name] -= count;
  return counters;
}

}  // namespace stripecache
