#include "simulation/simulated_network.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

namespace stripecache {
namespace {

constexpr uint64_t kHeaderBytes = 100;  // Of a frame and its packet.

Status MakeConnectionStatus(ConnectionError error) {
  if (error == ConnectionError::kNoRoute) return {StatusCode::kUnavailable, "no route to host"};
  if (error == ConnectionError::kRefused) return {StatusCode::kRefused, "connection refused"};
  return {StatusCode::kUnavailable, "the connection failed"};
}

}  // namespace

// One message, and the progress of its payload.
struct SimulatedNetwork::Transfer {
  uint64_t id = 0;
  SimulatedProcess* sender = nullptr;
  OutgoingMessage message;
  MessageFault fault;
  uint64_t size = 0;
  uint64_t offset = 0;
  SimulatedProcess* receiver = nullptr;
  PayloadReceiver destination;
  bool is_reply = false;
  bool is_detached = false;   // The sender's memory is no longer used.
  bool is_truncated = false;  // Detached, and the remaining bytes are lost.
  bool is_ended = false;

  IncomingMessage GetIncomingMessage() const { return {message.type, message.body, size}; }

  // Releases the sender's memory.
  void CopyPayload() {
    auto copy = std::make_shared<std::string>();
    for (const ByteSpan segment : message.payload.segments) copy->append(AsText(segment));
    message.payload.segments = {AsBytes(*copy)};
    message.payload.owner = copy;
  }
};

class SimulatedNetwork::Channel final : public ReplyChannel {
 public:
  explicit Channel(const ReplyRoute& route) : route_(route) {}

  const Peer& GetPeer() const override { return route_.caller->peer_; }
  void SendReply(OutgoingMessage reply) override {
    CHECK(!has_replied_, "a request of type {} has two replies", route_.request_type);
    has_replied_ = true;
    route_.callee->network_.SendReply(route_, std::move(reply));
  }

 private:
  const ReplyRoute route_;
  bool has_replied_ = false;
};

SimulatedNetwork::SimulatedNetwork(uint64_t seed, NetworkOptions options)
    : options_(options), random_(seed) {}

SimulatedNetwork::~SimulatedNetwork() { CrashAllProcesses(); }

SimulatedProcess& SimulatedNetwork::AddProcess(Role role) {
  const size_t host = process_by_address_.size() + 1;
  Address address{.ip = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 127}, .port = 7400};
  address.ip[14] = static_cast<uint8_t>(host >> 8);
  address.ip[15] = static_cast<uint8_t>(host);
  return AddProcessAt(address, role);
}

SimulatedProcess& SimulatedNetwork::RestartProcess(SimulatedProcess& process) {
  process.Crash();
  SimulatedProcess& successor = AddProcessAt(process.address_, process.peer_.role);
  successor.clock_offset_ = process.clock_offset_;  // The monotonic clock belongs to the machine.
  return successor;
}

SimulatedProcess& SimulatedNetwork::AddProcessAt(const Address& address, Role role) {
  processes_.push_back(std::make_unique<SimulatedProcess>(*this, address, role));
  process_by_address_[address] = processes_.back().get();
  return *processes_.back();
}

void SimulatedNetwork::CrashAllProcesses() {
  filter_ = nullptr;
  for (const auto& process : processes_) process->Crash();
}

void SimulatedNetwork::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

bool SimulatedNetwork::RunUntil(absl::FunctionRef<bool()> condition, Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  while (!condition()) {
    if (!RunNextEvent(deadline)) {
      now_ = deadline;
      return condition();
    }
  }
  return true;
}

bool SimulatedNetwork::RunNextEvent(TimePoint deadline) {
  if (queue_.empty() || queue_.front().time > deadline) return false;
  std::pop_heap(queue_.begin(), queue_.end(), std::greater<>());
  now_ = queue_.back().time;
  Event event = std::move(queue_.back().event);
  queue_.pop_back();
  DispatchEvent(std::move(event));
  return true;
}

void SimulatedNetwork::ScheduleEvent(Duration delay, Event event) {
  const TimePoint time = now_ + std::clamp(delay, Duration(0), TimePoint::max() - now_);
  queue_.push_back({time, next_id_++, std::move(event)});
  std::push_heap(queue_.begin(), queue_.end(), std::greater<>());
}

