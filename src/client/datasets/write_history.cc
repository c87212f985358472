#include "client/datasets/write_history.h"

#include <algorithm>

#include "client/datasets/file_names.h"
#include "client/datasets/snapshot_manifest.h"
#include "common/status.h"

namespace stripecache {
namespace {

// Neither a reset nor the loss of a file and then of its name fits between closer writes.
constexpr Duration kMinLossTime = std::chrono::milliseconds(50);

// A concurrent write may have supplied the stamp, so the times must also exclude a reset.
bool MayHaveLostWrite(const FileListing& entry, const WriteMoment& write) {
  return entry.MayHaveLossAfter(write) || entry.MayHaveLossAfter({write.time});
}

}  // namespace

Result<std::vector<std::string>> WriteHistory::FinishWrite(
    DatasetStore& store, MissClassifier& misses, std::string_view key,
    std::chrono::steady_clock::time_point start_time) {
  // The publication of a snapshot detects every loss since its start.
  if (FindSnapshot(key)) return std::vector<std::string>();
  // The write has read the cluster time from the nodes.
  const Duration now = store.GetClusterTime();
  const FileWrite write(key, WriteMoment{now - (std::chrono::steady_clock::now() - start_time),
                                         store.GetWriteStamp()});
  // Zarr looks for metadata once to create it, and more often to open or else create it.
  if (misses.TakeMissCount(key) == 1) RemoveDirectory(GetParentDirectory(key));
  RETURN_IF_ERROR(FindSuspectKeys(store, key));
  std::vector<std::string> forgotten_keys;
  for (const auto& [suspect_key, moment] : ListSuspectWrites(key)) {
    ASSIGN_OR_RETURN(const FileListing entry, FetchEntry(store, suspect_key));
    if (entry.files.empty() && MayHaveLostWrite(entry, moment)) {
      forgotten_keys.push_back(suspect_key);
    } else {
      const std::lock_guard lock(mutex_);
      suspect_writes_.TakeValue(suspect_key);
    }
  }
  if (forgotten_keys.empty()) {
    RecordWrite(write);
    RETURN_IF_ERROR(misses.RecordAccess(store, key));
  }
  return forgotten_keys;
}

void WriteHistory::RemoveKey(std::string_view key) {
  const std::lock_guard lock(mutex_);
  EraseKey(key);
}

std::vector<std::string> WriteHistory::RemovePrefix(std::string_view prefix) {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> keys;
  for (auto& [key, moment] : writes_.ListEntries(prefix)) {
    EraseKey(key);
    keys.push_back(std::move(key));
  }
  return keys;
}

std::vector<std::string> WriteHistory::RemoveDirectory(std::string_view directory) {
  {
    const std::lock_guard lock(mutex_);
    if (!directories_.TakeValue(directory)) return {};
  }
  return RemovePrefix(fmt::format("{}/", directory));
}

Status WriteHistory::FindSuspectKeys(DatasetStore& store, std::string_view key) {
  // The outermost directory of each write includes the others.
  std::map<std::string, std::pair<WriteMoment, std::string_view>> directories;
  for (const std::string_view directory : ListAncestors(key)) {
    const std::lock_guard lock(mutex_);
    if (const auto writes = directories_.FindValue(directory))
      directories[writes->last_write.first] = {writes->last_write.second, directory};
  }
  for (const auto& [last_key, write] : directories) {
    const auto& [moment, directory] = write;
    if (std::chrono::abs(store.GetClusterTime() - moment.time) <= kMinLossTime) continue;
    ASSIGN_OR_RETURN(const FileListing entry, FetchEntry(store, last_key));
    if (!MayHaveLostWrite(entry, moment) || entry.MayLackFiles()) continue;
    const std::string prefix = fmt::format("{}/", directory);
    // A token may lack the outer directory. Each of its writes is then checked alone.
    Result<FileListing> listing = FetchListing(store, {prefix});
    if (listing.GetCode() == StatusCode::kUnauthenticated) listing = FileListing();
    RETURN_IF_ERROR(listing.GetStatus());
    const std::lock_guard lock(mutex_);
    for (const auto& [written_key, written_moment] : writes_.ListEntries(prefix)) {
      if (!std::ranges::binary_search(listing->files, written_key, {}, &ListedFile::key))
        suspect_writes_.SetValue(written_key, written_moment);
    }
  }
  return {};
}

std::vector<WriteHistory::FileWrite> WriteHistory::ListSuspectWrites(std::string_view key) {
  const std::string top_prefix = fmt::format("{}/", key.substr(0, key.find('/')));
  const std::lock_guard lock(mutex_);
  std::vector<FileWrite> writes = suspect_writes_.ListEntries(top_prefix);
  // Another process may have deleted and rewritten the other datasets, so they remain suspect.
  std::erase_if(writes, [&](const FileWrite& write) { return !IsSameDataset(write.first, key); });
  return writes;
}

void WriteHistory::RecordWrite(const FileWrite& write) {
  const std::lock_guard lock(mutex_);
  writes_.SetValue(write.first, write.second);
  for (const std::string_view directory : ListAncestors(write.first))
    directories_.SetValue(directory, {write, !directories_.FindValue(directory)});
}

// Returns whether a reader may take the file `key` for a part of the dataset of `lost_key`.
bool WriteHistory::IsSameDataset(std::string_view lost_key, std::string_view key) const {
  if (GetParentDirectory(lost_key) == GetParentDirectory(key)) return true;
  for (const std::string_view directory : ListAncestors(key)) {
    if (!lost_key.starts_with(key.substr(0, directory.size() + 1))) continue;
    for (const std::string_view name : kZarrMetadataNames) {
      if (writes_.FindValue(fmt::format("{}/{}", directory, name))) return true;
    }
  }
  const std::optional<std::string_view> lost_table = GetHivePrefix(lost_key);
  const std::optional<std::string_view> table = GetHivePrefix(key);
  if (!lost_table && !table) return GetExtension(lost_key) == GetExtension(key);
  return (lost_table && key.starts_with(*lost_table)) || (table && lost_key.starts_with(*table));
}

void WriteHistory::EraseKey(std::string_view key) {
  writes_.TakeValue(key);
  suspect_writes_.TakeValue(key);
  // Saves the lookup of the last write when a partition is replaced.
  const auto writes = directories_.FindValue(GetParentDirectory(key));
  if (writes && writes->is_only_write && writes->last_write.first == key)
    directories_.TakeValue(GetParentDirectory(key));
}

}  // namespace stripecache
