#include "client/datasets/miss_classifier.h"

#include <algorithm>
#include <map>
#include <string>

#include "client/datasets/file_names.h"
#include "client/datasets/snapshot_manifest.h"
#include "common/status.h"

namespace stripecache {
namespace {

// A listing can show a write before a read does, so one miss of a listed version proves nothing.
constexpr int kMaxMissCount = 3;

FileRead DescribeLoss(std::string_view key, std::string_view miss_reason) {
  return {.lost_file = ListedFile{std::string(key), miss_reason}};
}

Result<FileRead> ReadSnapshotFile(DatasetStore& store, std::string_view key,
                                  const SnapshotFile& file, absl::FunctionRef<Status()> read,
                                  const std::string& version) {
  const Status status = read();
  const bool is_hit = status.GetCode() != StatusCode::kMiss;
  if (is_hit) RETURN_IF_ERROR(status);
  if (is_hit && !version.empty())
    return version == file.version ? FileRead{.is_hit = true} : DescribeLoss(key, "overwritten");
  // A replaced version never returns, so one that is still current is the one that was read.
  ASSIGN_OR_RETURN(const FileListing entry, FetchEntry(store, key));
  if (entry.files.empty()) return DescribeLoss(key, "freed or lost");
  const ListedFile& stored = entry.files.front();
  if (stored.IsLost()) return FileRead{.lost_file = stored};
  if (stored.version != file.version) return DescribeLoss(key, "overwritten");
  return is_hit ? FileRead{.is_hit = true} : DescribeLoss(key, "lost");
}

}  // namespace

Result<FileRead> MissClassifier::ReadFile(DatasetStore& store, std::string_view key,
                                          absl::FunctionRef<Status()> read,
                                          const std::string& version) {
  if (const std::optional<SnapshotKeys> keys = FindSnapshot(key)) {
    ASSIGN_OR_RETURN(const ManifestPointer manifest, FetchManifest(store, *keys));
    if (!manifest) return DescribeLoss(key, "freed or lost");
    if (manifest->IsSealed()) {
      const SnapshotFile* file = manifest->FindFile(key.substr(keys->GetRoot().size()));
      return file != nullptr ? ReadSnapshotFile(store, key, *file, read, version) : FileRead();
    }
  }
  std::map<std::string, int> miss_counts;  // By version.
  for (;;) {
    if (const Status status = read(); status.GetCode() != StatusCode::kMiss) {
      RETURN_IF_ERROR(status);
      RETURN_IF_ERROR(RecordAccess(store, key));
      return FileRead{.is_hit = true};
    }
    ASSIGN_OR_RETURN(const FileListing entry, FetchEntry(store, key));
    if (entry.files.empty()) {
      if (IsPlaceholder(key)) return DescribeLoss(key, "lost");
      if (entry.HasLossTime()) {
        ASSIGN_OR_RETURN(const bool may_be_lost, IsInOlderZarr(store, entry));
        if (may_be_lost) return DescribeLoss(key, "lost, or never written");
      }
      RecordMiss(key);
      return FileRead();
    }
    const ListedFile& file = entry.files.front();
    if (file.IsLost()) return FileRead{.lost_file = file};
    if (++miss_counts[file.version] == kMaxMissCount) return DescribeLoss(key, "lost");
  }
}

Status MissClassifier::RecordAccess(DatasetStore& store, std::string_view key) {
  if (!IsZarrMetadata(key)) return {};
  // Unlike this process's clock, the record is comparable with a loss.
  ASSIGN_OR_RETURN(const FileListing entry, FetchEntry(store, key));
  SetCreation(GetParentDirectory(key),
              entry.files.empty() ? WriteMoment() : entry.files.front().GetWriteMoment());
  return {};
}

void MissClassifier::RecordMiss(std::string_view key) {
  if (!IsZarrMetadata(key)) return;
  const std::lock_guard lock(mutex_);
  miss_counts_.SetValue(key, miss_counts_.FindValue(key) ? 2 : 1);
}

int MissClassifier::TakeMissCount(std::string_view key) {
  const std::lock_guard lock(mutex_);
  return miss_counts_.TakeValue(key).value_or(0);
}

bool MissClassifier::IsInOpenedZarr(std::string_view key) const {
  return std::ranges::any_of(ListAncestors(key), [this](std::string_view directory) {
    return FindCreation(directory).has_value();
  });
}

MissClassifier::Creations MissClassifier::ListCreations() const {
  const std::lock_guard lock(mutex_);
  return creations_.ListEntries("");
}

void MissClassifier::SetCreation(std::string_view directory, const WriteMoment& moment) {
  const std::lock_guard lock(mutex_);
  creations_.SetValue(directory, moment);
}

// Zarr never lists its chunks, and replaces a missing one with the fill value.
Result<bool> MissClassifier::IsInOlderZarr(DatasetStore& store, const FileListing& entry) {
  const std::string_view key = entry.prefix;
  for (const std::string_view directory : ListAncestors(key)) {
    for (const std::string_view name : kZarrMetadataNames) {
      const Result<FileListing> metadata = FetchEntry(store, fmt::format("{}/{}", directory, name));
      // The directory is above the token's prefixes.
      if (metadata.GetCode() == StatusCode::kUnauthenticated) break;
      RETURN_IF_ERROR(metadata.GetStatus());
      if (metadata->files.empty()) continue;
      if (entry.MayHaveLossAfter(metadata->files.front().GetWriteMoment())) return true;
      return MayPredateLoss(store, directory, entry);
    }
    const std::optional<WriteMoment> creation = FindCreation(directory);
    if (!IsZarrDocument(key) && creation && entry.MayHaveLossAfter(*creation)) return true;
  }
  if (GetParentDirectory(key).empty() || !IsZarrMetadata(key)) return false;
  // Zarr would create an empty array instead of one that has lost all its files.
  ASSIGN_OR_RETURN(const FileListing listing,
                   FetchListing(store, {std::string(GetParentPrefix(key))}));
  return listing.incomplete_directory == listing.prefix;
}

Result<bool> MissClassifier::MayPredateLoss(DatasetStore& store, std::string_view directory,
                                            const FileListing& entry) {
  const auto may_predate_loss = [&](const std::pair<const MapStamp, Duration>& write) {
    return entry.MayHaveLossAfter({write.second, write.first});
  };
  {
    const std::lock_guard lock(mutex_);
    const auto writes = earliest_writes_.FindValue(directory);
    if (writes && std::ranges::none_of(*writes, may_predate_loss)) return false;
  }
  ASSIGN_OR_RETURN(const FileListing listing, FetchListing(store, {fmt::format("{}/", directory)}));
  if (listing.incomplete_directory) return true;
  if (listing.files.empty()) return false;
  std::map<MapStamp, Duration> writes;
  for (const ListedFile& file : listing.files) {
    const WriteMoment moment = file.GetWriteMoment();
    Duration& time = writes.try_emplace(moment.stamp, moment.time).first->second;
    time = std::min(time, moment.time);
  }
  const std::lock_guard lock(mutex_);
  earliest_writes_.SetValue(directory, writes);
  return std::ranges::any_of(writes, may_predate_loss);
}

std::optional<WriteMoment> MissClassifier::FindCreation(std::string_view directory) const {
  const std::lock_guard lock(mutex_);
  return creations_.FindValue(directory);
}

}  // namespace stripecache
