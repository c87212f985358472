#include "s3/checksum.h"

#include <absl/strings/escaping.h>
#include <isa-l/crc.h>
#include <openssl/evp.h>

#include <memory>

#include "common/text.h"
#include "s3/crc64_nvme.h"
#include "s3/s3_error.h"

namespace stripecache {
namespace {

uint8_t* GetData(ByteSpan bytes) {
  return reinterpret_cast<uint8_t*>(const_cast<std::byte*>(bytes.data()));
}

uint32_t ExtendCrc32(uint32_t crc, ByteSpan bytes) {
  return crc32_gzip_refl(crc, GetData(bytes), bytes.size());
}

uint32_t ExtendCrc32c(uint32_t crc, ByteSpan bytes) {
  return ~crc32_iscsi(GetData(bytes), bytes.size(), ~crc);
}

template <typename Integer>
std::string EncodeBigEndian(Integer value) {
  std::string bytes(sizeof(value), 0);
  for (size_t index = bytes.size(); index-- > 0; value >>= 8)
    bytes[index] = static_cast<char>(value);
  return bytes;
}

template <typename Integer>
Checksum CreateCrc(Integer (*extend_crc)(Integer, ByteSpan)) {
  const auto crc = std::make_shared<Integer>();
  return {[=](ByteSpan bytes) { *crc = extend_crc(*crc, bytes); },
          [=] { return EncodeBigEndian(*crc); }};
}

Result<Checksum> CreateHash(const EVP_MD* type) {
  const std::shared_ptr<EVP_MD_CTX> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  if (!context || EVP_DigestInit(context.get(), type) != 1)
    return MakeError(StatusCode::kSystemError, "OpenSSL does not provide {}",
                     EVP_MD_get0_name(type));
  return Checksum{
      [=](ByteSpan bytes) { EVP_DigestUpdate(context.get(), bytes.data(), bytes.size()); },
      [=] {
        std::string digest(EVP_MD_get_size(type), 0);
        EVP_DigestFinal_ex(context.get(), reinterpret_cast<uint8_t*>(digest.data()), nullptr);
        return digest;
      }};
}

}  // namespace

Result<Checksum> CreateChecksum(std::string_view algorithm) {
  if (algorithm == "crc32") return CreateCrc(ExtendCrc32);
  if (algorithm == "crc32c") return CreateCrc(ExtendCrc32c);
  if (algorithm == "crc64nvme") return CreateCrc(ExtendCrc64Nvme);
  if (algorithm == "md5") return CreateHash(EVP_md5());
  if (algorithm == "sha1") return CreateHash(EVP_sha1());
  if (algorithm == "sha256") return CreateHash(EVP_sha256());
  if (algorithm == "sha512") return CreateHash(EVP_sha512());
  return MakeError(S3Error::kNotImplemented, "the checksum algorithm {} is not supported",
                   QuoteText(algorithm));
}

Result<std::string> ComputeDigest(std::string_view algorithm, ByteSpan bytes) {
  ASSIGN_OR_RETURN(const Checksum checksum, CreateChecksum(algorithm));
  checksum.add_bytes(bytes);
  return checksum.finish_digest();
}

Status VerifyDigest(std::string_view algorithm, std::string_view digest,
                    std::string_view expected_text) {
  std::string expected;
  if (!absl::Base64Unescape({expected_text.data(), expected_text.size()}, &expected) ||
      expected.size() != digest.size()) {
    return MakeError(S3Error::kInvalidDigest, "the {} checksum {} is not the Base64 of {} bytes",
                     algorithm, QuoteText(expected_text), digest.size());
  }
  if (digest == expected) return {};
  return MakeError(S3Error::kBadDigest, "the {} checksum is '{}', expected {}", algorithm,
                   absl::Base64Escape({digest.data(), digest.size()}), QuoteText(expected_text));
}

}  // namespace stripecache
