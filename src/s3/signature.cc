#include "s3/signature.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <openssl/crypto.h>

#include <algorithm>

#include "common/text.h"
#include "net/auth/hmac.h"
#include "net/auth/token_keys.h"

namespace stripecache {
namespace {

using std::chrono::sys_seconds;

constexpr std::string_view kAlgorithm = "AWS4-HMAC-SHA256";
constexpr std::chrono::seconds kMaxClockSkew = 15min;
constexpr uint64_t kMaxLifetimeSeconds = 7 * 24 * 3600;

std::string ComputeHexHash(std::string_view text) {
  return fmt::format("{:02x}", fmt::join(ComputeSha256(text), ""));
}

Status MakeMalformedError(std::string_view name, std::string_view value) {
  return MakeError(S3Error::kAuthorizationHeaderMalformed,
                   "the signature's {} is missing or invalid: {}", name, QuoteText(value));
}

Status CheckExpiry(sys_seconds expiry_time, sys_seconds now) {
  if (now <= expiry_time) return {};
  return MakeError(S3Error::kAccessDenied, "Request has expired {} s ago",
                   (now - expiry_time).count());
}

// Returns the fields under their names in a presigned URL.
Fields ParseAuthorizationHeader(const Fields& headers) {
  const auto [algorithm, list] = SplitPair(GetField(headers, "authorization"), ' ');
  Fields fields;
  for (const std::string_view element : SplitList(list, ',')) {
    const auto [name, value] = SplitPair(element, '=');
    if (name != "Expires") fields[fmt::format("X-Amz-{}", name)] = value;
  }
  fields["X-Amz-Algorithm"] = algorithm;
  fields["X-Amz-Date"] = GetField(headers, "x-amz-date");
  fields["X-Amz-Content-Sha256"] = GetField(headers, "x-amz-content-sha256");
  return fields;
}

Status CheckTime(const Fields& fields, bool is_presigned, sys_seconds time, sys_seconds now) {
  if (time > now + kMaxClockSkew || (!is_presigned && time < now - kMaxClockSkew)) {
    return MakeError(S3Error::kRequestTimeTooSkewed,
                     "the request's time differs from the gateway's by {} s", (time - now).count());
  }
  if (!is_presigned) return {};
  const std::string_view text = GetField(fields, "X-Amz-Expires");
  const uint64_t lifetime_seconds = ParseUnsigned(text).value_or(UINT64_MAX);
  if (lifetime_seconds > kMaxLifetimeSeconds)
    return MakeMalformedError("X-Amz-Expires, of at most 7 days,", text);
  return CheckExpiry(time + std::chrono::seconds(lifetime_seconds), now);
}

}  // namespace

Result<std::optional<RequestSignature>> ParseSignature(const HttpRequest& request, WallTime now) {
  const sys_seconds now_seconds = std::chrono::floor<std::chrono::seconds>(now);
  // That of Signature V2, which only a gateway without tokens accepts.
  if (const std::string* expiry = FindField(request.query, "Expires")) {
    const std::chrono::seconds seconds(
        std::min<uint64_t>(ParseUnsigned(*expiry).value_or(0), INT64_MAX));
    RETURN_IF_ERROR(CheckExpiry(sys_seconds(seconds), now_seconds));
  }
  const bool is_presigned = request.query.contains("X-Amz-Algorithm");
  const Fields fields = is_presigned ? request.query : ParseAuthorizationHeader(request.headers);
  if (GetField(fields, "X-Amz-Algorithm") != kAlgorithm) return std::optional<RequestSignature>();

  const std::string_view credential = GetField(fields, "X-Amz-Credential");
  const auto [access_key, scope] = SplitPair(credential, '/');
  RequestSignature signature{.access_key = std::string(access_key),
                             .scope = std::string(scope),
                             .timestamp = std::string(GetField(fields, "X-Amz-Date")),
                             .signed_headers = std::string(GetField(fields, "X-Amz-SignedHeaders")),
                             .payload_hash = std::string(GetField(fields, "X-Amz-Content-Sha256")),
                             .value = std::string(GetField(fields, "X-Amz-Signature"))};
  if (is_presigned && signature.payload_hash.empty()) signature.payload_hash = "UNSIGNED-PAYLOAD";
  const auto time = ParseTime(signature.timestamp, "%Y%m%dT%H%M%SZ");
  if (!time) return MakeMalformedError("X-Amz-Date", signature.timestamp);
  if (!scope.ends_with("/s3/aws4_request")) return MakeMalformedError("Credential", credential);
  RETURN_IF_ERROR(CheckTime(fields, is_presigned, *time, now_seconds));
  signature.day = std::chrono::floor<std::chrono::days>(*time);
  return std::optional(std::move(signature));
}

SignatureVerifier::SignatureVerifier(RequestSignature signature, const Digest& date_key)
    : signature_(std::move(signature)), signing_key_(date_key) {
  const std::string_view region = SplitPair(SplitPair(signature_.scope, '/').second, '/').first;
  for (const std::string_view text : {region, {"s3"}, {"aws4_request"}})
    signing_key_ = ComputeHmac(ViewBytes(signing_key_), text);
}

Status SignatureVerifier::VerifyRequest(const HttpRequest& request) const {
  if (signature_.payload_hash.empty())
    return MakeError(S3Error::kInvalidRequest, "the header x-amz-content-sha256 is missing");
  const std::vector<std::string_view> names = SplitList(signature_.signed_headers, ';');
  for (const auto& [name, value] : request.headers) {
    const bool needs_signature =
        name == "host" || (name.starts_with("x-amz-") && name != "x-amz-content-sha256");
    if (needs_signature && std::ranges::count(names, name) == 0)
      return MakeError(S3Error::kAccessDenied, "the header {} is not signed", QuoteText(name));
  }
  std::string headers;
  for (const std::string_view name : names) {
    std::string value(GetField(request.headers, name));
    absl::RemoveExtraAsciiWhitespace(&value);
    headers += fmt::format("{}:{}\n", name, value);
    if (headers.size() > 2 * InputBuffer::kCapacityBytes)
      return MakeMalformedError("SignedHeaders", signature_.signed_headers);
  }
  Fields query = request.query;
  query.erase("X-Amz-Signature");
  // Some clients sign the path as they send it. Both spellings name the same key.
  for (const std::string& path : {EncodeUrlText(request.path, "/"), request.encoded_path}) {
    const std::string canonical_request =
        fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, path, EncodeQuery(query), headers,
                    signature_.signed_headers, signature_.payload_hash);
    if (IsSignatureOf(signature_.value, kAlgorithm, ComputeHexHash(canonical_request))) return {};
  }
  return MakeError(S3Error::kSignatureDoesNotMatch,
                   "the signature does not match the request; check the secret key");
}

