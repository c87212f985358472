// Many Environments on one seeded event queue, with fault injection.
//
//   SimulatedNetwork network(/*seed=*/1);
//   SimulatedProcess& server = network.AddProcess();
//   server.ServeRequests(dispatcher);
//   auto response = network.AddProcess().CallAndWait(server.GetAddress(), GetMapRequest{});
//
// Time advances only inside RunFor and RunUntil. The same seed and calls give the same execution.
// Not thread-safe, but separate networks are independent.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "net/environment.h"
#include "protocol/rpc.h"
#include "simulation/simulated_link.h"

namespace stripecache {

class SimulatedProcess;

struct NetworkOptions {
  // Each message has its own one-way delay in this range, so messages overtake each other.
  Duration min_delay = 100us;
  Duration max_delay = 400us;
  // With this probability, a message is delayed by up to max_outlier_delay more.
  double outlier_probability = 0;
  Duration max_outlier_delay = 1s;
  // A payload arrives in pieces of 1 to max_piece_bytes, piece_interval apart.
  uint64_t max_piece_bytes = 256 * kKiB;
  Duration piece_interval = 20us;
  // The tasks of one StartTasks call take up to this long.
  Duration max_task_time = 100us;
  double absent_page_probability = 0;  // Of Environment::HasAbsentPages.
  // The monotonic clock of each new process is ahead by up to this much.
  Duration max_clock_offset{0};
};

// A message at the time that it is sent.
struct SentMessage {
  Address source;
  Address destination;
  bool is_reply = false;
  bool is_error = false;      // An error reply.
  uint16_t request_type = 0;  // For a reply, the type of its request.
  std::string_view body;
  uint64_t payload_size = 0;

  template <typename Request>
  bool IsRequest() const {
    return !is_reply && request_type == Request::kType;
  }
  template <typename Request>
  bool IsReplyTo() const {
    return is_reply && request_type == Request::kType;
  }
};

// What a filter does to one message. The default delivers it normally.
struct MessageFault {
  bool is_dropped = false;  // Silently: the call never completes.
  bool is_reset = false;    // Dropped, and the call fails with kUnavailable.
  bool is_held = false;     // Until ReleaseHeldMessages.
  Duration extra_delay{0};
  // A call's request is also delivered with this extra delay, and that copy's reply is discarded.
  std::optional<Duration> duplicate_delay;
  // The payload stops at this offset until ReleaseHeldMessages.
  std::optional<uint64_t> stall_offset;
  // Replace the values in NetworkOptions, to make a payload trickle.
  std::optional<uint64_t> max_piece_bytes;
  std::optional<Duration> piece_interval;
  // The payload byte at this offset is inverted.
  std::optional<uint64_t> corrupt_offset;
};

// Why a call fails: ECONNRESET, ECONNREFUSED or EHOSTUNREACH.
enum class ConnectionError : uint8_t { kReset, kRefused, kNoRoute };

using MessageFilter = std::function<MessageFault(const SentMessage&)>;
using CounterMap = std::map<std::string, uint64_t, std::less<>>;

class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(uint64_t seed = 1, NetworkOptions options = {});
  SimulatedNetwork(const SimulatedNetwork&) = delete;
  SimulatedNetwork& operator=(const SimulatedNetwork&) = delete;
  ~SimulatedNetwork();

  // Adds a process at a new address. `role` is what its peers see. It lives as long as the network.
  SimulatedProcess& AddProcess(Role role = Role::kNode);
  // Crashes `process` if it is running, and adds another with its address and role.
  SimulatedProcess& RestartProcess(SimulatedProcess& process);
  void CrashAllProcesses();

  void RunFor(Duration duration);
  // Evaluates `condition` after each event. Returns false if it does not hold within `timeout`.
  bool RunUntil(absl::FunctionRef<bool()> condition, Duration timeout = 60s);

  TimePoint GetTime() const { return now_; }
  Duration GetElapsedTime() const { return now_ - kStartTime; }
  uint64_t GetEventCount() const { return next_id_; }
  // Returns the process of the last event, if it had one.
  const SimulatedProcess* GetLastEventTarget() const { return last_event_target_; }
  // `listener` runs between the tasks of each StartTasks call and its callback.
  void SetTaskListener(std::function<void()> listener) { task_listener_ = std::move(listener); }
  NetworkOptions& GetOptions() { return options_; }