void SimulatedNetwork::DispatchEvent(Event event) {
  last_event_target_ = event.target;
  SimulatedProcess* target = event.target;
  if (target != nullptr) {
    if (target->is_crashed_) return;
    if (event.source != nullptr && IsLinkBlocked(event.source->address_, target->address_)) {
      return blocked_events_.push_back(std::move(event));
    }
    if (target->is_paused_) return target->deferred_events_.push_back(std::move(event));
  }
  event.action();
}

void SimulatedNetwork::RescheduleEvents(std::vector<Event>& events) {
  // Timers keep their order, and run before, among or after the messages.
  const Duration timer_delay = DrawDuration(0s, options_.max_delay);
  for (Event& event : std::exchange(events, {})) {
    const Duration delay = event.source != nullptr ? DrawMessageDelay() : timer_delay;
    ScheduleEvent(delay, std::move(event));
  }
}

// The distributions of the standard library differ between implementations.
uint64_t SimulatedNetwork::DrawInteger(uint64_t minimum, uint64_t maximum) {
  return minimum + random_() % (maximum - minimum + 1);
}

Duration SimulatedNetwork::DrawDuration(Duration minimum, Duration maximum) {
  return minimum + Duration(DrawInteger(0, (maximum - minimum).count()));
}

bool SimulatedNetwork::DrawBoolean(double probability) {
  return probability > 0 && static_cast<double>(random_() >> 11) * 0x1p-53 < probability;
}

Duration SimulatedNetwork::DrawMessageDelay() {
  const Duration delay = DrawDuration(options_.min_delay, options_.max_delay);
  if (!DrawBoolean(options_.outlier_probability)) return delay;
  return delay + DrawDuration(0s, options_.max_outlier_delay);
}

bool SimulatedNetwork::IsLinkBlocked(const Address& source, const Address& destination) const {
  return (isolated_addresses_.contains(source) || isolated_addresses_.contains(destination) ||
          blocked_links_.contains({source, destination})) &&
         source != destination;
}

void SimulatedNetwork::BlockLink(const Address& source, const Address& destination) {
  blocked_links_[{source, destination}] = std::nullopt;
}

void SimulatedNetwork::RejectLink(const Address& source, const Address& destination,
                                  ConnectionError error) {
  blocked_links_[{source, destination}] = error;
}

void SimulatedNetwork::HealLink(const Address& source, const Address& destination) {
  blocked_links_.erase({source, destination});
  RescheduleEvents(blocked_events_);
}

void SimulatedNetwork::IsolateAddress(const Address& address) {
  isolated_addresses_.insert(address);
}

void SimulatedNetwork::HealAddress(const Address& address) {
  isolated_addresses_.erase(address);
  RescheduleEvents(blocked_events_);
}

void SimulatedNetwork::HealAllLinks() {
  blocked_links_.clear();
  isolated_addresses_.clear();
  RescheduleEvents(blocked_events_);
}

void SimulatedNetwork::ReleaseHeldMessages() {
  for (const auto& [id, transfer] : transfers_) transfer->fault.stall_offset.reset();
  RescheduleEvents(held_events_);
}

uint64_t SimulatedNetwork::GetCounter(std::string_view name) const {
  uint64_t sum = 0;
  for (const auto& process : processes_) sum += process->GetCounter(name);
  return sum;
}

CounterMap SimulatedNetwork::GetCounters() const {
  CounterMap sums;
  for (const auto& process : processes_) {
    for (const auto& [name, count] : process->counters_) sums[std::string(name)] += count;
  }
  return sums;
}

