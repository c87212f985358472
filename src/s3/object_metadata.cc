#include "s3/object_metadata.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/text.h"
#include "s3/s3_error.h"
#include "stripecache/client.h"

namespace stripecache {
namespace {

constexpr std::string_view kParameterStart = ";s3=";
constexpr std::string_view kUserPrefix = "x-amz-meta-";
// Distinguishes a header of kStoredHeaderNames from the user's metadata.
constexpr char kStandardMark = '~';

bool IsValidUserName(std::string_view name) {
  return !name.empty() && name[0] != kStandardMark &&
         EncodeUrlText(name, "!#$%&'*+^`|") == ConvertToLowerCase(name);
}

}  // namespace

Result<std::string> EncodeObjectMetadata(const Fields& headers) {
  Fields stored;
  for (const auto& [name, value] : headers) {
    if (name.starts_with(kUserPrefix)) {
      const std::string user_name = name.substr(kUserPrefix.size());
      if (!IsValidUserName(user_name))
        return MakeError(S3Error::kInvalidArgument, "the metadata name {} is invalid",
                         QuoteText(user_name));
      stored[user_name] = value;
    } else if (name == "content-encoding") {
      std::vector<std::string_view> codings = SplitList(value, ',');
      std::erase(codings, "aws-chunked");
      if (!codings.empty()) stored[kStandardMark + name] = fmt::to_string(fmt::join(codings, ","));
    } else if (std::ranges::count(kStoredHeaderNames, name) > 0) {
      stored[kStandardMark + name] = value;
    }
  }
  std::string content_type(GetField(headers, "content-type"));
  if (!stored.empty() || content_type.find(kParameterStart) != std::string::npos)
    content_type += fmt::format("{}{}", kParameterStart, EncodeQuery(stored, "\"'(),/:=@"));
  if (content_type.size() <= kMaxContentTypeBytes) return content_type;
  return MakeError(S3Error::kMetadataTooLarge,
                   "the content type and the metadata take {} bytes, and the limit is {}",
                   content_type.size(), kMaxContentTypeBytes);
}

Fields DecodeObjectMetadata(std::string_view content_type) {
  Fields headers;
  const size_t index = content_type.rfind(kParameterStart);
  if (index != std::string_view::npos) {
    for (const auto& [name, value] :
         DecodeQuery(content_type.substr(index + kParameterStart.size())).value_or(Fields())) {
      if (IsValidUserName(name)) {
        headers[std::string(kUserPrefix) + name] = value;
      } else if (name.starts_with(kStandardMark) &&
                 std::ranges::count(kStoredHeaderNames, name.substr(1)) > 0) {
        headers[name.substr(1)] = value;
      }
    }
  }
  const std::string_view media_type = content_type.substr(0, index);
  headers["content-type"] = media_type.empty() ? "binary/octet-stream" : media_type;
  return headers;
}

}  // namespace stripecache
