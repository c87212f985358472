// The sets in progress on a node, from their reservation to their commit.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "net/environment.h"
#include "node/store/memory_budget.h"
#include "placement/cluster_map.h"

namespace stripecache {

class UploadTracker {
 public:
  UploadTracker(Environment& environment, const MemoryBudget& budget)
      : environment_(environment), budget_(budget) {}

  // Admits a set of release 0.3.1, whose uploads cannot wait in the UploadQueue. Fails with
  // kOverloaded if the sets in progress use all the memory that uploads can get. The chunk then
  // counts until ReleaseAdmission or a timeout.
  Status AdmitSet(uint64_t writer_id, uint64_t chunk_bytes);
  void ReleaseAdmission(uint64_t writer_id);

  // The upload counts as in progress as long as the returned pointer exists.
  std::shared_ptr<const void> RegisterUpload(GroupIndex group, const Version& version);
  // A complete upload counts for `commit_timeout` more, while its writer's commit is on its way.
  void ExpectCommit(GroupIndex group, const Version& version, Duration commit_timeout);
  std::optional<Version> GetOldestUploadVersion(GroupIndex group) const;

 private:
  struct Admission {
    uint64_t writer_id = 0;
    uint64_t chunk_bytes = 0;
    TimePoint deadline;
  };
  using Upload = std::pair<GroupIndex, Version>;

  Environment& environment_;
  const MemoryBudget& budget_;
  std::vector<Admission> admissions_;
  std::vector<std::weak_ptr<const Upload>> uploads_;
  std::deque<std::pair<TimePoint, Upload>> complete_uploads_;  // By deadline.
};

}  // namespace stripecache
