// The checksums with which S3 clients protect an upload.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/status.h"

namespace stripecache {

inline constexpr std::string_view kChecksumHeaderPrefix = "x-amz-checksum-";

// Copies share their state.
struct Checksum {
  std::function<void(ByteSpan)> add_bytes;
  std::function<std::string()> finish_digest;  // A CRC is big-endian.
};

// `algorithm` is in lower case, such as "crc32c".
Result<Checksum> CreateChecksum(std::string_view algorithm);
Result<std::string> ComputeDigest(std::string_view algorithm, ByteSpan bytes);

// Compares `digest` with the client's Base64 text.
Status VerifyDigest(std::string_view algorithm, std::string_view digest,
                    std::string_view expected_text);

}  // namespace stripecache
