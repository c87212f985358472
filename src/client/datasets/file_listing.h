// The files that start with a prefix, including those that have lost their values.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "client/datasets/dataset_store.h"

namespace stripecache {

// The code of the error that a file was evicted, expired or lost. No method of Client returns it.
inline constexpr StatusCode kDataLostCode = StatusCode::kNotFound;

inline constexpr int kMaxConfirmationCount = 3;

struct ListedFile {
  std::string key;
  // Empty if the file has a value. Otherwise "evicted", "expired", "lost" or a longer text.
  std::string_view miss_reason;
  // A library may skip an empty file without opening it, so a lost one has a size.
  uint64_t size_bytes = 1;
  std::string version;        // Empty for a lost file.
  Duration creation_time{0};  // 0 for a lost file.
  // A target that an unfinished copy has neither written nor marked as lost.
  bool is_absent = false;
  MapStamp map_stamp;
  Duration clock_lead{0};

  WriteMoment GetWriteMoment() const { return {creation_time - clock_lead, map_stamp}; }
  bool IsLost() const { return !miss_reason.empty(); }
  // These include the files that a copy or delete has marked as lost.
  bool IsExpired() const { return miss_reason == "expired"; }
};

using KeySet = std::set<std::string, std::less<>>;

struct FileListing {
  std::string prefix;
  std::vector<ListedFile> files;  // Sorted by key.
  // The remaining fields are those of Listing.
  LossTimes loss_times;
  std::optional<std::string> incomplete_directory;
  std::vector<ListedKey> deletes;
  bool is_truncated = false;
  bool is_settled = false;
  ResetSummary resets;
  // The files of the unfinished operations that have a manifest. Only FetchDatasetListing sets it.
  KeySet unfinished_keys;

  bool HasLossTime() const {
    return loss_times.direct_time > Duration(0) || loss_times.nested_time > Duration(0) ||
           resets.HasReset();
  }
  // Whether a loss that left no name may have followed `write`.
  bool MayHaveLossAfter(const WriteMoment& write, bool includes_nested = false) const;
  // Whether files may have been lost with their names. A loss that is not certain to be in this
  // directory counts if a file predates it.
  bool MayLackFiles(bool includes_nested = true) const;
  // Whether that affects the directory's files, or with `is_recursive`, any file below it.
  bool IsIncomplete(bool is_recursive) const;
  // Returns the listing of `selected_prefix`, if this one determines it.
  std::optional<FileListing> SelectPrefix(std::string_view selected_prefix) const;
  // Keeps the listed file if both have a key.
  void AddFiles(std::vector<ListedFile> added_files);
};

// Both have kDataLostCode. `remedy` says how to delete the dataset through the caller's interface.
Status MakeLostFileError(const ListedFile& file);
Status MakeIncompleteError(const FileListing& listing, std::string_view remedy);

// Ignores `options.scope`. A prefix that is longer than any key has no files. Within a published
// snapshot, returns the files of its manifest, whether or not they still have their values.
Result<FileListing> FetchListing(DatasetStore& store, ListOptions options);
// Returns the listing of exactly `key`, which takes one round trip.
Result<FileListing> FetchEntry(DatasetStore& store, std::string_view key);
// Includes each file that existed at one instant. A read of a file that is gone then fails. The
// result can exceed `options.limit`, and have several files of one common prefix.
Result<FileListing> FetchConfirmedListing(DatasetStore& store, const ListOptions& options);

}  // namespace stripecache
