// The connections of one loop: opens, accepts, flushes and closes them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/epoll.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "net/connection/connection.h"

namespace stripecache {

// Large request payloads have their own connection, so that no other request waits behind them.
enum class ConnectionKind : uint8_t { kRequests, kUploads };
using Route = std::pair<Address, ConnectionKind>;

class ConnectionTable {
 public:
  // `on_failure` runs after a failed outgoing connection has been closed.
  ConnectionTable(ConnectionContext& context, uint64_t max_buffered_bytes,
                  std::function<void(Connection&)> on_failure);

  // Returns the open connection of `route`, or null. Its socket is acquired, reserved or parked.
  std::shared_ptr<Connection> FindConnection(const Route& route);
  // Returns false if the connection limit is reached and no connection is idle.
  bool AdmitConnection() { return context_.connection_limit->AdmitSocket(); }
  // Makes the next flush give a parked connection its descriptor. Requires AdmitConnection.
  void UnparkConnection(std::shared_ptr<Connection> connection);
  // Returns null if the call should wait for the descriptor of a busy connection. Fails with
  // kUnavailable.
  Result<std::shared_ptr<Connection>> OpenConnection(const Route& route);
  // Closes those that satisfy IsAbandoned unread. Fails like AcceptConnection.
  Status AcceptConnections(int listener, Duration min_abandoned_time);

  // The event's data pointer is a Connection, which may have been destroyed since.
  void HandleEvent(const epoll_event& event);
  // Empties the context's flush queue, and closes the connections that have failed.
  void FlushConnections();
  void CheckProgress();
  // Replaces CheckProgress and FlushConnections in an isolated loop, whose unsent requests would
  // otherwise accumulate without limit. Incoming connections stay open, so callers see no error.
  void CloseStalledOutgoingConnections();
  // Runs no callback.
  void CloseAllConnections();

  TimePoint GetLastReceiveTime(const Address& address) const;
  size_t GetConnectionCount() const { return connections_.size(); }

 private:
  std::shared_ptr<Connection> AddConnection(FileDescriptor socket,
                                            std::optional<Address> server_address);
  void RemoveConnection(const std::shared_ptr<Connection>& connection);
  void RestoreSockets();
  void EnforceMemoryLimit();
  // Reads the token files again if that was last done over a second ago.
  void RefreshCredentials();

  ConnectionContext& context_;
  const uint64_t max_buffered_bytes_;
  const std::function<void(Connection&)> on_failure_;
  absl::flat_hash_set<std::shared_ptr<Connection>> connections_;
  absl::flat_hash_map<Route, std::shared_ptr<Connection>> outgoing_connections_;
  // Those with a reserved socket. The calls of an iteration share one wait for the DescriptorStore.
  std::vector<std::shared_ptr<Connection>> unparked_connections_;
  // Of recently closed connections, so that reaching the limit does not make a node look silent.
  absl::flat_hash_map<Address, TimePoint> last_receive_times_;
  std::optional<TimePoint> descriptor_deadline_;  // Set while no socket can be created.
  TimePoint credential_load_time_;
  std::string credential_error_;
};

}  // namespace stripecache