  uint64_t DrawInteger(uint64_t minimum, uint64_t maximum);  // Both bounds are inclusive.
  Duration DrawDuration(Duration minimum, Duration maximum);
  bool DrawBoolean(double probability);
  template <typename Container>
  auto& DrawElement(Container& elements) {
    return elements[DrawInteger(0, elements.size() - 1)];
  }

  // A blocked link delivers nothing, connection failures included, until it is healed. As with
  // TCP, its messages then arrive late. Links belong to addresses, so they outlast restarts.
  void BlockLink(const Address& source, const Address& destination);  // One direction.
  // Like BlockLink, but new calls from `source` fail at once with `error`, as after the loss of a
  // route or behind a firewall that rejects packets.
  void RejectLink(const Address& source, const Address& destination, ConnectionError error);
  void HealLink(const Address& source, const Address& destination);
  void IsolateAddress(const Address& address);  // Both directions, all peers.
  void HealAddress(const Address& address);     // Undoes IsolateAddress.
  void HealAllLinks();

  // `filter` sees every request, notice and reply. nullptr removes it.
  void SetMessageFilter(MessageFilter filter) { filter_ = std::move(filter); }
  void ReleaseHeldMessages();

  // Sums over all processes.
  uint64_t GetCounter(std::string_view name) const;
  CounterMap GetCounters() const;

 private:
  friend class SimulatedProcess;
  static constexpr TimePoint kStartTime = TimePoint() + 1000h;
  class Channel;
  struct Transfer;
  using TransferPointer = std::shared_ptr<Transfer>;

  struct Event {
    SimulatedProcess* source = nullptr;  // If set, the event needs the link to `target`.
    SimulatedProcess* target = nullptr;  // If set, the event runs only while this process does.
    std::function<void()> action;
  };
  struct QueuedEvent {
    TimePoint time;
    uint64_t id = 0;
    Event event;
    bool operator>(const QueuedEvent& other) const {
      return time != other.time ? time > other.time : id > other.id;
    }
  };
  struct Call {
    SimulatedProcess* caller = nullptr;
    SimulatedProcess* callee = nullptr;  // Set when the request reaches the address.
    ReplyCallback callback;              // Empty once the reply has arrived.
    TransferPointer request;
    TransferPointer reply;
  };
  struct ReplyRoute {
    uint64_t call_id = 0;  // Zero for a notice.
    SimulatedProcess* caller = nullptr;
    SimulatedProcess* callee = nullptr;
    uint16_t request_type = 0;
  };

  SimulatedProcess& AddProcessAt(const Address& address, Role role);
  bool RunNextEvent(TimePoint deadline);
  void ScheduleEvent(Duration delay, Event event);
  void DispatchEvent(Event event);
  void RescheduleEvents(std::vector<Event>& events);
  Duration DrawMessageDelay();
  bool IsLinkBlocked(const Address& source, const Address& destination) const;

  TransferPointer CreateTransfer(SimulatedProcess& sender, SentMessage description,
                                 OutgoingMessage message);
  SimulatedProcess* FindProcess(const Address& address) const;
  // Runs `event` `delay` after `size_bytes` have crossed the links of its source and `receiver`.
  void SendSegment(SimulatedProcess* receiver, uint64_t size_bytes, Duration delay, Event event,
                   Duration retransmission_timeout = 200ms);
  void ScheduleMessage(const Transfer& transfer, SimulatedProcess* receiver, Event event);
  // `callback` is empty for a notice.
  uint64_t SendRequest(SimulatedProcess& caller, const Address& address, OutgoingMessage request,
                       ReplyCallback callback);
  void SendDuplicate(const Address& address, const Transfer& original);
  void RouteRequest(uint64_t call_id, const Address& address, const TransferPointer& transfer);
  void SendReply(const ReplyRoute& route, OutgoingMessage reply);
  void DeliverReply(uint64_t call_id);
  void ScheduleCallFailure(uint64_t call_id, ConnectionError error = ConnectionError::kReset);
  void EndCall(uint64_t call_id);

