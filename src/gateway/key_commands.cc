#include <algorithm>

#include "common/text.h"
#include "gateway/command_writer.h"
#include "gateway/commands.h"
#include "gateway/glob.h"
#include "placement/cluster_map.h"
#include "protocol/record.h"

namespace stripecache {
namespace {

// A SCAN cursor is a group index, and COUNT selects the number of groups for each call.
constexpr int64_t kMinScanGroupCount = 64;
// The first call of a SCAN returns all keys with its literal prefix if there are at most this many.
constexpr uint64_t kMaxSingleScanKeyCount = 1000;
constexpr size_t kMaxPatternBytes = 2 * kMaxKeyBytes;

// Returns nullopt for a miss.
Result<std::optional<ObjectInfo>> FindObject(const RedisSession& session, std::string_view key) {
  Result<ObjectInfo> info = session.gateway.client.Stat(key);
  if (info.GetCode() == StatusCode::kMiss) return std::optional<ObjectInfo>();
  RETURN_IF_ERROR(info.GetStatus());
  return std::optional(*std::move(info));
}

Status StoreValue(RedisSession& session, std::string_view key, std::string_view value,
                  std::optional<Duration> time_to_live) {
  GatewayContext& gateway = session.gateway;
  CommandWriter writer(session, "+OK\r\n");
  RETURN_IF_ERROR(writer.PrepareConnection());
  const uint64_t working_bytes =
      value.size() > kSmallRequestBytes ? GetSetWorkingBytes(value.size()) : 0;
  ASSIGN_OR_RETURN(const auto working_memory, session.memory.ReserveWorkingMemory(
                                                  working_bytes, gateway.options.stall_timeout));
  RETURN_IF_ERROR(writer.SetValue({std::string(key), Segments{AsBytes(value)}, {time_to_live}}));
  session.reply.WriteSimpleString("OK");
  return {};
}

Result<Duration> ParseTimeToLive(std::string_view text, Duration unit) {
  ASSIGN_OR_RETURN(const int64_t count,
                   ParseBoundedInteger("expire time", text, 1, kMaxTimeToLive / unit));
  return count * unit;
}

Status RunSet(RedisSession& session, RedisArguments arguments) {
  std::optional<Duration> time_to_live;
  for (size_t index = 2; index < arguments.size(); index += 2) {
    const bool is_seconds = IsKeyword(arguments[index], "EX");
    if (!is_seconds && !IsKeyword(arguments[index], "PX")) {
      return MakeError(StatusCode::kInvalidArgument,
                       "SET option {} is not supported, only EX and PX are; nothing was written",
                       QuoteText(arguments[index]));
    }
    if (time_to_live || index + 1 == arguments.size()) {
      return {StatusCode::kInvalidArgument, "syntax error: SET takes one EX or PX with a number"};
    }
    ASSIGN_OR_RETURN(time_to_live, ParseTimeToLive(arguments[index + 1], is_seconds ? 1s : 1ms));
  }
  return StoreValue(session, arguments[0], arguments[1], time_to_live);
}

template <typename Unit>
Status RunSetWithExpiry(RedisSession& session, RedisArguments arguments) {
  ASSIGN_OR_RETURN(const Duration time_to_live, ParseTimeToLive(arguments[1], Unit(1)));
  return StoreValue(session, arguments[0], arguments[2], time_to_live);
}

// Deletes a missing key too, because that cancels the result of a computation in progress.
Status RunDelete(RedisSession& session, RedisArguments arguments) {
  RETURN_IF_ERROR(ValidateKeys(arguments));
  std::vector<std::string_view> keys(arguments.begin(), arguments.end());
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  RETURN_IF_ERROR(CommandWriter::ValidateDeleteCount(session, keys.size()));
  int64_t deleted_count = 0;
  for (const std::string_view key : keys) {
    ASSIGN_OR_RETURN(const auto info, FindObject(session, key));
    if (info) ++deleted_count;
  }
  CommandWriter writer(session, fmt::format(":{}\r\n", deleted_count));
  RETURN_IF_ERROR(writer.PrepareConnection());
  RETURN_IF_ERROR(writer.DeleteKeys(keys));
  session.reply.WriteInteger(deleted_count);
  return {};
}

Status RunExists(RedisSession& session, RedisArguments keys) {
  int64_t existing_count = 0;
  for (const std::string_view key : keys) {
    ASSIGN_OR_RETURN(const auto info, FindObject(session, key));
    if (info) ++existing_count;
  }
  session.reply.WriteInteger(existing_count);
  return {};
}

Status RunStringLength(RedisSession& session, RedisArguments arguments) {
  ASSIGN_OR_RETURN(const auto info, FindObject(session, arguments[0]));
  session.reply.WriteInteger(info ? static_cast<int64_t>(info->size_bytes) : 0);
  return {};
}

Status RunType(RedisSession& session, RedisArguments arguments) {
  ASSIGN_OR_RETURN(const auto info, FindObject(session, arguments[0]));
  session.reply.WriteSimpleString(info ? "string" : "none");
  return {};
}

template <typename Unit>
Status RunTimeToLive(RedisSession& session, RedisArguments arguments) {
  constexpr int64_t kNoExpiry = -1;
  constexpr int64_t kNoKey = -2;
  ASSIGN_OR_RETURN(const auto info, FindObject(session, arguments[0]));
  if (info && info->time_to_live) {
    session.reply.WriteInteger(std::chrono::round<Unit>(*info->time_to_live).count());
  } else {
    session.reply.WriteInteger(info ? kNoExpiry : kNoKey);
  }
  return {};
}

// A few groups have their members on most nodes, so each page costs almost as much as a listing.
Result<KeyPage> ScanPrefix(const Client& client, const std::string& prefix, uint32_t cursor,
                           uint32_t group_count) {
  if (cursor == 0 && group_count < kMaxGroupCount) {
    ASSIGN_OR_RETURN(ListPage listed,
                     client.List({.prefix = prefix, .limit = kMaxSingleScanKeyCount}));
    if (!listed.next_start_after) {
      KeyPage page;
      for (ListedObject& object : listed.objects) page.keys.push_back(std::move(object.key));
      return page;
    }
  }
  return client.ScanKeys(prefix, cursor, group_count);
}

// Returns the longest prefix of all keys that start with `prefix` and that `peer` may read, or
// nothing if there can be no such key.
std::optional<std::string> NarrowPrefix(const Peer& peer, const std::string& prefix) {
  if (peer.AllowsAccess({KeyAccess::Mode::kList, prefix})) return prefix;
  const TokenGrant& grant = peer.named_token->grant;
  std::optional<std::string> common;
  for (const auto* prefixes : {&grant.read_prefixes, &grant.write_prefixes}) {
    for (const std::string& granted : *prefixes) {
      if (!granted.starts_with(prefix)) continue;
      if (!common) common = granted;
      common->erase(std::ranges::mismatch(*common, granted).in1, common->end());
    }
  }
  return common;
}

// Omits the keys that the session's token may not read.
Result<KeyPage> ListMatchingKeys(const RedisSession& session, std::string_view pattern,
                                 uint32_t cursor, uint32_t group_count) {
  if (pattern.size() > kMaxPatternBytes) {
    return MakeError(StatusCode::kInvalidArgument, "pattern of {} bytes exceeds the limit of {}",
                     pattern.size(), kMaxPatternBytes);
  }
  const GlobPattern glob(pattern);
  const std::optional<Peer> peer = session.token.FindPeer();
  if (!peer) return Status(StatusCode::kUnauthenticated, "the token has been revoked");
  const auto prefix =
      NarrowPrefix(*peer, std::string(glob.GetLiteralPrefix().substr(0, kMaxKeyBytes)));
  if (!prefix) return KeyPage();
  ASSIGN_OR_RETURN(KeyPage page, ScanPrefix(session.gateway.client, *prefix, cursor, group_count));
  std::erase_if(page.keys, [&](const std::string& key) {
    return !glob.MatchesKey(key) || !peer->AllowsAccess({KeyAccess::Mode::kRead, key});
  });
  return page;
}

void WriteKeys(ReplyWriter& reply, const std::vector<std::string>& keys) {
  reply.WriteArrayHeader(keys.size());
  for (const std::string& key : keys) reply.WriteBulkString(key);
}

Status RunKeys(RedisSession& session, RedisArguments arguments) {
  ASSIGN_OR_RETURN(const KeyPage page, ListMatchingKeys(session, arguments[0], 0, UINT32_MAX));
  WriteKeys(session.reply, page.keys);
  return {};
}

Status RunScan(RedisSession& session, RedisArguments arguments) {
  ASSIGN_OR_RETURN(const int64_t cursor, ParseBoundedInteger("cursor", arguments[0], 0, INT32_MAX));
  std::string_view pattern = "*";
  int64_t count = 1;
  bool includes_strings = true;
  for (size_t index = 1; index < arguments.size(); index += 2) {
    const bool has_value = index + 1 < arguments.size();
    if (has_value && IsKeyword(arguments[index], "MATCH")) {
      pattern = arguments[index + 1];
    } else if (has_value && IsKeyword(arguments[index], "COUNT")) {
      ASSIGN_OR_RETURN(count, ParseBoundedInteger("COUNT", arguments[index + 1], 1, INT32_MAX));
    } else if (has_value && IsKeyword(arguments[index], "TYPE")) {
      includes_strings = IsKeyword(arguments[index + 1], "STRING");
    } else {
      return MakeError(StatusCode::kInvalidArgument,
                       "syntax error at {}: expected MATCH, COUNT or TYPE with a value",
                       QuoteText(arguments[index]));
    }
  }
  ASSIGN_OR_RETURN(KeyPage page,
                   ListMatchingKeys(session, pattern, cursor, std::max(count, kMinScanGroupCount)));
  if (!includes_strings) page.keys.clear();
  session.reply.WriteArrayHeader(2);
  session.reply.WriteBulkString(std::to_string(page.next_cursor));
  WriteKeys(session.reply, page.keys);
  return {};
}

constexpr auto kCommands = std::to_array<RedisCommand>({
    {"SET", 2, kMaxArgumentCount, Role::kWrite, 1, RunSet},
    {"SETEX", 3, 3, Role::kWrite, 1, RunSetWithExpiry<std::chrono::seconds>},
    {"PSETEX", 3, 3, Role::kWrite, 1, RunSetWithExpiry<std::chrono::milliseconds>},
    {"DEL", 1, kMaxArgumentCount, Role::kWrite, kMaxArgumentCount, RunDelete},
    {"UNLINK", 1, kMaxArgumentCount, Role::kWrite, kMaxArgumentCount, RunDelete},
    {"EXISTS", 1, kMaxArgumentCount, Role::kRead, kMaxArgumentCount, RunExists},
    {"STRLEN", 1, 1, Role::kRead, 1, RunStringLength},
    {"TYPE", 1, 1, Role::kRead, 1, RunType},
    {"TTL", 1, 1, Role::kRead, 1, RunTimeToLive<std::chrono::seconds>},
    {"PTTL", 1, 1, Role::kRead, 1, RunTimeToLive<std::chrono::milliseconds>},
    {"SCAN", 1, kMaxArgumentCount, Role::kRead, 0, RunScan},
    {"KEYS", 1, 1, Role::kRead, 0, RunKeys},
});

}  // namespace

std::span<const RedisCommand> GetKeyCommands() { return kCommands; }

}  // namespace stripecache