Status SignatureVerifier::VerifyChunk(ByteSpan chunk, std::string_view signature) {
  return VerifyNextSignature(signature, "AWS4-HMAC-SHA256-PAYLOAD",
                             ComputeHexHash("") + '\n' + ComputeHexHash(AsText(chunk)));
}

Status SignatureVerifier::VerifyTrailer(const Fields& trailer, std::string_view signature) {
  std::string text;
  for (const auto& [name, value] : trailer) text += fmt::format("{}:{}\n", name, value);
  return VerifyNextSignature(signature, "AWS4-HMAC-SHA256-TRAILER", ComputeHexHash(text));
}

bool SignatureVerifier::IsSignatureOf(std::string_view signature, std::string_view algorithm,
                                      std::string_view text) const {
  const Digest digest = ComputeHmac(
      ViewBytes(signing_key_),
      fmt::format("{}\n{}\n{}\n{}", algorithm, signature_.timestamp, signature_.scope, text));
  const std::string expected = fmt::format("{:02x}", fmt::join(digest, ""));
  return signature.size() == expected.size() &&
         CRYPTO_memcmp(signature.data(), expected.data(), expected.size()) == 0;
}

Status SignatureVerifier::VerifyNextSignature(std::string_view signature,
                                              std::string_view algorithm, std::string_view hashes) {
  if (!IsSignatureOf(signature, algorithm, fmt::format("{}\n{}", previous_signature_, hashes)))
    return MakeError(S3Error::kSignatureDoesNotMatch,
                     "the signature of a chunk or of the trailer does not match");
  previous_signature_ = signature;
  return {};
}

}  // namespace stripecache
