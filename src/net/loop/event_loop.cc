#include "net/loop/event_loop.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <mutex>
#include <optional>
#include <random>

#include "net/connection/connection_table.h"
#include "net/connection/socket.h"
#include "net/connection/staging_buffer.h"
#include "net/connection/zero_copy.h"
#include "net/loop/call_table.h"
#include "net/loop/callback_queue.h"
#include "net/loop/job_table.h"
#include "net/loop/stall_meter.h"
#include "net/loop/timer_queue.h"

namespace stripecache {
namespace {

constexpr size_t kMaxEventsPerWait = 64;
constexpr Duration kMaxWaitTime = 1h;
// Frees a reply that fits in the socket's buffer but is never read, which stall_timeout cannot see.
constexpr Duration kIncomingDeliveryTimeout = 12s;
constexpr Duration kMaxWorkerWait = 1500us;
constexpr int kWorkerBackoffFactor = 20;
constexpr Duration kWorkerBackoffTolerance = 200ms;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kAcceptWarningInterval = 1min;

timespec ToTimespec(Duration duration) {
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

class EpollEventLoop final : public EventLoop {
 public:
  EpollEventLoop(EventLoopOptions options, FileDescriptor epoll,
                 FileDescriptor callback_queue_event);
  ~EpollEventLoop() override;

  Status WatchCallbackQueue() {
    return WatchDescriptor(callback_queue_.GetDescriptor(), &callback_queue_);
  }
  void SendReply(const std::shared_ptr<Connection>& connection, uint64_t call_id,
                 OutgoingMessage reply);

  TimePoint GetTime() override { return std::chrono::steady_clock::now(); }
  WallTime GetWallTime() override { return std::chrono::system_clock::now(); }
  uint64_t GetRandom() override { return random_(); }

  Handle StartTimer(Duration delay, std::function<void()> callback) override {
    return {this, AddTimer(delay, std::move(callback))};
  }
  Handle StartCall(const Address& address, OutgoingMessage request,
                   ReplyCallback callback) override {
    const uint64_t id = ++last_id_;
    calls_.StartCall(id, address, std::move(request), std::move(callback));
    return {this, id};
  }
  void SendNotice(const Address& address, OutgoingMessage notice) override {
    calls_.SendNotice(address, notice);
  }
  TimePoint GetLastReceiveTime(const Address& address) override {
    return connections_.GetLastReceiveTime(address);
  }
  bool CloseUnacknowledgedConnection(const Address& address) override {
    const auto connection = connections_.FindConnection({address, Lane::kRequests});
    return connection != nullptr && connection->FailIfUnacknowledged();
  }
  Handle StartTasks(size_t task_count, std::function<void(size_t)> task,
                    std::function<void()> on_done) override {
    jobs_.AddJob(++last_id_, task_count, std::move(task), std::move(on_done), runs_tasks_);
    return {this, last_id_};
  }
  void RunParallel(size_t task_count, const std::function<void(size_t)>& task) override;
  void AddToCounter(std::string_view name, uint64_t amount) override {
    const std::lock_guard lock(counter_mutex_);
    counters_[name] += amount;
  }

  Result<Address> Listen(const Address& address, RequestCallback callback) override;
  int GetListenerDescriptor() const override { return listener_descriptor_; }
  void RunUntil(const std::function<bool()>& is_done) override;
  void EndIteration() override { context_.is_iteration_ended = true; }
  void Poll() override;
  void SetRunsTasks(bool runs_tasks) override { runs_tasks_ = runs_tasks; }
  void Post(std::function<void()> callback) override {
    callback_queue_.PostCallback(std::move(callback));
  }
  void HandleSignal(int signal_number, std::function<void()> callback) override {
    callback_queue_.HandleSignal(signal_number, std::move(callback));
  }
  void SetIsolated(bool is_isolated) override { is_isolated_ = is_isolated; }
  std::map<std::string, uint64_t> GetCounters() const override {
    const std::lock_guard lock(counter_mutex_);
    return {counters_.begin(), counters_.end()};
  }
  uint64_t GetSentBytes() const override { return context_.sent_bytes; }
  Duration GetLongestStall() const override { return stalls_.GetLongestStall(); }
  uint64_t GetBufferedBytes() const override { return context_.buffered_bytes; }
  size_t GetConnectionCount() const override { return connections_.GetConnectionCount(); }

 private:
  void CancelHandle(uint64_t id) override {
    if (!calls_.RemoveCall(id) && !jobs_.RemoveJob(id)) timers_.RemoveTimer(id);
  }

  uint64_t AddTimer(Duration delay, std::function<void()> callback);
  Status WatchDescriptor(int descriptor, void* data);
  void ScheduleProgressCheck();
  void FlushConnections();
  void HandleEvents(Duration max_wait_time);
  void HandleSocketEvents(Duration timeout);
  void AcceptConnections();
  void ScheduleAcceptRetry();
  PayloadReceiver HandleMessage(Connection& connection, uint64_t call_id,
                                const IncomingMessage& message);

  const Duration stall_timeout_;
  int listener_descriptor_;
  const Duration added_round_trip_;
  CloseOnForkDescriptor epoll_;
  std::mt19937_64 random_;
  mutable std::mutex counter_mutex_;
  absl::flat_hash_map<std::string_view, uint64_t> counters_;  // Guarded by counter_mutex_.
  uint64_t last_id_ = kNoticeId;
  TimerQueue timers_;
  StallMeter stalls_;
  ConnectionContext context_;
  ConnectionTable connections_;
  CallTable calls_;
  CallbackQueue callback_queue_;
  JobTable jobs_;
  std::optional<CloseOnForkDescriptor> listener_;
  RequestCallback request_callback_;
  std::shared_ptr<void> pipe_retention_;  // Only a server keeps its pipes while it is idle.
  std::shared_ptr<void> staging_buffer_;
  TimePoint worker_backoff_end_time_;
  TimePoint next_accept_warning_time_;
  bool is_isolated_ = false;
  bool is_running_ = false;
  bool runs_tasks_ = false;
};

class SocketReplyChannel final : public ReplyChannel {
 public:
  SocketReplyChannel(EpollEventLoop& loop, std::shared_ptr<Connection> connection, uint64_t call_id)
      : loop_(loop), connection_(std::move(connection)), call_id_(call_id) {}

  Role GetPeerRole() const override { return connection_->GetPeerRole(); }
  bool IsConnected() const override { return !connection_->HasFailed(); }
  void SendReply(OutgoingMessage reply) override {
    // After the loop is destroyed, every connection has failed.
    if (call_id_ != kNoticeId && !connection_->HasFailed()) {
      loop_.SendReply(connection_, call_id_, std::move(reply));
    }
  }

 private:
  EpollEventLoop& loop_;
  const std::shared_ptr<Connection> connection_;
  const uint64_t call_id_;
};

EpollEventLoop::EpollEventLoop(EventLoopOptions options, FileDescriptor epoll,
                               FileDescriptor callback_queue_event)
    : stall_timeout_(options.stall_timeout),
      listener_descriptor_(options.listener_descriptor),
      added_round_trip_(options.added_round_trip),
      epoll_(std::move(epoll)),
      connections_(context_, options.max_buffered_bytes,
                   [this](Connection& connection) { calls_.HandleConnectionFailure(connection); }),
      calls_(*this, connections_),
      callback_queue_(std::move(callback_queue_event)),
      jobs_(callback_queue_, options.use_transfer_threads) {
  const Nonce nonce = GenerateNonce();
  std::seed_seq seed(nonce.begin(), nonce.end());
  random_.seed(seed);
  context_.environment = this;
  context_.epoll = epoll_.Get();
  context_.use_transfer_threads = options.use_transfer_threads;
  context_.credentials = std::move(options.credentials);
  context_.connection_limit = options.connection_limit
                                  ? std::move(options.connection_limit)
                                  : CreateConnectionLimit(GetDefaultMaxConnectionCount());
  context_.on_message = std::bind_front(&EpollEventLoop::HandleMessage, this);
  ScheduleProgressCheck();
}

// Callbacks may own handles, whose destructors need the tables to be intact.
EpollEventLoop::~EpollEventLoop() {
  jobs_.RemoveAllJobs();
  timers_.RemoveAllTimers();
  calls_.RemoveAllCalls();
  connections_.CloseAllConnections();
}

// On a busy machine, a worker that loses its core stops the loop for a time slice. The loop then
// works alone for long enough that such waits stay a small share of its time.
void EpollEventLoop::RunParallel(size_t task_count, const std::function<void(size_t)>& task) {
  std::optional<Job> job(std::in_place, task_count, std::cref(task));
  if (context_.use_transfer_threads && task_count > 1 &&
      GetTime() + kWorkerBackoffTolerance >= worker_backoff_end_time_) {
    job->OfferTasks(task_count - 1);
  }
  while (job->RunNextTask()) {
  }
  const TimePoint join_time = GetTime();
  job.reset();
  if (const Duration wait_time = GetTime() - join_time; wait_time > kMaxWorkerWait) {
    worker_backoff_end_time_ = std::max(worker_backoff_end_time_, join_time) +
                               std::min<Duration>(kWorkerBackoffFactor * wait_time, 1s);
  }
}

uint64_t EpollEventLoop::AddTimer(Duration delay, std::function<void()> callback) {
  const TimePoint now = GetTime();
  timers_.AddTimer(++last_id_, now + std::clamp(delay, Duration(0), TimePoint::max() - now),
                   std::move(callback));
  return last_id_;
}

Status EpollEventLoop::WatchDescriptor(int descriptor, void* data) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = data}};
  if (epoll_ctl(epoll_.Get(), EPOLL_CTL_ADD, descriptor, &event) == 0) return {};
  return MakeSystemError("epoll_ctl");
}

