#include "common/text.h"
#include "gateway/commands.h"
#include "gateway/glob.h"

namespace stripecache {
namespace {

// Clients select features by this version. 6.0 introduced HELLO and RESP3.
constexpr std::string_view kRedisVersion = "6.0.0";

Status ReplyOk(RedisSession& session) {
  session.reply.WriteSimpleString("OK");
  return {};
}

// Writes an error reply and returns false if `token` is wrong.
bool AcceptToken(RedisSession& session, std::string_view token) {
  const Result<std::optional<Peer>> peer = session.gateway.credentials.AuthenticatePeer(token);
  if (!peer.IsOk()) {
    session.reply.WriteError(MakeError(StatusCode::kUnavailable,
                                       "the gateway cannot check the token: {}",
                                       peer.GetStatus().GetMessage()));
    return false;
  }
  if (!*peer) {
    ++session.gateway.counters.authentication_failure_count;
    session.reply.WriteError("WRONGPASS the password is not one of the gateway's tokens");
    return false;
  }
  session.token.SetPeer(**peer);
  return true;
}

Status ValidateClientName(std::string_view name) {
  if (name.size() <= kMaxKeyBytes) return {};
  return MakeError(StatusCode::kInvalidArgument, "client name of {} bytes exceeds the limit of {}",
                   name.size(), kMaxKeyBytes);
}

// The token alone determines the role, so a user name is ignored.
Status RunAuth(RedisSession& session, RedisArguments arguments) {
  return AcceptToken(session, arguments.back()) ? ReplyOk(session) : Status();
}

void WriteServerProperties(RedisSession& session) {
  ReplyWriter& reply = session.reply;
  const auto write_property = [&reply](std::string_view name, std::string_view value) {
    reply.WriteBulkString(name);
    reply.WriteBulkString(value);
  };
  reply.WriteMapHeader(7);
  write_property("server", "stripecache");
  write_property("version", kRedisVersion);
  reply.WriteBulkString("proto");
  reply.WriteInteger(reply.GetProtocolVersion());
  reply.WriteBulkString("id");
  reply.WriteInteger(static_cast<int64_t>(session.id));
  write_property("mode", "standalone");
  write_property("role", "master");
  reply.WriteBulkString("modules");
  reply.WriteArrayHeader(0);
}

Status RunHello(RedisSession& session, RedisArguments arguments) {
  if (!arguments.empty() && arguments[0] != "2" && arguments[0] != "3") {
    session.reply.WriteError("NOPROTO the protocol version must be 2 or 3");
    return {};
  }
  std::optional<std::string_view> token;
  std::optional<std::string_view> client_name;
  for (size_t index = 1; index < arguments.size(); ++index) {
    if (IsKeyword(arguments[index], "AUTH") && index + 2 < arguments.size()) {
      token = arguments[index += 2];
    } else if (IsKeyword(arguments[index], "SETNAME") && index + 1 < arguments.size()) {
      client_name = arguments[++index];
      RETURN_IF_ERROR(ValidateClientName(*client_name));
    } else {
      return {StatusCode::kInvalidArgument,
              "syntax error: expected HELLO version [AUTH user token] [SETNAME name]"};
    }
  }
  if (token && !AcceptToken(session, *token)) return {};
  if (!session.token.FindPeer()) {
    session.reply.WriteError("NOAUTH authentication is required: add AUTH user token to HELLO");
    return {};
  }
  if (client_name) session.client_name = *client_name;
  if (!arguments.empty()) session.reply.SetProtocolVersion(arguments[0] == "3" ? 3 : 2);
  WriteServerProperties(session);
  return {};
}

Status RunEcho(RedisSession& session, RedisArguments arguments) {
  session.reply.WriteBulkString(arguments[0]);
  return {};
}

Status RunPing(RedisSession& session, RedisArguments arguments) {
  if (!arguments.empty()) return RunEcho(session, arguments);
  session.reply.WriteSimpleString("PONG");
  return {};
}

Status RunQuit(RedisSession& session, RedisArguments /*arguments*/) {
  session.is_closing = true;
  return ReplyOk(session);
}

Status RunSelect(RedisSession& session, RedisArguments arguments) {
  session.database_status = {};
  if (arguments[0] == "0") return ReplyOk(session);
  session.database_status =
      MakeError(StatusCode::kInvalidArgument, "database {} does not exist; only 0 does",
                QuoteText(arguments[0]));
  return session.database_status;
}

Status RunClient(RedisSession& session, RedisArguments arguments) {
  const auto is_subcommand = [&](std::string_view name, size_t argument_count) {
    return IsKeyword(arguments[0], name) && arguments.size() == 1 + argument_count;
  };
  if (is_subcommand("SETINFO", 2)) return ReplyOk(session);
  if (is_subcommand("SETNAME", 1)) {
    RETURN_IF_ERROR(ValidateClientName(arguments[1]));
    session.client_name = arguments[1];
    return ReplyOk(session);
  }
  if (is_subcommand("GETNAME", 0)) {
    session.client_name.empty() ? session.reply.WriteNull()
                                : session.reply.WriteBulkString(session.client_name);
  } else if (is_subcommand("ID", 0)) {
    session.reply.WriteInteger(static_cast<int64_t>(session.id));
  } else {
    return MakeError(StatusCode::kInvalidArgument,
                     "unknown subcommand or wrong number of arguments for CLIENT {}",
                     QuoteText(arguments[0]));
  }
  return {};
}

// redis-benchmark asks for the persistence settings when it starts.
Status RunConfig(RedisSession& session, RedisArguments arguments) {
  if (!IsKeyword(arguments[0], "GET") || arguments.size() != 2) {
    return {StatusCode::kInvalidArgument, "only CONFIG GET with one pattern is supported"};
  }
  std::map<std::string_view, std::string_view> settings{
      {"appendonly", "no"}, {"databases", "1"}, {"save", ""}};
  const GlobPattern pattern(arguments[1].substr(0, kMaxKeyBytes));
  std::erase_if(settings, [&](const auto& setting) { return !pattern.MatchesKey(setting.first); });
  session.reply.WriteMapHeader(settings.size());
  for (const auto& [name, value] : settings) {
    session.reply.WriteBulkString(name);
    session.reply.WriteBulkString(value);
  }
  return {};
}

Status RunInfo(RedisSession& session, RedisArguments arguments) {
  const GatewayCounters& counters = session.gateway.counters;
  const BufferBudget& budget = session.gateway.budget;
  std::string text;
  const auto add_section = [&](const std::string& title, const std::string& fields) {
    const auto selects_section = [&](std::string_view argument) {
      return IsKeyword(argument, absl::AsciiStrToUpper(title)) || IsKeyword(argument, "ALL") ||
             IsKeyword(argument, "DEFAULT") || IsKeyword(argument, "EVERYTHING");
    };
    if (arguments.empty() || std::ranges::any_of(arguments, selects_section)) {
      text += fmt::format("{}# {}\r\n{}\r\n", text.empty() ? "" : "\r\n", title, fields);
    }
  };
  add_section("Server", fmt::format("redis_version:{}\r\nredis_mode:standalone\r\n"
                                    "server_name:stripecache",
                                    kRedisVersion));
  add_section("Clients", fmt::format("connected_clients:{}\r\nmaxclients:{}",
                                     counters.open_connection_count.load(),
                                     session.gateway.options.max_connection_count));
  add_section("Memory", fmt::format("used_memory:{}\r\nmaxmemory:{}", budget.GetUsedBytes(),
                                    budget.GetLimitBytes()));
  add_section("Persistence", "loading:0");
  add_section("Stats",
              fmt::format("total_connections_received:{}\r\nrejected_connections:{}\r\n"
                          "total_commands_processed:{}\r\n"
                          "keyspace_hits:{}\r\nkeyspace_misses:{}",
                          counters.accepted_connection_count.load(),
                          counters.rejected_connection_count.load(), counters.command_count.load(),
                          counters.hit_count.load(), counters.miss_count.load()));
  add_section("Replication", "role:master");
  session.reply.WriteBulkString(text);
  return {};
}

Status RunMulti(RedisSession& session, RedisArguments /*arguments*/) {
  session.is_in_rejected_transaction = true;
  return {StatusCode::kInvalidArgument,
          "MULTI is not supported, so commands until EXEC or DISCARD have no effect; use a "
          "pipeline without a transaction"};
}

Status RunExec(RedisSession& session, RedisArguments /*arguments*/) {
  if (!std::exchange(session.is_in_rejected_transaction, false)) {
    return {StatusCode::kInvalidArgument, "EXEC without MULTI"};
  }
  session.reply.WriteError("EXECABORT MULTI is not supported; no command was executed");
  return {};
}

Status RunDiscard(RedisSession& session, RedisArguments /*arguments*/) {
  if (std::exchange(session.is_in_rejected_transaction, false)) return ReplyOk(session);
  return {StatusCode::kInvalidArgument, "DISCARD without MULTI"};
}

constexpr auto kCommands = std::to_array<RedisCommand>({
    {"AUTH", 1, 2, std::nullopt, 0, RunAuth},
    {"HELLO", 0, 6, std::nullopt, 0, RunHello},
    {"QUIT", 0, 0, std::nullopt, 0, RunQuit},
    {"MULTI", 0, kMaxArgumentCount, std::nullopt, 0, RunMulti},
    {"EXEC", 0, 0, std::nullopt, 0, RunExec},
    {"DISCARD", 0, 0, std::nullopt, 0, RunDiscard},
    {"PING", 0, 1, Role::kRead, 0, RunPing},
    {"ECHO", 1, 1, Role::kRead, 0, RunEcho},
    {"SELECT", 1, 1, Role::kRead, 0, RunSelect},
    {"CLIENT", 1, kMaxArgumentCount, Role::kRead, 0, RunClient},
    {"CONFIG", 1, kMaxArgumentCount, Role::kRead, 0, RunConfig},
    {"INFO", 0, kMaxArgumentCount, Role::kRead, 0, RunInfo},
});

}  // namespace

std::span<const RedisCommand> GetSessionCommands() { return kCommands; }

}  // namespace stripecache