  void StartPayload(const TransferPointer& transfer, SimulatedProcess& receiver,
                    PayloadReceiver destination);
  void SchedulePiece(const TransferPointer& transfer);
  void DeliverPiece(const TransferPointer& transfer, uint64_t piece_bytes);
  void DetachSender(const TransferPointer& transfer);
  void EndTransfer(const TransferPointer& transfer, std::optional<Status> status = std::nullopt);
  void ReleaseProcessState(SimulatedProcess& process);

  NetworkOptions options_;
  std::mt19937_64 random_;
  TimePoint now_ = kStartTime;
  uint64_t next_id_ = 1;
  const SimulatedProcess* last_event_target_ = nullptr;
  std::vector<std::unique_ptr<SimulatedProcess>> processes_;
  absl::flat_hash_map<Address, SimulatedProcess*> process_by_address_;
  std::vector<QueuedEvent> queue_;  // A min-heap.
  std::vector<Event> blocked_events_;
  std::vector<Event> held_events_;
  std::map<uint64_t, Call> calls_;
  absl::btree_map<uint64_t, TransferPointer> transfers_;  // Those with a payload or a sink.
  // The value is present if the link rejects new calls.
  std::map<std::pair<Address, Address>, std::optional<ConnectionError>> blocked_links_;
  std::set<Address> isolated_addresses_;
  MessageFilter filter_;
  std::function<void()> task_listener_;
};

// The outcome of SimulatedProcess::CallAndWait.
template <typename Request>
struct ResponseWithPayload : Response<Request> {
  std::string payload;
};

// Collects a payload of a known size.
class StringSink final : public PayloadSink {
 public:
  explicit StringSink(size_t size) : bytes_(size, '\0') {}
  MutableByteSpan GetBuffer() override {
    return std::as_writable_bytes(std::span(bytes_)).subspan(offset_);
  }
  void CommitBytes(size_t size) override { offset_ += size; }
  std::string GetReceivedBytes() const { return bytes_.substr(0, offset_); }

 private:
  std::string bytes_;
  size_t offset_ = 0;
};

class SimulatedProcess final : public Environment {
 public:
  SimulatedProcess(SimulatedNetwork& network, const Address& address, Role role);

  const Address& GetAddress() const { return address_; }

  // Without a callback, calls to this process fail with kUnavailable.
  void SetRequestCallback(RequestCallback callback) { request_callback_ = std::move(callback); }
  // The process presents `token` from now on.
  void SetToken(const std::shared_ptr<const NamedToken>& token) {
    peer_ = {.role = token->grant.GetRole(), .named_token = token};
  }
  // Routes requests to server.HandleRequest, as that of a Dispatcher.
  template <typename Server>
  void ServeRequests(Server& server) {
    SetRequestCallback(std::bind_front(&Server::HandleRequest, &server));
  }

  // Like SIGSTOP and SIGCONT: no callback runs and no payload advances, but the clocks do.
  void Pause() { is_paused_ = true; }
  void Resume();
  // Like SIGKILL: no callback runs again, and peers' calls fail with kUnavailable. Releases every
  // callback, sink and payload of the process, so call it before destroying what they refer to.
  // Must not be called from a callback or a filter.
  void Crash();
  // Fails the calls from and to this process that are in flight. Their requests may still arrive.
  void ResetConnections();
  // Makes the next CloseUnacknowledgedConnection(address) return true. A blocked link does not,
  // because it delivers its messages as soon as it is healed.
  void MarkUnacknowledged(const Address& address) { unacknowledged_addresses_.insert(address); }
  void JumpWallClock(Duration offset) { wall_clock_offset_ += offset; }
  // Each direction has its own queue. A restarted process has an unlimited link again.
  void SetLink(const LinkOptions& options) { link_options_ = options; }
  // Uses the link and the monotonic clock of `other`. Call before the process first runs.
  void ShareHost(const SimulatedProcess& other) {
    link_options_ = other.link_options_;
    incoming_link_ = other.incoming_link_;
    outgoing_link_ = other.outgoing_link_;
    ShareClock(other);
  }
  void ShareClock(const SimulatedProcess& other) { clock_offset_ = other.clock_offset_; }
  const SimulatedLink& GetIncomingLink() const { return *incoming_link_; }
  const SimulatedLink& GetOutgoingLink() const { return *outgoing_link_; }
  bool IsPaused() const { return is_paused_; }
  bool IsCrashed() const { return is_crashed_; }

