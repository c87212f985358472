// The keys of a snapshot, and the manifest that decides which files its directory has.
//
//   NAME.snapshots/latest       the ids of the published snapshot and of the one that it replaced
//   NAME.snapshots/files-ID     the directory, or the only file
//   NAME.snapshots/manifest-ID  no file list from before the first file is written, then the list
//   NAME.snapshots/writer-ID    never has a value; the writer holds its lease
//
// See docs/snapshots.md and journal/snapshots.md.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/datasets/dataset_store.h"
#include "common/serialization.h"

namespace stripecache {

inline constexpr size_t kSnapshotIdSize = 32;  // Hexadecimal digits.

struct SnapshotKeys {
  std::string prefix;  // NAME.snapshots/
  std::string id;

  std::string GetRoot() const { return prefix + "files-" + id; }
  std::string GetManifestKey() const { return prefix + "manifest-" + id; }
  std::string GetWriterKey() const { return prefix + "writer-" + id; }
  std::string_view GetName() const;
};

// Fails with kInvalidArgument if some library would misread a URL with `name`.
Result<std::string> MakeSnapshotPrefix(std::string_view name);
bool IsSnapshotId(std::string_view text);
// Returns the snapshot whose root is `key` or a directory above it.
std::optional<SnapshotKeys> FindSnapshot(std::string_view key);

struct SnapshotFile {
  std::string suffix;  // What follows the root: nothing, or a slash and a path.
  uint64_t size_bytes = 0;
  std::string version;
  Duration creation_time{0};

  STRIPECACHE_FIELDS(suffix, size_bytes, version, creation_time)
};

struct SnapshotManifest {
  std::vector<SnapshotFile> files;  // Sorted by suffix. Empty while the writer adds files.

  STRIPECACHE_FIELDS(files)
  bool IsSealed() const { return !files.empty(); }
  const SnapshotFile* FindFile(std::string_view suffix) const;
};

using ManifestPointer = std::shared_ptr<const SnapshotManifest>;

// The sealed manifests that were used last. They never change. Thread-safe.
class ManifestCache {
 public:
  ManifestPointer FindManifest(std::string_view key);
  void AddManifest(std::string key, ManifestPointer manifest);

 private:
  std::mutex mutex_;
  std::vector<std::pair<std::string, ManifestPointer>> entries_;  // The latest use is last.
};

// Returns null if the manifest was freed, evicted or lost, or is malformed.
Result<ManifestPointer> FetchManifest(DatasetStore& store, const SnapshotKeys& keys);

// Has kDataLostCode. `cause` continues "the snapshot NAME is incomplete, because".
Status MakeSnapshotError(const SnapshotKeys& keys, std::string_view cause);
Status MakeMissingManifestError(const SnapshotKeys& keys);

// Fails if `key` is a file of a snapshot that is published or abandoned.
Status CheckSnapshotWrite(DatasetStore& store, std::string_view key);

}  // namespace stripecache