SimulatedNetwork::TransferPointer SimulatedNetwork::CreateTransfer(SimulatedProcess& sender,
                                                                   SentMessage description,
                                                                   OutgoingMessage message) {
  auto transfer = std::make_shared<Transfer>();
  transfer->id = next_id_++;
  transfer->sender = &sender;
  transfer->is_reply = description.is_reply;
  transfer->message = std::move(message);
  transfer->size = GetTotalSize(transfer->message.payload.segments);
  description.source = sender.address_;
  description.is_error = description.is_reply && transfer->message.type == kErrorReplyType;
  description.body = transfer->message.body;
  description.payload_size = transfer->size;
  if (spdlog::should_log(spdlog::level::trace)) {
    const Status status =
        description.is_reply
            ? rpc_internal::ParseResponseBase(transfer->GetIncomingMessage()).status
            : Status();
    spdlog::trace("{:.6f} {} -> {} {} {} payload {} {}", ToSeconds(GetElapsedTime()),
                  description.source.ip.back(), description.destination.ip.back(),
                  description.is_reply ? "reply" : "request", description.request_type,
                  transfer->size, status.GetMessage());
  }
  if (filter_) transfer->fault = filter_(description);
  if (transfer->size > 0 || transfer->message.payload.owner) transfers_[transfer->id] = transfer;
  return transfer;
}

SimulatedProcess* SimulatedNetwork::FindProcess(const Address& address) const {
  const auto entry = process_by_address_.find(address);
  return entry == process_by_address_.end() ? nullptr : entry->second;
}

void SimulatedNetwork::SendSegment(SimulatedProcess* receiver, uint64_t size_bytes, Duration delay,
                                   Event event, Duration retransmission_timeout) {
  SimulatedProcess& sender = *event.source;
  const std::optional<Duration> send_time =
      sender.outgoing_link_->EnqueueSegment(sender.link_options_, now_, size_bytes);
  const std::optional<Duration> receive_time =
      send_time && receiver != nullptr
          ? receiver->incoming_link_->EnqueueSegment(receiver->link_options_, now_, size_bytes)
          : send_time;
  if (receive_time) {
    return ScheduleEvent(std::max(*send_time, *receive_time) + delay, std::move(event));
  }
  sender.CountEvent("simulation.dropped_segment");
  const auto retransmit = [=, this] {
    SendSegment(receiver, size_bytes, delay, event, 2 * retransmission_timeout);
  };
  ScheduleEvent(retransmission_timeout, {.action = retransmit});
}

void SimulatedNetwork::ScheduleMessage(const Transfer& transfer, SimulatedProcess* receiver,
                                       Event event) {
  const MessageFault& fault = transfer.fault;
  if (fault.is_dropped || fault.is_reset) return;
  if (fault.is_held) return held_events_.push_back(std::move(event));
  Duration delay = DrawMessageDelay() + fault.extra_delay + transfer.sender->link_options_.delay;
  if (receiver != nullptr) delay += receiver->link_options_.delay;
  SendSegment(receiver, kHeaderBytes + transfer.message.body.size(), delay, std::move(event));
}

uint64_t SimulatedNetwork::SendRequest(SimulatedProcess& caller, const Address& address,
                                       OutgoingMessage request, ReplyCallback callback) {
  const uint64_t call_id = callback ? next_id_++ : 0;
  if (caller.is_crashed_) return call_id;
  const SentMessage description{.destination = address, .request_type = request.type};
  const TransferPointer transfer = CreateTransfer(caller, description, std::move(request));
  const auto link = blocked_links_.find({caller.address_, address});
  const auto rejection = link == blocked_links_.end() ? std::nullopt : link->second;
  if (rejection) transfer->fault = {.is_reset = true};
  if (callback) {
    calls_[call_id] = {.caller = &caller, .callback = std::move(callback), .request = transfer};
    if (transfer->fault.is_reset) {
      ScheduleCallFailure(call_id, rejection.value_or(ConnectionError::kReset));
    }
  }
  ScheduleMessage(*transfer, FindProcess(address),
                  {&caller, nullptr, [=, this] { RouteRequest(call_id, address, transfer); }});
  if (call_id != 0 && transfer->fault.duplicate_delay) SendDuplicate(address, *transfer);
  return call_id;
}

void SimulatedNetwork::SendDuplicate(const Address& address, const Transfer& original) {
  auto duplicate = std::make_shared<Transfer>(original);
  duplicate->id = next_id_++;
  duplicate->fault = {};
  duplicate->is_detached = true;
  duplicate->CopyPayload();
  ScheduleEvent(DrawMessageDelay() + *original.fault.duplicate_delay,
                {original.sender, nullptr, [=, this] { RouteRequest(0, address, duplicate); }});
}

