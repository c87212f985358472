#include "net/tls/record_cipher.h"

#include <nettle/hkdf.h>
#include <nettle/hmac.h>

#include <algorithm>
#include <cstring>

#include "net/tls/openssl.h"

namespace stripecache {
namespace {

constexpr uint16_t kAes128SuiteId = 0x1301;
constexpr uint16_t kAes256SuiteId = 0x1302;  // The only one with SHA-384.
constexpr uint16_t kChaChaSuiteId = 0x1303;
// From the content type to the tag.
constexpr size_t kMinRecordBodyBytes = sizeof(ContentType) + kRecordTagBytes;

Status MakeCipherError() {
  return MakeError(StatusCode::kSystemError, "the TLS cipher failed: {}", TakeOpenSslError());
}

template <typename Context, auto SetKey, auto Update, auto WriteDigest>
void ExpandWithHmac(std::span<const uint8_t> secret, std::string_view info,
                    std::span<uint8_t> output) {
  Context context{};
  SetKey(&context, secret.size(), secret.data());
  hkdf_expand(
      &context,
      [](void* state, size_t size, const uint8_t* bytes) {
        Update(static_cast<Context*>(state), size, bytes);
      },
      [](void* state, size_t size, uint8_t* digest) {
        WriteDigest(static_cast<Context*>(state), size, digest);
      },
      secret.size(), info.size(), reinterpret_cast<const uint8_t*>(info.data()), output.size(),
      output.data());
  explicit_bzero(&context, sizeof context);
}

}  // namespace

Result<std::unique_ptr<RecordCipher>> RecordCipher::Create(uint16_t suite_id,
                                                           std::string_view traffic_secret,
                                                           bool is_for_encryption) {
  std::unique_ptr<RecordCipher> cipher(new RecordCipher(suite_id, is_for_encryption));
  if (suite_id < kAes128SuiteId || suite_id > kChaChaSuiteId ||
      traffic_secret.size() != cipher->GetSecretSize()) {
    return MakeError(StatusCode::kSystemError,
                     "OpenSSL reported a traffic secret of {} bytes for the TLS suite {:#x}",
                     traffic_secret.size(), suite_id);
  }
  std::ranges::copy(traffic_secret, cipher->traffic_secret_.begin());
  cipher->context_ = openssl.EVP_CIPHER_CTX_new();
  if (cipher->context_ == nullptr) return MakeCipherError();
  RETURN_IF_ERROR(cipher->InstallKey());
  return cipher;
}

RecordCipher::~RecordCipher() {
  explicit_bzero(traffic_secret_.data(), traffic_secret_.size());
  if (LoadOpenSsl().IsOk()) openssl.EVP_CIPHER_CTX_free(context_);
}

size_t RecordCipher::GetSecretSize() const {
  return suite_id_ == kAes256SuiteId ? SHA384_DIGEST_SIZE : SHA256_DIGEST_SIZE;
}

void RecordCipher::ExpandSecret(std::string_view label, std::span<uint8_t> output) const {
  const std::string full_label = "tls13 " + std::string(label);
  const std::string info =
      std::string{'\0', static_cast<char>(output.size()), static_cast<char>(full_label.size())} +
      full_label + '\0';
  const auto expand = suite_id_ == kAes256SuiteId
                          ? ExpandWithHmac<hmac_sha384_ctx, hmac_sha384_set_key, hmac_sha384_update,
                                           hmac_sha384_digest>
                          : ExpandWithHmac<hmac_sha256_ctx, hmac_sha256_set_key, hmac_sha256_update,
                                           hmac_sha256_digest>;
  expand(std::span(traffic_secret_).first(GetSecretSize()), info, output);
}

Status RecordCipher::InstallKey() {
  const EVP_CIPHER* algorithm = suite_id_ == kAes128SuiteId   ? openssl.EVP_aes_128_gcm()
                                : suite_id_ == kAes256SuiteId ? openssl.EVP_aes_256_gcm()
                                                              : openssl.EVP_chacha20_poly1305();
  std::array<uint8_t, 32> key{};
  ExpandSecret("key", std::span(key).first(suite_id_ == kAes128SuiteId ? 16 : key.size()));
  ExpandSecret("iv", initial_nonce_);
  sequence_number_ = 0;
  const int result = openssl.EVP_CipherInit_ex(context_, algorithm, nullptr, key.data(), nullptr,
                                               is_for_encryption_ ? 1 : 0);
  explicit_bzero(key.data(), key.size());
  return result == 1 ? Status() : MakeCipherError();
}

Status RecordCipher::UpdateKey() {
  std::array<uint8_t, kMaxSecretBytes> next_secret{};
  ExpandSecret("traffic upd", std::span(next_secret).first(GetSecretSize()));
  traffic_secret_ = next_secret;
  explicit_bzero(next_secret.data(), next_secret.size());
  return InstallKey();
}

bool RecordCipher::StartRecord(const char* header) {
  Nonce nonce = initial_nonce_;
  for (size_t index = 0; index < sizeof sequence_number_; ++index)
    nonce[nonce.size() - 1 - index] ^= static_cast<uint8_t>(sequence_number_ >> 8 * index);
  ++sequence_number_;
  // Bytes without an output are the additional data.
  return openssl.EVP_CipherInit_ex(context_, nullptr, nullptr, nullptr, nonce.data(), -1) == 1 &&
         TransformBytes({header, kRecordHeaderBytes}, nullptr);
}

bool RecordCipher::TransformBytes(std::span<const char> input, char* output) {
  int size = 0;
  return input.empty() ||
         openssl.EVP_CipherUpdate(context_, reinterpret_cast<uint8_t*>(output), &size,
                                  reinterpret_cast<const uint8_t*>(input.data()),
                                  static_cast<int>(input.size())) == 1;
}

bool RecordCipher::FinishRecord(char* tag) {
  const auto pass_tag = [&](int command) {
    return openssl.EVP_CIPHER_CTX_ctrl(context_, command, kRecordTagBytes, tag) == 1;
  };
  const auto finish = [&] {
    int size = 0;  // These ciphers hold back no byte.
    return openssl.EVP_CipherFinal_ex(context_, reinterpret_cast<uint8_t*>(tag), &size) == 1;
  };
  return is_for_encryption_ ? finish() && pass_tag(EVP_CTRL_AEAD_GET_TAG)
                            : pass_tag(EVP_CTRL_AEAD_SET_TAG) && finish();
}

Result<size_t> RecordCipher::EncryptRecord(ContentType type,
                                           std::span<const std::span<const char>> pieces,
                                           char* output) {
  size_t body_size = kMinRecordBodyBytes;
  for (const std::span<const char> piece : pieces) body_size += piece.size();
  CHECK(kRecordHeaderBytes + body_size <= kMaxRecordBytes, "body_size {}", body_size);
  const std::array<char, kRecordHeaderBytes> header = {
      static_cast<char>(ContentType::kApplicationData), 3, 3, static_cast<char>(body_size >> 8),
      static_cast<char>(body_size)};
  char* position = std::ranges::copy(header, output).out;
  bool is_valid = StartRecord(output);
  for (const std::span<const char> piece : pieces) {
    is_valid = is_valid && TransformBytes(piece, position);
    position += piece.size();
  }
  const char type_byte = static_cast<char>(type);
  if (!is_valid || !TransformBytes({&type_byte, 1}, position) || !FinishRecord(position + 1))
    return MakeCipherError();
  return kRecordHeaderBytes + body_size;
}

Result<RecordContent> RecordCipher::DecryptRecord(std::span<char> record,
                                                  std::span<char> destination) {
  const std::span<char> body = record.subspan(kRecordHeaderBytes);
  if (body.size() < kMinRecordBodyBytes)
    return Status(StatusCode::kCorrupt, "invalid TLS record: too short");
  const std::span<char> ciphertext = body.first(body.size() - kMinRecordBodyBytes);
  std::span<char> content =
      ciphertext.size() <= destination.size() ? destination.first(ciphertext.size()) : ciphertext;
  char last_byte = 0;
  if (!StartRecord(record.data()) || !TransformBytes(ciphertext, content.data()) ||
      !TransformBytes(body.subspan(ciphertext.size(), 1), &last_byte) ||
      !FinishRecord(body.last(kRecordTagBytes).data())) {
    openssl.ERR_clear_error();
    std::ranges::fill(content, 0);  // The caller's memory must not keep forged bytes.
    return Status(StatusCode::kCorrupt, "invalid TLS record: bad record mac");
  }
  // Zeros after the type are padding.
  for (; last_byte == 0 && !content.empty(); content = content.first(content.size() - 1))
    last_byte = content.back();
  return RecordContent{static_cast<ContentType>(last_byte), content};
}

}  // namespace stripecache
