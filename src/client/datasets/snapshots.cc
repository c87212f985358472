#include "client/datasets/snapshots.h"

#include <algorithm>
#include <random>
#include <set>
#include <tuple>

#include "client/datasets/manifests.h"
#include "common/status.h"
#include "common/text.h"

namespace stripecache {
namespace {

constexpr int kMaxOpenAttemptCount = 8;

struct Publication {
  std::string id;           // Empty if nothing is published.
  std::string previous_id;  // Of the replaced snapshot, if it is kept.

  STRIPECACHE_FIELDS(id, previous_id)
  bool Keeps(std::string_view other_id) const { return other_id == id || other_id == previous_id; }
};

std::string GetLatestKey(const std::string& prefix) { return prefix + "latest"; }

// The loss of one of these small values makes all files useless.
SetOptions MakeMetadataOptions(std::optional<Duration> time_to_live = std::nullopt) {
  return {.time_to_live = time_to_live, .recompute_cost = std::chrono::hours(1)};
}

std::string DrawSnapshotId() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

Result<Publication> FetchPublication(DatasetStore& store, const std::string& prefix) {
  const Result<Value> value = store.Get(GetLatestKey(prefix));
  if (value.GetCode() == StatusCode::kMiss) return Publication();
  RETURN_IF_ERROR(value.GetStatus());
  Publication publication;
  const bool is_valid = ByteReader(AsText(value->bytes)).ReadFields(publication);
  return is_valid && IsSnapshotId(publication.id) ? publication : Publication();
}

// The manifest goes first, so a writer that still finds it after its listing has seen every file.
Status DeleteFiles(DatasetStore& store, const SnapshotKeys& keys) {
  RETURN_IF_ERROR(store.Delete(keys.GetManifestKey()));
  return store.DeletePrefix(keys.GetRoot());
}

// A writer publishes before it releases its lease, so the publication is read after the
// acquisition.
Status FreeUnlessKept(DatasetStore& store, const SnapshotKeys& keys) {
  const LeaseOutcome lease = store.AcquireLease(keys.GetWriterKey());
  if (lease.GetCode() == StatusCode::kUnavailable) return {};
  RETURN_IF_ERROR(lease.GetStatus());
  ASSIGN_OR_RETURN(const Publication publication, FetchPublication(store, keys.prefix));
  return publication.Keeps(keys.id) ? Status() : DeleteFiles(store, keys);
}

Status FreeUnusedSnapshots(DatasetStore& store, const std::string& prefix) {
  ASSIGN_OR_RETURN(const FileListing listing,
                   FetchListing(store, {.prefix = prefix, .delimiter = "/"}));
  std::set<std::string_view> ids;
  for (const ListedFile& file : listing.files) {
    const std::string_view name = std::string_view(file.key).substr(prefix.size());
    ids.insert(name.substr(name.find('-') + 1, kSnapshotIdSize));
  }
  ASSIGN_OR_RETURN(const Publication publication, FetchPublication(store, prefix));
  for (const std::string_view id : ids) {
    if (IsSnapshotId(id) && !publication.Keeps(id))
      RETURN_IF_ERROR(FreeUnlessKept(store, {prefix, std::string(id)}));
  }
  return {};
}

Status CheckFiles(DatasetStore& store, const SnapshotKeys& keys) {
  ASSIGN_OR_RETURN(const ManifestPointer manifest, FetchManifest(store, keys));
  if (!manifest || !manifest->IsSealed()) return MakeMissingManifestError(keys);
  const std::string root = keys.GetRoot();
  ASSIGN_OR_RETURN(const Listing listing, store.ListEntries({root, ListScope::kEntries}));
  for (const SnapshotFile& file : manifest->files) {
    std::string key = root + file.suffix;
    const auto entry = std::ranges::lower_bound(listing.entries, key, {}, &ListEntry::key);
    if (entry == listing.entries.end() || entry->key != key)
      return MakeLostFileError({std::move(key), "freed or lost"});
    if (entry->kind != RecordKind::kValue)
      return MakeLostFileError({std::move(key), GetRecordKindName(entry->kind)});
    if (FormatVersion(entry->version) != file.version)
      return MakeLostFileError({std::move(key), "overwritten"});
  }
  return {};
}

}  // namespace

Result<SnapshotWriter> SnapshotWriter::Start(DatasetStore& store, std::string_view name,
                                             const SnapshotOptions& options) {
  ASSIGN_OR_RETURN(const std::string prefix, MakeSnapshotPrefix(name));
  // Its listing also updates the client's map, from which `start_` gets its stamp.
  RETURN_IF_ERROR(FreeUnusedSnapshots(store, prefix));
  SnapshotWriter writer({prefix, DrawSnapshotId()}, options);
  ASSIGN_OR_RETURN(writer.lease_, store.AcquireLease(writer.keys_.GetWriterKey()));
  const std::string key = writer.keys_.GetManifestKey();
  RETURN_IF_ERROR(store.Set(key, Serialize(SnapshotManifest()), MakeMetadataOptions()));
  ASSIGN_OR_RETURN(const FileListing entry, FetchEntry(store, key));
  if (entry.files.empty()) return MakeMissingManifestError(writer.keys_);
  writer.start_ = entry.files.front().GetWriteMoment();
  return writer;
}

Result<SnapshotManifest> SnapshotWriter::BuildManifest(DatasetStore& store) const {
  const std::string root = GetRoot();
  ASSIGN_OR_RETURN(const FileListing listing, FetchDatasetListing(store, root));
  const bool is_single_file = listing.files.size() == 1 && listing.files.front().key == root;
  if (!is_single_file && (listing.incomplete_directory || listing.HasLossTime())) {
    // The first listing also has the losses beside the directory, such as an old manifest.
    ASSIGN_OR_RETURN(const FileListing directory, FetchListing(store, {root + '/'}));
    if (directory.incomplete_directory ||
        directory.MayHaveLossAfter(start_, /*includes_nested=*/true))
      return MakeSnapshotError(keys_, "the cluster may have lost files during the write");
  }
  SnapshotManifest manifest;
  for (const ListedFile& file : listing.files) {
    const std::string_view suffix = std::string_view(file.key).substr(root.size());
    if (suffix.ends_with('/')) continue;  // Some S3 clients mark each directory.
    if (file.IsLost()) return MakeLostFileError(file);
    if (IsManifestKey(file.key)) continue;
    if ((!suffix.empty() && !suffix.starts_with('/')) ||
        suffix.find("//") != std::string_view::npos) {
      return MakeError(StatusCode::kInvalidArgument,
                       "readers would omit the file {}: put exactly one slash between the "
                       "snapshot's URL and each name",
                       QuoteText(file.key));
    }
    manifest.files.push_back(
        {std::string(suffix), file.size_bytes, file.version, file.creation_time});
  }
  if (manifest.files.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the snapshot {} has no file: write at least one at or below its URL",
                     QuoteText(keys_.GetName()));
  }
  if (manifest.files.size() > 1 && manifest.files.front().suffix.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the URL of the snapshot {} was written both as a file and as a directory",
                     QuoteText(keys_.GetName()));
  }
  return manifest;
}

