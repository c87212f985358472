// Keeps an object's headers in the content type of its value, the only text that a record has.
#pragma once

#include <array>
#include <string>

#include "common/status.h"
#include "s3/http/field_text.h"

namespace stripecache {

// Stored beside Content-Type and the user's metadata.
inline constexpr auto kStoredHeaderNames = std::to_array<std::string_view>(
    {"cache-control", "content-disposition", "content-encoding", "content-language", "expires"});

// Returns the Content-Type, with a further parameter for any other stored headers.
Result<std::string> EncodeObjectMetadata(const Fields& headers);
// Accepts any content type. The names in the result are valid header names in lower case.
Fields DecodeObjectMetadata(std::string_view content_type);

}  // namespace stripecache
