// Leases, which let one client of a cluster compute a missing value while the others wait.
//
//   Result<Value> value = Status(StatusCode::kMiss, "");
//   auto lease = ReadOrAcquireLease(client, key, [&] {
//     value = client.Get(key);
//     return value.GetStatus();
//   });
//   if (!lease.IsOk()) return lease.GetStatus();
//   if (*lease == nullptr) return UseBytes(value->bytes);
//   const std::span<const std::byte> result = RunQuery();
//   LogIfError((*lease)->StoreResult({&result, 1}));
//   return UseBytes(result);
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "stripecache/client.h"

namespace stripecache {

// The right to compute the value of one key. A background thread renews it until it is released or
// destroyed. If the process dies, a waiting client takes over within 15 s. Not thread-safe.
class Lease {
 public:
  virtual ~Lease() = default;

  // Like Client::SetParts, but fails with kRefused if the key was set or deleted since the lease
  // was acquired, or if another client took over. recompute_cost defaults to the time since the
  // acquisition. Releases the lease: after a failure, as ReportUnstorableResult does.
  virtual Status StoreResult(std::span<const std::span<const std::byte>> parts,
                             SetOptions options = {}) = 0;

  // Releases the lease, and lets all waiting clients compute at once, since none of their results
  // would be stored either. If the lease was already lost, one of them takes over as usual.
  virtual void ReportUnstorableResult() = 0;

  // Lets a waiting client take over now. Does nothing in a forked child, or if called again.
  virtual void Release() = 0;

  // The asynchronous forms of the methods above. The lease may be destroyed while they run.
  virtual Call StoreResultAsync(std::span<const std::span<const std::byte>> parts,
                                SetOptions options, Callback<Status> on_done) = 0;
  // `on_done` may be null.
  virtual void ReleaseAsync(bool is_result_unstorable, std::function<void()> on_done) = 0;
};

using LeaseOutcome = Result<std::unique_ptr<Lease>>;

// Calls `read`, which gets `key` in any way and returns the status, until it hits or this caller
// must compute the value. Returns null after a hit, and otherwise the lease. `read` returns
// kCorrupt for a value that it cannot decode, which counts as a miss.
//
// While another client computes, waits for at most `wait_timeout`, and then fails with
// kUnavailable. An unavailable cluster is not an error: the caller gets a lease that excludes no
// other client and whose StoreResult is refused. Any other error of `read` is returned.
LeaseOutcome ReadOrAcquireLease(
    const Client& client, std::string_view key, const std::function<Status()>& read,
    std::optional<std::chrono::nanoseconds> wait_timeout = std::nullopt);

// Starts a read without blocking, and passes its status to `on_read`, once and from any thread.
using AsyncRead = std::function<Call(Callback<Status> on_read)>;

Call ReadOrAcquireLeaseAsync(const Client& client, std::string_view key, AsyncRead read,
                             std::optional<std::chrono::nanoseconds> wait_timeout,
                             Callback<LeaseOutcome> on_done);

}  // namespace stripecache
