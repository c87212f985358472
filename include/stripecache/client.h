// The stripecache client library.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "stripecache/status.h"

namespace stripecache {

inline constexpr size_t kMaxKeyBytes = 1024;
inline constexpr uint64_t kMaxValueBytes = uint64_t{1} << 30;
inline constexpr size_t kMaxContentTypeBytes = 128;

struct ClientOptions {
  // Comma-separated host:port seeds: any nodes or controllers of the cluster.
  std::string address;
  // File that contains the token. Empty for a cluster without authentication.
  std::string token_file;
  // Limit on time without progress, not on the duration of a call.
  std::chrono::nanoseconds timeout = std::chrono::seconds(10);
  // Polled on the calling thread every 50 ms while a call waits. True ends it with kInterrupted.
  std::function<bool()> is_interrupted;
  // Limit on open connections. 0 selects three quarters of the file descriptor limit.
  size_t max_connection_count = 0;
  // Comma-separated name=value overrides for benchmarks, such as "read_policy=all". The names are
  // listed in docs/client.md.
  std::string tuning;
};

struct SetOptions {
  // The object expires this long after the set. Must be positive.
  std::optional<std::chrono::nanoseconds> time_to_live;
  // Time needed to recompute the value, which eviction weighs. 0 means unknown.
  std::chrono::nanoseconds recompute_cost{0};
  // Returned to readers in ObjectInfo. At most kMaxContentTypeBytes.
  std::string content_type;
};

struct ObjectInfo {
  uint64_t size_bytes = 0;
  // Unique for each set. Versions of one key compare bytewise in the order of their sets, except
  // across a restart of all nodes on an old controller store.
  std::string version;
  int data_chunk_count = 0;
  int parity_chunk_count = 0;
  std::string content_type;
  // From the writer's wall clock.
  std::chrono::system_clock::time_point creation_time;
  // Time remaining until expiry.
  std::optional<std::chrono::nanoseconds> time_to_live;
  std::chrono::nanoseconds recompute_cost{0};
};

// A value that Client::Get returned. `bytes` is writable, 64-byte aligned, and valid as long as a
// copy of `owner` exists, even after the Client is destroyed.
struct Value {
  ObjectInfo info;
  std::span<std::byte> bytes;
  std::shared_ptr<void> owner;
};

struct ChunkLocation {
  int index = 0;
  std::string node_id;
};

// Where an object is stored now.
struct Inspection {
  std::optional<ObjectInfo> info;
  // Without `info`: "evicted", "expired", "deleted", "lost" or "no_record".
  std::string miss_reason;
  uint32_t group = 0;
  std::vector<std::string> member_node_ids;
  std::vector<ChunkLocation> chunks;
};

// Returns a buffer of at least info.size_bytes. Runs on the calling thread. Runs again if a newer
// version appears during the get; the previous buffer is then no longer in use. An error ends the
// get only if `info` describes the current version.
using BufferAllocator = std::function<Result<std::span<std::byte>>(const ObjectInfo& info)>;

class SessionPool;

// A connection to one cluster. Thread-safe and usable after fork. Copies share connections.
//
// Reads fail with kMiss or kUnavailable, and writes with kRefused or kOutcomeUnknown. Every call
// can also fail with kInvalidArgument, kUnauthenticated or kInterrupted. No call accesses a buffer
// after it returns. After a failed read, the contents of the buffer are unspecified.
class Client {
 public:
  // Validates `options`. Connections open on first use.
  static Result<Client> Create(ClientOptions options);

  Status Set(std::string_view key, std::span<const std::byte> value,
             const SetOptions& options = {}) const;
  // Stores the concatenation of `parts`.
  Status SetParts(std::string_view key, std::span<const std::span<const std::byte>> parts,
                  const SetOptions& options = {}) const;

  Result<Value> Get(std::string_view key) const;
  // Fails with kInvalidArgument, naming the required size, if `buffer` is too short.
  Result<ObjectInfo> GetInto(std::string_view key, std::span<std::byte> buffer) const;
  // On success, the value is in the buffer that `allocator` returned last.
  Result<ObjectInfo> GetWithAllocator(std::string_view key, const BufferAllocator& allocator) const;

  // Reads the metadata without transferring the value.
  Result<ObjectInfo> Stat(std::string_view key) const;
  // Asks every member of the key's group what it holds. A miss is not an error.
  Result<Inspection> Inspect(std::string_view key) const;

  // Succeeds whether or not the key has a value.
  Status Delete(std::string_view key) const;

  // Returns the keys that start with `prefix`, sorted. Not a snapshot: a key that is written
  // during the call may be present or absent.
  Result<std::vector<std::string>> ListKeys(std::string_view prefix) const;
  // Deletes each key that ListKeys(prefix) returns, and returns their count.
  Result<uint64_t> DeletePrefix(std::string_view prefix) const;

  // Returns event counts since Create, such as "get.hedge" and "get.received_bytes".
  std::map<std::string, uint64_t> GetCounters() const;

  // For the components of this project; SessionPool is not part of the public interface.
  SessionPool& GetSessionPool() const { return *pool_; }

 private:
  explicit Client(std::shared_ptr<SessionPool> pool) : pool_(std::move(pool)) {}

  std::shared_ptr<SessionPool> pool_;
};

}  // namespace stripecache
