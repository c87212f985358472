// Publishes, opens and frees snapshots. snapshot_manifest.h has their keys.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "client/datasets/snapshot_manifest.h"

namespace stripecache {

struct SnapshotOptions {
  // From the publication. Afterwards OpenSnapshot fails.
  std::optional<Duration> time_to_live;
  // Whether the replaced snapshot stays until the next publication, so that its readers can finish.
  bool keeps_previous = true;
};

// One new snapshot. Any process may write its files until Publish. Not thread-safe.
//
// The next writer of the name frees the files of one that was destroyed or killed before either
// Publish or Discard.
class SnapshotWriter {
 public:
  // Also frees the replaced and abandoned snapshots of `name`.
  static Result<SnapshotWriter> Start(DatasetStore& store, std::string_view name,
                                      const SnapshotOptions& options = {});

  // The key of the directory, without a final slash. It can also be the key of the only file.
  std::string GetRoot() const { return keys_.GetRoot(); }

  // Call one of these, once. Publish fails with kDataLostCode if a file may have been lost. After
  // any error but kOutcomeUnknown, the previous snapshot remains the published one.
  Status Publish(DatasetStore& store);
  // The next writer frees what a failure leaves.
  void Discard(DatasetStore& store);

 private:
  SnapshotWriter(SnapshotKeys keys, const SnapshotOptions& options)
      : keys_(std::move(keys)), options_(options) {}

  Result<SnapshotManifest> BuildManifest(DatasetStore& store) const;
  // Returns the value for the key "latest".
  Result<std::string> SealFiles(DatasetStore& store) const;

  SnapshotKeys keys_;
  SnapshotOptions options_;
  std::unique_ptr<Lease> lease_;
  WriteMoment start_;  // Precedes the write of every file.
};

// Returns the root of the published snapshot, once a listing has shown all its files. Fails with
// kMiss if there is none, and with kDataLostCode if a part of it was evicted, expired or lost.
Result<std::string> OpenSnapshot(DatasetStore& store, std::string_view name);

// Frees every snapshot of `name`, except those that are being written.
Status DeleteSnapshot(DatasetStore& store, std::string_view name);

}  // namespace stripecache
