// Tells a file that the cache has lost from one that was deleted or never written.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/datasets/file_listing.h"
#include "client/datasets/recent_map.h"

namespace stripecache {

// The outcome of a read. With neither field, the file was deleted or never written.
struct FileRead {
  bool is_hit = false;
  std::optional<ListedFile> lost_file;
};

// Remembers the Zarr metadata that its user has accessed, because an open array reads only chunks.
// Thread-safe, and holds no lock during a call of `store` or `read`.
class MissClassifier {
 public:
  using Creations = std::vector<RecentMap<WriteMoment>::Entry>;

  // `read` is a get or stat of `key`, and runs again if a listing contradicts its kMiss. If it
  // leaves the version of a hit in `version`, the file of a snapshot needs no second lookup.
  Result<FileRead> ReadFile(DatasetStore& store, std::string_view key,
                            absl::FunctionRef<Status()> read, const std::string& version = {});

  // Call after a write of `key`. ReadFile calls it after a hit.
  Status RecordAccess(DatasetStore& store, std::string_view key);
  void RecordMiss(std::string_view key);
  // Returns how often `key` was absent since the last call, up to 2. 0 unless it is Zarr metadata.
  int TakeMissCount(std::string_view key);
  bool IsInOpenedZarr(std::string_view key) const;

  // By the directory of the metadata. They let a copy in another process continue to read.
  Creations ListCreations() const;
  void SetCreation(std::string_view directory, const WriteMoment& moment);

 private:
  // `entry` is the listing of a missing key.
  Result<bool> IsInOlderZarr(DatasetStore& store, const FileListing& entry);
  Result<bool> MayPredateLoss(DatasetStore& store, std::string_view directory,
                              const FileListing& entry);
  std::optional<WriteMoment> FindCreation(std::string_view directory) const;

  mutable std::mutex mutex_;  // Guards the fields below.
  // By the directory of a Zarr array or group: the earliest write with each stamp.
  RecentMap<std::map<MapStamp, Duration>> earliest_writes_;
  // By the same directories. An open array needs no metadata, which may be lost as well.
  RecentMap<WriteMoment> creations_;
  RecentMap<int> miss_counts_;
};

}  // namespace stripecache