// The address is resolved on arrival, so a delayed request can reach a later incarnation.
void SimulatedNetwork::RouteRequest(uint64_t call_id, const Address& address,
                                    const TransferPointer& transfer) {
  SimulatedProcess* callee = FindProcess(address);
  const bool is_listening = callee != nullptr && callee->request_callback_;
  if (const auto call = calls_.find(call_id); call != calls_.end()) {
    call->second.callee = callee;
    if (!is_listening) ScheduleCallFailure(call_id, ConnectionError::kRefused);
  }
  if (!is_listening) return;
  const auto deliver_request = [=, this] {
    auto channel = std::make_shared<Channel>(
        ReplyRoute{call_id, transfer->sender, callee, transfer->message.type});
    StartPayload(transfer, *callee,
                 callee->request_callback_(transfer->GetIncomingMessage(), std::move(channel)));
  };
  DispatchEvent({transfer->sender, callee, deliver_request});
}

void SimulatedNetwork::SendReply(const ReplyRoute& route, OutgoingMessage reply) {
  if (route.call_id == 0 || route.callee->is_crashed_) return;
  const TransferPointer transfer = CreateTransfer(
      *route.callee,
      {.destination = route.caller->address_, .is_reply = true, .request_type = route.request_type},
      std::move(reply));
  if (const auto call = calls_.find(route.call_id); call != calls_.end()) {
    call->second.reply = transfer;
    if (transfer->fault.is_reset) ScheduleCallFailure(route.call_id);
  } else {
    ScheduleEvent(0s, {.action = [=, this] { EndTransfer(transfer); }});
  }
  const auto deliver_reply = [this, route] {
    route.caller->last_receive_times_[route.callee->address_] = route.caller->GetTime();
    DeliverReply(route.call_id);
  };
  ScheduleMessage(*transfer, route.caller, {route.callee, route.caller, deliver_reply});
}

void SimulatedNetwork::DeliverReply(uint64_t call_id) {
  const auto call = calls_.find(call_id);
  if (call == calls_.end()) return;
  const TransferPointer transfer = call->second.reply;
  const ReplyCallback callback = std::exchange(call->second.callback, nullptr);
  DetachSender(TransferPointer(call->second.request));
  PayloadReceiver destination = callback(transfer->GetIncomingMessage());
  if (!destination.sink || !calls_.contains(call_id)) return EndCall(call_id);
  destination.on_complete = [this, call_id,
                             on_complete = std::move(destination.on_complete)](Status status) {
    EndCall(call_id);
    on_complete(std::move(status));
  };
  StartPayload(transfer, *calls_[call_id].caller, std::move(destination));
}

void SimulatedNetwork::ScheduleCallFailure(uint64_t call_id, ConnectionError error) {
  const auto fail_call = [this, call_id, error] {
    const auto call = calls_.find(call_id);
    if (call == calls_.end()) return;
    const Status status = MakeConnectionStatus(error);
    const ReplyCallback callback = std::exchange(call->second.callback, nullptr);
    if (!callback) return EndTransfer(TransferPointer(call->second.reply), status);
    EndCall(call_id);
    callback(status);
  };
  const Call& call = calls_.at(call_id);
  ScheduleEvent(DrawMessageDelay(), {call.callee, call.caller, fail_call});
}

void SimulatedNetwork::EndCall(uint64_t call_id) {
  // Destroying a callback can cancel other calls, so the entry leaves calls_ first.
  const auto call = calls_.extract(call_id);
  if (call.empty()) return;
  DetachSender(call.mapped().request);
  if (call.mapped().reply) EndTransfer(call.mapped().reply);
}

void SimulatedNetwork::StartPayload(const TransferPointer& transfer, SimulatedProcess& receiver,
                                    PayloadReceiver destination) {
  if (!destination.sink) return EndTransfer(transfer);
  transfer->receiver = &receiver;
  transfer->destination = std::move(destination);
  transfers_[transfer->id] = transfer;
  SchedulePiece(transfer);
}

