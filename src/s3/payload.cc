#include "s3/payload.h"

#include <absl/strings/escaping.h>

#include "common/text.h"
#include "s3/checksum.h"

namespace stripecache {
namespace {

constexpr std::string_view kHashHeader = "x-amz-content-sha256";
constexpr std::string_view kUnsignedChunks = "STREAMING-UNSIGNED-PAYLOAD-TRAILER";
constexpr std::string_view kSignedChunks = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD";
constexpr std::string_view kSignedChunksAndTrailer = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER";
// The checksums then read the bytes from the processor's cache.
constexpr size_t kMaxReceiveBytes = 256 * kKiB;
constexpr size_t kMaxTrailerLineCount = 16;

bool IsChunked(const Fields& headers) {
  const std::string_view hash = GetField(headers, kHashHeader);
  return hash == kUnsignedChunks || hash == kSignedChunks || hash == kSignedChunksAndTrailer;
}

class PayloadReader {
 public:
  PayloadReader(const Fields& headers, const ReceiveFunction& receive_body,
                SignatureVerifier* verifier)
      : headers_(headers),
        input_(receive_body),
        verifier_(GetField(headers, kHashHeader) == kUnsignedChunks ? nullptr : verifier) {}

  Result<Fields> ReadPayload(MutableByteSpan destination) {
    RETURN_IF_ERROR(StartChecksums());
    RETURN_IF_ERROR(IsChunked(headers_) ? ReadChunks(destination) : ReadBytes(destination));
    ASSIGN_OR_RETURN(const bool is_at_end, input_.IsAtEnd());
    if (!is_at_end)
      return MakeError(S3Error::kIncompleteBody, "the body continues after its payload of {} bytes",
                       destination.size());
    RETURN_IF_ERROR(VerifyChecksums());
    return std::move(expected_checksums_);
  }

 private:
  struct NamedChecksum {
    std::string header_name;
    std::string algorithm;
    Checksum checksum;
  };

  Status AddChecksum(std::string_view header_name, std::string_view algorithm) {
    ASSIGN_OR_RETURN(Checksum checksum, CreateChecksum(algorithm));
    checksums_.push_back({std::string(header_name), std::string(algorithm), std::move(checksum)});
    return {};
  }

  Status StartChecksums() {
    const std::string_view hash = GetField(headers_, kHashHeader);
    if (!IsChunked(headers_)) {
      // The chunk headers would otherwise become a part of the value.
      if (GetField(headers_, "content-encoding").find("aws-chunked") != std::string_view::npos ||
          hash.starts_with("STREAMING")) {
        return MakeError(S3Error::kNotImplemented, "aws-chunked with the {} {} is not supported",
                         kHashHeader, QuoteText(hash));
      }
      if (!hash.empty() && hash != "UNSIGNED-PAYLOAD")
        RETURN_IF_ERROR(AddChecksum(kHashHeader, "sha256"));
    }
    if (headers_.contains("content-md5")) RETURN_IF_ERROR(AddChecksum("content-md5", "md5"));
    expected_checksums_ = SelectChecksumHeaders(headers_);
    for (const std::string_view name : SplitList(GetField(headers_, "x-amz-trailer"), ',')) {
      const std::string lower_name = ConvertToLowerCase(name);
      if (!lower_name.starts_with(kChecksumHeaderPrefix) ||
          !expected_checksums_.emplace(lower_name, "").second)
        return MakeError(S3Error::kInvalidRequest,
                         "the x-amz-trailer {} is no checksum, or repeats one", QuoteText(name));
    }
    for (const auto& [name, value] : expected_checksums_)
      RETURN_IF_ERROR(AddChecksum(name, name.substr(kChecksumHeaderPrefix.size())));
    return {};
  }

  Status VerifyChecksums() {
    for (const auto& [header_name, algorithm, checksum] : checksums_) {
      const std::string digest = checksum.finish_digest();
      const std::string_view expected = GetField(
          expected_checksums_.contains(header_name) ? expected_checksums_ : headers_, header_name);
      if (header_name != kHashHeader) {
        RETURN_IF_ERROR(VerifyDigest(algorithm, digest, expected));
      } else if (const std::string hash = absl::BytesToHexString(digest);
                 hash != ConvertToLowerCase(expected)) {
        return MakeError(S3Error::kSha256Mismatch, "the payload's SHA-256 is '{}', expected {}",
                         hash, QuoteText(expected));
      }
    }
    return {};
  }

