// GET, GETRANGE and MGET.

#include <absl/cleanup/cleanup.h>

#include <future>

#include "gateway/budgeted_reads.h"
#include "gateway/commands.h"

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;

// A reply that has taken this long gives up its buffer when another command waits for memory.
constexpr Duration kSlowReplyTime = 1s;
constexpr uint64_t kMinPieceBytes = 64 * kKiB;
constexpr uint64_t kMaxPieceBytes = 2 * kMiB;
constexpr size_t kMaxConcurrentGetCount = 256;

bool IsHitOrMiss(const Result<ValueReply>& value) {
  return value.IsOk() || value.GetCode() == StatusCode::kMiss;
}

// Until the result is destroyed, calls `release` once the reply is slow, if `has_buffers` and a
// command waits for memory. That command may be a later one of the same connection.
auto RegisterReplyRelease(RedisSession& session, std::function<bool()> has_buffers,
                          std::function<void()> release) {
  session.reply_release_callbacks.emplace_back(
      [&budget = session.gateway.budget, slow_time = Clock::now() + kSlowReplyTime,
       has_buffers = std::move(has_buffers), release = std::move(release)] {
        if (has_buffers() && Clock::now() > slow_time && budget.HasWaiters()) release();
        return has_buffers();
      });
  return absl::MakeCleanup([&session] { session.reply_release_callbacks.pop_back(); });
}

// After a slow reply has given up its buffer, it reads the rest of its version in pieces. If that
// version is gone, it can only close the connection.
void WriteBulkValue(RedisSession& session, std::string_view key, ValueReply value) {
  GatewayContext& gateway = session.gateway;
  const uint64_t end = value.offset + value.buffer.bytes.size();
  const auto get_piece_size = [&] {
    return std::clamp(
        gateway.budget.GetLimitBytes() / (4 * gateway.counters.open_connection_count + 4),
        kMinPieceBytes, kMaxPieceBytes);
  };
  SocketStream& stream = session.reply.StartBulkString(end - value.offset);
  const auto registration = RegisterReplyRelease(
      session, [&] { return stream.GetMovingBytes() > get_piece_size(); },
      [&] { stream.CancelMove(); });
  for (;;) {
    value.offset += stream.MoveBytes(std::exchange(value.buffer, {}));
    if (value.offset == end || stream.HasOutputFailed()) return session.reply.FinishBulkString();
    session.is_closing = !ReadRange(session.gateway, session.memory, key,
                                    std::min(end - value.offset, get_piece_size()), value)
                              .IsOk();
    if (session.is_closing) return;
  }
}

// Writes nothing if it returns an error.
Status WriteValue(RedisSession& session, std::string_view key, Result<ValueReply> value) {
  if (!IsHitOrMiss(value)) return value.GetStatus();
  GatewayCounters& counters = session.gateway.counters;
  ++(value.IsOk() ? counters.hit_count : counters.miss_count);
  value.IsOk() ? WriteBulkValue(session, key, *std::move(value)) : session.reply.WriteNull();
  return {};
}

Result<ValueReply> MakeReply(Buffer buffer, const Result<ObjectInfo>& info) {
  RETURN_IF_ERROR(info.GetStatus());
  buffer.bytes = buffer.bytes.first(info->size_bytes);
  return ValueReply{std::move(buffer), info->version};
}

// Waits for memory between attempts, because the allocator's thread may be serving other calls too.
Status RunGet(RedisSession& session, RedisArguments arguments) {
  GatewayContext& gateway = session.gateway;
  std::array<std::byte, kSmallRequestBytes> small_buffer;
  GetMemory memory{{small_buffer}};
  bool includes_parity = true;
  for (;;) {
    ObjectInfo latest_info;
    const Result<ObjectInfo> info =
        gateway.client.GetWithAllocator(arguments[0], [&](const ObjectInfo& found) {
          latest_info = found;
          return ProvideBuffer(session.memory, memory, found, 0s, includes_parity);
        });
    if (info.GetCode() != StatusCode::kOverloaded) {
      memory.working_memory = nullptr;
      return WriteValue(session, arguments[0], MakeReply(std::move(memory.buffer), info));
    }
    const auto wait_for_memory = [&, deadline = Clock::now() + gateway.options.stall_timeout] {
      return ProvideBuffer(session.memory, memory, latest_info, deadline - Clock::now(),
                           includes_parity)
          .GetStatus();
    };
    // The get omits the reservation for its parity rather than fail.
    session.memory.SetFallback(true);
    includes_parity = includes_parity && wait_for_memory().IsOk();
    session.memory.SetFallback(false);
    if (!includes_parity) RETURN_IF_ERROR(wait_for_memory());
  }
}

