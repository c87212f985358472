// Observes one simulated execution, and decides whether it kept the promises.
#pragma once

#include <map>
#include <string>

#include "history/linearizability.h"
#include "simulation/chunk_ledger.h"
#include "simulation/eviction_ledger.h"
#include "simulation/group_ledger.h"

namespace stripecache {

// A stored value may disappear only if its time to live has passed, it was evicted with a cause
// (see EvictionLedger), faults destroyed more than m of its chunks, or fewer than S members kept
// its group's records. A get may also miss while more than m chunks are destroyed or unreachable.
class PromiseChecker {
 public:
  struct VersionedWrite {
    RecordedCall call;
    Version version;
  };

  explicit PromiseChecker(SimulatedCluster& cluster);

  // Call it for every new process.
  void WatchNode(SimulatedNode& node);
  // The caller reports every fault to these.
  ChunkLedger& GetChunkLedger() { return chunks_; }
  GroupLedger& GetGroupLedger() { return groups_; }
  EvictionLedger& GetEvictionLedger() { return evictions_; }
  // Call it for every message.
  void ObserveMessage(const SentMessage& message);

  // Whether a member has rejected an upload or commit of `client` as fenced since `start_time`.
  bool WasWriteFenced(const Address& client, Duration start_time) const;

  uint64_t CreateValueId() { return ++last_value_id_; }
  // `record` is null if no commit was sent. `computation_start_time` is present for the result of a
  // leased computation.
  void RecordWrite(const std::string& key, const RecordedCall& call, const Record* record,
                   std::optional<Duration> computation_start_time);
  // `call` has a value_id only if the read transferred the value. `start` is from its start_time.
  void RecordRead(const std::string& key, const RecordedCall& call, const Record& record,
                  const Address& client, const ChunkLedger::Snapshot& start);
  // For a read that gave `reason` although the key had no record.
  void RecordRememberedReason(const std::string& key, const RecordedCall& call, RecordKind reason) {
    remembered_reasons_.push_back({key, call.start_time, reason});
  }

  // Returns the writes that have sent a commit, by key. Each loss counts, with or without a cause.
  std::map<std::string, std::vector<VersionedWrite>> ListWrites() const;
  // Whether the key's group was reset between the start of one of its sets and `end_time`.
  bool HasResetAfterSet(const std::string& key, Duration end_time) const;

  // Keeps the first report. `kind` is one word, by which a run of many seeds counts its failures.
  void ReportViolation(std::string_view kind, std::string_view description);
  bool HasViolation() const { return !violation_.IsOk(); }
  // Checks the history, and returns the first violation as "KIND: DESCRIPTION".
  Status FinishCheck();

 private:
  // Misses without a cause. Each value includes the ones before it. A history passes only with
  // kNone; the others serve to name its defect.
  enum class ToleratedMiss : uint8_t { kNone, kFalseMiss, kDiscardedObject, kDiscardedGroup };

  struct ObservedCall {
    RecordedCall call;
    std::optional<Version> version;
    bool is_value_version = false;  // For a read: it certified a value, not a tombstone.
    bool is_false_miss = false;     // It reported that value as lost, which no fault explains.
  };
  struct RememberedReason {
    std::string key;
    Duration start_time;  // Of the read.
    RecordKind reason;
  };
  // When a tombstone of a value first appeared.
  struct RemovalTimes {
    Duration any = Duration::max();
    Duration with_cause = Duration::max();
  };

  void ObserveRecord(const Address& sender, const std::string& key, const Record& record);
  // Fails if a creation that took effect directly follows a value that did.
  Status CheckCreations(const std::vector<ObservedCall>& calls) const;
  Duration GetEarliestLossTime(const std::string& key, const RecordedCall& set,
                               const Version& version, ToleratedMiss tolerated) const;
  void ObserveListing(const ListReply& reply);
  // Fails unless a write of the matching type is at or above each one saved before the read.
  Status CheckRememberedReason(const RememberedReason& read) const;
  Status CheckKey(const std::string& key, ToleratedMiss tolerated) const;

  SimulatedCluster& cluster_;
  ChunkLedger chunks_;
  GroupLedger groups_;
  EvictionLedger evictions_;
  Status violation_;
  uint64_t last_value_id_ = 0;
  std::map<std::string, std::vector<ObservedCall>> calls_by_key_;
  std::vector<RememberedReason> remembered_reasons_;
  std::map<Address, Duration> last_fence_times_;  // By client.
  std::map<Version, Stripe> committed_stripes_;
  std::map<Version, RemovalTimes> removal_times_;  // By the value's version.
  // The same for listings, which can see a tombstone before its node sends it to the others.
  std::map<Version, Duration> listed_removal_times_;
};

}  // namespace stripecache
