// The state machine that stores a value only if its key has none. See docs/internals/leases.md.
#pragma once

#include <optional>

#include "client/lease/lease_operations.h"
#include "client/read/read_operation.h"
#include "client/runtime/composite_operation.h"
#include "client/write/write_operation.h"

namespace stripecache {

// A checkpoint normally decides the commit of a dead writer within 15 s.
inline constexpr Duration kUndecidedWriteTimeout = 30s;

// Succeeds with false if the key has a value, and otherwise has the errors of WriteOperation. Waits
// for as long as another client holds the key's lease, and up to kUndecidedWriteTimeout for the
// commit of an earlier write.
class CreateOperation final : public CompositeOperation<Result<bool>> {
 public:
  // Requires that `write` has a value and no lease_id, and that ValidateWrite accepts it.
  CreateOperation(ClientContext context, Write write)
      : CompositeOperation(context), request_(std::move(write)) {}

  void Abort(const Status& cause) override;
  bool IsClusterReplaced() const override { return is_cluster_replaced_; }

  // Returns the record once its commit has been sent, and null before.
  const Record* GetCommittedRecord() const {
    return write_ ? write_->GetCommittedRecord() : nullptr;
  }

 private:
  void StartSteps() override;
  void HandleGrant(const Result<LeaseGrant>& grant);
  void HandleRead(const Result<ReadOutcome>& outcome);
  void HandleWrite(const Status& status);
  void ScheduleRenewal();
  // Releases the lease, if any. Then finishes, or starts again if `outcome` is absent.
  void EndAttempt(std::optional<Outcome> outcome);
  void FinishOrRestart();

  const Write request_;
  std::optional<LeaseGrant> grant_;
  std::optional<Outcome> outcome_;
  bool is_cluster_replaced_ = false;
  Version undecided_version_;  // Of the write that the operation last waited for.
  TimePoint undecided_deadline_;
  std::optional<AcquireLeaseOperation> acquisition_;
  std::optional<ReadOperation> read_;
  std::optional<WriteOperation> write_;
  std::optional<RenewLeaseOperation> renewal_;
  std::optional<ReleaseLeaseOperation> release_;
  Backoff backoff_{500ms};
  Handle timer_;
};

}  // namespace stripecache
