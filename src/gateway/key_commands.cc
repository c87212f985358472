#include "client/read/list_operation.h"
#include "client/runtime/session_pool.h"
#include "common/text.h"
#include "gateway/commands.h"
#include "gateway/glob.h"

namespace stripecache {
namespace {

// A SCAN cursor is a group index, and COUNT selects the number of groups for each call.
constexpr int64_t kMinScanGroupCount = 64;
constexpr size_t kMaxPatternBytes = 2 * kMaxKeyBytes;

Result<int64_t> ParseBoundedInteger(std::string_view name, std::string_view text, int64_t minimum,
                                    int64_t maximum) {
  const std::optional<int64_t> value = ParseRespInteger(text);
  if (value && *value >= minimum && *value <= maximum) return *value;
  return MakeError(StatusCode::kInvalidArgument, "invalid {} {}: expected an integer from {} to {}",
                   name, QuoteText(text), minimum, maximum);
}

Status ValidateKeys(RedisArguments keys) {
  for (const std::string_view key : keys) RETURN_IF_ERROR(ValidateKey(key));
  return {};
}

// Returns nullopt for a miss.
Result<std::optional<ObjectInfo>> FindObject(const RedisSession& session, std::string_view key) {
  Result<ObjectInfo> info = session.gateway.client.Stat(key);
  if (info.GetCode() == StatusCode::kMiss) return std::optional<ObjectInfo>();
  RETURN_IF_ERROR(info.GetStatus());
  return std::optional(*std::move(info));
}

// Waits for memory between attempts, not inside one, where it would stall the holders.
Result<Buffer> FetchValue(GatewayContext& gateway, std::string_view key,
                          MutableByteSpan small_buffer, Duration memory_timeout) {
  Buffer buffer{small_buffer};
  for (;;) {
    uint64_t size_bytes = 0;
    const auto allocate = [&](const ObjectInfo& info) -> Result<MutableByteSpan> {
      size_bytes = info.size_bytes;
      if (buffer.bytes.size() < size_bytes) {
        buffer = {};
        ASSIGN_OR_RETURN(buffer, gateway.budget.AllocateBuffer(size_bytes, 0s));
      }
      return buffer.bytes;
    };
    const Result<ObjectInfo> info = gateway.client.GetWithAllocator(key, allocate);
    if (info.IsOk()) return Buffer{buffer.bytes.first(info->size_bytes), std::move(buffer.owner)};
    if (info.GetCode() != StatusCode::kOverloaded) return info.GetStatus();
    ASSIGN_OR_RETURN(buffer, gateway.budget.AllocateBuffer(size_bytes, memory_timeout));
  }
}

bool IsHitOrMiss(const Result<Buffer>& value) {
  return value.IsOk() || value.GetCode() == StatusCode::kMiss;
}

// Requires IsHitOrMiss(value).
void WriteValue(RedisSession& session, const Result<Buffer>& value) {
  GatewayCounters& counters = session.gateway.counters;
  ++(value.IsOk() ? counters.hit_count : counters.miss_count);
  if (!value.IsOk()) return session.reply.WriteNull();
  session.reply.StartBulkString(value->bytes.size()).MoveBytes(value->bytes, [] { return false; });
  session.reply.FinishBulkString();
}

Status RunGet(RedisSession& session, RedisArguments arguments) {
  std::array<std::byte, kSmallRequestBytes> small_buffer;
  const Result<Buffer> value = FetchValue(session.gateway, arguments[0], small_buffer,
                                          session.gateway.options.stall_timeout);
  if (!IsHitOrMiss(value)) return value.GetStatus();
  WriteValue(session, value);
  return {};
}

// Clients return an error inside an array as if it were a value, so the values are fetched before
// the reply starts. Those that do not fit in memory follow one at a time, and a failure among them
// closes the connection.
Status RunMultiGet(RedisSession& session, RedisArguments keys) {
  RETURN_IF_ERROR(ValidateKeys(keys));
  std::deque<Result<Buffer>> values;
  for (const std::string_view key : keys) {
    const Duration memory_timeout = values.empty() ? session.gateway.options.stall_timeout : 0s;
    Result<Buffer> value = FetchValue(session.gateway, key, {}, memory_timeout);
    if (value.GetCode() == StatusCode::kOverloaded && !values.empty()) break;
    if (!IsHitOrMiss(value)) return value.GetStatus();
    values.push_back(std::move(value));
  }
  session.reply.WriteArrayHeader(keys.size());
  size_t index = values.size();
  for (; !values.empty(); values.pop_front()) WriteValue(session, values.front());
  for (; index < keys.size() && !session.is_closing; ++index) {
    session.is_closing = !RunGet(session, keys.subspan(index, 1)).IsOk();
  }
  return {};
}

Status StoreValue(RedisSession& session, std::string_view key, std::string_view value,
                  std::optional<Duration> time_to_live) {
  RETURN_IF_ERROR(session.gateway.client.Set(key, AsBytes(value), {time_to_live}));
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
Status RunDelete(RedisSession& session, RedisArguments keys) {
  RETURN_IF_ERROR(ValidateKeys(keys));
  int64_t deleted_count = 0;
  for (size_t index = 0; index < keys.size(); ++index) {
    const auto info = FindObject(session, keys[index]);
    Status status = info.IsOk() ? session.gateway.client.Delete(keys[index]) : info.GetStatus();
    if (!status.IsOk()) {
      if (index == 0) return status;
      return MakeError(StatusCode::kOutcomeUnknown, "only the first {} deletes are confirmed: {}",
                       index, status.GetMessage());
    }
    if (info->has_value()) ++deleted_count;
  }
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

Result<std::vector<std::string>> ListMatchingKeys(const Client& client, std::string_view pattern,
                                                  GroupIndex first_group, GroupIndex end_group) {
  if (pattern.size() > kMaxPatternBytes) {
    return MakeError(StatusCode::kInvalidArgument, "pattern of {} bytes exceeds the limit of {}",
                     pattern.size(), kMaxPatternBytes);
  }
  const GlobPattern glob(pattern);
  ASSIGN_OR_RETURN(std::vector<std::string> keys,
                   client.GetSessionPool().RunOperation<ListOperation>(
                       glob.GetLiteralPrefix().substr(0, kMaxKeyBytes), first_group, end_group));
  std::erase_if(keys, [&](const std::string& key) { return !glob.MatchesKey(key); });
  return keys;
}

void WriteKeys(ReplyWriter& reply, const std::vector<std::string>& keys) {
  reply.WriteArrayHeader(keys.size());
  for (const std::string& key : keys) reply.WriteBulkString(key);
}

Status RunKeys(RedisSession& session, RedisArguments arguments) {
  ASSIGN_OR_RETURN(const auto keys,
                   ListMatchingKeys(session.gateway.client, arguments[0], 0, UINT32_MAX));
  WriteKeys(session.reply, keys);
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
  const Client& client = session.gateway.client;
  const GroupIndex end_group = cursor + std::max(count, kMinScanGroupCount);
  ASSIGN_OR_RETURN(auto keys, ListMatchingKeys(client, pattern, cursor, end_group));
  if (!includes_strings) keys.clear();
  const uint32_t group_count = client.GetSessionPool().GetState().view.GetParameters()->group_count;
  session.reply.WriteArrayHeader(2);
  session.reply.WriteBulkString(std::to_string(end_group < group_count ? end_group : 0));
  WriteKeys(session.reply, keys);
  return {};
}

constexpr auto kCommands = std::to_array<RedisCommand>({
    {"GET", 1, 1, Role::kRead, RunGet},
    {"SET", 2, kMaxArgumentCount, Role::kWrite, RunSet},
    {"SETEX", 3, 3, Role::kWrite, RunSetWithExpiry<std::chrono::seconds>},
    {"PSETEX", 3, 3, Role::kWrite, RunSetWithExpiry<std::chrono::milliseconds>},
    {"MGET", 1, kMaxArgumentCount, Role::kRead, RunMultiGet},
    {"DEL", 1, kMaxArgumentCount, Role::kWrite, RunDelete},
    {"UNLINK", 1, kMaxArgumentCount, Role::kWrite, RunDelete},
    {"EXISTS", 1, kMaxArgumentCount, Role::kRead, RunExists},
    {"STRLEN", 1, 1, Role::kRead, RunStringLength},
    {"TYPE", 1, 1, Role::kRead, RunType},
    {"TTL", 1, 1, Role::kRead, RunTimeToLive<std::chrono::seconds>},
    {"PTTL", 1, 1, Role::kRead, RunTimeToLive<std::chrono::milliseconds>},
    {"SCAN", 1, kMaxArgumentCount, Role::kRead, RunScan},
    {"KEYS", 1, 1, Role::kRead, RunKeys},
});

}  // namespace

std::span<const RedisCommand> GetKeyCommands() { return kCommands; }

}  // namespace stripecache