// Counting checks instead of comparing times keeps a pause of this process from looking like a
// stall of all its peers.
void EpollEventLoop::ScheduleProgressCheck() {
  AddTimer(stall_timeout_ / kMaxStalledCheckCount, [this] {
    connections_.CheckProgress();
    ScheduleProgressCheck();
  });
}

Result<Address> EpollEventLoop::Listen(const Address& address, RequestCallback callback) {
  CHECK(!listener_);
  RETURN_IF_ERROR(context_.credentials.ValidateListenAddress(address));
  ASSIGN_OR_RETURN(Listener listener, listener_descriptor_ < 0
                                          ? OpenListener(address)
                                          : AdoptListener(FileDescriptor(listener_descriptor_)));
  listener_descriptor_ = listener.socket.Get();
  SetDeliveryTimeout(listener.socket.Get(), kIncomingDeliveryTimeout);
  RETURN_IF_ERROR(WatchDescriptor(listener.socket.Get(), &listener_));
  listener_.emplace(std::move(listener.socket));
  request_callback_ = std::move(callback);
  pipe_retention_ = RetainPipes();
  return listener.address;
}

void EpollEventLoop::RunUntil(const std::function<bool()>& is_done) {
  CHECK(!std::exchange(is_running_, true), "a callback called RunUntil or Poll");
  // The default timer slack of a thread would add up to 50 us to each delayed reply.
  if (added_round_trip_ > 0s) prctl(PR_SET_TIMERSLACK, 1);
  SwapStagingBuffer(staging_buffer_);
  FlushConnections();
  while (!is_done()) {
    HandleEvents(context_.flush_queue.empty() || is_isolated_ ? kMaxWaitTime : 0s);
  }
  FlushConnections();
  SwapStagingBuffer(staging_buffer_);
  is_running_ = false;
}

