// Lets a writer that outlives its files and their names mark those files as lost again.
//
// Its later files would otherwise look like a new, complete dataset. See journal/dataset-losses.md.
#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "client/datasets/miss_classifier.h"
#include "client/datasets/recent_map.h"

namespace stripecache {

// The latest files that a writer has written, and not deleted since. Thread-safe, and holds no lock
// during a call of `store`.
class WriteHistory {
 public:
  // Call after each successful write. If it returns keys, pass them to
  // DatasetStore::CreateLostFile and call it again; the write is recorded once it returns none.
  // A check before the write would miss a reset for which the write has waited.
  Result<std::vector<std::string>> FinishWrite(DatasetStore& store, MissClassifier& misses,
                                               std::string_view key,
                                               std::chrono::steady_clock::time_point start_time);

  void RemoveKey(std::string_view key);
  // Both return the removed keys.
  std::vector<std::string> RemovePrefix(std::string_view prefix);
  std::vector<std::string> RemoveDirectory(std::string_view directory);

 private:
  // A key, and the cluster time at the start of its write, with the stamp at its end.
  using FileWrite = RecentMap<WriteMoment>::Entry;

  struct DirectoryWrites {
    FileWrite last_write;  // At any depth. Its file may have been deleted.
    bool is_only_write = false;
  };

  // Checks the last write of each directory above `key`, which takes one round trip.
  Status FindSuspectKeys(DatasetStore& store, std::string_view key);
  // Returns the suspect writes of the dataset of `key`.
  std::vector<FileWrite> ListSuspectWrites(std::string_view key);
  void RecordWrite(const FileWrite& write);
  // These require `mutex_`.
  bool IsSameDataset(std::string_view lost_key, std::string_view key) const;
  void EraseKey(std::string_view key);

  std::mutex mutex_;  // Guards the fields below.
  RecentMap<WriteMoment> writes_;
  RecentMap<DirectoryWrites> directories_;
  // The writes that may have been lost with their names. A subset of `writes_`.
  RecentMap<WriteMoment> suspect_writes_;
};

}  // namespace stripecache
