#include "client/datasets/snapshot_manifest.h"

#include <algorithm>
#include <utility>

#include "client/datasets/file_listing.h"
#include "common/status.h"
#include "common/text.h"

namespace stripecache {
namespace {

constexpr std::string_view kNameSuffix = ".snapshots/";
constexpr std::string_view kRootInfix = ".snapshots/files-";
constexpr size_t kMaxNameBytes = 512;  // Leaves room for the paths of the files.
constexpr size_t kMaxCachedManifestCount = 64;
constexpr size_t kMaxCachedFileCount = 200'000;  // About 40 MB.

// Returns what is wrong with `name`, or an empty view.
std::string_view FindNameProblem(std::string_view name) {
  if (name.size() > kMaxNameBytes) return "has more than 512 bytes";
  const std::string path = fmt::format("/{}/", name);
  for (const std::string_view component : {"//", "/./", "/../"}) {
    if (path.find(component) != std::string::npos) return "has an empty, '.' or '..' component";
  }
  if (name.find_first_of("*?[]#%\\") != std::string_view::npos ||
      name.find("::") != std::string_view::npos || EscapeText(name) != name)
    return "has '::', one of *?[]#%\\ or an unprintable character, which a URL cannot have";
  if (name.find('=') != std::string_view::npos)
    return "has '=', so readers would take it for a Hive partition";
  if (path.find(kNameSuffix) != std::string::npos)
    return "has a component that ends with '.snapshots'";
  return {};
}

}  // namespace

std::string_view SnapshotKeys::GetName() const {
  return std::string_view(prefix).substr(0, prefix.size() - kNameSuffix.size());
}

Result<std::string> MakeSnapshotPrefix(std::string_view name) {
  if (name.ends_with('/')) name.remove_suffix(1);
  if (const std::string_view problem = FindNameProblem(name); !problem.empty())
    return MakeError(StatusCode::kInvalidArgument, "the snapshot name {} {}", QuoteText(name),
                     problem);
  return fmt::format("{}{}", name, kNameSuffix);
}

bool IsSnapshotId(std::string_view text) {
  return text.size() == kSnapshotIdSize &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

std::optional<SnapshotKeys> FindSnapshot(std::string_view key) {
  const size_t index = key.find(kRootInfix);
  if (index == std::string_view::npos) return std::nullopt;
  const size_t id_index = index + kRootInfix.size();
  const std::string_view id = key.substr(id_index, key.find('/', id_index) - id_index);
  if (!IsSnapshotId(id)) return std::nullopt;
  return SnapshotKeys{std::string(key.substr(0, index + kNameSuffix.size())), std::string(id)};
}

const SnapshotFile* SnapshotManifest::FindFile(std::string_view suffix) const {
  const auto file = std::ranges::lower_bound(files, suffix, std::less<>(), &SnapshotFile::suffix);
  return file != files.end() && file->suffix == suffix ? &*file : nullptr;
}

ManifestPointer ManifestCache::FindManifest(std::string_view key) {
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::find_if(entries_, [&](const auto& x) { return x.first == key; });
  if (entry == entries_.end()) return nullptr;
  std::rotate(entry, entry + 1, entries_.end());
  return entries_.back().second;
}

void ManifestCache::AddManifest(std::string key, ManifestPointer manifest) {
  const std::lock_guard lock(mutex_);
  std::erase_if(entries_, [&](const auto& entry) { return entry.first == key; });
  size_t file_count = manifest->files.size();
  auto first = entries_.end();
  for (size_t count = 1; first != entries_.begin() && count < kMaxCachedManifestCount; ++count) {
    file_count += std::prev(first)->second->files.size();
    if (file_count > kMaxCachedFileCount) break;
    --first;
  }
  entries_.erase(entries_.begin(), first);
  entries_.emplace_back(std::move(key), std::move(manifest));
}

Result<ManifestPointer> FetchManifest(DatasetStore& store, const SnapshotKeys& keys) {
  std::string key = keys.GetManifestKey();
  if (ManifestPointer cached = store.GetManifestCache().FindManifest(key)) return cached;
  const Result<Value> value = store.Get(key);
  if (value.GetCode() == StatusCode::kMiss) return ManifestPointer();
  RETURN_IF_ERROR(value.GetStatus());
  auto manifest = std::make_shared<SnapshotManifest>();
  if (!ByteReader(AsText(value->bytes)).ReadFields(*manifest) ||
      !std::ranges::is_sorted(manifest->files, {}, &SnapshotFile::suffix))
    return ManifestPointer();
  if (manifest->IsSealed()) store.GetManifestCache().AddManifest(std::move(key), manifest);
  return ManifestPointer(std::move(manifest));
}

Status MakeSnapshotError(const SnapshotKeys& keys, std::string_view cause) {
  return MakeError(kDataLostCode,
                   "the snapshot {} is incomplete, because {}: open it again if a later write has "
                   "replaced it, or else write it again",
                   QuoteText(keys.GetName()), cause);
}

Status MakeMissingManifestError(const SnapshotKeys& keys) {
  return MakeSnapshotError(keys, fmt::format("its manifest {} was freed, evicted or lost",
                                             QuoteText(keys.GetManifestKey())));
}

Status CheckSnapshotWrite(DatasetStore& store, std::string_view key) {
  const std::optional<SnapshotKeys> keys = FindSnapshot(key);
  if (!keys) return {};
  ASSIGN_OR_RETURN(const ManifestPointer manifest, FetchManifest(store, *keys));
  if (!manifest) return MakeMissingManifestError(*keys);
  if (!manifest->IsSealed()) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is in a published snapshot, whose files are immutable: write a new snapshot",
                   QuoteText(key));
}

}  // namespace stripecache
