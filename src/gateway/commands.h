// The Redis commands that the gateway implements, and the connection state that they change.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/gateway_context.h"
#include "gateway/reply_writer.h"

namespace stripecache {

struct RedisSession {
  GatewayContext& gateway;
  BudgetAccount& memory;
  ReplyWriter reply;
  const uint64_t id;
  ConnectionToken& token;
  std::string client_name;
  // Clients send MULTI, the commands and EXEC together, so those commands must be rejected too.
  bool is_in_rejected_transaction = false;
  // The error of a failed SELECT. Some clients ignore it, so commands on keys then repeat it
  // instead of using database 0.
  Status database_status;
  bool is_closing = false;
  // Run during every wait of the connection. Each frees buffers of a slow reply if a command waits
  // for memory, and returns whether it still has any to free.
  std::vector<std::function<bool()>> reply_release_callbacks;
};

// Without the command name.
using RedisArguments = std::span<const std::string_view>;

struct RedisCommand {
  std::string_view name;
  size_t min_argument_count;
  size_t max_argument_count;
  // Absent if the command is allowed before authentication.
  std::optional<Role> required_role;
  // At most this many of the first arguments are keys, for which the token needs that role.
  size_t key_count;
  // Either writes one reply, or returns an error and writes nothing.
  Status (*run)(RedisSession& session, RedisArguments arguments);
};

// The commands that return values.
std::span<const RedisCommand> GetValueCommands();
// The other commands that access the cluster.
std::span<const RedisCommand> GetKeyCommands();
// The commands that concern only the connection or the gateway.
std::span<const RedisCommand> GetSessionCommands();

Result<int64_t> ParseBoundedInteger(std::string_view name, std::string_view text, int64_t minimum,
                                    int64_t maximum);
Status ValidateKeys(RedisArguments keys);

}  // namespace stripecache
