#include "gateway/command_loop.h"

#include "common/text.h"
#include "gateway/commands.h"
#include "gateway/request_queue.h"

namespace stripecache {
namespace {

const RedisCommand* FindCommand(std::span<const RedisCommand> commands, std::string_view name) {
  for (const RedisCommand& command : commands) {
    if (IsKeyword(name, command.name)) return &command;
  }
  return nullptr;
}

Status RunRequest(RedisSession& session, const RespRequest& request) {
  if (!request.rejection.IsOk()) {
    session.is_in_rejected_transaction =
        request.guards.is_in_transaction.value_or(session.is_in_rejected_transaction);
    if (request.guards.has_select) {
      session.database_status = {StatusCode::kInvalidArgument,
                                 "the last SELECT was not executed; send SELECT 0"};
    }
    return request.rejection;
  }
  if (request.arguments.empty()) return {};
  ++session.gateway.counters.command_count;
  const std::string_view name = request.arguments[0];
  const RedisArguments arguments = request.arguments.subspan(1);
  // A web page can make a browser send a request to loopback, and its body would run as commands.
  if (IsKeyword(name, "POST") || IsKeyword(name, "HOST:")) {
    session.is_closing = true;
    return {StatusCode::kInvalidArgument, "this port serves the Redis protocol, not HTTP"};
  }
  if (session.is_in_rejected_transaction && !IsKeyword(name, "EXEC") &&
      !IsKeyword(name, "DISCARD") && !IsKeyword(name, "QUIT")) {
    return {StatusCode::kInvalidArgument,
            "the command was not executed, because MULTI is not supported; send DISCARD"};
  }
  const RedisCommand* command = FindCommand(GetValueCommands(), name);
  if (command == nullptr) command = FindCommand(GetKeyCommands(), name);
  if (command != nullptr) {
    RETURN_IF_ERROR(session.database_status);
  } else {
    command = FindCommand(GetSessionCommands(), name);
  }
  if (command == nullptr) {
    return MakeError(StatusCode::kInvalidArgument,
                     "unknown command {}: it is not supported by the stripecache gateway",
                     QuoteText(name));
  }
  const std::optional<Peer> peer = session.token.FindPeer();
  if (command->required_role && (!peer || peer->role < command->required_role)) {
    if (peer)
      return MakeError(StatusCode::kUnauthenticated, "{} requires a write token", command->name);
    session.reply.WriteError("NOAUTH Authentication required.");
    return {};
  }
  if (arguments.size() < command->min_argument_count ||
      arguments.size() > command->max_argument_count) {
    return MakeError(StatusCode::kInvalidArgument, "wrong number of arguments for '{}' command",
                     absl::AsciiStrToLower(std::string(name)));
  }
  const auto mode =
      command->required_role == Role::kWrite ? KeyAccess::Mode::kWrite : KeyAccess::Mode::kRead;
  for (const std::string_view key : arguments.first(std::min(arguments.size(), command->key_count)))
    RETURN_IF_ERROR(peer->AuthorizeAccess({mode, key}));
  return command->run(session, arguments);
}

}  // namespace

void ServeConnection(GatewayContext& gateway, int socket, uint64_t connection_id,
                     ConnectionToken& token) {
  const GatewayOptions& options = gateway.options;
  BudgetAccount memory(gateway.budget);
  SocketStream stream(socket, options.stall_timeout, gateway.read_ahead_account);
  stream.AcceptTls(gateway.credentials.GetTls(), gateway.AllowsPlainText(socket));
  stream.SetDeadline(std::chrono::steady_clock::now() + options.authentication_timeout);
  RedisSession session{gateway, memory, ReplyWriter(stream), connection_id, token};
  RequestQueue requests(gateway, token, memory, stream);
  const auto release_resources = [&] {
    requests.ReleaseIdleSlot();
    bool has_buffers = false;
    for (const auto& release : session.reply_release_callbacks) has_buffers |= release();
    return has_buffers;
  };
  memory.SetWaitCallback(release_resources);
  stream.SetWaitCallback(release_resources);
  while (!session.is_closing && !stream.HasOutputFailed() && !gateway.is_stopping) {
    if (token.FindPeer()) stream.SetDeadline(TimePoint::max());
    const Result<RespRequest> request = requests.TakeRequest();
    if (request.GetCode() == StatusCode::kCorrupt) {
      session.reply.WriteError("ERR Protocol error: " + request.GetStatus().GetMessage());
    }
    if (!request.IsOk()) break;
    if (const Status status = RunRequest(session, *request); !status.IsOk()) {
      ++gateway.counters.failed_command_count;
      session.reply.WriteError(status);
    }
  }
  stream.FinishOutput();
}

}  // namespace stripecache
