// The outgoing calls of one loop: matches replies to them, and resends them after a reconnect.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>

#include "net/connection/connection_table.h"

namespace stripecache {

class CallTable {
 public:
  CallTable(Environment& environment, ConnectionTable& connections)
      : environment_(environment), connections_(connections) {}

  void StartCall(uint64_t id, const Address& address, OutgoingMessage request,
                 ReplyCallback callback);
  void SendNotice(const Address& address, const OutgoingMessage& notice);
  // Every call stays in the table until this. Returns false if `id` is not a call.
  bool RemoveCall(uint64_t id);
  // Also cancels the table's timer, which requires that the environment is still intact.
  void RemoveAllCalls();

  PayloadReceiver HandleReply(Connection& connection, uint64_t id, const IncomingMessage& reply);
  void HandleConnectionFailure(Connection& connection);

 private:
  struct Call {
    std::shared_ptr<Connection> connection;
    OutgoingMessage request;  // Kept until the reply, in case it must be sent again.
    ReplyCallback callback;   // Null once it has run.
    bool is_connection_reused = false;
    TimePoint send_time = TimePoint::max();  // Set only if the connection was not established.
    Handle failure_timer;
  };

  // Returns null if a new or parked connection has to wait for the connection limit.
  Result<std::shared_ptr<Connection>> GetConnection(const Route& route, bool& is_reused);
  void SendRequest(uint64_t id, Call& call, const Address& address);
  void SendWaitingRequests();
  PayloadReceiver RunCallback(Call& call, Result<IncomingMessage> result);
  Call* FindUnansweredCall(uint64_t id);

  Environment& environment_;
  ConnectionTable& connections_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<Call>> calls_;
  std::vector<std::pair<uint64_t, Address>> waiting_calls_;  // For the connection limit.
  Handle retry_timer_;
};

}  // namespace stripecache
