#include "client/datasets/datasets.h"

#include <algorithm>
#include <string>
#include <utility>

#include "client/datasets/file_names.h"
#include "client/datasets/manifests.h"
#include "client/datasets/snapshot_manifest.h"
#include "client/listing/entry_list_operation.h"
#include "common/status.h"
#include "common/text.h"

namespace stripecache {
namespace {

// Returns the page of `query`, given the files from its start on.
ListPage MakePage(const FileListing& listing, const ListQuery& query) {
  ListPage page;
  std::string_view last_name = query.start_after;
  uint64_t count = 0;
  for (const ListedFile& file : listing.files) {
    const std::string_view common_prefix = GetCommonPrefix(file.key, query.prefix, query.delimiter);
    const std::string_view name = common_prefix.empty() ? file.key : common_prefix;
    if (name <= last_name || (IsManifestKey(file.key) && name.find("//") != std::string_view::npos))
      continue;
    if (count++ == query.limit) {
      page.next_start_after = last_name;
      return page;
    }
    last_name = name;
    if (common_prefix.empty()) {
      const std::chrono::system_clock::time_point creation_time(file.creation_time);
      const uint64_t size_bytes = file.IsLost() && name.ends_with('/') ? 0 : file.size_bytes;
      page.objects.push_back({file.key, size_bytes, file.version, creation_time});
    } else {
      page.common_prefixes.emplace_back(name);
    }
  }
  if (listing.is_truncated) {
    const std::string& key = listing.files.back().key;
    const std::string_view common_prefix = GetCommonPrefix(key, query.prefix, query.delimiter);
    page.next_start_after = common_prefix.empty() ? key : common_prefix;
  }
  return page;
}

std::string DescribeRemedy(std::string_view prefix) {
  return fmt::format("delete the dataset by a delete of the key '{}{}'", EscapeText(prefix),
                     kAllFilesName);
}

Status CheckCompleteness(const FileListing& listing, bool is_recursive) {
  if (listing.prefix.empty() || !listing.IsIncomplete(is_recursive)) return {};
  // A prefix that ends within a name can select a small part of its parent directory.
  const std::string directory = listing.prefix.ends_with('/') ? listing.prefix : "DIRECTORY/";
  return MakeIncompleteError(listing, DescribeRemedy(directory));
}

// Returns the page from a listing of all files, to which it adds those of unfinished copies.
Result<ListPage> FetchPageOfAllFiles(DatasetStore& store, const ListQuery& query) {
  const bool is_recursive = query.delimiter != "/";
  ASSIGN_OR_RETURN(FileListing listing, FetchDatasetListing(store, query.prefix));
  RETURN_IF_ERROR(CheckCompleteness(listing, is_recursive));
  const auto count_names = [&] {
    const ListPage page = MakePage(listing, {.prefix = query.prefix, .delimiter = query.delimiter});
    return page.objects.size() + page.common_prefixes.size();
  };
  const size_t stored_count = count_names();
  RETURN_IF_ERROR(AddAbsentTargets(store, listing, is_recursive));
  AddPlaceholders(listing);
  ListPage page = MakePage(listing, query);
  // A page without a marked file would lack the added names.
  if ((page.next_start_after || !query.start_after.empty()) && count_names() != stored_count) {
    return MakeError(kDataLostCode,
                     "a cp, mv, put or rm in {} is running or has failed: repeat it, or {}",
                     QuoteText(query.prefix), DescribeRemedy(GetParentPrefix(query.prefix)));
  }
  return page;
}

}  // namespace

Status Datasets::ReadFile(std::string_view key, absl::FunctionRef<Status()> read,
                          const std::string& version) {
  // Some writers mark a directory with an empty value, whose loss removes no data.
  if (key.ends_with('/')) return read();
  ASSIGN_OR_RETURN(const FileRead outcome, misses_.ReadFile(*store_, key, read, version));
  if (outcome.lost_file) return MakeLostFileError(*outcome.lost_file);
  return outcome.is_hit ? Status() : Status(StatusCode::kMiss, "no_record");
}

Result<ListPage> Datasets::ListFiles(const ListQuery& query) {
  const ListOptions options{.prefix = query.prefix,
                            .start_after = query.start_after,
                            .limit = query.limit,
                            .delimiter = query.delimiter};
  RETURN_IF_ERROR(ValidateListOptions(options));
  ASSIGN_OR_RETURN(FileListing listing, FetchConfirmedListing(*store_, options));
  const bool is_recursive = query.delimiter != "/";
  const bool is_first_page = query.start_after.empty();
  if (listing.files.empty() && is_first_page) {
    RETURN_IF_ERROR(CheckCompleteness(listing, is_recursive));
    RETURN_IF_ERROR(AddAbsentTargets(*store_, listing, is_recursive));
    if (!listing.files.empty()) return FetchPageOfAllFiles(*store_, query);
    // A caller that replaces the directory skips its delete.
    if (query.prefix.ends_with('/')) history_.RemoveDirectory(GetParentDirectory(query.prefix));
    return ListPage();
  }
  if (!listing.files.empty()) RETURN_IF_ERROR(CheckCompleteness(listing, is_recursive));
  // Any file can be the one that predates a loss, and a reader of all files gets the last page.
  const bool has_all_files =
      is_first_page && std::ranges::all_of(listing.files, [&](const ListedFile& file) {
        return GetCommonPrefix(file.key, query.prefix, query.delimiter).empty();
      });
  if (listing.HasLossTime() && !listing.is_truncated && !has_all_files && !query.prefix.empty())
    return FetchPageOfAllFiles(*store_, query);
  ASSIGN_OR_RETURN(const bool may_be_unfinished,
                   MayHaveUnfinishedFiles(*store_, listing, is_recursive));
  if (may_be_unfinished) return FetchPageOfAllFiles(*store_, query);
  return MakePage(listing, query);
}

Status Datasets::WriteFile(std::string_view key, absl::FunctionRef<Status()> write) {
  const auto start_time = std::chrono::steady_clock::now();
  RETURN_IF_ERROR(CheckSnapshotWrite(*store_, key));
  RETURN_IF_ERROR(write());
  Status refusal;
  for (;;) {
    ASSIGN_OR_RETURN(const auto keys, history_.FinishWrite(*store_, misses_, key, start_time));
    if (keys.empty()) return {};
    RETURN_IF_ERROR(refusal);
    for (const std::string& lost_key : keys) {
      // A concurrent write of the key causes a refusal, and makes the name known.
      Status status = store_->CreateLostFile(lost_key);
      if (status.GetCode() == StatusCode::kRefused) refusal = std::exchange(status, {});
      RETURN_IF_ERROR(status);
    }
  }
}

Status Datasets::DeleteFiles(std::span<const std::string> keys,
                             absl::FunctionRef<Status()> delete_keys) {
  for (const std::string& key : keys) history_.RemoveKey(key);
  RETURN_IF_ERROR(delete_keys());
  for (const std::string& key : keys) {
    const std::string_view prefix = GetParentPrefix(key);
    if (GetFileName(key) != kAllFilesName || prefix.empty()) continue;
    ASSIGN_OR_RETURN(const FileListing listing, FetchDatasetListing(*store_, prefix));
    if (!listing.MayLackFiles() && listing.unfinished_keys.empty()) continue;
    history_.RemoveDirectory(GetParentDirectory(key));
    RETURN_IF_ERROR(store_->DeletePrefix(prefix));
  }
  return {};
}

}  // namespace stripecache
