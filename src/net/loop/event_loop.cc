#include "net/loop/event_loop.h"

#include <absl/functional/function_ref.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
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
#include "net/loop/handshake_queue.h"
#include "net/loop/job_table.h"
#include "net/loop/loop_scheduler.h"
#include "net/loop/stall_meter.h"
#include "net/loop/timer_queue.h"

namespace stripecache {
namespace {

// Frees a reply that fits in the socket's buffer but is never read, which stall_timeout cannot see.
constexpr Duration kIncomingDeliveryTimeout = 12s;
// journal/client-threading.md has the measurements behind this.
constexpr size_t kMaxIoThreadCount = 8;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kAcceptWarningInterval = 1min;

// Of the calling thread.
thread_local const EventLoop* running_loop = nullptr;

// Makes IsInCallback true on the calling thread.
class RunningLoopScope {
 public:
  explicit RunningLoopScope(const EventLoop* loop) : outer_(std::exchange(running_loop, loop)) {}
  RunningLoopScope(const RunningLoopScope&) = delete;
  RunningLoopScope& operator=(const RunningLoopScope&) = delete;
  ~RunningLoopScope() { running_loop = outer_; }

 private:
  const EventLoop* const outer_;
};

size_t ChooseMaxIoThreadCount(const EventLoopOptions& options) {
  const size_t core_count = options.use_transfer_threads ? GetUsableCoreCount() : 1;
  return core_count > 1 ? std::min(core_count, kMaxIoThreadCount) : 0;
}

timespec ToTimespec(Duration duration) {
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

class EpollEventLoop final : public EventLoop, private LoopScheduler::Loop {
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
  void RunUntil(const std::function<bool()>& is_done) override;
  void EndIteration() override { context_.is_iteration_ended = true; }
  void Poll() override;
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
  double GetUtilization() const override { return scheduler_->GetUtilization(); }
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
  // Calls `run` between two flushes.
  void RunAsOwner(absl::FunctionRef<void()> run);
  LoopScheduler::Output RunIteration(const LoopScheduler::Input& input) override;
  LoopScheduler::Output GetIterationOutput();
  size_t WaitForEvents(std::span<epoll_event> events, Duration timeout) override;
  void WakeOneThread() override { eventfd_write(callback_queue_.GetDescriptor(), 1); }
  void FlushConnections();
  void DispatchEvent(const epoll_event& event);
  void AcceptConnections();
  void PauseAccepting();
  void ScheduleAcceptRetry();
  PayloadReceiver HandleMessage(Connection& connection, uint64_t call_id,
                                const IncomingMessage& message);

  const Duration stall_timeout_;
  int listener_descriptor_;
  const Duration added_round_trip_;
  const size_t max_io_thread_count_;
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
  HandshakeQueue handshakes_{callback_queue_};
  std::optional<CloseOnForkDescriptor> listener_;
  RequestCallback request_callback_;
  std::shared_ptr<void> pipe_retention_;  // Only a server keeps its pipes while it is idle.
  std::shared_ptr<void> staging_buffer_;
  TimePoint next_accept_warning_time_;
  std::atomic<bool> is_isolated_ = false;
  bool has_posted_callbacks_ = false;
  const std::function<bool()>* is_done_ = nullptr;  // Set during RunUntil.
  std::optional<LoopScheduler> scheduler_;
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
      max_io_thread_count_(ChooseMaxIoThreadCount(options)),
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
  scheduler_.emplace(static_cast<LoopScheduler::Loop&>(*this), max_io_thread_count_);
  context_.credentials = std::move(options.credentials);
  context_.connection_limit = options.connection_limit
                                  ? std::move(options.connection_limit)
                                  : CreateConnectionLimit(GetDefaultMaxConnectionCount());
  context_.on_message = std::bind_front(&EpollEventLoop::HandleMessage, this);
  ScheduleProgressCheck();
}

// Callbacks may own handles, whose destructors need the tables to be intact.
EpollEventLoop::~EpollEventLoop() {
  scheduler_.reset();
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
  context_.offload_handshake = [this](const std::shared_ptr<StreamTransfer>& transfer,
                                      bool is_first_read) {
    if (!is_first_read) return handshakes_.QueueTransfer(transfer, /*is_urgent=*/true);
    const bool is_offloaded = handshakes_.CountHandshake(GetTime()) &&
                              handshakes_.QueueTransfer(transfer, /*is_urgent=*/false);
    if (is_offloaded) CountEvent("net.tls_handshake_offloaded");
    return is_offloaded;
  };
  return listener.address;
}

void EpollEventLoop::RunAsOwner(absl::FunctionRef<void()> run) {
  CHECK(!IsInCallback(), "a callback called RunUntil or Poll");
  const RunningLoopScope scope(this);
  // The default timer slack of a thread would add up to 50 us to each delayed reply.
  if (added_round_trip_ > 0s) prctl(PR_SET_TIMERSLACK, 1);
  SwapStagingBuffer(staging_buffer_);
  FlushConnections();
  run();
  FlushConnections();
  context_.connection_limit->ParkExcessSockets();  // The loop may not run again for hours.
  SwapStagingBuffer(staging_buffer_);
}

void EpollEventLoop::Poll() {
  RunAsOwner([this] { RunIteration(scheduler_->PollEvents()); });
}

void EpollEventLoop::RunUntil(const std::function<bool()>& is_done) {
  RunAsOwner([&] {
    is_done_ = &is_done;
    if (max_io_thread_count_ > 0)
      context_.queue_transfer = std::bind_front(&LoopScheduler::QueueTransfer, &*scheduler_);
    if (const LoopScheduler::Output output = GetIterationOutput(); !output.is_done) {
      for (const auto& transfer : scheduler_->Run(output.deadline)) {
        if (Connection* connection = transfer->GetConnection()) connection->ReclaimStream();
      }
    }
    context_.queue_transfer = nullptr;
    is_done_ = nullptr;
  });
}

void EpollEventLoop::RunPostedCallbacks() {
  if (max_io_thread_count_ == 0) return;
  scheduler_->Assist([this] {
    const RunningLoopScope scope(this);
    callback_queue_.RunCallbacks();
    FlushConnections();
    return GetIterationOutput();
  });
}

void EpollEventLoop::FlushConnections() {
  if (!is_isolated_) connections_.FlushConnections();
}

LoopScheduler::Output EpollEventLoop::RunIteration(const LoopScheduler::Input& input) {
  const RunningLoopScope scope(this);
  stalls_.RecordWakeup(GetTime());
  context_.has_io_threads = input.has_io_threads;
  // The caller that ended the iteration has posted the buffer for the postponed reads.
  if (std::exchange(context_.is_iteration_ended, false)) callback_queue_.RunCallbacks();
  bool has_moved_payload = false;
  for (const auto& transfer : input.finished_transfers) {
    has_moved_payload |= transfer->GetPayloadBytes() >= LoopScheduler::kMinPayloadBytes;
    if (Connection* connection = transfer->GetConnection()) connection->FinishTransfer();
  }
  for (const epoll_event& event : input.events) DispatchEvent(event);
  // A single thread first reads all ready sockets. That combines the messages to each peer, and
  // after a pause, a reply that has arrived beats its timeout.
  if (input.has_io_threads || !scheduler_->HasQueuedTransfers()) {
    if (std::exchange(has_posted_callbacks_, false)) callback_queue_.RunCallbacks();
    FlushConnections();
    timers_.RunExpiredTimers(GetTime());
    FlushConnections();
    jobs_.RunLoopTask();
  } else if (has_moved_payload) {
    // The requests that replace the transferred bytes must not wait for the next transfer.
    FlushConnections();
  }
  stalls_.RecordPoll(GetTime());
  return GetIterationOutput();
}

LoopScheduler::Output EpollEventLoop::GetIterationOutput() {
  const bool has_work = jobs_.HasLoopTasks() || has_posted_callbacks_;
  return {has_work ? GetTime() : timers_.GetNextDeadline(), is_done_ != nullptr && (*is_done_)()};
}

size_t EpollEventLoop::WaitForEvents(std::span<epoll_event> events, Duration timeout) {
  timespec wait_time = ToTimespec(timeout);
  if (is_isolated_) {
    pollfd entry{.fd = callback_queue_.GetDescriptor(), .events = POLLIN};
    eventfd_t count = 0;
    if (ppoll(&entry, 1, &wait_time, nullptr) > 0) eventfd_read(entry.fd, &count);
    events.front() = {.data = {.ptr = &callback_queue_}};
    return 1;
  }
  int event_count = 0;
  while ((event_count = epoll_pwait2(epoll_.Get(), events.data(), static_cast<int>(events.size()),
                                     &wait_time, nullptr)) < 0) {
    CHECK(errno == EINTR, "{}", MakeSystemError("epoll_pwait2").GetMessage());
    wait_time = {};
  }
  return event_count;
}

void EpollEventLoop::DispatchEvent(const epoll_event& event) {
  if (event.data.ptr == &callback_queue_) {
    has_posted_callbacks_ = true;
  } else if (is_isolated_) {
    return;
  } else if (event.data.ptr == &listener_) {
    AcceptConnections();
  } else {
    connections_.HandleEvent(event);
  }
}

void EpollEventLoop::AcceptConnections() {
  // The kernel's queue then bounds the wait, so that few clients give up during their handshake.
  if (handshakes_.IsFull()) return PauseAccepting();
  const Status status =
      connections_.AcceptConnections(listener_->Get(), stall_timeout_ / kMaxStalledCheckCount);
  if (status.IsOk()) return;
  CountEvent("net.accept_failed");
  if (GetTime() >= next_accept_warning_time_) {
    next_accept_warning_time_ = GetTime() + kAcceptWarningInterval;
    spdlog::warn("{}, with {} connections open", status.GetMessage(), GetConnectionCount());
  }
  PauseAccepting();
}

void EpollEventLoop::PauseAccepting() {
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
  return std::make_shared<ConnectionLimit>(max_connection_count, /*can_park=*/false);
}

std::shared_ptr<ConnectionLimit> CreateDescriptorLimit(size_t max_descriptor_count) {
  return std::make_shared<ConnectionLimit>(max_descriptor_count, /*can_park=*/true);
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
