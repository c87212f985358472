#include "s3/http/conditions.h"

#include <algorithm>

#include "common/text.h"
#include "s3/s3_error.h"

namespace stripecache {
namespace {

bool MatchesTagList(std::string_view tags, std::string_view version, bool accepts_weak_tag) {
  return std::ranges::any_of(SplitList(tags, ','), [&](std::string_view tag) {
    if (accepts_weak_tag && tag.starts_with("W/")) tag.remove_prefix(2);
    return tag == "*" || IsEntityTagOf(tag, version);
  });
}

Result<bool> IsModifiedSince(std::string_view date, const ObjectInfo& info) {
  const auto time = ParseHttpDate(date);
  if (!time)
    return MakeError(S3Error::kInvalidArgument, "the condition's date {} is no HTTP date",
                     QuoteText(date));
  return std::chrono::floor<std::chrono::seconds>(info.creation_time) > *time;
}

}  // namespace

Result<RangeSelector> ParseRange(std::string_view text) {
  if (text.find(',') != std::string_view::npos)
    return MakeError(S3Error::kNotImplemented, "the Range {} has several ranges", QuoteText(text));
  const auto [unit, bounds] = SplitPair(text, '=');
  const auto [first, last] = SplitPair(bounds, '-');
  const RangeSelector range{ParseUnsigned(first), ParseUnsigned(last)};
  if (unit != "bytes" || first == bounds || bounds == "-" ||
      first.empty() == range.first.has_value() || last.empty() == range.last.has_value()) {
    return MakeError(S3Error::kInvalidArgument, "the Range {} is malformed", QuoteText(text));
  }
  if (range.first && range.last && range.first > range.last)
    return MakeError(S3Error::kInvalidRange, "the Range {} ends before it starts", QuoteText(text));
  return range;
}

Result<ByteInterval> ResolveRange(const RangeSelector& range, uint64_t value_bytes) {
  const uint64_t limit = std::min(range.last.value_or(value_bytes), value_bytes);
  const uint64_t offset = range.first.value_or(value_bytes - limit);
  if (offset >= value_bytes)
    return MakeError(S3Error::kInvalidRange, "the range selects none of the object's {} bytes",
                     value_bytes);
  return ByteInterval{offset,
                      (range.first ? std::min(limit + 1, value_bytes) : value_bytes) - offset};
}

std::string FormatEntityTag(std::string_view version) { return fmt::format("\"{}\"", version); }

bool IsEntityTagOf(std::string_view tag, std::string_view version) {
  return tag == version || tag == FormatEntityTag(version);
}

Result<bool> EvaluateConditions(const Fields& headers, const ObjectInfo& info,
                                std::string_view prefix) {
  const auto find_condition = [&](std::string_view name) {
    return FindField(headers, fmt::format("{}{}", prefix, name));
  };
  // As in RFC 9110, an entity tag takes precedence over a date.
  if (const std::string* tags = find_condition("if-match")) {
    if (!MatchesTagList(*tags, info.version, /*accepts_weak_tag=*/false)) {
      return MakeError(S3Error::kPreconditionFailed, "the object's ETag is {}, not {}",
                       FormatEntityTag(info.version), QuoteText(*tags));
    }
  } else if (const std::string* date = find_condition("if-unmodified-since")) {
    ASSIGN_OR_RETURN(const bool is_modified, IsModifiedSince(*date, info));
    if (is_modified)
      return MakeError(S3Error::kPreconditionFailed, "the object was modified at {}",
                       FormatHttpDate(info.creation_time));
  }
  if (const std::string* tags = find_condition("if-none-match"))
    return !MatchesTagList(*tags, info.version, /*accepts_weak_tag=*/true);
  if (const std::string* date = find_condition("if-modified-since"))
    return IsModifiedSince(*date, info);
  return true;
}

bool IsRangeCurrent(const Fields& headers, const ObjectInfo& info) {
  // A date is no strong validator, because several versions can have the same second.
  const std::string* validator = FindField(headers, "if-range");
  return validator == nullptr || IsEntityTagOf(*validator, info.version);
}

}  // namespace stripecache
