// A simulated client that makes one random call at a time and reports each to the checker.
#pragma once

#include <optional>
#include <string>

#include "client/host_cache/cached_read_operation.h"
#include "client/lease/create_operation.h"
#include "client/lease/lease_operations.h"
#include "simulation/promise_checker.h"
#include "simulation/scenario.h"

namespace stripecache {

class RandomClient {
 public:
  // Several instances can share `client`, like the threads of a process.
  RandomClient(const Scenario& scenario, SimulatedCluster& cluster, PromiseChecker& checker,
               SimulatedClient& client, bool is_read_only);

  // `filler_count` must outlive the calls, which raise it for each filler that they add.
  void StartCalls(bool has_writes, int& filler_count);
  void StopCalls() { is_stopped_ = true; }
  bool IsReadOnly() const { return is_read_only_; }
  bool IsIdle() const { return is_idle_; }
  bool HasLastCallSucceeded() const { return call_.IsComplete(); }
  void ExpireDeadline();
  // Records a write in progress as if its client had crashed.
  void AbandonWrite();

  // Each starts one call, which must succeed unless Scenario::has_early_fences makes a member fence
  // it. Requires IsIdle() and a cluster without faults.
  void VerifyGet(int key_index);
  void VerifyWrite(int key_index, CallType type);

 private:
  void BeginCall(int key_index, bool must_succeed);
  void EndCall();
  void StartRandomCall();
  ReadOptions DrawRanges();
  std::optional<uint64_t> IdentifyValue(const Record& record) const;
  void StartRead(bool transfers_value);
  void FinishRead(const Result<ReadOutcome>& outcome, bool transfers_value);
  Write PrepareWrite(CallType type);
  void StartWrite(CallType type, uint64_t lease_id = 0);
  void StartCreation();
  void ScheduleAbandonment(int max_message_count);
  const Record* GetCommittedRecord() const;
  void FinishWrite(const Status& status);
  void StartComputation();
  void ContinueComputation();

  const Scenario& scenario_;
  SimulatedCluster& cluster_;
  SimulatedNetwork& network_;
  PromiseChecker& checker_;
  SimulatedClient& client_;
  const bool is_read_only_;
  bool is_stopped_ = true;
  bool is_idle_ = true;
  bool has_writes_ = false;
  int* filler_count_ = nullptr;
  Duration round_start_time_{0};

  // A result that maps the host cache, and the bytes that it had when the get returned.
  Buffer mapping_;
  std::string mapped_value_;

  // The call in progress.
  std::string key_;
  bool is_stable_key_ = false;
  bool is_filler_key_ = false;
  RecordedCall call_;
  bool must_succeed_ = false;
  std::string value_;
  std::vector<ValueRange> ranges_;  // Of a range read, with their destinations in value_.
  ChunkLedger::Snapshot chunks_at_start_;
  std::optional<LeaseGrant> lease_;
  Duration computation_start_time_{0};
  std::optional<CachedReadOperation> read_;
  std::optional<WriteOperation> write_;
  std::optional<CreateOperation> creation_;
  std::optional<AcquireLeaseOperation> lease_acquisition_;
  std::optional<RenewLeaseOperation> lease_renewal_;
  std::optional<ReleaseLeaseOperation> lease_release_;
  Handle timer_;
  Handle deadline_timer_;
};

}  // namespace stripecache