void EpollEventLoop::Poll() {
  CHECK(!std::exchange(is_running_, true), "a callback called RunUntil or Poll");
  HandleEvents(0s);
  is_running_ = false;
}

void EpollEventLoop::FlushConnections() {
  if (!is_isolated_) connections_.FlushConnections();
}

// Sockets come before timers, so that after a pause a reply that has arrived beats its timeout.
void EpollEventLoop::HandleEvents(Duration max_wait_time) {
  jobs_.RunLoopTask();
  if (jobs_.HasLoopTasks()) max_wait_time = 0s;
  const Duration timeout =
      std::clamp(timers_.GetNextDeadline() - GetTime(), Duration(0), max_wait_time);
  if (is_isolated_) {
    pollfd entry{.fd = callback_queue_.GetDescriptor(), .events = POLLIN};
    const timespec wait_time = ToTimespec(timeout);
    if (ppoll(&entry, 1, &wait_time, nullptr) > 0) callback_queue_.RunCallbacks();
  } else {
    HandleSocketEvents(timeout);
  }
  FlushConnections();
  timers_.RunExpiredTimers(GetTime());
  FlushConnections();
}

void EpollEventLoop::HandleSocketEvents(Duration timeout) {
  std::array<epoll_event, kMaxEventsPerWait> events;
  timespec wait_time = ToTimespec(timeout);
  int event_count = 0;
  stalls_.RecordPoll(GetTime());
  while ((event_count =
              epoll_pwait2(epoll_.Get(), events.data(), events.size(), &wait_time, nullptr)) < 0) {
    CHECK(errno == EINTR, "{}", MakeSystemError("epoll_pwait2").GetMessage());
    wait_time = {};
  }
  stalls_.RecordWakeup(GetTime());
  size_t connection_event_count = 0;
  for (const epoll_event& event : std::span(events).first(event_count)) {
    if (event.data.ptr == &callback_queue_) {
      callback_queue_.RunCallbacks();
    } else if (event.data.ptr == &listener_) {
      if (!is_isolated_) AcceptConnections();
    } else {
      events[connection_event_count++] = event;
    }
  }
  if (!is_isolated_) connections_.HandleEvents(std::span(events).first(connection_event_count));
}