void SimulatedNetwork::SchedulePiece(const TransferPointer& transfer) {
  const MessageFault& fault = transfer->fault;
  uint64_t piece_bytes =
      std::min(transfer->size - transfer->offset,
               DrawInteger(1, fault.max_piece_bytes.value_or(options_.max_piece_bytes)));
  for (const SimulatedProcess* process : {transfer->sender, transfer->receiver}) {
    const LinkOptions& link = process->link_options_;
    if (link.bytes_per_second > 0) piece_bytes = std::min(piece_bytes, link.window_bytes);
  }
  const auto deliver_piece = [=, this] { DeliverPiece(transfer, piece_bytes); };
  SendSegment(transfer->receiver, piece_bytes,
              fault.piece_interval.value_or(options_.piece_interval),
              {transfer->sender, transfer->receiver, deliver_piece});
}

void SimulatedNetwork::DeliverPiece(const TransferPointer& transfer, uint64_t piece_bytes) {
  if (transfer->is_ended) return;
  if (transfer->is_truncated) {
    return EndTransfer(transfer, Status(StatusCode::kUnavailable, "the payload is truncated"));
  }
  MessageFault& fault = transfer->fault;
  const uint64_t start = transfer->offset;
  const uint64_t end =
      std::min({transfer->size, start + piece_bytes, fault.stall_offset.value_or(UINT64_MAX)});
  for (uint64_t& offset = transfer->offset; offset < end;) {
    const ByteSpan source = GetContiguousBytes(transfer->message.payload.segments, offset);
    const MutableByteSpan buffer = transfer->destination.sink->GetBuffer();
    CHECK(!buffer.empty(), "the sink is full at offset {} of {}", offset, transfer->size);
    const size_t size = std::min({source.size(), buffer.size(), end - offset});
    std::memcpy(buffer.data(), source.data(), size);
    if (fault.corrupt_offset && *fault.corrupt_offset - offset < size) {
      buffer[*fault.corrupt_offset - offset] ^= std::byte{0xff};
    }
    offset += size;
    transfer->destination.sink->CommitBytes(size);
  }
  if (const auto& count = transfer->message.payload.sent_byte_count) *count += end - start;
  if (SimulatedProcess& receiver = *transfer->receiver; transfer->is_reply) {
    receiver.last_receive_times_[transfer->sender->address_] = receiver.GetTime();
  }
  if (end == transfer->size) return EndTransfer(transfer, Status());

  Event continuation{.action = [=, this] { SchedulePiece(transfer); }};
  if (fault.stall_offset == end) {
    fault.stall_offset.reset();
    fault.is_held = true;
    held_events_.push_back(std::move(continuation));
  } else if (transfer->sender->is_paused_ && !transfer->is_detached) {
    transfer->sender->deferred_events_.push_back(std::move(continuation));
  } else {
    SchedulePiece(transfer);
  }
  // The callback may cancel the call, which destroys the original.
  const std::function<void()> on_progress = transfer->destination.on_progress;
  if (on_progress && end > start) on_progress();
}

// The remaining bytes are either lost, or were already in the kernel's buffers and still arrive.
void SimulatedNetwork::DetachSender(const TransferPointer& transfer) {
  if (transfer->is_ended || std::exchange(transfer->is_detached, true)) return;
  const MessageFault& fault = transfer->fault;
  if (fault.is_dropped || fault.is_reset) return EndTransfer(transfer);
  const bool is_stalled = fault.stall_offset || fault.is_held || transfer->sender->is_paused_;
  if (transfer->size > 0 && !is_stalled && DrawBoolean(0.5)) return transfer->CopyPayload();
  transfer->message.payload.owner = nullptr;
  if (transfer->size == 0) return;
  transfer->is_truncated = true;
  if (transfer->receiver != nullptr) SchedulePiece(transfer);
}

// Reports `status`, if present, to the receiver.
void SimulatedNetwork::EndTransfer(const TransferPointer& transfer, std::optional<Status> status) {
  if (std::exchange(transfer->is_ended, true)) return;
  transfers_.erase(transfer->id);
  transfer->message.payload.owner = nullptr;
  const PayloadReceiver destination = std::exchange(transfer->destination, {});
  if (status) destination.on_complete(*std::move(status));
}

