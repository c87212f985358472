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

#include "stripecache/call.h"
#include "stripecache/call_trace.h"
#include "stripecache/compression.h"
#include "stripecache/listing.h"
#include "stripecache/statistics.h"
#include "stripecache/status.h"
#include "stripecache/tls_options.h"
#include "stripecache/value_range.h"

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
  // Limit on open connections. With 0 there is none, and they use at most half of the descriptors.
  size_t max_connection_count = 0;
  // Comma-separated name=value overrides for benchmarks, such as "share_transfers=0". The names are
  // listed in docs/client.md.
  std::string tuning;
  // Whether to share connections with the process's other Clients that have the same token, tuning,
  // TLS options and connection limit. Load generators clear it to act as many processes.
  bool shares_connections = true;
  TlsOptions tls;
  // Limit on the duration of a call. A read then fails with kUnavailable, and a write with kRefused
  // or kOutcomeUnknown. Must be positive.
  std::optional<std::chrono::nanoseconds> deadline;
  // Receives the trace of each get, range read and stat, whatever its outcome. Runs as a Callback
  // does, before the call ends, but possibly on several threads at once.
  std::function<void(const CallTrace&)> on_read_trace;
};

struct SetOptions {
  // The object expires this long after the set. Must be positive.
  std::optional<std::chrono::nanoseconds> time_to_live;
  // Time needed to recompute the value, which eviction weighs. Unknown by default.
  std::optional<std::chrono::nanoseconds> recompute_cost;
  // Returned to readers in ObjectInfo. At most kMaxContentTypeBytes.
  std::string content_type;
  Compression compression = Compression::kAuto;
};

struct ObjectInfo {
  uint64_t size_bytes = 0;
  // Unique for each set. Versions of one key compare bytewise in the order of their sets, except
  // if the controller's store and all state files have lost a reset of the key's group.
  std::string version;
  int data_chunk_count = 0;
  int parity_chunk_count = 0;
  std::string content_type;
  // From the writer's wall clock, or from the nodes' if that is over 0.1 s ahead of them.
  std::chrono::system_clock::time_point creation_time;
  // Time remaining until expiry.
  std::optional<std::chrono::nanoseconds> time_to_live;
  // Empty if unknown.
  std::optional<std::chrono::nanoseconds> recompute_cost;
  // After compression and before coding.
  uint64_t stored_size_bytes = 0;
  // Of the get or stat that returned this.
  PhaseTrace trace;
};

// A value that Client::Get returned. `bytes` is writable, 64-byte aligned, and valid as long as a
// copy of `owner` exists, even after the Client is destroyed. It may map the host's cache; a write
// then copies the page, and no other result sees it.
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
  // Without `info`: "evicted", "expired", "deleted", "lost", or "no_record" if no member knows.
  std::string miss_reason;
  uint32_t group = 0;
  std::vector<std::string> member_node_ids;
  std::vector<ChunkLocation> chunks;
  // What the memory of an evicted value was needed for, such as "writes". Empty if unknown.
  std::string eviction_cause;
  // Empty if unknown.
  std::optional<std::chrono::nanoseconds> time_since_removal;
  // With "no_record": the key has lost no value for this long. Earlier events are unknown.
  std::optional<std::chrono::nanoseconds> history_duration;
  // Whether `miss_reason` is from the key's record, not only from the members' history.
  bool has_tombstone = false;
};

// Returns a buffer of at least info.size_bytes. Runs on the calling thread. Runs again if a newer
// version appears during the get; the previous buffer is then no longer in use. An error ends the
// get only if `info` describes the current version.
using BufferAllocator = std::function<Result<std::span<std::byte>>(const ObjectInfo& info)>;

// Like BufferAllocator, but runs as a Callback does, and passes its result to `provide_buffer`:
// once, from any thread, and at any later time. That wait does not count toward the timeout, and
// after 20 ms the get holds no memory. If the get has ended by then, it ignores the buffer.
using BufferCallback = std::function<void(Result<std::span<std::byte>>)>;
using AsyncBufferAllocator =
    std::function<void(const ObjectInfo& info, BufferCallback provide_buffer)>;

struct GetEntry {
  std::string key;
  AsyncBufferAllocator allocator;
};

struct SetEntry {
  std::string key;
  std::vector<std::span<const std::byte>> parts;
  SetOptions options;
};

struct KeyPage {
  std::vector<std::string> keys;  // Sorted.
  uint32_t next_cursor = 0;       // 0 after the last page.
};

class CallRunner;

// A connection to one cluster. Thread-safe and usable after fork.
//
// Reads fail with kMiss or kUnavailable, and writes with kRefused or kOutcomeUnknown. Every call
// can also fail with kInvalidArgument, kUnauthenticated or kInterrupted, or with kSystemError if
// the process lacks memory, threads or descriptors. A read of bytes that fail verification ends
// with kCorrupt. No call accesses a buffer after it returns. After a failed read, the contents of
// the buffer are unspecified.
class Client {
 public:
  // Validates `options`. Connections open on first use.
  static Result<Client> Create(ClientOptions options);

