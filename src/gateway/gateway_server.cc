#include "gateway/gateway_server.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <list>
#include <thread>

#include "gateway/command_loop.h"
#include "net/connection/socket.h"

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kMaintenanceInterval = 1s;
constexpr Duration kAcceptRetryDelay = 100ms;

class ConnectionThreads {
 public:
  explicit ConnectionThreads(GatewayContext& gateway) : gateway_(gateway) {}
  ~ConnectionThreads() {
    for (const Connection& connection : connections_) shutdown(connection.socket.Get(), SHUT_RDWR);
  }

  void AddConnection(FileDescriptor socket) {
    if (!FreeConnectionSlot()) return RejectConnection(socket);
    Connection& connection = connections_.emplace_back();
    connection.socket = std::move(socket);
    connection.is_authenticated = gateway_.credentials.FindRole("").has_value();
    const uint64_t id = ++gateway_.counters.accepted_connection_count;
    try {
      connection.thread = std::jthread([this, &connection, id] {
        ++gateway_.counters.open_connection_count;
        ServeConnection(gateway_, connection.socket.Get(), id, connection.is_authenticated);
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
    connections_.remove_if(
        [](const Connection& connection) { return connection.is_finished.load(); });
  }

 private:
  struct Connection {
    FileDescriptor socket;
    std::atomic<bool> is_authenticated = false;
    std::atomic<bool> is_finished = false;
    std::jthread thread;
  };

  // At the limit, closes the oldest unauthenticated connection, so that peers without a token
  // cannot keep the others out.
  bool FreeConnectionSlot() {
    if (connections_.size() < gateway_.options.max_connection_count) return true;
    const auto oldest = std::ranges::find(connections_, false, [](const Connection& connection) {
      return connection.is_authenticated.load();
    });
    if (oldest == connections_.end()) return false;
    shutdown(oldest->socket.Get(), SHUT_RDWR);
    connections_.erase(oldest);
    return true;
  }

  void RejectConnection(const FileDescriptor& socket) {
    constexpr std::string_view kReply = "-ERR max number of clients reached\r\n";
    ++gateway_.counters.rejected_connection_count;
    send(socket.Get(), kReply.data(), kReply.size(), MSG_NOSIGNAL);
  }

  GatewayContext& gateway_;
  std::list<Connection> connections_;  // Oldest first.
};

}  // namespace

void RunGatewayServer(GatewayContext& gateway, int listener,
                      const std::function<bool()>& should_stop) {
  ConnectionThreads threads(gateway);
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
        spdlog::warn("the previous tokens stay valid: {}", status.GetMessage());
      }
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
