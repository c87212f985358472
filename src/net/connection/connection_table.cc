#include "net/connection/connection_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "net/connection/socket.h"

namespace stripecache {
namespace {

constexpr int kMaxAcceptsPerEvent = 32;
// The handshakes that follow take about 0.3 ms each, during which established connections wait.
constexpr int kMaxTlsAcceptsPerEvent = 2;
constexpr int kMaxAbandonedPerEvent = 256;
constexpr Duration kCredentialReloadInterval = 1s;
constexpr Duration kReceiveTimeRetention = 10min;
// After this long without a free descriptor, calls fail with an error that names the cause.
constexpr Duration kMaxDescriptorWaitTime = 250ms;
// No event reports that the server of a parked connection has left the cluster.
constexpr Duration kMaxParkedTime = 1h;

}  // namespace

ConnectionTable::ConnectionTable(ConnectionContext& context, uint64_t max_buffered_bytes,
                                 std::function<void(Connection&)> on_failure)
    : context_(context),
      max_buffered_bytes_(max_buffered_bytes),
      on_failure_(std::move(on_failure)) {}

std::shared_ptr<Connection> ConnectionTable::FindConnection(const Route& route) {
  const auto entry = outgoing_connections_.find(route);
  if (entry == outgoing_connections_.end()) return nullptr;
  entry->second->AcquireSocket();
  return entry->second->HasFailed() ? nullptr : entry->second;
}

void ConnectionTable::UnparkConnection(std::shared_ptr<Connection> connection) {
  connection->GetSocket().Reserve();
  connection->ScheduleFlush();
  unparked_connections_.push_back(std::move(connection));
}

void ConnectionTable::RestoreSockets() {
  std::erase_if(unparked_connections_,
                [](const auto& connection) { return connection->HasFailed(); });
  std::vector<PolledSocket*> sockets;
  sockets.reserve(unparked_connections_.size());
  for (const auto& connection : unparked_connections_) sockets.push_back(&connection->GetSocket());
  context_.connection_limit->RestoreSockets(sockets);
  context_.environment->AddToCounter("net.connection_unparked", sockets.size());
  for (const auto& connection : unparked_connections_) connection->ResumeSocket();
  unparked_connections_.clear();
}

Result<std::shared_ptr<Connection>> ConnectionTable::OpenConnection(const Route& route) {
  const Address& address = route.first;
  RefreshCredentials();
  Result<FileDescriptor> socket = StartConnection(address);
  // The host program may have used up the descriptors below the connection limit.
  if (socket.GetCode() == StatusCode::kSystemError &&
      context_.connection_limit->EvictIdleSocket()) {
    socket = StartConnection(address);
  }
  if (socket.GetCode() != StatusCode::kSystemError) {
    descriptor_deadline_.reset();
  } else if (context_.connection_limit->HasSockets()) {
    const TimePoint now = context_.environment->GetTime();
    if (!descriptor_deadline_) descriptor_deadline_ = now + kMaxDescriptorWaitTime;
    if (now < *descriptor_deadline_) return std::shared_ptr<Connection>();
  }
  if (!socket.IsOk()) {
    return MakeError(StatusCode::kUnavailable, "connection to {}: {}", FormatAddress(address),
                     socket.GetStatus().GetMessage());
  }
  context_.environment->CountEvent("net.connection_opened");
  std::shared_ptr<Connection> connection = AddConnection(*std::move(socket), address);
  outgoing_connections_[route] = connection;
  return connection;
}

Status ConnectionTable::AcceptConnections(int listener, Duration min_abandoned_time) {
  RefreshCredentials();
  int abandoned_count = 0;
  const int max_count = context_.has_accepted_tls ? kMaxTlsAcceptsPerEvent : kMaxAcceptsPerEvent;
  for (int count = 0; count < max_count && abandoned_count < kMaxAbandonedPerEvent;) {
    Result<FileDescriptor> socket = AcceptConnection(listener);
    if (!socket.IsOk()) {
      // Peers without a token must not hold the descriptors that clients need.
      for (const auto& connection : connections_) {
        if (connection->IsHandshakeSlow()) connection->Fail(socket.GetStatus());
      }
      context_.connection_limit->EvictIdleSocket();
      return socket.GetStatus();
    }
    if (!socket->IsValid()) break;
    // Peers reconnect throughout a long pause, which fills the accept queue. Serving the old
    // requests would keep this process silent for seconds after the pause.
    if (IsAbandoned(socket->Get(), min_abandoned_time)) {
      context_.environment->CountEvent("net.connection_abandoned");
      ++abandoned_count;
      continue;
    }
    ++count;
    context_.environment->CountEvent("net.connection_accepted");
    AddConnection(*std::move(socket), std::nullopt);
  }
  return {};
}

std::shared_ptr<Connection> ConnectionTable::AddConnection(FileDescriptor socket,
                                                           std::optional<Address> server_address) {
  auto connection = std::make_shared<Connection>(context_, std::move(socket), server_address);
  connections_.insert(connection);
  connection->ScheduleFlush();
  return connection;
}

void ConnectionTable::HandleEvent(const epoll_event& event) {
  const auto entry = connections_.find(static_cast<Connection*>(event.data.ptr));
  if (entry != connections_.end()) (*entry)->HandleEvents(event.events);
}

void ConnectionTable::FlushConnections() {
  while (!context_.flush_queue.empty()) {
    if (!unparked_connections_.empty()) RestoreSockets();
    const std::shared_ptr<Connection> connection = std::move(context_.flush_queue.front());
    context_.flush_queue.pop_front();
    connection->Flush();
    if (connection->HasFailed()) RemoveConnection(connection);
    if (context_.flush_queue.empty() && context_.buffered_bytes > max_buffered_bytes_)
      EnforceMemoryLimit();
  }
}

void ConnectionTable::RemoveConnection(const std::shared_ptr<Connection>& connection) {
  if (connections_.erase(connection) == 0) return;
  const std::optional<Address>& address = connection->GetServerAddress();
  if (address) {
    last_receive_times_[*address] = GetLastReceiveTime(*address);
    for (const ConnectionKind kind : {ConnectionKind::kRequests, ConnectionKind::kUploads}) {
      const auto entry = outgoing_connections_.find(Route(*address, kind));
      if (entry != outgoing_connections_.end() && entry->second == connection) {
        outgoing_connections_.erase(entry);
      }
    }
  }
  connection->Close(/*should_run_callbacks=*/true);
  if (address) on_failure_(*connection);
}

void ConnectionTable::EnforceMemoryLimit() {
  std::vector<std::shared_ptr<Connection>> candidates(connections_.begin(), connections_.end());
  std::ranges::sort(candidates, std::greater(), [](const std::shared_ptr<Connection>& connection) {
    const bool is_unauthenticated = !connection->IsEstablished() && !connection->GetServerAddress();
    return std::pair(is_unauthenticated, connection->GetBufferedBytes());
  });
  // Freeing an eighth of the limit amortizes the sort.
  uint64_t remaining_bytes = context_.buffered_bytes;
  for (const auto& connection : candidates) {
    if (remaining_bytes <= max_buffered_bytes_ / 8 * 7) break;
    remaining_bytes -= connection->GetBufferedBytes();
    context_.environment->CountEvent("net.buffer_limit_exceeded");
    connection->Fail(MakeError(StatusCode::kOverloaded,
                               "connection buffers exceed the limit of {} bytes",
                               max_buffered_bytes_));
  }
}

void ConnectionTable::CheckProgress() {
  if (context_.credentials.IsAuthenticationRequired()) RefreshCredentials();
  const TimePoint now = context_.environment->GetTime();
  for (const auto& connection : connections_) {
    connection->CheckProgress();
    const PolledSocket& socket = connection->GetSocket();
    if (socket.IsParked() && now - socket.GetIdleStartTime() > kMaxParkedTime)
      connection->Fail({StatusCode::kUnavailable, "unused"});
  }
  const TimePoint cutoff = now - kReceiveTimeRetention;
  absl::erase_if(last_receive_times_, [&](const auto& entry) { return entry.second < cutoff; });
}

void ConnectionTable::CloseStalledOutgoingConnections() {
  // The callbacks of failed calls may open connections.
  for (const auto& connection : std::vector(connections_.begin(), connections_.end())) {
    if (!connection->GetServerAddress()) continue;
    connection->CheckProgress();
    if (!connection->HasFailed()) continue;
    RemoveConnection(connection);
    std::erase(context_.flush_queue, connection);
  }
}

void ConnectionTable::CloseAllConnections() {
  outgoing_connections_.clear();
  unparked_connections_.clear();
  for (const auto& connection : std::exchange(connections_, {})) {
    connection->Close(/*should_run_callbacks=*/false);
  }
}

void ConnectionTable::RefreshCredentials() {
  const TimePoint now = context_.environment->GetTime();
  if (now - credential_load_time_ < kCredentialReloadInterval) return;
  credential_load_time_ = now;
  const Status status = context_.credentials.ReloadFiles();
  // The client library does not write to its host's log.
  if (!status.IsOk() && status.GetMessage() != credential_error_ &&
      context_.credentials.IsAuthenticationRequired()) {
    spdlog::warn("keeping the previous tokens and certificates: {}", status.GetMessage());
  }
  credential_error_ = status.GetMessage();
}

TimePoint ConnectionTable::GetLastReceiveTime(const Address& address) const {
  const auto closed = last_receive_times_.find(address);
  TimePoint time = closed == last_receive_times_.end() ? TimePoint() : closed->second;
  for (const ConnectionKind kind : {ConnectionKind::kRequests, ConnectionKind::kUploads}) {
    const auto entry = outgoing_connections_.find(Route(address, kind));
    if (entry == outgoing_connections_.end()) continue;
    time = std::max(time, entry->second->GetLastReceiveTime());
  }
  return time;
}

}  // namespace stripecache