Result<std::string> SnapshotWriter::SealFiles(DatasetStore& store) const {
  ASSIGN_OR_RETURN(const SnapshotManifest manifest, BuildManifest(store));
  // Another writer frees the files if this one was paused or cut off for longer than its lease.
  ASSIGN_OR_RETURN(const ManifestPointer stored, FetchManifest(store, keys_));
  if (!stored) return MakeMissingManifestError(keys_);
  RETURN_IF_ERROR(store.Set(keys_.GetManifestKey(), Serialize(manifest), MakeMetadataOptions()));
  ASSIGN_OR_RETURN(const Publication previous, FetchPublication(store, keys_.prefix));
  return Serialize(Publication{keys_.id, options_.keeps_previous ? previous.id : ""});
}

Status SnapshotWriter::Publish(DatasetStore& store) {
  const Result<std::string> publication = SealFiles(store);
  if (!publication.IsOk()) {
    Discard(store);
    return publication.GetCode() == StatusCode::kOutcomeUnknown
               ? MakeError(StatusCode::kRefused, "the snapshot was not published: {}",
                           publication.GetStatus().GetMessage())
               : publication.GetStatus();
  }
  Status status = store.Set(GetLatestKey(keys_.prefix), *publication,
                            MakeMetadataOptions(options_.time_to_live));
  store.ReleaseLease(*lease_);
  // The snapshot is published even if this fails, and the next writer repeats it.
  if (status.IsOk()) std::ignore = FreeUnusedSnapshots(store, keys_.prefix);
  return status;
}

void SnapshotWriter::Discard(DatasetStore& store) {
  std::ignore = DeleteFiles(store, keys_);
  store.ReleaseLease(*lease_);
}

Result<std::string> OpenSnapshot(DatasetStore& store, std::string_view name) {
  ASSIGN_OR_RETURN(const std::string prefix, MakeSnapshotPrefix(name));
  Status status;
  std::string checked_id;
  // A snapshot can be replaced and freed during its check.
  for (int count = 0; count < kMaxOpenAttemptCount; ++count) {
    ASSIGN_OR_RETURN(const Publication publication, FetchPublication(store, prefix));
    if (publication.id.empty()) {
      ASSIGN_OR_RETURN(const FileListing entry, FetchEntry(store, GetLatestKey(prefix)));
      if (entry.files.empty())
        return MakeError(StatusCode::kMiss, "the cache has no snapshot {}", QuoteText(name));
      const ListedFile& file = entry.files.front();
      status = MakeSnapshotError(
          {prefix}, fmt::format("its key {} has no valid value ({})", QuoteText(file.key),
                                file.IsLost() ? file.miss_reason : "lost"));
      if (file.IsLost()) break;
      continue;
    }
    if (std::exchange(checked_id, publication.id) == publication.id) break;
    const SnapshotKeys keys{prefix, publication.id};
    status = CheckFiles(store, keys);
    if (status.IsOk()) return keys.GetRoot();
    if (status.GetCode() != kDataLostCode) break;
  }
  return status;
}

Status DeleteSnapshot(DatasetStore& store, std::string_view name) {
  ASSIGN_OR_RETURN(const std::string prefix, MakeSnapshotPrefix(name));
  RETURN_IF_ERROR(store.Delete(GetLatestKey(prefix)));
  return FreeUnusedSnapshots(store, prefix);
}

}  // namespace stripecache
