#include "client/datasets/file_names.h"

#include <fmt/core.h>

#include <algorithm>

namespace stripecache {
namespace {

constexpr std::string_view kPlaceholderLabel = "stripecache-unfinished";

// Inserts `label` after the stem of the name.
std::string InsertLabel(std::string_view key, std::string_view label) {
  const size_t stem_end = std::min(key.find('.', GetParentPrefix(key).size()), key.size());
  return fmt::format("{}.{}{}", key.substr(0, stem_end), label, key.substr(stem_end));
}

}  // namespace

std::string_view GetParentDirectory(std::string_view key) {
  const std::string_view prefix = GetParentPrefix(key);
  return prefix.substr(0, prefix.size() - 1);
}

std::string_view GetParentPrefix(std::string_view key) { return key.substr(0, key.rfind('/') + 1); }

std::string_view GetFileName(std::string_view key) { return key.substr(key.rfind('/') + 1); }

std::string_view GetExtension(std::string_view key) {
  std::string_view name = GetFileName(key);
  name.remove_prefix(std::min(name.find_first_not_of('.'), name.size()));
  return name.substr(std::min(name.rfind('.'), name.size()));
}

std::vector<std::string_view> ListAncestors(std::string_view key) {
  std::vector<std::string_view> directories;
  for (key = GetParentDirectory(key); !key.empty(); key = GetParentDirectory(key))
    directories.push_back(key);
  return directories;
}

std::optional<std::string_view> GetHivePrefix(std::string_view key) {
  const size_t index = GetParentDirectory(key).find('=');
  if (index == std::string_view::npos) return std::nullopt;
  return GetParentPrefix(key.substr(0, index));
}

bool IsZarrMetadata(std::string_view key) {
  return std::ranges::count(kZarrMetadataNames, GetFileName(key)) > 0;
}

bool IsZarrDocument(std::string_view key) {
  return IsZarrMetadata(key) || GetFileName(key) == ".zattrs" || GetFileName(key) == ".zmetadata";
}

std::string GetReplacementMarkerKey(std::string_view key) { return InsertLabel(key, "incomplete"); }

std::string GetPlaceholderKey(std::string_view key) { return InsertLabel(key, kPlaceholderLabel); }

bool IsPlaceholder(std::string_view key) {
  const std::string_view name = GetFileName(key);
  const size_t stem_end = name.find('.');
  if (stem_end == std::string_view::npos) return false;
  const std::string_view suffix = name.substr(stem_end + 1);
  return suffix.substr(0, suffix.find('.')) == kPlaceholderLabel;
}

}  // namespace stripecache
