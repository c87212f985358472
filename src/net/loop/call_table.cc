#include "net/loop/call_table.h"

#include <algorithm>
#include <vector>

namespace stripecache {
namespace {

constexpr uint64_t kMinUploadConnectionBytes = 64 * kKiB;
// The connection that becomes idle may belong to another loop, so there is no event to wait for.
constexpr Duration kConnectionRetryDelay = 500us;

}  // namespace

void CallTable::StartCall(uint64_t id, const Address& address, OutgoingMessage request,
                          ReplyCallback callback) {
  Call& call = *calls_.emplace(id, std::make_unique<Call>()).first->second;
  call.request = std::move(request);
  call.callback = std::move(callback);
  SendRequest(id, call, address);
}

void CallTable::SendNotice(const Address& address, const OutgoingMessage& notice) {
  bool is_reused = false;
  const auto connection = GetConnection({address, ConnectionKind::kRequests}, is_reused);
  if (!connection.IsOk() || *connection == nullptr ||
      !(*connection)->SendMessage(kNoticeId, notice).IsOk()) {
    environment_.CountEvent("net.notice_dropped");
  }
}

Result<std::shared_ptr<Connection>> CallTable::GetConnection(const Route& route, bool& is_reused) {
  std::shared_ptr<Connection> connection = connections_.FindConnection(route);
  is_reused = connection != nullptr;
  if (is_reused && !connection->GetSocket().IsParked()) return connection;
  if (!waiting_calls_.empty() || !connections_.AdmitConnection())
    return std::shared_ptr<Connection>();
  if (!is_reused) return connections_.OpenConnection(route);
  connections_.UnparkConnection(connection);
  return connection;
}

void CallTable::SendRequest(uint64_t id, Call& call, const Address& address) {
  const bool is_upload = GetTotalSize(call.request.payload.segments) >= kMinUploadConnectionBytes;
  auto connection =
      GetConnection({address, is_upload ? ConnectionKind::kUploads : ConnectionKind::kRequests},
                    call.is_connection_reused);
  if (connection.IsOk() && *connection == nullptr) {
    call.connection = nullptr;
    if (waiting_calls_.empty()) {
      environment_.CountEvent("net.connection_wait");
      retry_timer_ =
          environment_.StartTimer(kConnectionRetryDelay, [this] { SendWaitingRequests(); });
    }
    waiting_calls_.emplace_back(id, address);
    return;
  }
  Status status =
      connection.IsOk() ? (*connection)->SendMessage(id, call.request) : connection.GetStatus();
  if (status.IsOk()) {
    call.connection = *std::move(connection);
    if (!call.connection->IsEstablished()) call.send_time = environment_.GetTime();
    call.connection->AddExpectedReplies(1);
    return;
  }
  call.connection = nullptr;
  call.failure_timer = environment_.StartTimer(
      0s, [this, &call, status = std::move(status)] { RunCallback(call, status); });
}

void CallTable::SendWaitingRequests() {
  for (const auto& [id, address] : std::exchange(waiting_calls_, {})) {
    if (Call* call = FindUnansweredCall(id)) SendRequest(id, *call, address);
  }
}

bool CallTable::RemoveCall(uint64_t id) {
  const auto entry = calls_.extract(id);
  if (entry.empty()) return false;
  const Call& call = *entry.mapped();
  if (call.connection != nullptr) {
    if (call.callback) call.connection->AddExpectedReplies(-1);
    call.connection->CancelCall(id);
  }
  return true;
}

void CallTable::RemoveAllCalls() {
  while (!calls_.empty()) RemoveCall(calls_.begin()->first);
  waiting_calls_.clear();
  retry_timer_ = {};
}

CallTable::Call* CallTable::FindUnansweredCall(uint64_t id) {
  const auto entry = calls_.find(id);
  return entry != calls_.end() && entry->second->callback ? entry->second.get() : nullptr;
}

PayloadReceiver CallTable::RunCallback(Call& call, Result<IncomingMessage> result) {
  if (call.connection != nullptr) call.connection->AddExpectedReplies(-1);
  const ReplyCallback callback = std::exchange(call.callback, nullptr);
  call.request.payload.owner.reset();
  return callback(std::move(result));
}

PayloadReceiver CallTable::HandleReply(Connection& connection, uint64_t id,
                                       const IncomingMessage& reply) {
  Call* call = FindUnansweredCall(id);
  if (call == nullptr || call->connection.get() != &connection) return {};
  IncomingMessage message = reply;
  if (connection.GetEstablishmentTime() > call->send_time)
    message.handshake_time = connection.GetEstablishmentTime() - call->send_time;
  PayloadReceiver receiver = RunCallback(*call, message);
  if (!calls_.contains(id)) return {};  // The callback has cancelled its own call.
  return receiver;
}

void CallTable::HandleConnectionFailure(Connection& connection) {
  std::vector<uint64_t> ids;
  for (const auto& [id, call] : calls_) {
    if (call->connection.get() == &connection) ids.push_back(id);
  }
  std::ranges::sort(ids);
  for (const uint64_t id : ids) {
    Call* call = FindUnansweredCall(id);
    if (call == nullptr) continue;
    // The connection may have broken long before the call, unnoticed by a loop that was not
    // running.
    if (call->is_connection_reused) {
      environment_.CountEvent("net.request_resent");
      SendRequest(id, *call, *connection.GetServerAddress());
      call->is_connection_reused = false;
    } else {
      RunCallback(*call, connection.GetFailure());
    }
  }
}

}  // namespace stripecache
