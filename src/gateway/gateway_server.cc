#include "gateway/gateway_server.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <list>
#include <thread>

#include "net/connection/socket.h"

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kMaintenanceInterval = 1s;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kStopTimeout = 10s;
constexpr Duration kStopCheckInterval = 5ms;

class ConnectionThreads {
 public:
  ConnectionThreads(GatewayContext& gateway, const GatewayProtocol& protocol)
      : gateway_(gateway), protocol_(protocol) {}
  // First completes each write whose reply has begun. See SocketStream::ProbePeer.
  ~ConnectionThreads() {
    gateway_.is_stopping = true;
    for (auto next = connections_.begin(); next != connections_.end();) {
      const auto connection = next++;
      if (!IsResetOnClose(connection->socket.Get())) CloseConnection(connection);
    }
    const TimePoint deadline = Clock::now() + kStopTimeout;
    while (!connections_.empty()) {
      while (!connections_.front().is_finished && Clock::now() < deadline)
        std::this_thread::sleep_for(kStopCheckInterval);
      CloseConnection(connections_.begin());
    }
  }

  void AddConnection(FileDescriptor socket) {
    if (!FreeConnectionSlot()) return RejectConnection(socket);
    Connection& connection = connections_.emplace_back(std::move(socket), gateway_.credentials);
    const uint64_t id = ++gateway_.counters.accepted_connection_count;
    try {
      connection.thread = std::jthread([this, &connection, id] {
        ++gateway_.counters.open_connection_count;
        protocol_.serve_connection(gateway_, connection.socket.Get(), id, connection.token);
        connection.is_finished = true;
        --gateway_.counters.open_connection_count;
      });
    } catch (const std::system_error&) {
      // The system's thread limit is lower than max_connection_count.
      RejectConnection(connection.socket);
      connections_.pop_back();
    }
  }

  void RemoveFinishedConnections() {
    const auto is_finished = [](const Connection& connection) {
      return connection.is_finished.load();
    };
    connections_.remove_if(is_finished);
    closed_connections_.remove_if(is_finished);
  }

  // A client whose token was removed has authentication_timeout to present another.
  void CloseRevokedConnections() {
    const TimePoint now = Clock::now();
    for (auto next = connections_.begin(); next != connections_.end();) {
      const auto connection = next++;
      if (connection->token.FindPeer()) {
        connection->authorization_time = now;
      } else if (now - connection->authorization_time > gateway_.options.authentication_timeout) {
        CloseConnection(connection);
      }
    }
  }

 private:
  struct Connection {
    Connection(FileDescriptor descriptor, const GatewayCredentials& credentials)
        : socket(std::move(descriptor)), token(credentials) {}

    FileDescriptor socket;
    ConnectionToken token;
    TimePoint authorization_time = Clock::now();  // The latest time at which it had a role.
    std::atomic<bool> is_finished = false;
    std::jthread thread;
  };

  // At the limit, closes the oldest connection without a valid token, so that such peers cannot
  // keep the others out.
  bool FreeConnectionSlot() {
    if (connections_.size() < gateway_.options.max_connection_count) return true;
    const auto oldest = std::ranges::find_if(
        connections_, [](const Connection& connection) { return !connection.token.FindPeer(); });
    if (oldest == connections_.end()) return false;
    CloseConnection(oldest);
    return true;
  }

  // Does not wait for the thread, which may be in a call to the cluster.
  void CloseConnection(std::list<Connection>::iterator connection) {
    const int socket = connection->socket.Get();
    if (IsResetOnClose(socket)) ResetConnection(socket);
    shutdown(socket, SHUT_RDWR);
    closed_connections_.splice(closed_connections_.end(), connections_, connection);
  }

  void RejectConnection(const FileDescriptor& socket) {
    const std::string& reply = protocol_.rejection_reply;
    ++gateway_.counters.rejected_connection_count;
    send(socket.Get(), reply.data(), reply.size(), MSG_NOSIGNAL);
  }

  GatewayContext& gateway_;
  const GatewayProtocol& protocol_;
  std::list<Connection> connections_;  // Oldest first.
  std::list<Connection> closed_connections_;
};

}  // namespace

void RunGatewayServer(GatewayContext& gateway, const GatewayProtocol& protocol, int listener,
                      const std::function<bool()>& should_stop) {
  ConnectionThreads threads(gateway, protocol);
  TimePoint reload_time = Clock::now();
  bool was_reload_successful = true;
  while (!should_stop()) {
    pollfd descriptor{listener, POLLIN, 0};
    poll(&descriptor, 1, kMaintenanceInterval / 1ms);
    threads.RemoveFinishedConnections();
    if (Clock::now() - reload_time >= kMaintenanceInterval) {
      reload_time = Clock::now();
      const Status status = gateway.credentials.ReloadFiles();
      if (std::exchange(was_reload_successful, status.IsOk()) && !status.IsOk()) {
        spdlog::warn("the previous tokens and certificates stay valid: {}", status.GetMessage());
      }
      threads.CloseRevokedConnections();
    }
    Result<FileDescriptor> socket = AcceptConnection(listener);
    if (!socket.IsOk()) {
      spdlog::warn("{}", socket.GetStatus().GetMessage());
      std::this_thread::sleep_for(kAcceptRetryDelay);
    } else if (socket->IsValid()) {
      threads.AddConnection(*std::move(socket));
    }
  }
}

}  // namespace stripecache
