#include "client/runtime/session_pool.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <vector>

namespace stripecache {
namespace {

constexpr Duration kInterruptionPollInterval = 50ms;
// A running call needs a connection to each member, and its loop a few descriptors.
constexpr size_t kDescriptorsPerSession = kMaxSlotCount + 8;

size_t GetMaxConnectionCount(const ClientOptions& options) {
  return options.max_connection_count > 0 ? options.max_connection_count
                                          : GetDefaultMaxConnectionCount();
}

}  // namespace

struct SessionPool::ProcessState {
  explicit ProcessState(const SessionPool& pool)
      : state(pool.seeds_, pool.options_.timeout, pool.tuning_),
        max_connection_count(GetMaxConnectionCount(pool.options_)) {}

  const uint64_t fork_count = EventLoop::GetForkCount();
  ClientState state;
  const size_t max_connection_count;
  const size_t max_session_count =
      std::max<size_t>(1, max_connection_count / kDescriptorsPerSession);
  const std::shared_ptr<ConnectionLimit> connection_limit =
      CreateConnectionLimit(max_connection_count);
  std::mutex mutex;  // Guards the members below.
  std::condition_variable session_returned;
  std::vector<std::unique_ptr<EventLoop>> loops;
  // The last is borrowed first, so that few sessions need connections.
  std::vector<EventLoop*> idle_loops;
};

Result<std::shared_ptr<SessionPool>> SessionPool::Create(ClientOptions options) {
  if (options.timeout <= 0s) {
    return MakeError(StatusCode::kInvalidArgument, "timeout of {:g} s is not positive",
                     ToSeconds(options.timeout));
  }
  ASSIGN_OR_RETURN(std::vector<Address> seeds, ResolveAddressList(options.address));
  ASSIGN_OR_RETURN(const ClientTuning tuning, ParseClientTuning(options.tuning));
  ASSIGN_OR_RETURN(Credentials credentials, Credentials::LoadForClient(options.token_file));
  return std::shared_ptr<SessionPool>(
      new SessionPool(std::move(options), std::move(seeds), tuning, std::move(credentials)));
}

SessionPool::SessionPool(ClientOptions options, std::vector<Address> seeds, ClientTuning tuning,
                         Credentials credentials)
    : options_(std::move(options)),
      seeds_(std::move(seeds)),
      tuning_(tuning),
      credentials_(std::move(credentials)) {}

SessionPool::~SessionPool() {
  const ProcessState* process = process_;
  if (process != nullptr && process->fork_count == EventLoop::GetForkCount()) delete process;
}

SessionPool::ProcessState& SessionPool::GetProcessState() {
  ProcessState* process = process_;
  if (process != nullptr && process->fork_count == EventLoop::GetForkCount()) return *process;
  auto replacement = std::make_unique<ProcessState>(*this);
  return process_.compare_exchange_strong(process, replacement.get()) ? *replacement.release()
                                                                      : *process;
}

ClientState& SessionPool::GetState() { return GetProcessState().state; }

ClientContext SessionPool::GetContext(const Session& session) {
  return {*session, session.get_deleter().process->state};
}

Status SessionPool::CheckInterruption() const {
  if (options_.is_interrupted && options_.is_interrupted()) {
    return {StatusCode::kInterrupted, "the call was interrupted"};
  }
  return {};
}

Result<SessionPool::Session> SessionPool::BorrowSession(bool is_interruptible) {
  ProcessState& process = GetProcessState();
  std::unique_lock lock(process.mutex);
  while (!process.session_returned.wait_for(lock, kInterruptionPollInterval, [&process] {
    return !process.idle_loops.empty() || process.loops.size() < process.max_session_count;
  })) {
    lock.unlock();
    if (is_interruptible) RETURN_IF_ERROR(CheckInterruption());
    lock.lock();
  }
  if (process.idle_loops.empty()) {
    // The token may have been rotated since Create. After a failure the old one stays in use.
    Credentials credentials = credentials_;
    std::ignore = credentials.ReloadFiles();
    ASSIGN_OR_RETURN(auto loop,
                     EventLoop::Create({.credentials = std::move(credentials),
                                        .connection_limit = process.connection_limit,
                                        .use_transfer_threads = tuning_.use_transfer_threads}));
    process.idle_loops.push_back(process.loops.emplace_back(std::move(loop)).get());
  }
  Session session(process.idle_loops.back(), {&process});
  process.idle_loops.pop_back();
  return session;
}

void SessionPool::SessionReturner::operator()(EventLoop* loop) const {
  const std::lock_guard lock(process->mutex);
  process->idle_loops.emplace_back(loop);
  process->session_returned.notify_one();
}

void SessionPool::WaitUntilDone(EventLoop& loop, OperationBase& operation,
                                bool is_interruptible) const {
  Handle timer;
  const std::function<void()> poll_interruption = [&] {
    if (const Status status = CheckInterruption(); !status.IsOk()) return operation.Abort(status);
    timer = loop.StartTimer(kInterruptionPollInterval, poll_interruption);
  };
  if (is_interruptible && options_.is_interrupted)
    timer = loop.StartTimer(kInterruptionPollInterval, poll_interruption);
  loop.RunUntil([&operation] { return operation.IsDone(); });
}

std::map<std::string, uint64_t> SessionPool::GetCounters() {
  ProcessState& process = GetProcessState();
  const std::lock_guard lock(process.mutex);
  std::map<std::string, uint64_t> totals;
  for (const auto& loop : process.loops) {
    for (const auto& [name, count] : loop->GetCounters()) totals[name] += count;
  }
  return totals;
}

}  // namespace stripecache
