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
#include <deque>
#include <mutex>
#include <optional>
#include <random>

#include "common/page_residency.h"
#include "net/connection/connection_table.h"
#include "net/connection/socket.h"
#include "net/connection/staging_buffer.h"
#include "net/connection/zero_copy.h"
#include "net/loop/call_table.h"
#include "net/loop/callback_queue.h"
#include "net/loop/cpu_limit.h"
#include "net/loop/io_thread_pool.h"
#include "net/loop/job_table.h"
#include "net/loop/stall_meter.h"
#include "net/loop/timer_queue.h"

namespace stripecache {
namespace {

constexpr size_t kMaxEventsPerWait = 64;
constexpr Duration kMaxWaitTime = 1h;
// Frees a reply that fits in the socket's buffer but is never read, which stall_timeout cannot see.
constexpr Duration kIncomingDeliveryTimeout = 12s;
// journal/client-threading.md has the measurements behind these five.
constexpr size_t kMaxIoThreadCount = 8;
// A smaller payload never justifies an I/O thread, and a large one always does.
constexpr uint64_t kMinTransferBytes = 32 * kKiB;
constexpr uint64_t kLargeTransferBytes = 512 * kKiB;
// The loop gains a thread when none has waited for events for this long.
constexpr Duration kMaxBusyTime = 500us;
// An I/O thread leaves the loop when it has moved no payload for this long.
constexpr Duration kIoThreadIdleTimeout = 2ms;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kAcceptWarningInterval = 1min;

// Of the calling thread.
thread_local const EventLoop* running_loop = nullptr;
thread_local TimePoint last_transfer_time;

size_t ChooseMaxIoThreadCount(const EventLoopOptions& options) {
  const size_t core_count = options.use_transfer_threads ? GetUsableCoreCount() : 1;
  return core_count > 1 ? std::min(core_count, kMaxIoThreadCount) : 0;
}

timespec ToTimespec(Duration duration) {
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

class EpollEventLoop final : public EventLoop {
 public:
  EpollEventLoop(EventLoopOptions options, FileDescriptor epoll,
                 FileDescriptor callback_queue_event);
  ~EpollEventLoop() override;

  // Edge-triggered, so that a callback wakes only one thread.
  Status WatchCallbackQueue() {
    return WatchDescriptor(callback_queue_.GetDescriptor(), &callback_queue_, EPOLLIN | EPOLLET);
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
    const auto connection = connections_.FindConnection({address, ConnectionKind::kRequests});
    return connection != nullptr && connection->FailIfUnacknowledged();
  }
  Handle StartTasks(size_t task_count, uint64_t call_bytes, std::function<void(size_t)> task,
                    std::function<void()> on_done) override {
    jobs_.AddJob(++last_id_, task_count, call_bytes, std::move(task), std::move(on_done));
    return {this, last_id_};
  }
  bool HasAbsentPages(MutableByteSpan bytes) override { return stripecache::HasAbsentPages(bytes); }
  void AddToCounter(std::string_view name, uint64_t amount) override {
    const std::lock_guard lock(counter_mutex_);
    counters_[name] += amount;
  }

  Result<Address> Listen(const Address& address, RequestCallback callback) override;
  int GetListenerDescriptor() const override { return listener_descriptor_; }
  void RunUntil(const std::function<bool()>& is_done) override { RunLoop(is_done, kMaxWaitTime); }
  void EndIteration() override { context_.is_iteration_ended = true; }
  void Poll() override {
    RunLoop([is_done = false]() mutable { return std::exchange(is_done, true); }, 0s);
  }
  bool IsInCallback() const override { return running_loop == this; }
  void Post(std::function<void()> callback) override {
    callback_queue_.PostCallback(std::move(callback));
  }
  void RunPostedCallbacks() override;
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
  Status WatchDescriptor(int descriptor, void* data, uint32_t events = EPOLLIN);
  void ScheduleProgressCheck();
  void RunLoop(const std::function<bool()>& is_done, Duration max_wait_time);
  void RunIoThread();
  // Wakes a waiting thread if it does not know of work that the calling thread leaves behind.
  void WakeWaitingThread();
  // Evaluates the condition of RunLoop, unless it has already held.
  bool ShouldStop() { return is_stopped_ = is_stopped_ || (*is_done_)(); }
  void PrepareTransfer(uint64_t remaining_bytes);
  void FlushConnections();
  void HandleEvents(Duration max_wait_time);
  void WaitForEvents(Duration max_wait_time);
  void DispatchEvents();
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
  TimePoint next_accept_warning_time_;
  bool is_isolated_ = false;
  const std::function<bool()>* is_done_ = nullptr;  // Set during RunLoop.

  // While is_stopped_, I/O threads that are not in busy_thread_count_ use only the members below,
  // so the owner needs the mutex only inside RunLoop.
  bool is_stopped_ = true;
  std::deque<epoll_event> ready_events_;
  size_t waiting_thread_count_ = 0;
  size_t busy_thread_count_ = 0;
  TimePoint awaited_deadline_ =
      TimePoint::max();  // The timer for which a waiting thread will wake.
  TimePoint last_idle_time_;
  std::optional<IoThreadPool> io_threads_;
};

class SocketReplyChannel final : public ReplyChannel {
 public:
  SocketReplyChannel(EpollEventLoop& loop, std::shared_ptr<Connection> connection, uint64_t call_id)
      : loop_(loop), connection_(std::move(connection)), call_id_(call_id) {}

  const Peer& GetPeer() const override { return connection_->GetPeer(); }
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
  const size_t max_thread_count = ChooseMaxIoThreadCount(options);
  io_threads_.emplace(max_thread_count, [this] { RunIoThread(); });
  if (max_thread_count > 0) {
    context_.loop_mutex = &io_threads_->GetMutex();
    context_.on_transfer = std::bind_front(&EpollEventLoop::PrepareTransfer, this);
  }
  context_.credentials = std::move(options.credentials);
  context_.connection_limit = options.connection_limit
                                  ? std::move(options.connection_limit)
                                  : CreateConnectionLimit(GetDefaultMaxConnectionCount());
  context_.on_message = std::bind_front(&EpollEventLoop::HandleMessage, this);
  ScheduleProgressCheck();
}

// Callbacks may own handles, whose destructors need the tables to be intact.
EpollEventLoop::~EpollEventLoop() {
  io_threads_.reset();
  jobs_.RemoveAllJobs();
  timers_.RemoveAllTimers();
  calls_.RemoveAllCalls();
  connections_.CloseAllConnections();
}

uint64_t EpollEventLoop::AddTimer(Duration delay, std::function<void()> callback) {
  const TimePoint now = GetTime();
  timers_.AddTimer(++last_id_, now + std::clamp(delay, Duration(0), TimePoint::max() - now),
                   std::move(callback));
  return last_id_;
}

Status EpollEventLoop::WatchDescriptor(int descriptor, void* data, uint32_t events) {
  epoll_event event{.events = events, .data = {.ptr = data}};
  if (epoll_ctl(epoll_.Get(), EPOLL_CTL_ADD, descriptor, &event) == 0) return {};
  return MakeSystemError("epoll_ctl");
}

// Counting checks instead of comparing times keeps a pause of this process from looking like a
// stall of all its peers.
void EpollEventLoop::ScheduleProgressCheck() {
  AddTimer(stall_timeout_ / kMaxStalledCheckCount, [this] {
    is_isolated_ ? connections_.CloseStalledOutgoingConnections() : connections_.CheckProgress();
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

void EpollEventLoop::RunLoop(const std::function<bool()>& is_done, Duration max_wait_time) {
  CHECK(!IsInCallback(), "a callback called RunUntil or Poll");
  const std::lock_guard lock(io_threads_->GetMutex());
  const EventLoop* const outer_loop = std::exchange(running_loop, this);
  // The default timer slack of a thread would add up to 50 us to each delayed reply.
  if (added_round_trip_ > 0s) prctl(PR_SET_TIMERSLACK, 1);
  SwapStagingBuffer(staging_buffer_);
  FlushConnections();
  is_done_ = &is_done;
  is_stopped_ = false;
  last_idle_time_ = GetTime();
  // The caller that ended the iteration has posted the buffer for the postponed reads.
  if (context_.is_iteration_ended) ready_events_.push_front({.data = {.ptr = &callback_queue_}});
  while (!ShouldStop()) {
    // An event wakes any one of the threads that wait for it, so this one could miss its condition.
    context_.has_io_threads = io_threads_->GetActiveCount() > 0;
    if (context_.has_io_threads && max_wait_time > 0s) {
      WakeWaitingThread();
      io_threads_->WaitForNotification();
    } else {
      HandleEvents(max_wait_time);
    }
  }
  while (busy_thread_count_ > 0) io_threads_->WaitForNotification();
  FlushConnections();
  SwapStagingBuffer(staging_buffer_);
  running_loop = outer_loop;
}

void EpollEventLoop::RunIoThread() {
  running_loop = this;
  last_transfer_time = std::chrono::steady_clock::now();
  while (!ShouldStop()) {
    const Duration remaining_time = last_transfer_time + kIoThreadIdleTimeout - GetTime();
    if (remaining_time <= 0s) return WakeWaitingThread();
    HandleEvents(remaining_time);
  }
  if (busy_thread_count_ == 0) io_threads_->NotifyOwner();
}

void EpollEventLoop::RunPostedCallbacks() {
  if (context_.loop_mutex == nullptr) return;
  const std::lock_guard lock(*context_.loop_mutex);
  if (is_stopped_) return;
  const EventLoop* const outer_loop = std::exchange(running_loop, this);
  ++busy_thread_count_;
  callback_queue_.RunCallbacks();
  FlushConnections();
  --busy_thread_count_;
  running_loop = outer_loop;
  if (ShouldStop() && busy_thread_count_ == 0) io_threads_->NotifyOwner();
  // A waiting thread knows neither the new timers and tasks, nor that the loop has stopped.
  if (waiting_thread_count_ > 0) eventfd_write(callback_queue_.GetDescriptor(), 1);
}

void EpollEventLoop::WakeWaitingThread() {
  if (waiting_thread_count_ > 0 &&
      (timers_.GetNextDeadline() < awaited_deadline_ || !ready_events_.empty()))
    eventfd_write(callback_queue_.GetDescriptor(), 1);
}

void EpollEventLoop::PrepareTransfer(uint64_t remaining_bytes) {
  if (remaining_bytes < kMinTransferBytes || is_stopped_) return;
  last_transfer_time = GetTime();
  if (waiting_thread_count_ > 0) last_idle_time_ = last_transfer_time;
  // A large get needs its threads at once. Further threads mostly wait for the mutex.
  size_t spare_count = last_transfer_time - last_idle_time_ > kMaxBusyTime ? 1 : 0;
  if (remaining_bytes >= kLargeTransferBytes &&
      io_threads_->GetActiveCount() < kMaxIoThreadCount / 2)
    spare_count = 2;
  while (waiting_thread_count_ + io_threads_->GetStartingCount() < spare_count &&
         io_threads_->ActivateThread()) {
    context_.has_io_threads = true;
  }
}

void EpollEventLoop::FlushConnections() {
  if (!is_isolated_) connections_.FlushConnections();
}

// Sockets come before timers, so that after a pause a reply that has arrived beats its timeout.
void EpollEventLoop::HandleEvents(Duration max_wait_time) {
  jobs_.RunLoopTask();
  if (jobs_.HasLoopTasks()) max_wait_time = 0s;
  if (is_isolated_) {
    pollfd entry{.fd = callback_queue_.GetDescriptor(), .events = POLLIN};
    const timespec wait_time =
        ToTimespec(std::clamp(timers_.GetNextDeadline() - GetTime(), Duration(0), max_wait_time));
    if (ppoll(&entry, 1, &wait_time, nullptr) > 0) callback_queue_.RunCallbacks();
  } else if (ready_events_.empty()) {
    WaitForEvents(max_wait_time);
  }
  if (is_stopped_) return;
  ++busy_thread_count_;
  DispatchEvents();
  FlushConnections();
  timers_.RunExpiredTimers(GetTime());
  FlushConnections();
  --busy_thread_count_;
}

void EpollEventLoop::WaitForEvents(Duration max_wait_time) {
  const TimePoint start_time = GetTime();
  const TimePoint deadline = timers_.GetNextDeadline();
  const bool awaits_timer = deadline < awaited_deadline_;
  if (awaits_timer) {
    awaited_deadline_ = deadline;
    max_wait_time = std::clamp(deadline - start_time, Duration(0), max_wait_time);
  }
  std::array<epoll_event, kMaxEventsPerWait> events;
  // Further events go to the other waiting threads.
  const int max_event_count = waiting_thread_count_++ > 0 ? 1 : events.size();
  timespec wait_time = ToTimespec(max_wait_time);
  int event_count = 0;
  stalls_.RecordPoll(start_time);
  if (context_.loop_mutex != nullptr) context_.loop_mutex->unlock();
  while ((event_count = epoll_pwait2(epoll_.Get(), events.data(), max_event_count, &wait_time,
                                     nullptr)) < 0) {
    CHECK(errno == EINTR, "{}", MakeSystemError("epoll_pwait2").GetMessage());
    wait_time = {};
  }
  const TimePoint end_time = std::chrono::steady_clock::now();
  if (context_.loop_mutex != nullptr) context_.loop_mutex->lock();
  --waiting_thread_count_;
  if (awaits_timer && awaited_deadline_ == deadline) awaited_deadline_ = TimePoint::max();
  // A shorter call has not slept.
  if (end_time - start_time > 20us) last_idle_time_ = end_time;
  ready_events_.insert(ready_events_.end(), events.begin(), events.begin() + event_count);
  if (!is_stopped_) stalls_.RecordWakeup(end_time);
}

void EpollEventLoop::DispatchEvents() {
  context_.is_iteration_ended = false;
  for (size_t count = ready_events_.size();
       count > 0 && !ready_events_.empty() && !context_.is_iteration_ended && !is_isolated_ &&
       !is_stopped_;
       --count) {
    const epoll_event event = ready_events_.front();
    ready_events_.pop_front();
    if (event.data.ptr == &callback_queue_) {
      callback_queue_.RunCallbacks();
    } else if (event.data.ptr == &listener_) {
      AcceptConnections();
    } else {
      const TimePoint previous_transfer_time = last_transfer_time;
      connections_.HandleEvent(event);
      // The requests that replace the transferred bytes must not wait for the next transfer.
      if (last_transfer_time != previous_transfer_time) FlushConnections();
    }
  }
}

void EpollEventLoop::AcceptConnections() {
  const Status status =
      connections_.AcceptConnections(listener_->Get(), stall_timeout_ / kMaxStalledCheckCount);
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
