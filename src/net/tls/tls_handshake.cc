#include "net/tls/tls_handshake.h"

#include <algorithm>
#include <charconv>
#include <cstring>

#include "net/tls/openssl.h"

namespace stripecache {
namespace {

// Returns null if memory is short, which makes the handshake use the certificate.
SSL_SESSION* ConvertToSession(SSL* ssl, const PreSharedKey& key) {
  constexpr std::array<uint8_t, 2> kAes128SuiteId = {0x13, 0x01};
  SSL_SESSION* session = openssl.SSL_SESSION_new();
  if (session != nullptr &&
      openssl.SSL_SESSION_set1_master_key(session, key.secret.data(), key.secret.size()) == 1 &&
      openssl.SSL_SESSION_set_cipher(session,
                                     openssl.SSL_CIPHER_find(ssl, kAes128SuiteId.data())) == 1 &&
      openssl.SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1) {
    return session;
  }
  openssl.SSL_SESSION_free(session);
  return nullptr;
}

}  // namespace

TlsHandshake::~TlsHandshake() {
  for (std::string* secret : {&client_secret_, &server_secret_})
    explicit_bzero(secret->data(), secret->size());
  if (ssl_ != nullptr && LoadOpenSsl().IsOk()) openssl.SSL_free(ssl_);
}

TlsHandshake& TlsHandshake::GetInstance(const SSL* ssl) {
  return *static_cast<TlsHandshake*>(openssl.BIO_get_data(openssl.SSL_get_rbio(ssl)));
}

// A line has a label, the client's random bytes and the secret, both in hexadecimal.
void TlsHandshake::RecordSecret(const SSL* ssl, const char* line) {
  const std::string_view text(line);
  const bool is_client_secret = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_client_secret && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  TlsHandshake& handshake = GetInstance(ssl);
  std::string& secret = is_client_secret ? handshake.client_secret_ : handshake.server_secret_;
  const std::string_view digits = text.substr(text.rfind(' ') + 1);
  secret.resize(digits.size() / 2);
  for (size_t index = 0; index < secret.size(); ++index) {
    uint8_t byte = 0;
    std::from_chars(&digits[2 * index], &digits[2 * index] + 2, byte, 16);
    secret[index] = static_cast<char>(byte);
  }
}

Status TlsHandshake::CreateSsl() {
  ASSIGN_OR_RETURN(const SslContext context,
                   server_address_ ? contexts_.GetClientContext() : contexts_.GetServerContext());
  RETURN_IF_ERROR(LoadOpenSsl());
  // Without read-ahead, OpenSSL reads no byte beyond the handshake's last record.
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = openssl.BIO_meth_new(BIO_TYPE_SOURCE_SINK, "stripecache");
    CHECK(result != nullptr);
    openssl.BIO_meth_set_read_ex(result, [](BIO* bio, char* data, size_t capacity, size_t* size) {
      std::span<char>& input = *static_cast<TlsHandshake*>(openssl.BIO_get_data(bio))->input_;
      *size = std::min(capacity, input.size());
      std::copy_n(input.begin(), *size, data);
      input = input.subspan(*size);
      openssl.BIO_clear_retry_flags(bio);
      if (*size == 0) openssl.BIO_set_retry_read(bio);
      return *size > 0 ? 1 : 0;
    });
    openssl.BIO_meth_set_write_ex(
        result, [](BIO* bio, const char* data, size_t size, size_t* written_size) {
          static_cast<TlsHandshake*>(openssl.BIO_get_data(bio))->output_->append(data, size);
          *written_size = size;
          return 1;
        });
    openssl.BIO_meth_set_ctrl(result, [](BIO*, int command, int64_t, void*) -> int64_t {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return result;
  }();
  ssl_ = openssl.SSL_new(context.get());
  BIO* bio = ssl_ != nullptr ? openssl.BIO_new(method) : nullptr;
  if (bio == nullptr)
    return MakeError(StatusCode::kSystemError, "cannot start TLS: {}", TakeOpenSslError());
  openssl.BIO_set_data(bio, this);
  openssl.BIO_set_init(bio, 1);
  openssl.SSL_set_bio(ssl_, bio, bio);
  server_address_ ? openssl.SSL_set_connect_state(ssl_) : openssl.SSL_set_accept_state(ssl_);
  // A pre-shared key would skip the certificate that the CA file is for.
  if (server_address_ && !contexts_.GetOptions().ca_file.empty()) return ExpectServerName();
  EnablePreSharedKeys();
  return {};
}

void TlsHandshake::EnablePreSharedKeys() {
  if (!server_address_) {
    openssl.SSL_set_psk_find_session_callback(
        ssl_, [](SSL* ssl, const uint8_t* identity, size_t size, SSL_SESSION** session) {
          const std::optional<PreSharedKey> key =
              GetInstance(ssl).contexts_.GetPreSharedKeys().FindIssuedKey({identity, size});
          *session = key ? ConvertToSession(ssl, *key) : nullptr;
          return 1;
        });
  } else if (offered_key_) {
    openssl.SSL_set_psk_use_session_callback(
        ssl_,
        [](SSL* ssl, const EVP_MD*, const uint8_t** identity, size_t* size, SSL_SESSION** session) {
          const PreSharedKey& key = *GetInstance(ssl).offered_key_;
          *identity = key.identity.data();
          *size = key.identity.size();
          *session = ConvertToSession(ssl, key);
          return 1;
        });
  }
}

Status TlsHandshake::ExpectServerName() {
  const std::string& name = contexts_.GetOptions().server_name;
  X509_VERIFY_PARAM* parameters = openssl.SSL_get0_param(ssl_);
  const int result =
      name.empty()
          ? openssl.X509_VERIFY_PARAM_set1_ip_asc(parameters, FormatHost(*server_address_).c_str())
          : openssl.X509_VERIFY_PARAM_set1_host(parameters, name.data(), name.size());
  if (result == 1) return {};
  return {StatusCode::kUnauthenticated, "the TLS server name is invalid"};
}

Result<std::optional<TlsSession>> TlsHandshake::HandleInput(std::span<char>& input,
                                                            std::string& output) {
  if (ssl_ == nullptr) RETURN_IF_ERROR(CreateSsl());
  input_ = &input;
  output_ = &output;
  openssl.ERR_clear_error();  // SSL_get_error would report an error of the host program.
  const int result = openssl.SSL_do_handshake(ssl_);
  if (result == 1) return CreateSession();
  const int error = openssl.SSL_get_error(ssl_, result);
  if (error == SSL_ERROR_WANT_READ) return std::optional<TlsSession>();
  return DescribeFailure(error);
}

Status TlsHandshake::DescribeFailure(int error) {
  if (error == SSL_ERROR_ZERO_RETURN) return {StatusCode::kUnavailable, "closed by the peer"};
  const int reason_code = ERR_GET_REASON(openssl.ERR_peek_error());
  const std::string reason = TakeOpenSslError();
  if (reason_code != SSL_R_CERTIFICATE_VERIFY_FAILED)
    return MakeError(StatusCode::kCorrupt, "the TLS 1.3 handshake failed: {}", reason);
  const TlsOptions& options = contexts_.GetOptions();
  return MakeError(
      StatusCode::kUnauthenticated,
      "the server's TLS certificate is not valid for {} under the authorities in {}: {}",
      options.server_name.empty() ? FormatHost(*server_address_) : options.server_name,
      options.ca_file, openssl.X509_verify_cert_error_string(openssl.SSL_get_verify_result(ssl_)));
}

// The contexts send no ticket, so OpenSSL has protected no record with these secrets.
Result<std::optional<TlsSession>> TlsHandshake::CreateSession() {
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";
  TlsSession session{.has_pre_shared_key = openssl.SSL_session_reused(ssl_) == 1};
  if (openssl.SSL_export_keying_material(ssl_, session.channel_binding.data(),
                                         session.channel_binding.size(), kLabel.data(),
                                         kLabel.size(), nullptr, 0, 0) != 1) {
    return MakeError(StatusCode::kCorrupt, "no TLS channel binding: {}", TakeOpenSslError());
  }
  const uint8_t size_code =
      openssl.SSL_SESSION_get_max_fragment_length(openssl.SSL_get_session(ssl_));
  if (size_code >= TLSEXT_max_fragment_length_512 && size_code <= TLSEXT_max_fragment_length_4096)
    session.max_content_bytes = 256 << size_code;
  const uint16_t suite_id =
      openssl.SSL_CIPHER_get_protocol_id(openssl.SSL_get_current_cipher(ssl_));
  ASSIGN_OR_RETURN(session.input_cipher,
                   RecordCipher::Create(suite_id, server_address_ ? server_secret_ : client_secret_,
                                        /*is_for_encryption=*/false));
  ASSIGN_OR_RETURN(session.output_cipher,
                   RecordCipher::Create(suite_id, server_address_ ? client_secret_ : server_secret_,
                                        /*is_for_encryption=*/true));
  return std::optional(std::move(session));
}

}  // namespace stripecache
