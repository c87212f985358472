// Observes one simulated execution, and decides whether it kept the promises.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "history/linearizability.h"
#include "simulation/simulated_cluster.h"

namespace stripecache {

// A miss of a stored value is accepted only if its time to live has passed, a node with limited
// memory evicted it, more than m of its holders have failed, or its group lost a quorum to crashes.
class PromiseChecker {
 public:
  PromiseChecker(SimulatedCluster& cluster, bool allows_eviction);

  // Each is called for every new incarnation, and for every message.
  void WatchNode(SimulatedNode& node);
  void ObserveMessage(const SentMessage& message);

  // The incarnation counts as a failed holder of all its chunks until ClearFailures. Call it at the
  // start and at the end of a fault.
  void RecordNodeFailure(const SimulatedNode& node);
  void RecordChunkCorruption(ChunkId chunk);
  // Call it when repair has finished.
  void ClearFailures();

  uint64_t CreateValueId() { return ++last_value_id_; }
  // `record` is null if no commit was sent. `computation_start_time` is present for the result of a
  // leased computation.
  void RecordWrite(const std::string& key, const RecordedCall& call, const Record* record,
                   std::optional<Duration> computation_start_time);
  // `call` has a value_id only if the read transferred the value.
  void RecordRead(const std::string& key, const RecordedCall& call, const Record& record);

  // Keeps the first report.
  void ReportViolation(std::string_view description);
  bool HasViolation() const { return !violation_.IsOk(); }
  // Checks the history, and returns the first violation.
  Status FinishCheck();

 private:
  struct ObservedCall {
    RecordedCall call;
    std::optional<Version> version;
    bool is_value_version = false;  // For a read: it certified a value, not a tombstone.
  };

  struct StripeFailures {
    std::set<IncarnationId> holders;
    std::set<uint8_t> chunk_indexes;
  };

  bool HasLiveQuorum(const GroupConfiguration& configuration) const;
  void CheckConfiguration(const GroupConfiguration& configuration);
  void CheckReset(const GroupConfiguration& configuration);
  void ObserveRecord(const Record& record);
  void RecordChunkFailure(ChunkId chunk, IncarnationId holder);
  bool HasTooManyFailedHolders(const Version& version);
  Status CheckKey(const std::string& key, const std::vector<ObservedCall>& observed_calls) const;

  SimulatedCluster& cluster_;
  const bool allows_eviction_;
  Status violation_;
  uint64_t last_value_id_ = 0;
  std::map<std::string, std::vector<ObservedCall>> calls_by_key_;

  std::map<Version, Stripe> committed_stripes_;
  std::set<IncarnationId> failed_nodes_;
  std::map<StripeId, StripeFailures> stripe_failures_;
  // By the value's version: when a justified tombstone first appeared.
  std::map<Version, Duration> removal_times_;

  std::map<std::pair<GroupIndex, Epoch>, GroupConfiguration> configurations_;
  // The latest configuration that each incarnation has installed.
  std::map<std::pair<GroupIndex, IncarnationId>, const GroupConfiguration*> installed_;
  std::set<std::pair<GroupIndex, IncarnationId>> voters_;  // In those configurations.
  // By group and generation: when the next reset occurred, or Duration::max().
  std::map<GroupIndex, std::map<uint32_t, Duration>> generation_end_times_;
};

}  // namespace stripecache