  Status Set(std::string_view key, std::span<const std::byte> value,
             const SetOptions& options = {}) const;
  // Stores the concatenation of `parts`.
  Status SetParts(std::string_view key, std::span<const std::span<const std::byte>> parts,
                  const SetOptions& options = {}) const;
  // Runs the sets concurrently, and returns their statuses in order. Not atomic.
  std::vector<Status> SetMany(std::span<const SetEntry> entries) const;

  Result<Value> Get(std::string_view key) const;
  // Runs the gets concurrently, and returns their results in order. Not a snapshot.
  std::vector<Result<Value>> GetMany(std::span<const std::string> keys) const;
  // Fails with kInvalidArgument, naming the required size, if `buffer` is too short.
  Result<ObjectInfo> GetInto(std::string_view key, std::span<std::byte> buffer) const;
  // On success, the value is in the buffer that `allocator` returned last.
  Result<ObjectInfo> GetWithAllocator(std::string_view key, const BufferAllocator& allocator) const;
  // Reads all `ranges` from one version. They may overlap, but their buffers may not. Each ends at
  // the value's size_bytes at the latest. If `version` is not empty, fails with kConflict unless
  // the key has a value with that ObjectInfo::version, or with kMiss if its value is lost.
  Result<ObjectInfo> GetRanges(std::string_view key, std::span<const ValueRange> ranges,
                               std::string_view version = {}) const;

  // Reads the metadata without transferring the value.
  Result<ObjectInfo> Stat(std::string_view key) const;
  // Asks every member of the key's group what it holds. A miss is not an error.
  Result<Inspection> Inspect(std::string_view key) const;

  // Succeeds whether or not the key has a value.
  Status Delete(std::string_view key) const;

  // Returns the keys that start with `prefix`, sorted. Not a snapshot: a key that is written
  // during the call may be present or absent.
  Result<std::vector<std::string>> ListKeys(std::string_view prefix) const;
  // Like ListKeys, with a start key, a limit, a delimiter, and the metadata of each object.
  Result<ListPage> List(const ListQuery& query) const;
  // Lists the keys of the next `group_count` placement groups. The first `cursor` is 0.
  Result<KeyPage> ScanKeys(std::string_view prefix, uint32_t cursor, uint32_t group_count) const;
  // Deletes each key that ListKeys(prefix) returns, and returns their count.
  Result<uint64_t> DeletePrefix(std::string_view prefix) const;

  // The asynchronous forms of the methods above. They copy their arguments, except the bytes of
  // values and buffers, which must stay valid until `on_done` runs.
  Call SetAsync(std::string_view key, std::span<const std::byte> value, const SetOptions& options,
                Callback<Status> on_done) const;
  Call SetPartsAsync(std::string_view key, std::span<const std::span<const std::byte>> parts,
                     const SetOptions& options, Callback<Status> on_done) const;
  Call SetManyAsync(std::span<const SetEntry> entries, Callback<std::vector<Status>> on_done) const;
  Call GetAsync(std::string_view key, Callback<Result<Value>> on_done) const;
  Call GetManyAsync(std::span<const std::string> keys,
                    Callback<std::vector<Result<Value>>> on_done) const;
  Call GetIntoAsync(std::string_view key, std::span<std::byte> buffer,
                    Callback<Result<ObjectInfo>> on_done) const;
  Call GetWithAllocatorAsync(std::string_view key, AsyncBufferAllocator allocator,
                             Callback<Result<ObjectInfo>> on_done) const;
  Call GetManyWithAllocatorsAsync(std::span<const GetEntry> entries,
                                  Callback<std::vector<Result<ObjectInfo>>> on_done) const;
  Call GetRangesAsync(std::string_view key, std::span<const ValueRange> ranges,
                      std::string_view version, Callback<Result<ObjectInfo>> on_done) const;
  Call StatAsync(std::string_view key, Callback<Result<ObjectInfo>> on_done) const;
  Call InspectAsync(std::string_view key, Callback<Result<Inspection>> on_done) const;
  Call DeleteAsync(std::string_view key, Callback<Status> on_done) const;
  Call ListKeysAsync(std::string_view prefix,
                     Callback<Result<std::vector<std::string>>> on_done) const;
  Call ListAsync(const ListQuery& query, Callback<Result<ListPage>> on_done) const;
  Call ScanKeysAsync(std::string_view prefix, uint32_t cursor, uint32_t group_count,
                     Callback<Result<KeyPage>> on_done) const;
  Call DeletePrefixAsync(std::string_view prefix, Callback<Result<uint64_t>> on_done) const;

  // Covers the calls of this Client and its copies, since Create or the latest fork.
  ClientStatistics GetStatistics() const;
  // Returns event counts since Create, such as "get.hedge" and "net.received_bytes". They include
  // the calls of all Clients that share the connections.
  std::map<std::string, uint64_t> GetCounters() const;

  // For the components of this project; CallRunner is not part of the public interface.
  CallRunner& GetCallRunner() const { return *runner_; }

 private:
  explicit Client(std::shared_ptr<CallRunner> runner) : runner_(std::move(runner)) {}

  std::shared_ptr<CallRunner> runner_;
};

}  // namespace stripecache
