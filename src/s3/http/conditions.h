// The Range header and the conditional headers of a read.
#pragma once

#include <optional>
#include <string>

#include "common/status.h"
#include "s3/http/field_text.h"
#include "stripecache/client.h"

namespace stripecache {

struct ByteInterval {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
};

// Without `first`, it selects the final `last` bytes. At least one is present.
struct RangeSelector {
  std::optional<uint64_t> first;
  std::optional<uint64_t> last;  // Inclusive.
};

// Refuses a malformed value and several ranges, which HTTP would allow a server to ignore.
Result<RangeSelector> ParseRange(std::string_view text);
// The result is not empty.
Result<ByteInterval> ResolveRange(const RangeSelector& range, uint64_t value_bytes);

// The dashes of a version tell clients that it is no MD5.
std::string FormatEntityTag(std::string_view version);
// Accepts an entity tag with or without its quotes.
bool IsEntityTagOf(std::string_view tag, std::string_view version);

// Returns false if the object is not modified, and fails if a precondition does not hold. `prefix`
// precedes the names of the four headers, such as "if-match".
Result<bool> EvaluateConditions(const Fields& headers, const ObjectInfo& info,
                                std::string_view prefix = "");

// Whether the Range header applies, despite any If-Range.
bool IsRangeCurrent(const Fields& headers, const ObjectInfo& info);

}  // namespace stripecache