  Status ReadBytes(MutableByteSpan destination) {
    while (!destination.empty()) {
      ASSIGN_OR_RETURN(
          const size_t size,
          input_.ReadSome(destination.first(std::min(destination.size(), kMaxReceiveBytes))));
      for (const NamedChecksum& named : checksums_)
        named.checksum.add_bytes(destination.first(size));
      destination = destination.subspan(size);
    }
    return {};
  }

  // Some clients end the lines of the trailer with a line feed alone.
  Result<std::string> ReadLine() {
    size_t size = 0;
    while ((size = input_.GetBytes().find('\n')) == std::string_view::npos)
      RETURN_IF_ERROR(input_.ReceiveMore());
    std::string line(input_.GetBytes().substr(0, size));
    input_.ConsumeBytes(size + 1);
    if (line.ends_with('\r')) line.pop_back();
    return line;
  }

  Status ReadChunks(MutableByteSpan destination) {
    for (;;) {
      ASSIGN_OR_RETURN(const std::string header, ReadLine());
      const auto [size_text, extension] = SplitPair(header, ';');
      const std::optional<uint64_t> size = ParseUnsigned(size_text, 16);
      if (!size || *size > destination.size() || (*size == 0 && !destination.empty())) {
        return MakeError(S3Error::kIncompleteBody,
                         "the chunk header {} is invalid for the {} remaining bytes of "
                         "x-amz-decoded-content-length",
                         QuoteText(header), destination.size());
      }
      const MutableByteSpan chunk = destination.first(*size);
      RETURN_IF_ERROR(ReadBytes(chunk));
      if (verifier_ != nullptr)
        RETURN_IF_ERROR(verifier_->VerifyChunk(chunk, SplitPair(extension, '=').second));
      if (chunk.empty()) return ReadTrailer();
      // Without its CR, a chunk that lacks a byte would seem complete.
      while (input_.GetBytes().size() < 2) RETURN_IF_ERROR(input_.ReceiveMore());
      if (!input_.GetBytes().starts_with("\r\n"))
        return MakeError(S3Error::kIncompleteBody, "a chunk does not end after its {} bytes",
                         *size);
      input_.ConsumeBytes(2);
      destination = destination.subspan(*size);
    }
  }

  Status ReadTrailer() {
    Fields trailer;
    std::string signature;
    for (size_t index = 0; index < kMaxTrailerLineCount; ++index) {
      ASSIGN_OR_RETURN(const bool is_at_end, input_.IsAtEnd());
      if (is_at_end) break;
      ASSIGN_OR_RETURN(const std::string line, ReadLine());
      const auto [name_text, value] = SplitPair(line, ':');
      const std::string name = ConvertToLowerCase(name_text);
      if (name == "x-amz-trailer-signature") {
        signature = TrimWhitespace(value);
      } else if (!line.empty()) {
        if (!expected_checksums_.contains(name) || !expected_checksums_[name].empty())
          return MakeError(S3Error::kInvalidRequest,
                           "x-amz-trailer does not announce the trailer line {}", QuoteText(line));
        trailer[name] = expected_checksums_[name] = TrimWhitespace(value);
      }
    }
    return verifier_ != nullptr && !trailer.empty() ? verifier_->VerifyTrailer(trailer, signature)
                                                    : Status();
  }

  const Fields& headers_;
  InputBuffer input_;
  SignatureVerifier* const verifier_;
  std::vector<NamedChecksum> checksums_;
  Fields expected_checksums_;  // The value of a trailer's is empty until it has arrived.
};

}  // namespace

Result<uint64_t> GetPayloadSize(const HttpRequest& request) {
  const bool is_chunked = IsChunked(request.headers);
  const std::optional<uint64_t> size =
      is_chunked ? ParseUnsigned(GetField(request.headers, "x-amz-decoded-content-length"))
                 : request.body_size_bytes;
  if (size) return *size;
  return MakeError(S3Error::kMissingContentLength, "the header {} is missing or invalid",
                   is_chunked ? "x-amz-decoded-content-length" : "Content-Length");
}

Result<Fields> ReadPayload(const Fields& headers, const ReceiveFunction& receive_body,
                           SignatureVerifier* verifier, MutableByteSpan destination) {
  return PayloadReader(headers, receive_body, verifier).ReadPayload(destination);
}

Fields SelectChecksumHeaders(const Fields& headers) {
  Fields checksums;
  for (const auto& [name, value] : headers) {
    if (name.starts_with(kChecksumHeaderPrefix) && name != "x-amz-checksum-algorithm" &&
        name != "x-amz-checksum-mode" && name != "x-amz-checksum-type")
      checksums.emplace(name, value);
  }
  return checksums;
}

}  // namespace stripecache