void SimulatedNetwork::ReleaseProcessState(SimulatedProcess& process) {
  std::vector<uint64_t> call_ids;
  for (const auto& [call_id, call] : calls_) {
    if (call.caller == &process) call_ids.push_back(call_id);
  }
  for (const uint64_t call_id : call_ids) EndCall(call_id);
  for (const auto& [id, transfer] : decltype(transfers_)(transfers_)) {
    if (transfer->receiver == &process) EndTransfer(transfer);
    if (transfer->sender == &process) DetachSender(transfer);
  }
}

SimulatedProcess::SimulatedProcess(SimulatedNetwork& network, const Address& address, Role role)
    : network_(network),
      address_(address),
      peer_{role},
      clock_offset_(network.DrawDuration(0s, network.options_.max_clock_offset)) {}

void SimulatedProcess::Resume() {
  is_paused_ = false;
  network_.RescheduleEvents(deferred_events_);
}

void SimulatedProcess::Crash() {
  if (std::exchange(is_crashed_, true)) return;
  network_.ReleaseProcessState(*this);
  ResetConnections();
  request_callback_ = nullptr;
  deferred_events_.clear();
  while (!timers_.empty()) CancelHandle(timers_.begin()->first);
}

void SimulatedProcess::ResetConnections() {
  for (const auto& [call_id, call] : network_.calls_) {
    if (call.caller == this || call.callee == this) network_.ScheduleCallFailure(call_id);
  }
}

uint64_t SimulatedProcess::GetCounter(std::string_view name) const {
  const auto counter = counters_.find(name);
  return counter == counters_.end() ? 0 : counter->second;
}

void SimulatedProcess::AddToCounter(std::string_view name, uint64_t amount) {
  spdlog::trace("{:.6f} {} counts {}", ToSeconds(network_.GetElapsedTime()), address_.ip.back(),
                name);
  counters_[name] += amount;
  if (counter_listener_) counter_listener_(name);
}

WallTime SimulatedProcess::GetWallTime() {
  constexpr WallTime kOrigin(std::chrono::years(57));
  return kOrigin + network_.now_.time_since_epoch() + wall_clock_offset_;
}

Handle SimulatedProcess::StartTimer(Duration delay, std::function<void()> callback) {
  if (is_crashed_) return {};
  const uint64_t id = network_.next_id_++;
  timers_[id] = std::move(callback);
  const auto run_timer = [this, id] {
    if (const auto timer = timers_.extract(id)) timer.mapped()();
  };
  network_.ScheduleEvent(delay, {nullptr, this, run_timer});
  return {this, id};
}

Handle SimulatedProcess::StartCall(const Address& address, OutgoingMessage request,
                                   ReplyCallback callback) {
  return {this, network_.SendRequest(*this, address, std::move(request), std::move(callback))};
}

void SimulatedProcess::SendNotice(const Address& address, OutgoingMessage notice) {
  network_.SendRequest(*this, address, std::move(notice), nullptr);
}

TimePoint SimulatedProcess::GetLastReceiveTime(const Address& address) {
  const auto entry = last_receive_times_.find(address);
  return entry == last_receive_times_.end() ? TimePoint() : entry->second;
}

bool SimulatedProcess::HasAbsentPages(MutableByteSpan /*bytes*/) {
  return network_.DrawBoolean(network_.options_.absent_page_probability);
}

Handle SimulatedProcess::StartTasks(size_t task_count, uint64_t /*call_bytes*/,
                                    std::function<void(size_t)> task,
                                    std::function<void()> on_done) {
  return StartTimer(network_.DrawDuration(0s, network_.options_.max_task_time),
                    [this, task_count, task = std::move(task), on_done = std::move(on_done)] {
                      for (size_t index = task_count; index > 0; --index) task(index - 1);
                      if (network_.task_listener_) network_.task_listener_();
                      on_done();
                    });
}

void SimulatedProcess::CancelHandle(uint64_t id) {
  // Destroying a callback can cancel other timers, so the entry leaves timers_ first.
  if (timers_.extract(id).empty()) network_.EndCall(id);
}

}  // namespace stripecache
