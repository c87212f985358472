// The state machines that acquire, renew, release and observe a lease.
//
// A caller reads the key, acquires the lease after a miss, and reads again, because the previous
// holder may have finished in between. It then computes, renews every kLeaseRenewalInterval, runs a
// WriteOperation with the lease_id, and releases. No operation waits for another client.
#pragma once

#include <optional>
#include <string>

#include "client/lease/lease_round.h"

namespace stripecache {

// Fails with kConflict if another client holds the lease, or with kUnavailable or kUnauthenticated.
class AcquireLeaseOperation final : public Operation<Result<LeaseGrant>> {
 public:
  // Requires a valid key.
  AcquireLeaseOperation(ClientContext context, std::string key, bool is_creation = false)
      : Operation(context), is_creation_(is_creation), grant_{std::move(key)} {}

  // Returns what a caller that abandons the operation must release, if any request was sent.
  // That includes a grant whose operation is done, but whose callback has not run yet.
  std::optional<LeaseGrant> GetPartialGrant() const {
    return round_ ? std::optional(grant_) : std::nullopt;
  }

 private:
  void StartRequests() override;
  void CollectWitnesses(int remaining_attempt_count);
  void ConfirmWitnesses();
  // Releases the grants of a round without a quorum, and then fails or starts again.
  void WithdrawCandidacy();

  const bool is_creation_;
  LeaseGrant grant_;
  std::optional<LeaseRound> round_;
  Backoff backoff_;
  Handle retry_timer_;
};

// Makes one attempt in each epoch. Fails with kConflict if too few witnesses remain to store a
// result.
class RenewLeaseOperation final : public Operation<Status> {
 public:
  RenewLeaseOperation(ClientContext context, LeaseGrant grant)
      : Operation(context), grant_(std::move(grant)) {}

 private:
  void StartRequests() override;

  const LeaseGrant grant_;
  std::optional<LeaseRound> round_;
};

// Makes one attempt in each epoch. A grant that it does not reach expires.
class ReleaseLeaseOperation final : public Operation<Status> {
 public:
  ReleaseLeaseOperation(ClientContext context, LeaseGrant grant)
      : Operation(context), grant_(std::move(grant)) {}

 private:
  void StartRequests() override;

  const LeaseGrant grant_;
  std::optional<LeaseRound> round_;
};

enum class ComputationState : uint8_t {
  kInProgress,
  // The waiter should read the key again. Includes the case that the member does not answer.
  kEnded,
  // A holder could not store its result, so the waiter should compute its own.
  kResultUnstorable,
};

// Asks one random member about the computation for which the caller has waited for `wait_time`.
class QueryLeaseOperation final : public Operation<Result<ComputationState>> {
 public:
  QueryLeaseOperation(ClientContext context, std::string key, Duration wait_time)
      : Operation(context),
        key_(std::move(key)),
        wait_start_time_(environment_.GetTime() - wait_time) {}

 private:
  void StartRequests() override;

  const std::string key_;
  const TimePoint wait_start_time_;
  Handle call_;
  Handle timer_;
};

}  // namespace stripecache
