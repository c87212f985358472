#include "bench/peer_client.h"

#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>

#include "bench/peer_connection.h"

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;
using State = PeerConnection::State;
using Session = std::vector<PeerConnection>;  // Indexed by server.
using ServerList = absl::InlinedVector<size_t, 4>;

constexpr Duration kAvoidanceTime = 100ms;
constexpr Duration kClusterRetryDelay = 5ms;

// memcached allows only 250 bytes without whitespace, and Valkey Cluster interprets braces.
std::string EncodeKey(std::string_view key) {
  const XXH128_hash_t hash = XXH3_128bits(key.data(), key.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

// CRC-16/XMODEM, as the cluster specification requires.
int ComputeHashSlot(std::string_view key) {
  uint16_t crc = 0;
  for (const unsigned char character : key) {
    crc ^= character << 8;
    for (int bit = 0; bit < 8; ++bit) crc = (crc << 1) ^ ((crc & 0x8000) != 0 ? 0x1021 : 0);
  }
  return crc % kValkeySlotCount;
}

Result<uint64_t> GetReplyResult(const PeerConnection& connection) {
  switch (connection.GetState()) {
    case State::kSucceeded:
      return connection.GetValueSize();
    case State::kMissed:
      return Status(StatusCode::kMiss, "no_record");
    case State::kRejected:
      return Status(StatusCode::kRefused, connection.GetReplyLine());
    default:
      return Status(StatusCode::kUnavailable, "no server replied before the timeout");
  }
}

class PeerClient : public BackendClient {
 public:
  PeerClient(BenchOptions options, std::vector<Address> addresses)
      : options_(std::move(options)),
        is_valkey_(options_.backend == "valkey"),
        addresses_(std::move(addresses)),
        avoidance_end_times_(addresses_.size()),
        primary_copy_indexes_(options_.node_count) {}

  Status OpenConnections() override {
    std::unique_ptr<Session> session = CreateSession();
    for (PeerConnection& connection : *session) {
      RETURN_IF_ERROR(connection.ExecuteCommand(is_valkey_ ? "PING" : "version").GetStatus());
    }
    ReleaseSession(std::move(session));
    return {};
  }

  Result<uint64_t> GetValue(std::string_view key, MutableByteSpan buffer) override {
    const std::string name = EncodeKey(key);
    const std::string line = fmt::format("get {}\r\n", name);
    return ExecuteRequest(name, {AsBytes(line)}, buffer);
  }

  Status SetValue(std::string_view key, std::span<const ByteSpan> parts) override {
    const std::string name = EncodeKey(key);
    const uint64_t size = GetTotalSize(parts);
    const std::string header =
        is_valkey_ ? fmt::format("*3\r\n$3\r\nSET\r\n${}\r\n{}\r\n${}\r\n", name.size(), name, size)
                   : fmt::format("set {} 0 0 {}\r\n", name, size);
    Segments request = {AsBytes(header), AsBytes("\r\n")};
    request.insert(request.begin() + 1, parts.begin(), parts.end());
    return ExecuteRequest(name, request, {}).GetStatus();
  }

  Status DeleteValue(std::string_view key) override {
    const std::string name = EncodeKey(key);
    const std::string line = fmt::format("{} {}\r\n", is_valkey_ ? "DEL" : "delete", name);
    return ExecuteRequest(name, {AsBytes(line)}, {}).GetStatus();
  }

  CounterMap GetCounters() const override {
    return {{"net.received_bytes", received_bytes_}, {"get.hedge", hedge_count_}};
  }

 private:
  std::unique_ptr<Session> CreateSession() const {
    return std::make_unique<Session>(addresses_.begin(), addresses_.end());
  }

  std::unique_ptr<Session> AcquireSession() {
    const std::lock_guard lock(mutex_);
    if (idle_sessions_.empty()) return CreateSession();
    std::unique_ptr<Session> session = std::move(idle_sessions_.back());
    idle_sessions_.pop_back();
    return session;
  }

  void ReleaseSession(std::unique_ptr<Session> session) {
    const std::lock_guard lock(mutex_);
    idle_sessions_.push_back(std::move(session));
  }

  // `buffer` is empty for a write.
  Result<uint64_t> ExecuteRequest(const std::string& name, const Segments& request,
                                  MutableByteSpan buffer) {
    const int shard = ComputeHashSlot(name) * options_.node_count / kValkeySlotCount;
    ServerList servers;
    for (int copy = 0; copy < options_.copy_count; ++copy) {
      servers.push_back(options_.use_valkey_cluster ? copy * options_.node_count + shard
                                                    : (shard + copy) % options_.node_count);
    }
    std::unique_ptr<Session> session = AcquireSession();
    Result<uint64_t> result = options_.use_valkey_cluster
                                  ? CallPrimary(*session, servers, request, buffer)
                              : buffer.empty() ? WriteCopies(*session, servers, request)
                                               : ReadAnyCopy(*session, servers, request, buffer);
    for (const size_t server : servers) (*session)[server].CancelRequest();
    ReleaseSession(std::move(session));
    return result;
  }

  // Returns those of `servers` that made progress, or none at `deadline`.
  ServerList AdvanceTransfers(Session& session, const ServerList& servers, TimePoint deadline) {
    absl::InlinedVector<pollfd, 4> events;
    for (const size_t server : servers) events.push_back(session[server].GetPollEvent());
    const Duration remaining = std::max<Duration>(deadline - Clock::now(), 0s);
    const timespec timeout{.tv_sec = remaining / 1s, .tv_nsec = (remaining % 1s).count()};
    ppoll(events.data(), events.size(), &timeout, nullptr);
    ServerList advanced;
    for (size_t i = 0; i < servers.size(); ++i) {
      if (events[i].revents == 0) continue;
      received_bytes_ += session[servers[i]].AdvanceTransfer();
      advanced.push_back(servers[i]);
    }
    return advanced;
  }

  static bool IsAnyBusy(const Session& session, const ServerList& servers) {
    return std::ranges::any_of(servers, [&](size_t server) { return session[server].IsBusy(); });
  }

  Result<uint64_t> WriteCopies(Session& session, const ServerList& servers,
                               const Segments& request) {
    for (const size_t server : servers) session[server].StartRequest(request);
    while (IsAnyBusy(session, servers)) {
      if (AdvanceTransfers(session, servers, Clock::now() + options_.timeout).empty()) break;
    }
    Result<uint64_t> result = Status(StatusCode::kUnavailable, "every server of the key is down");
    for (const size_t server : servers) {
      if (session[server].GetState() == State::kClosed) continue;
      result = GetReplyResult(session[server]);
      if (!result.IsOk()) break;
    }
    return result;
  }

  Result<uint64_t> ReadAnyCopy(Session& session, ServerList servers, const Segments& request,
                               MutableByteSpan buffer) {
    std::rotate(servers.begin(), servers.begin() + read_count_++ % servers.size(), servers.end());
    std::stable_partition(servers.begin(), servers.end(), [&, now = Clock::now()](size_t server) {
      return avoidance_end_times_[server].load() < now;
    });
    Result<uint64_t> result = Status(StatusCode::kUnavailable, "no server of the key replied");
    ServerList started;
    for (bool is_stalled = false;;) {
      if (is_stalled || !IsAnyBusy(session, started)) {
        if (!started.empty() && session[started.back()].GetState() != State::kMissed) {
          avoidance_end_times_[started.back()] = Clock::now() + kAvoidanceTime;
        }
        if (started.size() == servers.size()) return result;
        hedge_count_ += is_stalled ? 1 : 0;
        started.push_back(servers[started.size()]);
        session[started.back()].StartRequest(request, buffer);
        is_stalled = false;
        continue;
      }
      const bool can_hedge = options_.hedge_delay && started.size() < servers.size();
      const ServerList advanced = AdvanceTransfers(
          session, started, Clock::now() + (can_hedge ? *options_.hedge_delay : options_.timeout));
      is_stalled = advanced.empty();
      for (const size_t server : advanced) {
        PeerConnection& connection = session[server];
        const State state = connection.GetState();
        if (state == State::kValueAnnounced || state == State::kReceivingValue) {
          // Only one server can write to `buffer`, so the first to make progress wins.
          for (const size_t other : started) {
            if (other != server) session[other].CancelRequest();
          }
          if (state == State::kValueAnnounced) received_bytes_ += connection.AdvanceTransfer();
        }
        if (connection.GetState() == State::kSucceeded) return connection.GetValueSize();
        if (state == State::kMissed || state == State::kRejected)
          result = GetReplyResult(connection);
      }
    }
  }

  // A replica replies MOVED, and so does a deposed primary. CLUSTERDOWN precedes a failover.
  Result<uint64_t> CallPrimary(Session& session, const ServerList& servers, const Segments& request,
                               MutableByteSpan buffer) {
    std::atomic<size_t>& primary_copy_index = primary_copy_indexes_[servers[0]];
    const TimePoint deadline = Clock::now() + options_.timeout;
    for (size_t attempt = 1, copy = primary_copy_index;; ++attempt) {
      Result<uint64_t> result = buffer.empty()
                                    ? WriteCopies(session, {servers[copy]}, request)
                                    : ReadAnyCopy(session, {servers[copy]}, request, buffer);
      const std::string message = result.GetStatus().GetMessage();
      if (result.GetCode() != StatusCode::kUnavailable && !message.starts_with("-MOVED") &&
          !message.starts_with("-CLUSTERDOWN") && !message.starts_with("-LOADING")) {
        primary_copy_index = copy;
        return result;
      }
      if (Clock::now() >= deadline) return result;
      copy = (copy + 1) % servers.size();
      if (attempt % servers.size() == 0) std::this_thread::sleep_for(kClusterRetryDelay);
    }
  }

  const BenchOptions options_;
  const bool is_valkey_;
  const std::vector<Address> addresses_;
  std::vector<std::atomic<TimePoint>> avoidance_end_times_;  // Indexed by server.
  std::vector<std::atomic<size_t>> primary_copy_indexes_;    // Indexed by shard.
  std::atomic<uint64_t> read_count_ = 0;
  std::atomic<uint64_t> hedge_count_ = 0;
  std::atomic<uint64_t> received_bytes_ = 0;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Session>> idle_sessions_;  // Guarded by mutex_.
};

}  // namespace

std::unique_ptr<BackendClient> CreatePeerClient(const BenchOptions& options,
                                                std::vector<Address> server_addresses) {
  return std::make_unique<PeerClient>(options, std::move(server_addresses));
}

}  // namespace stripecache
