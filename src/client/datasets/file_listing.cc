#include "client/datasets/file_listing.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "client/datasets/file_names.h"
#include "client/datasets/snapshot_manifest.h"
#include "common/status.h"
#include "common/text.h"

namespace stripecache {
namespace {

const ListedFile* FindFile(const FileListing& listing, const std::string& key) {
  const auto file = std::ranges::lower_bound(listing.files, key, {}, &ListedFile::key);
  return file != listing.files.end() && file->key == key ? &*file : nullptr;
}

Result<FileListing> ListFiles(DatasetStore& store, const ListOptions& options) {
  if (options.prefix.size() > kMaxKeyBytes) return FileListing{options.prefix};
  ASSIGN_OR_RETURN(Listing listing, store.ListEntries(options));
  std::vector<ListedFile> files;
  files.reserve(listing.entries.size());
  for (auto& [key, kind, version, details, map_stamp, clock_lead] : listing.entries) {
    files.push_back(kind == RecordKind::kValue
                        ? ListedFile{std::move(key), "", details.size_bytes, FormatVersion(version),
                                     details.creation_time, /*is_absent=*/false, map_stamp,
                                     clock_lead}
                        : ListedFile{std::move(key), GetRecordKindName(kind)});
  }
  return FileListing{options.prefix,
                     std::move(files),
                     listing.loss_times,
                     std::move(listing.incomplete_directory),
                     std::move(listing.deletes),
                     listing.is_truncated,
                     listing.is_settled,
                     listing.resets};
}

FileListing ListManifestFiles(const SnapshotManifest& manifest, const std::string& root,
                              const ListOptions& options) {
  FileListing listing{.prefix = options.prefix, .is_settled = true};
  const uint64_t limit = options.stops_at_any_entry ? 1 : options.limit.value_or(UINT64_MAX);
  std::string last_name = options.start_after;
  const auto precedes_page = [&](const SnapshotFile& file) {
    return root + file.suffix < std::max(options.prefix, options.start_after);
  };
  for (auto file = std::ranges::partition_point(manifest.files, precedes_page);
       file != manifest.files.end(); ++file) {
    std::string key = root + file->suffix;
    if (!key.starts_with(options.prefix)) break;
    const std::string_view common_prefix = GetCommonPrefix(key, options.prefix, options.delimiter);
    const std::string_view name = common_prefix.empty() ? key : common_prefix;
    if (name <= last_name) continue;
    listing.is_truncated = listing.files.size() == limit;
    if (listing.is_truncated) break;
    last_name = name;
    listing.files.push_back(
        {std::move(key), "", file->size_bytes, file->version, file->creation_time});
  }
  return listing;
}

// Returns the files that `later` lacks, and that may have existed between the two listings.
std::vector<ListedFile> ListRemovedFiles(const FileListing& earlier, const FileListing& later,
                                         Duration now) {
  std::set<std::pair<std::string_view, Version>> earlier_deletes;
  for (const ListedKey& deleted : earlier.deletes)
    earlier_deletes.emplace(deleted.key, deleted.version);
  std::vector<ListedFile> files = earlier.files;
  for (const ListedKey& deleted : later.deletes) {
    if (!earlier_deletes.contains({deleted.key, deleted.version}))
      files.push_back({deleted.key, "", 1, FormatVersion(deleted.version), now});
  }
  std::erase_if(files, [&](const ListedFile& file) {
    return FindFile(later, file.key) != nullptr ||
           (later.is_truncated && file.key > later.files.back().key);
  });
  return files;
}

}  // namespace

bool FileListing::MayHaveLossAfter(const WriteMoment& write, bool includes_nested) const {
  const Duration loss_time =
      std::max(loss_times.direct_time, includes_nested ? loss_times.nested_time : Duration(0));
  return (loss_time > Duration(0) && write.time <= loss_time) || resets.MayFollow(write);
}

bool FileListing::MayLackFiles(bool includes_nested) const {
  if (incomplete_directory && (includes_nested || *incomplete_directory == GetParentPrefix(prefix)))
    return true;
  return HasLossTime() && std::ranges::any_of(files, [&](const ListedFile& file) {
           return MayHaveLossAfter(file.GetWriteMoment(), includes_nested);
         });
}

bool FileListing::IsIncomplete(bool is_recursive) const {
  if (!MayLackFiles()) return false;
  // A missing subdirectory matters if it is a Hive partition or a member of a Zarr group.
  const auto is_dataset_part = [this](const ListedFile& file) {
    const std::string_view path = std::string_view(file.key).substr(prefix.size());
    const std::string_view name = path.substr(0, path.find('/'));
    return name.find('=') != std::string_view::npos || IsZarrMetadata(name);
  };
  return MayLackFiles(is_recursive || files.empty() || prefix.find('=') != std::string::npos ||
                      std::ranges::any_of(files, is_dataset_part));
}

std::optional<FileListing> FileListing::SelectPrefix(std::string_view selected_prefix) const {
  if (selected_prefix == prefix) return *this;
  if (!selected_prefix.starts_with(prefix)) return std::nullopt;
  FileListing selection{.prefix = std::string(selected_prefix),
                        .loss_times = loss_times,
                        .incomplete_directory = incomplete_directory,
                        .is_settled = is_settled,
                        .resets = resets};
  for (auto file = std::ranges::lower_bound(files, selection.prefix, {}, &ListedFile::key);
       file != files.end() && file->key.starts_with(selected_prefix); ++file) {
    selection.files.push_back(*file);
  }
  if (selection.MayLackFiles()) return std::nullopt;
  for (auto key = unfinished_keys.lower_bound(selected_prefix);
       key != unfinished_keys.end() && key->starts_with(selected_prefix); ++key) {
    selection.unfinished_keys.insert(*key);
  }
  return selection;
}

void FileListing::AddFiles(std::vector<ListedFile> added_files) {
  if (added_files.empty()) return;
  std::ranges::move(added_files, std::back_inserter(files));
  std::ranges::stable_sort(files, {}, &ListedFile::key);
  const auto has_same_key = [](const auto& left, const auto& right) {
    return left.key == right.key;
  };
  files.erase(std::unique(files.begin(), files.end(), has_same_key), files.end());
}

Status MakeLostFileError(const ListedFile& file) {
  if (const std::optional<SnapshotKeys> keys = FindSnapshot(file.key)) {
    return MakeSnapshotError(*keys, fmt::format("the cache no longer has the file {} ({})",
                                                QuoteText(file.key), file.miss_reason));
  }
  if (IsPlaceholder(file.key)) {
    return MakeError(kDataLostCode,
                     "{} represents the other files of a cp, mv, put or rm that is running or "
                     "has failed: repeat the operation, or delete the dataset",
                     QuoteText(file.key));
  }
  return MakeError(
      kDataLostCode,
      "the cache no longer has the file {} ({}): write it again, or delete it or its dataset",
      QuoteText(file.key), file.miss_reason);
}

Status MakeIncompleteError(const FileListing& listing, std::string_view remedy) {
  const std::optional<std::string>& directory = listing.incomplete_directory;
  return MakeError(
      kDataLostCode,
      "{} evicted, expired or lost, and their names are no longer known: {}, and write it again",
      directory ? fmt::format("files in {} were", QuoteText(directory->empty() ? "/" : *directory))
                : fmt::format("files that start with {} may have been", QuoteText(listing.prefix)),
      remedy);
}

Result<FileListing> FetchListing(DatasetStore& store, ListOptions options) {
  if (const std::optional<SnapshotKeys> keys = FindSnapshot(options.prefix)) {
    ASSIGN_OR_RETURN(const ManifestPointer manifest, FetchManifest(store, *keys));
    if (!manifest) return MakeMissingManifestError(*keys);
    if (manifest->IsSealed()) return ListManifestFiles(*manifest, keys->GetRoot(), options);
  }
  options.scope = ListScope::kEntries;
  return ListFiles(store, options);
}

Result<FileListing> FetchEntry(DatasetStore& store, std::string_view key) {
  return ListFiles(store, {.prefix = std::string(key), .scope = ListScope::kOneEntry});
}

// One listing asks the groups at different times, so it can miss both a file and its replacement.
Result<FileListing> FetchConfirmedListing(DatasetStore& store, const ListOptions& options) {
  ASSIGN_OR_RETURN(FileListing later, FetchListing(store, options));
  if (later.is_settled || (later.files.empty() && later.deletes.empty())) return later;
  FileListing earlier;
  std::vector<ListedFile> added_files;
  for (int count = 0; count < kMaxConfirmationCount; ++count) {
    earlier = std::move(later);
    ASSIGN_OR_RETURN(later, FetchListing(store, options));
    if (later.is_settled) return later;
    added_files = ListRemovedFiles(earlier, later, store.GetClusterTime());
    if (added_files.empty()) break;
  }
  std::vector<ListedFile> markers;
  for (const ListedFile& file : later.files) {
    const ListedFile* earlier_file = FindFile(earlier, file.key);
    if (file.IsLost() || (earlier_file != nullptr && earlier_file->version == file.version))
      continue;
    // The marker of a new file may have been set after the listing asked the marker's group.
    const std::string marker_key = GetReplacementMarkerKey(file.key);
    if (!marker_key.starts_with(options.prefix)) continue;
    ASSIGN_OR_RETURN(const FileListing marker, FetchEntry(store, marker_key));
    std::ranges::copy(marker.files, std::back_inserter(markers));
  }
  if (later.is_truncated) {
    std::erase_if(markers,
                  [&](const ListedFile& file) { return file.key > later.files.back().key; });
  }
  later.AddFiles(std::move(markers));
  later.AddFiles(std::move(added_files));
  return later;
}

}  // namespace stripecache
