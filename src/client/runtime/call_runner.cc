#include "client/runtime/call_runner.h"

#include <algorithm>
#include <mutex>
#include <tuple>
#include <vector>

#include "net/loop/close_on_fork.h"

namespace stripecache {
namespace {

// The runtimes and states that the Clients of this process use.
struct RuntimeRegistry {
  // The token file, its tokens, the tuning and the connection limit.
  using Key = std::tuple<std::string, std::vector<std::string>, std::string, size_t>;
  struct Entry {
    std::weak_ptr<ClientRuntime> runtime;
    std::map<std::vector<Address>, std::weak_ptr<ClientState>> states_by_seeds;
  };

  // Half of the descriptors are left to the host program.
  const std::shared_ptr<ConnectionLimit> connection_limit =
      CreateConnectionLimit(sysconf(_SC_OPEN_MAX) / 2);
  std::mutex mutex;
  std::map<Key, Entry> entries;  // Guarded by `mutex`.
};

// The state owns timers and calls, so only the driver of the loop may destroy it.
std::shared_ptr<ClientState> AttachState(std::unique_ptr<ClientState> state,
                                         const std::shared_ptr<ClientRuntime>& runtime) {
  state->runtime = runtime;
  return {state.release(), [owner = runtime](const ClientState* released) mutable {
            const std::shared_ptr<ClientRuntime> driver = std::move(owner);
            if (!driver->ClaimLoop()) return driver->Post([released] { delete released; });
            delete released;
            driver->ReleaseLoop();
          }};
}

}  // namespace

Result<std::shared_ptr<CallRunner>> CallRunner::Create(ClientOptions options) {
  if (options.timeout <= 0s) {
    return MakeError(StatusCode::kInvalidArgument, "timeout of {:g} s is not positive",
                     ToSeconds(options.timeout));
  }
  ASSIGN_OR_RETURN(std::vector<ResolvedName> seed_names, ResolveNameList(options.address));
  ASSIGN_OR_RETURN(ClientTuning tuning, ParseClientTuning(options.tuning));
  // No link leads to a cluster on this host, so its window only bounds the bytes in the sockets.
  if (std::ranges::all_of(ListAddresses(seed_names), IsLoopbackAddress)) {
    tuning.share_link = false;
    if (!tuning.fixed_window_bytes) tuning.fixed_window_bytes = 256 * kMiB;
  }
  ASSIGN_OR_RETURN(Credentials credentials, Credentials::LoadForClient(options.token_file));
  std::shared_ptr<CallRunner> runner(
      new CallRunner(std::move(options), std::move(seed_names), tuning, std::move(credentials)));
  RETURN_IF_ERROR(runner->GetProcessState().GetStatus());
  return runner;
}

CallRunner::CallRunner(ClientOptions options, std::vector<ResolvedName> seed_names,
                       ClientTuning tuning, Credentials credentials)
    : options_(std::move(options)),
      seed_names_(std::move(seed_names)),
      tuning_(tuning),
      credentials_(std::move(credentials)) {}

CallRunner::~CallRunner() {
  const ProcessState* process = process_;
  if (process != nullptr && process->fork_count == EventLoop::GetForkCount()) delete process;
}

Result<const CallRunner::ProcessState*> CallRunner::GetProcessState() {
  const ProcessState* process = process_;
  if (process != nullptr && process->fork_count == EventLoop::GetForkCount()) return process;
  ASSIGN_OR_RETURN(auto replacement, CreateProcessState());
  return process_.compare_exchange_strong(process, replacement.get()) ? replacement.release()
                                                                      : process;
}

Result<std::unique_ptr<CallRunner::ProcessState>> CallRunner::CreateProcessState() const {
  // The token may have been rotated since Create. After a failure the old one stays in use.
  Credentials credentials = credentials_;
  if (process_ != nullptr) std::ignore = credentials.ReloadFiles();
  auto& registry = GetProcessInstance<RuntimeRegistry>();
  const std::lock_guard lock(registry.mutex);
  std::erase_if(registry.entries, [](const auto& entry) { return entry.second.runtime.expired(); });
  RuntimeRegistry::Entry private_entry;
  RuntimeRegistry::Entry& entry =
      options_.shares_connections
          ? registry.entries[{options_.token_file, credentials.GetPresentedTokens(),
                              options_.tuning, options_.max_connection_count}]
          : private_entry;
  std::shared_ptr<ClientRuntime> runtime = entry.runtime.lock();
  if (runtime == nullptr) {
    const size_t limit = options_.max_connection_count;
    ASSIGN_OR_RETURN(auto loop,
                     EventLoop::Create({.credentials = std::move(credentials),
                                        .connection_limit = limit > 0 ? CreateConnectionLimit(limit)
                                                                      : registry.connection_limit,
                                        .use_transfer_threads = tuning_.use_transfer_threads}));
    entry.runtime = runtime = std::make_shared<ClientRuntime>(std::move(loop));
  }
  std::vector<Address> seeds = ListAddresses(seed_names_);
  std::sort(seeds.begin(), seeds.end());
  std::erase_if(entry.states_by_seeds, [](const auto& other) { return other.second.expired(); });
  std::shared_ptr<ClientState> state = entry.states_by_seeds[seeds].lock();
  if (state == nullptr) {
    entry.states_by_seeds[seeds] = state = AttachState(
        std::make_unique<ClientState>(runtime->GetLoop(), seeds, options_.timeout, tuning_,
                                      tuning_.share_link ? AttachHostTable() : nullptr),
        runtime);
    state->map_refresher.SetSeedNames(seed_names_);
  }
  return std::make_unique<ProcessState>(ProcessState{std::move(runtime), std::move(state)});
}

void CallRunner::PostCallback(std::function<void()> callback) {
  const Result<const ProcessState*> process = GetProcessState();
  if (!process.IsOk() || !(*process)->runtime->EnsureDriver().IsOk()) return callback();
  (*process)->runtime->Post(std::move(callback));
}

Result<std::shared_ptr<ClientRuntime>> CallRunner::GetRuntimeForWaiting() {
  ASSIGN_OR_RETURN(const ProcessState* process, GetProcessState());
  if (!process->runtime->IsInCallback()) return process->runtime;
  return Status(StatusCode::kInvalidArgument,
                "a callback cannot make a blocking call; use the asynchronous method");
}

WallTime CallRunner::GetCorrectedWallTime() {
  const Result<const ProcessState*> process = GetProcessState();
  const WallTime now = std::chrono::system_clock::now();
  return process.IsOk() ? now - (*process)->state->clock_skew.load() : now;
}

std::map<std::string, uint64_t> CallRunner::GetCounters() {
  const Result<const ProcessState*> process = GetProcessState();
  if (!process.IsOk()) return {};
  std::map<std::string, uint64_t> counters = (*process)->runtime->GetLoop().GetCounters();
  for (const auto& [name, count] : (*process)->initial_counters) counters[name] -= count;
  return counters;
}

}  // namespace stripecache
