// The stored list of the files of a copy or delete that has too many to mark them all as lost.
//
// A listing with both finished and pending files has marked ones, but a pattern or a partition
// filter can skip those. See journal/bugs/pattern-of-failed-bulk-copy.md.
#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client/datasets/file_listing.h"

namespace stripecache {

struct Manifest {
  std::string key;  // A repetition of the operation shares it.
  std::string value;
};

// Requires that `keys` is not empty. Only the manifest of a copy has the names of its files.
Manifest MakeManifest(std::span<const std::string> keys, bool is_copy);
bool IsManifestKey(std::string_view key);

// Returns the files of each manifest that has a marked file in `listing`, by the manifest's key.
// They include the absent targets of a copy, or the manifest's own key if it was evicted.
Result<std::map<std::string, KeySet>> FindManifests(DatasetStore& store,
                                                    const FileListing& listing);

// Like FetchConfirmedListing, and sets `unfinished_keys`.
Result<FileListing> FetchDatasetListing(DatasetStore& store, std::string_view prefix);

// Whether FetchDatasetListing may find an unfinished operation that affects `page`, which is a part
// of a listing. Without `is_recursive`, the page needs only one file of each subdirectory.
Result<bool> MayHaveUnfinishedFiles(DatasetStore& store, const FileListing& page,
                                    bool is_recursive);

// Adds the files that an unfinished copy has neither written nor marked. Fails with kDataLostCode
// if its manifest is lost, unless that is in a subdirectory and `is_recursive` is false.
Status AddAbsentTargets(DatasetStore& store, FileListing& listing, bool is_recursive);

// Returns a placeholder for each directory of `unfinished_keys`, since a filter can select any. A
// marked file does not suffice, because it can be finished before the reader opens it.
std::vector<std::string> ListPlaceholderKeys(const KeySet& unfinished_keys);
// Adds those, and removes the absent targets, whose reads would miss.
void AddPlaceholders(FileListing& listing);

// Deletes the manifest unless one of its files is still marked.
Status DeleteUnusedManifest(DatasetStore& store, std::string_view manifest_key);
// Follows a copy to `keys`, which may have completed a failed one with other files.
Status DeleteSupersededManifests(DatasetStore& store, std::span<const std::string> keys);

}  // namespace stripecache
