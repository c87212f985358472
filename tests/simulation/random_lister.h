// A simulated client that lists with random options, and checks the results against the writes.
#pragma once

#include <optional>
#include <vector>

#include "client/listing/entry_list_operation.h"
#include "simulation/promise_checker.h"
#include "simulation/scenario.h"

namespace stripecache {

// A listing writes nothing back, so it may show a write in progress that a later one does not. But
// it reflects every write that was saved before it began.
class RandomLister {
 public:
  RandomLister(const Scenario& scenario, SimulatedCluster& cluster, PromiseChecker& checker);

  void StartCalls();
  void StopCalls() {
    timer_ = {};
    is_stopped_ = true;
  }
  bool IsIdle() const { return !operation_; }
  // Reports violations to the checker, which must have every write by now.
  void CheckListings();

 private:
  struct RecordedListing {
    ListOptions options;
    Duration start_time{0};
    Duration end_time{0};
    Listing listing;

    // Returns the common prefix of `key`, or else `key`.
    std::string GetName(const std::string& key) const;
    bool IsSelected(const std::string& key) const;
  };

  void StartListing();
  static Status CheckOrder(const RecordedListing& recorded);
  static Status CheckKey(const RecordedListing& recorded, const std::string& key,
                         const std::vector<PromiseChecker::VersionedWrite>& writes);

  const Scenario& scenario_;
  SimulatedCluster& cluster_;
  PromiseChecker& checker_;
  SimulatedClient& client_;
  bool is_stopped_ = true;
  std::vector<RecordedListing> listings_;
  std::optional<EntryListOperation> operation_;
  Handle timer_;
};

}  // namespace stripecache