// `first` and `last` are inclusive, and count from the end if negative.
Result<ValueReply> FetchRange(RedisSession& session, std::string_view key, int64_t first,
                              int64_t last) {
  const auto resolve_range = [=](int64_t size) {
    const int64_t start = std::clamp<int64_t>(first < 0 ? size + first : first, 0, size);
    const int64_t end = last < 0 ? size + last + 1 : std::min(last, size) + 1;
    return std::pair<uint64_t, uint64_t>(start, std::clamp(end, start, size) - start);
  };
  // Unless the range is short and counts from the start, the first read only finds the size.
  const bool is_fixed =
      first >= 0 && last >= first && static_cast<uint64_t>(last - first) < kMaxPieceBytes;
  auto [offset, size_bytes] = resolve_range(is_fixed ? kMaxValueBytes : 0);
  const TimePoint deadline = Clock::now() + session.gateway.options.stall_timeout;
  while (Clock::now() < deadline) {
    ValueReply value{.offset = offset};
    ASSIGN_OR_RETURN(const ObjectInfo info,
                     ReadRange(session.gateway, session.memory, key, size_bytes, value));
    std::tie(offset, size_bytes) = resolve_range(info.size_bytes);
    if (size_bytes == 0 || (offset == value.offset && size_bytes <= value.buffer.bytes.size())) {
      value.buffer.bytes = value.buffer.bytes.first(size_bytes);
      return ValueReply{std::move(value.buffer), info.version, offset};
    }
  }
  return Status(StatusCode::kUnavailable,
                "the size of the value changes faster than its range can be read");
}

Status RunGetRange(RedisSession& session, RedisArguments arguments) {
  ASSIGN_OR_RETURN(const int64_t first,
                   ParseBoundedInteger("start", arguments[1], INT64_MIN, INT64_MAX));
  ASSIGN_OR_RETURN(const int64_t last,
                   ParseBoundedInteger("end", arguments[2], INT64_MIN, INT64_MAX));
  Result<ValueReply> value = FetchRange(session, arguments[0], first, last);
  if (value.GetCode() != StatusCode::kMiss)
    return WriteValue(session, arguments[0], std::move(value));
  ++session.gateway.counters.miss_count;
  session.reply.WriteBulkString("");
  return {};
}

// Appends the values of `keys`, up to the first for which no memory is free.
Status FetchValues(RedisSession& session, RedisArguments keys,
                   std::vector<Result<ValueReply>>& values) {
  std::vector<GetMemory> memories(keys.size());
  std::vector<GetEntry> entries;
  entries.reserve(keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    entries.push_back({std::string(keys[index]),
                       [&, index](const ObjectInfo& info, const BufferCallback& provide_buffer) {
                         provide_buffer(ProvideBuffer(session.memory, memories[index], info, 0s));
                       }});
  }
  const auto promise = std::make_shared<std::promise<std::vector<Result<ObjectInfo>>>>();
  auto future = promise->get_future();
  session.gateway.client.GetManyWithAllocatorsAsync(
      entries, [promise](auto infos) { promise->set_value(std::move(infos)); });
  const std::vector<Result<ObjectInfo>> infos = future.get();
  for (size_t index = 0; index < keys.size(); ++index) {
    Result<ValueReply> value = MakeReply(std::move(memories[index].buffer), infos[index]);
    if (!IsHitOrMiss(value)) return value.GetStatus();
    values.push_back(std::move(value));
  }
  return {};
}

// Clients return an error inside an array as if it were a value, so the values are fetched before
// the reply starts. Those that do not fit in memory, or that a slow reply has given up, follow one
// at a time, and a failure among them closes the connection.
Status RunMultiGet(RedisSession& session, RedisArguments keys) {
  RETURN_IF_ERROR(ValidateKeys(keys));
  std::vector<Result<ValueReply>> values;
  while (values.size() < keys.size()) {
    const size_t count = std::min(keys.size() - values.size(), kMaxConcurrentGetCount);
    const Status status = FetchValues(session, keys.subspan(values.size(), count), values);
    if (status.GetCode() == StatusCode::kOverloaded) break;
    RETURN_IF_ERROR(status);
  }
  size_t index = 0;
  const auto registration = RegisterReplyRelease(
      session, [&] { return index + 1 < values.size(); },
      [&] { values.erase(values.begin() + static_cast<ptrdiff_t>(index) + 1, values.end()); });
  session.reply.WriteArrayHeader(keys.size());
  for (; index < keys.size() && !session.is_closing; ++index) {
    const Status status = index < values.size()
                              ? WriteValue(session, keys[index], std::move(values[index]))
                              : RunGet(session, keys.subspan(index, 1));
    session.is_closing |= !status.IsOk();
  }
  return {};
}

constexpr auto kCommands = std::to_array<RedisCommand>({
    {"GET", 1, 1, Role::kRead, 1, RunGet},
    {"GETRANGE", 3, 3, Role::kRead, 1, RunGetRange},
    {"MGET", 1, kMaxArgumentCount, Role::kRead, kMaxArgumentCount, RunMultiGet},
});

}  // namespace

std::span<const RedisCommand> GetValueCommands() { return kCommands; }

}  // namespace stripecache
