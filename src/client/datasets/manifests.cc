#include "client/datasets/manifests.h"

#include <fmt/format.h>
#include <isa-l/crc.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <optional>
#include <utility>

#include "client/datasets/file_names.h"
#include "common/status.h"
#include "common/text.h"
#include "net/auth/token_keys.h"

namespace stripecache {
namespace {

using namespace std::string_view_literals;

// The empty component hides the key from the directory's readers, but not from its recursive
// delete.
constexpr std::string_view kManifestInfix = "//stripecache-manifest-";
// A value has the sorted CRC-32 of each key. For a copy, this separator follows, then each key
// after its 16-bit size, and zeros up to a multiple of 4 bytes. Release 0.3.1 reads all as hashes.
constexpr std::string_view kNamesSeparator = "\0stripecache-names\0\0"sv;
constexpr size_t kIdBytes = 8;

struct ManifestContents {
  std::vector<uint32_t> hashes;  // Sorted.
  KeySet targets;
};

uint32_t HashKey(std::string_view key) {
  return crc32_gzip_refl(0, reinterpret_cast<const unsigned char*>(key.data()), key.size());
}

static_assert(std::endian::native == std::endian::little);

template <typename Integer>
void AppendInteger(std::string& bytes, Integer value) {
  bytes.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

template <typename Integer>
Integer TakeInteger(std::string_view& bytes) {
  Integer value = 0;
  std::memcpy(&value, bytes.data(), sizeof(value));
  bytes.remove_prefix(sizeof(value));
  return value;
}

// Returns nothing if the manifest has no value, or a malformed one. Omits the targets that do not
// start with `prefix`.
Result<std::optional<ManifestContents>> ReadManifest(DatasetStore& store, std::string_view key,
                                                     std::string_view prefix) {
  using Contents = std::optional<ManifestContents>;
  const Result<Value> value = store.Get(key);
  if (value.GetCode() == StatusCode::kMiss) return Contents();
  RETURN_IF_ERROR(value.GetStatus());
  std::string_view bytes(reinterpret_cast<const char*>(value->bytes.data()), value->bytes.size());
  ManifestContents contents;
  while (bytes.size() >= sizeof(uint32_t) && !bytes.starts_with(kNamesSeparator))
    contents.hashes.push_back(TakeInteger<uint32_t>(bytes));
  std::ranges::sort(contents.hashes);
  bytes.remove_prefix(std::min(bytes.size(), kNamesSeparator.size()));
  while (bytes.size() >= sizeof(uint16_t)) {
    const size_t size = TakeInteger<uint16_t>(bytes);
    if (size > std::min(bytes.size(), kMaxKeyBytes)) return Contents();
    const std::string_view target = bytes.substr(0, size);
    if (size > 0 && target.starts_with(prefix)) contents.targets.emplace(target);
    bytes.remove_prefix(size);
  }
  return Contents(std::move(contents));
}

// Returns the prefix of the directory that has all its files.
std::string_view GetManifestPrefix(std::string_view manifest_key) {
  const size_t size = manifest_key.rfind(kManifestInfix);
  return manifest_key.substr(0, size == 0 ? 0 : size + 1);
}

std::vector<std::string_view> ListAncestorsAndRoot(std::string_view key) {
  std::vector<std::string_view> directories = ListAncestors(key);
  directories.emplace_back();
  return directories;
}

// Returns the keys of the manifests in the directories above `prefix`. Without `includes_listed`,
// omits those that a listing of `prefix` has.
Result<KeySet> ListEnclosingManifests(DatasetStore& store, std::string_view prefix,
                                      bool includes_listed = false) {
  KeySet keys;
  for (const std::string_view directory : ListAncestorsAndRoot(prefix)) {
    const std::string manifest_prefix = fmt::format("{}{}", directory, kManifestInfix);
    if (!includes_listed && manifest_prefix.starts_with(prefix)) continue;
    const Result<FileListing> listing = FetchListing(store, {manifest_prefix});
    // The directory is above the token's prefixes.
    if (listing.GetCode() == StatusCode::kUnauthenticated) break;
    RETURN_IF_ERROR(listing.GetStatus());
    for (const ListedFile& file : listing->files) keys.insert(file.key);
  }
  return keys;
}

KeySet ListExpiredKeys(const FileListing& listing, const KeySet& excluded_keys) {
  KeySet keys;
  for (const ListedFile& file : listing.files) {
    if (file.IsExpired() && !excluded_keys.contains(file.key)) keys.insert(file.key);
  }
  return keys;
}

Result<bool> HasMarkedFile(DatasetStore& store, std::string_view manifest_key) {
  ASSIGN_OR_RETURN(const FileListing listing,
                   FetchListing(store, {std::string(GetManifestPrefix(manifest_key))}));
  ASSIGN_OR_RETURN(const auto manifests, FindManifests(store, listing));
  return manifests.contains(std::string(manifest_key));
}

}  // namespace

Manifest MakeManifest(std::span<const std::string> keys, bool is_copy) {
  std::vector<uint32_t> hashes;
  std::string_view common_prefix = keys.front();
  for (const std::string& key : keys) {
    hashes.push_back(HashKey(key));
    common_prefix = {common_prefix.begin(), std::ranges::mismatch(common_prefix, key).in1};
  }
  std::ranges::sort(hashes);
  Manifest manifest;
  for (const uint32_t hash : hashes) AppendInteger(manifest.value, hash);
  const Digest digest = ComputeSha256(manifest.value);
  const std::span id(reinterpret_cast<const uint8_t*>(digest.data()), kIdBytes);
  for (const std::string_view directory : ListAncestorsAndRoot(common_prefix)) {
    manifest.key = fmt::format("{}{}{:02x}", directory, kManifestInfix, fmt::join(id, ""));
    if (manifest.key.size() <= kMaxKeyBytes) break;
  }
  if (!is_copy) return manifest;
  manifest.value += kNamesSeparator;
  for (const std::string& key : keys) {
    AppendInteger(manifest.value, static_cast<uint16_t>(key.size()));
    manifest.value += key;
  }
  manifest.value.append(-manifest.value.size() % sizeof(uint32_t), '\0');
  return manifest;
}

bool IsManifestKey(std::string_view key) {
  return key.find(kManifestInfix) != std::string_view::npos;
}

Result<std::map<std::string, KeySet>> FindManifests(DatasetStore& store,
                                                    const FileListing& listing) {
  std::map<std::string, KeySet> manifests;
  if (std::ranges::none_of(listing.files, &ListedFile::IsExpired)) return manifests;
  ASSIGN_OR_RETURN(KeySet manifest_keys, ListEnclosingManifests(store, listing.prefix));
  for (const ListedFile& file : listing.files) {
    if (IsManifestKey(file.key)) manifest_keys.insert(file.key);
  }
  for (const std::string& manifest_key : manifest_keys) {
    ASSIGN_OR_RETURN(auto contents, ReadManifest(store, manifest_key, listing.prefix));
    if (!contents) {
      ASSIGN_OR_RETURN(const FileListing entry, FetchEntry(store, manifest_key));
      if (entry.files.empty()) continue;
    }
    KeySet keys = contents ? std::move(contents->targets) : KeySet{manifest_key};
    const std::string_view prefix = GetManifestPrefix(manifest_key);
    bool has_marked_file = false;
    for (const ListedFile& file : listing.files) {
      // A manifest that was evicted may have had any file of its directory.
      if (file.key.starts_with(prefix) &&
          (!contents || std::ranges::binary_search(contents->hashes, HashKey(file.key)))) {
        keys.insert(file.key);
        has_marked_file |= file.IsExpired();
      }
    }
    if (has_marked_file) manifests[manifest_key] = std::move(keys);
  }
  return manifests;
}

Result<FileListing> FetchDatasetListing(DatasetStore& store, std::string_view prefix) {
  const ListOptions options{std::string(prefix)};
  for (int count = 1;; ++count) {
    ASSIGN_OR_RETURN(FileListing listing, FetchConfirmedListing(store, options));
    ASSIGN_OR_RETURN(auto manifests, FindManifests(store, listing));
    for (auto& [manifest_key, keys] : manifests) listing.unfinished_keys.merge(keys);
    const KeySet expired_keys = ListExpiredKeys(listing, listing.unfinished_keys);
    if (expired_keys.empty() || count == kMaxConfirmationCount) return listing;
    // An operation that has deleted its manifest since the listing has also moved its marks.
    ASSIGN_OR_RETURN(const FileListing later, FetchListing(store, options));
    if (expired_keys == ListExpiredKeys(later, listing.unfinished_keys)) return listing;
  }
}

Result<bool> MayHaveUnfinishedFiles(DatasetStore& store, const FileListing& page,
                                    bool is_recursive) {
  const auto is_own_manifest = [&](const ListedFile& file) {
    return IsManifestKey(file.key) && page.prefix.starts_with(GetManifestPrefix(file.key));
  };
  if (std::ranges::any_of(page.files, is_own_manifest)) return true;
  if (std::ranges::none_of(page.files, &ListedFile::IsExpired)) return false;
  if (is_recursive) return true;
  ASSIGN_OR_RETURN(const KeySet manifest_keys,
                   ListEnclosingManifests(store, page.prefix, /*includes_listed=*/true));
  return !manifest_keys.empty();
}

Status AddAbsentTargets(DatasetStore& store, FileListing& listing, bool is_recursive) {
  for (const std::string& key : listing.unfinished_keys) {
    if (!IsManifestKey(key)) continue;
    const std::string_view prefix = GetManifestPrefix(key);
    if (!is_recursive && !listing.prefix.starts_with(prefix)) continue;
    return MakeError(kDataLostCode,
                     "a cp, mv, put or rm in {} is running or has failed, and its list of files "
                     "is lost: repeat it, or delete the dataset",
                     QuoteText(prefix.empty() ? "/" : prefix));
  }
  if (listing.files.empty()) {
    // A prefix with only absent targets has no marked file that would lead to the manifest.
    ASSIGN_OR_RETURN(const KeySet manifest_keys, ListEnclosingManifests(store, listing.prefix));
    for (const std::string& manifest_key : manifest_keys) {
      ASSIGN_OR_RETURN(auto contents, ReadManifest(store, manifest_key, listing.prefix));
      if (!contents || contents->targets.empty()) continue;
      ASSIGN_OR_RETURN(const bool is_unfinished, HasMarkedFile(store, manifest_key));
      if (is_unfinished) listing.unfinished_keys.merge(contents->targets);
    }
  }
  std::vector<ListedFile> targets;
  for (const std::string& key : listing.unfinished_keys)
    targets.push_back({.key = key, .miss_reason = "lost", .is_absent = true});
  listing.AddFiles(std::move(targets));
  return {};
}

std::vector<std::string> ListPlaceholderKeys(const KeySet& unfinished_keys) {
  std::map<std::pair<std::string_view, bool>, std::string_view> last_keys;
  for (const std::string& key : unfinished_keys) {
    // PyArrow ignores the names that start with "_" or ".".
    const bool is_hidden = GetFileName(key).find_first_of("_.") == 0;
    if (!IsManifestKey(key)) last_keys[{GetParentPrefix(key), is_hidden}] = key;
  }
  std::vector<std::string> keys;
  keys.reserve(last_keys.size());
  for (const auto& [directory, key] : last_keys) keys.push_back(GetPlaceholderKey(key));
  return keys;
}

void AddPlaceholders(FileListing& listing) {
  std::erase_if(listing.files, [](const ListedFile& file) { return file.is_absent; });
  std::vector<ListedFile> placeholders;
  for (std::string& key : ListPlaceholderKeys(std::exchange(listing.unfinished_keys, {})))
    placeholders.push_back({std::move(key), "lost"});
  listing.AddFiles(std::move(placeholders));
}

Status DeleteUnusedManifest(DatasetStore& store, std::string_view manifest_key) {
  ASSIGN_OR_RETURN(const bool is_used, HasMarkedFile(store, manifest_key));
  return is_used ? Status() : store.Delete(manifest_key);
}

Status DeleteSupersededManifests(DatasetStore& store, std::span<const std::string> keys) {
  const std::string own_key = MakeManifest(keys, /*is_copy=*/false).key;
  ASSIGN_OR_RETURN(const FileListing listing,
                   FetchListing(store, {own_key.substr(0, own_key.size() - 2 * kIdBytes)}));
  for (const ListedFile& file : listing.files) {
    ASSIGN_OR_RETURN(const auto contents, ReadManifest(store, file.key, ""));
    if (contents && std::ranges::any_of(keys, [&](const std::string& key) {
          return std::ranges::binary_search(contents->hashes, HashKey(key));
        })) {
      RETURN_IF_ERROR(DeleteUnusedManifest(store, file.key));
    }
  }
  return {};
}

}  // namespace stripecache