void EpollEventLoop::AcceptConnections() {
  const Status status = connections_.AcceptConnections(listener_->Get());
  if (status.IsOk()) return;
  CountEvent("net.accept_failed");
  if (GetTime() >= next_accept_warning_time_) {
    next_accept_warning_time_ = GetTime() + kAcceptWarningInterval;
    spdlog::warn("{}, with {} connections open", status.GetMessage(), GetConnectionCount());
  }
  epoll_ctl(epoll_.Get(), EPOLL_CTL_DEL, listener_->Get(), nullptr);
  ScheduleAcceptRetry();
}

void EpollEventLoop::ScheduleAcceptRetry() {
  AddTimer(kAcceptRetryDelay, [this] {
    if (!WatchDescriptor(listener_->Get(), &listener_).IsOk()) ScheduleAcceptRetry();
  });
}

PayloadReceiver EpollEventLoop::HandleMessage(Connection& connection, uint64_t call_id,
                                              const IncomingMessage& message) {
  if (connection.GetServerAddress()) return calls_.HandleReply(connection, call_id, message);
  return request_callback_(
      message, std::make_shared<SocketReplyChannel>(*this, connection.shared_from_this(), call_id));
}

void EpollEventLoop::SendReply(const std::shared_ptr<Connection>& connection, uint64_t call_id,
                               OutgoingMessage reply) {
  auto send = [connection, call_id, reply = std::move(reply)] {
    Status status = connection->SendMessage(call_id, reply);
    if (!status.IsOk()) connection->Fail(std::move(status));
  };
  if (added_round_trip_ > 0s) {
    AddTimer(added_round_trip_, std::move(send));
  } else {
    send();
  }
}

}  // namespace

size_t GetDefaultMaxConnectionCount() {
  rlimit limit{};
  CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  return limit.rlim_cur / 4 * 3;
}

std::shared_ptr<ConnectionLimit> CreateConnectionLimit(size_t max_connection_count) {
  return std::make_shared<ConnectionLimit>(max_connection_count);
}

Result<std::unique_ptr<EventLoop>> EventLoop::Create(EventLoopOptions options) {
  FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll.IsValid()) return MakeSystemError("epoll_create1");
  epoll_event event{};
  const timespec no_wait{};
  if (epoll_pwait2(epoll.Get(), &event, 1, &no_wait, nullptr) < 0) {
    return MakeSystemError("epoll_pwait2, which requires Linux 5.11");
  }
  FileDescriptor callback_queue_event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!callback_queue_event.IsValid()) return MakeSystemError("eventfd");
  auto loop = std::make_unique<EpollEventLoop>(std::move(options), std::move(epoll),
                                               std::move(callback_queue_event));
  RETURN_IF_ERROR(loop->WatchCallbackQueue());
  return std::unique_ptr<EventLoop>(std::move(loop));
}

uint64_t EventLoop::GetForkCount() { return stripecache::GetForkCount(); }

}  // namespace stripecache
