// Splits keys into directories and names, and recognizes the names that the dataset rules know.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace stripecache {

inline constexpr std::array<std::string_view, 3> kZarrMetadataNames{"zarr.json", ".zarray",
                                                                    ".zgroup"};

// Each returned view is a part of the argument.

// Without the final slash. Empty for a key without one.
std::string_view GetParentDirectory(std::string_view key);
// With the final slash.
std::string_view GetParentPrefix(std::string_view key);
std::string_view GetFileName(std::string_view key);
// From the last dot on. The leading dots of a name do not count.
std::string_view GetExtension(std::string_view key);
// Returns the directories above `key`, innermost first, without the root.
std::vector<std::string_view> ListAncestors(std::string_view key);
// Returns what precedes the first Hive partition, such as "day=1", if `key` is in one.
std::optional<std::string_view> GetHivePrefix(std::string_view key);

// Whether the name is one of kZarrMetadataNames, which define an array or a group.
bool IsZarrMetadata(std::string_view key);
// Also accepts attributes and consolidated metadata.
bool IsZarrDocument(std::string_view key);

// Returns the key that is a lost file while `key` replaces the other files of its directory. It
// matches the usual patterns for `key`, such as part-*.parquet.
std::string GetReplacementMarkerKey(std::string_view key);
// A placeholder is a lost file without a record. It represents the pending files of a copy or
// delete, and matches the usual patterns for `key`.
std::string GetPlaceholderKey(std::string_view key);
bool IsPlaceholder(std::string_view key);

}  // namespace stripecache
