#include "client/datasets/miss_classifier.h"

#include <algorithm>
#include <map>
#include <string>

#include "client/datasets/file_names.h"
#include "common/status.h"

namespace stripecache {
namespace {

// A listing can show a write before a read does, so one miss of a listed version proves nothing.
constexpr int kMaxMissCount = 3;

FileRead DescribeLoss(std::string_view key, std::string_view miss_reason) {
  return {.lost_file = ListedFile{std::string(key), miss_reason}};
}

}  // namespace

Result<FileRead> MissClassifier::ReadFile(DatasetStore& store, std::string_view key,
                                          absl::FunctionRef<Status()> read) {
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
      if (const Duration loss_time = entry.loss_times.direct_time; loss_time > Duration(0)) {
        ASSIGN_OR_RETURN(const bool may_be_lost, IsInOlderZarr(store, key, loss_time));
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
  // Unlike this process's clock, the creation time is comparable with the time of a loss.
  const Result<ObjectInfo> info = store.Stat(key);
  if (info.GetCode() != StatusCode::kMiss) RETURN_IF_ERROR(info.GetStatus());
  SetCreationTime(GetParentDirectory(key),
                  info.IsOk() ? info->creation_time.time_since_epoch() : Duration(0));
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
    return FindTime(creation_times_, directory).has_value();
  });
}

MissClassifier::CreationTimes MissClassifier::ListCreationTimes() const {
  const std::lock_guard lock(mutex_);
  return creation_times_.ListEntries("");
}

void MissClassifier::SetCreationTime(std::string_view directory, Duration time) {
  const std::lock_guard lock(mutex_);
  creation_times_.SetValue(directory, time);
}

// Zarr never lists its chunks, and replaces a missing one with the fill value.
Result<bool> MissClassifier::IsInOlderZarr(DatasetStore& store, std::string_view key,
                                           Duration loss_time) {
  for (const std::string_view directory : ListAncestors(key)) {
    for (const std::string_view name : kZarrMetadataNames) {
      const Result<FileListing> metadata = FetchEntry(store, fmt::format("{}/{}", directory, name));
      // The directory is above the token's prefixes.
      if (metadata.GetCode() == StatusCode::kUnauthenticated) break;
      RETURN_IF_ERROR(metadata.GetStatus());
      if (metadata->files.empty()) continue;
      if (metadata->GetOldestWriteTime() <= loss_time) return true;
      return MayPredateLoss(store, directory, loss_time);
    }
    const std::optional<Duration> creation_time = FindTime(creation_times_, directory);
    if (!IsZarrDocument(key) && creation_time && *creation_time <= loss_time) return true;
  }
  if (GetParentDirectory(key).empty() || !IsZarrMetadata(key)) return false;
  // Zarr would create an empty array instead of one that has lost all its files.
  ASSIGN_OR_RETURN(const FileListing listing,
                   FetchListing(store, {std::string(GetParentPrefix(key))}));
  return listing.incomplete_directory == listing.prefix;
}

Result<bool> MissClassifier::MayPredateLoss(DatasetStore& store, std::string_view directory,
                                            Duration loss_time) {
  if (FindTime(oldest_write_times_, directory).value_or(Duration(0)) > loss_time) return false;
  ASSIGN_OR_RETURN(const FileListing listing, FetchListing(store, {fmt::format("{}/", directory)}));
  if (listing.incomplete_directory) return true;
  if (listing.files.empty()) return false;
  const Duration oldest_time = listing.GetOldestWriteTime();
  const std::lock_guard lock(mutex_);
  oldest_write_times_.SetValue(directory, oldest_time);
  return oldest_time <= loss_time;
}

std::optional<Duration> MissClassifier::FindTime(const RecentMap<Duration>& times,
                                                 std::string_view directory) const {
  const std::lock_guard lock(mutex_);
  return times.FindValue(directory);
}

}  // namespace stripecache
