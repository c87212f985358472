// The protection of TLS 1.3 records in one direction (RFC 8446, sections 5.2, 5.3, 7.2 and 7.3).
//
// OpenSSL's own record layer would keep 14 to 26 kB for each connection, and copy each byte twice.
// See journal/tls.md.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "common/status.h"

struct evp_cipher_ctx_st;  // NOLINT(readability-identifier-naming)

namespace stripecache {

enum class ContentType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

inline constexpr size_t kRecordHeaderBytes = 5;
inline constexpr size_t kRecordTagBytes = 16;
inline constexpr size_t kMaxRecordContentBytes = 16384;
// Of a whole record. The content and its padding together have kMaxRecordContentBytes at most.
inline constexpr size_t kMaxRecordBytes =
    kRecordHeaderBytes + kMaxRecordContentBytes + sizeof(ContentType) + kRecordTagBytes;

struct RecordContent {
  ContentType type{};
  std::span<char> bytes;
};

// Every method, the destructor included, requires an OpenSslScope. After a failure, only the
// destructor may run.
class RecordCipher {
 public:
  // `suite_id` is the IANA number of one of the three suites of RFC 8446, section 9.1.
  static Result<std::unique_ptr<RecordCipher>> Create(uint16_t suite_id,
                                                      std::string_view traffic_secret,
                                                      bool is_for_encryption);
  RecordCipher(const RecordCipher&) = delete;
  RecordCipher& operator=(const RecordCipher&) = delete;
  ~RecordCipher();

  // Writes the record whose content is the concatenation of `pieces` to `output`, which must have
  // room for it, and returns its size. The content has kMaxRecordContentBytes at most.
  Result<size_t> EncryptRecord(ContentType type, std::span<const std::span<const char>> pieces,
                               char* output);
  // `record` is whole, and may have any bytes. The content is at the start of
  // `destination` if it fits there with its padding, and otherwise inside `record`. Fails with
  // kCorrupt.
  Result<RecordContent> DecryptRecord(std::span<char> record, std::span<char> destination);
  // Call after each KeyUpdate message.
  Status UpdateKey();
  // Returns the number of records under the present key.
  uint64_t GetRecordCount() const { return sequence_number_; }

 private:
  static constexpr size_t kMaxSecretBytes = 48;
  using Nonce = std::array<uint8_t, 12>;

  RecordCipher(uint16_t suite_id, bool is_for_encryption)
      : suite_id_(suite_id), is_for_encryption_(is_for_encryption) {}

  size_t GetSecretSize() const;
  // HKDF-Expand-Label of traffic_secret_, with an empty context.
  void ExpandSecret(std::string_view label, std::span<uint8_t> output) const;
  Status InstallKey();
  // These three return false on failure.
  bool StartRecord(const char* header);
  bool TransformBytes(std::span<const char> input, char* output);
  bool FinishRecord(char* tag);

  const uint16_t suite_id_;
  const bool is_for_encryption_;
  Nonce initial_nonce_{};
  std::array<uint8_t, kMaxSecretBytes> traffic_secret_{};
  uint64_t sequence_number_ = 0;
  evp_cipher_ctx_st* context_ = nullptr;
};

}  // namespace stripecache