  uint64_t GetCounter(std::string_view name) const;

  // `listener` gets the name in each AddToCounter. It may throw to interrupt the process's
  // callback, after which the process must crash.
  void SetCounterListener(std::function<void(std::string_view)> listener) {
    counter_listener_ = std::move(listener);
  }

  // Runs the network until the reply and its payload have arrived. The status is kUnavailable if
  // that takes longer than `timeout`.
  template <typename Request>
  ResponseWithPayload<Request> CallAndWait(const Address& address, const Request& request,
                                           std::string_view payload = {}, Duration timeout = 60s);

  TimePoint GetTime() override { return network_.now_ + clock_offset_; }
  WallTime GetWallTime() override;
  uint64_t GetRandom() override { return network_.random_(); }
  Handle StartTimer(Duration delay, std::function<void()> callback) override;
  Handle StartCall(const Address& address, OutgoingMessage request,
                   ReplyCallback callback) override;
  void SendNotice(const Address& address, OutgoingMessage notice) override;
  TimePoint GetLastReceiveTime(const Address& address) override;
  bool CloseUnacknowledgedConnection(const Address& address) override {
    return unacknowledged_addresses_.erase(address) > 0;
  }
  bool HasAbsentPages(MutableByteSpan bytes) override;
  Handle StartTasks(size_t task_count, uint64_t call_bytes, std::function<void(size_t)> task,
                    std::function<void()> on_done) override;
  void AddToCounter(std::string_view name, uint64_t amount) override;

 private:
  friend class SimulatedNetwork;
  void CancelHandle(uint64_t id) override;

  SimulatedNetwork& network_;
  const Address address_;
  Peer peer_;
  Duration clock_offset_;
  Duration wall_clock_offset_{0};
  LinkOptions link_options_;
  std::shared_ptr<SimulatedLink> incoming_link_ = std::make_shared<SimulatedLink>();
  std::shared_ptr<SimulatedLink> outgoing_link_ = std::make_shared<SimulatedLink>();
  bool is_paused_ = false;
  bool is_crashed_ = false;
  RequestCallback request_callback_;
  std::function<void(std::string_view)> counter_listener_;
  std::map<uint64_t, std::function<void()>> timers_;
  std::vector<SimulatedNetwork::Event> deferred_events_;
  absl::flat_hash_map<Address, TimePoint> last_receive_times_;
  std::set<Address> unacknowledged_addresses_;
  absl::flat_hash_map<std::string_view, uint64_t> counters_;
};

template <typename Request>
ResponseWithPayload<Request> SimulatedProcess::CallAndWait(const Address& address,
                                                           const Request& request,
                                                           std::string_view payload,
                                                           Duration timeout) {
  Response<Request> outcome;
  std::shared_ptr<StringSink> sink;
  bool is_done = false;
  const auto on_complete = [&](Status status) {
    outcome.status = std::move(status);
    is_done = true;
  };
  const auto on_response = [&](Response<Request> response) -> PayloadReceiver {
    outcome = std::move(response);
    is_done = outcome.payload_size == 0;
    if (is_done) return {};
    sink = std::make_shared<StringSink>(outcome.payload_size);
    return {sink, on_complete};
  };
  const Handle call = stripecache::StartCall(*this, address, request, on_response,
                                             Payload{.segments = Segments(1, AsBytes(payload))});
  if (!network_.RunUntil([&] { return is_done; }, timeout)) {
    outcome.status =
        MakeError(StatusCode::kUnavailable, "no complete reply within {} s", ToSeconds(timeout));
  }
  return {std::move(outcome), sink ? sink->GetReceivedBytes() : std::string()};
}

}  // namespace stripecache
