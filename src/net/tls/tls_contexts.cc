#include "net/tls/tls_contexts.h"

#include "common/file.h"
#include "net/tls/openssl.h"
#include "net/tls/tls_handshake.h"

namespace stripecache {
namespace {

constexpr uint64_t kMaxPemFileBytes = 4 * kMiB;
// The first is the fastest on processors with AES instructions.
constexpr const char* kCipherSuites =
    "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256";
// The order decides how long the clients of a restarted node take to reconnect: with P-384 first,
// as some systems have it, a handshake costs ten times as much. OpenSSL before 3.5 rejects the
// first list.
constexpr const char* kPostQuantumGroups = "*X25519MLKEM768:*X25519:P-256:P-384";
constexpr const char* kClassicalGroups = "X25519:P-256:P-384";

Status MakeContextError() {
  return MakeError(StatusCode::kSystemError, "cannot set up TLS: {}", TakeOpenSslError());
}

Status MakeFileError(const std::string& path, std::string_view expected_contents) {
  return MakeError(StatusCode::kInvalidArgument, "{} must contain {} in PEM format: {}", path,
                   expected_contents, TakeOpenSslError());
}

Result<SslContext> CreateContext() {
  RETURN_IF_ERROR(LoadOpenSsl());
  openssl.ERR_clear_error();
  SslContext owner(openssl.SSL_CTX_new(openssl.TLS_method()), [](SSL_CTX* context) {
    const OpenSslScope scope;
    if (LoadOpenSsl().IsOk()) openssl.SSL_CTX_free(context);
  });
  SSL_CTX* context = owner.get();
  if (context == nullptr || openssl.SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      openssl.SSL_CTX_set_ciphersuites(context, kCipherSuites) != 1 ||
      (openssl.SSL_CTX_set1_groups_list(context, kPostQuantumGroups) != 1 &&
       openssl.SSL_CTX_set1_groups_list(context, kClassicalGroups) != 1)) {
    return MakeContextError();
  }
  openssl.ERR_clear_error();
  openssl.SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE);
  // A handshake that waits for its peer keeps no record buffer.
  openssl.SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  openssl.SSL_CTX_set_keylog_callback(context, TlsHandshake::RecordSecret);
  // RecordCipher starts at sequence number 0, which a ticket would have used.
  openssl.SSL_CTX_set_num_tickets(context, 0);
  openssl.SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  return owner;
}

// Clients do not verify it. Their token authenticates the connection instead (auth/handshake.h).
Status UseSelfSignedCertificate(SSL_CTX* context) {
  const std::unique_ptr<EVP_PKEY, void (*)(EVP_PKEY*)> key(
      openssl.EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), openssl.EVP_PKEY_free);
  const std::unique_ptr<X509, void (*)(X509*)> owner(openssl.X509_new(), openssl.X509_free);
  X509* certificate = owner.get();
  if (key == nullptr || certificate == nullptr) return MakeContextError();
  X509_NAME* name = openssl.X509_get_subject_name(certificate);
  const auto* common_name = reinterpret_cast<const unsigned char*>("stripecache");
  const bool is_valid =
      openssl.X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, common_name, -1, -1, 0) == 1 &&
      openssl.X509_set_issuer_name(certificate, name) == 1 &&
      openssl.ASN1_INTEGER_set(openssl.X509_get_serialNumber(certificate), 1) == 1 &&
      openssl.ASN1_TIME_set_string_X509(openssl.X509_getm_notBefore(certificate),
                                        "19700101000000Z") == 1 &&
      openssl.ASN1_TIME_set_string_X509(openssl.X509_getm_notAfter(certificate),
                                        "99991231235959Z") == 1 &&
      openssl.X509_set_pubkey(certificate, key.get()) == 1 &&
      openssl.X509_sign(certificate, key.get(), openssl.EVP_sha256()) > 0 &&
      openssl.SSL_CTX_use_certificate(context, certificate) == 1 &&
      openssl.SSL_CTX_use_PrivateKey(context, key.get()) == 1;
  return is_valid ? Status() : MakeContextError();
}

Status UseCertificateFiles(SSL_CTX* context, const CertificateFiles& files) {
  // The default callback would ask for a passphrase on the terminal.
  openssl.SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });
  // In this order, a mismatch fails only the last step.
  if (openssl.SSL_CTX_use_PrivateKey_file(context, files.key_file.c_str(), SSL_FILETYPE_PEM) != 1)
    return MakeFileError(files.key_file, "a private key without a passphrase");
  if (openssl.SSL_CTX_use_certificate_chain_file(context, files.certificate_file.c_str()) != 1)
    return MakeFileError(files.certificate_file, "a certificate");
  if (openssl.SSL_CTX_check_private_key(context) == 1) return {};
  openssl.ERR_clear_error();
  return MakeError(StatusCode::kInvalidArgument,
                   "the private key in {} does not match the first certificate in {}",
                   files.key_file, files.certificate_file);
}

Status ValidateOptions(const TlsOptions& options, const CertificateFiles& files) {
  const char* error = nullptr;
  if (files.certificate_file.empty() != files.key_file.empty()) {
    error = "--tls-certificate-file and --tls-key-file require each other";
  } else if (!options.server_name.empty() && options.ca_file.empty()) {
    error = "a TLS server name requires a TLS CA file";
  } else if (options.mode == TlsMode::kOff && !options.ca_file.empty()) {
    error = "a TLS CA file contradicts the TLS mode 'off'";
  }
  return error == nullptr ? Status() : Status(StatusCode::kInvalidArgument, error);
}

}  // namespace

Result<std::shared_ptr<TlsContexts>> TlsContexts::Create(const TlsOptions& options,
                                                         const CertificateFiles& files) {
  RETURN_IF_ERROR(ValidateOptions(options, files));
  auto contexts = std::make_shared<TlsContexts>();
  contexts->options_ = options;
  contexts->files_ = files;
  RETURN_IF_ERROR(contexts->ReloadFiles());
  return contexts;
}

Result<SslContext> TlsContexts::CreateServerContext() const {
  ASSIGN_OR_RETURN(SslContext context, CreateContext());
  RETURN_IF_ERROR(files_.key_file.empty() ? UseSelfSignedCertificate(context.get())
                                          : UseCertificateFiles(context.get(), files_));
  return context;
}

Result<SslContext> TlsContexts::CreateClientContext() const {
  ASSIGN_OR_RETURN(SslContext context, CreateContext());
  if (options_.ca_file.empty()) return context;
  if (openssl.SSL_CTX_load_verify_file(context.get(), options_.ca_file.c_str()) != 1)
    return MakeFileError(options_.ca_file, "the certificates of authorities");
  openssl.SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  return context;
}

Result<SslContext> TlsContexts::GetServerContext() {
  return GetContext(server_, &TlsContexts::CreateServerContext);
}

Result<SslContext> TlsContexts::GetClientContext() {
  return GetContext(client_, &TlsContexts::CreateClientContext);
}

Result<SslContext> TlsContexts::GetContext(CachedContext& cached, CreateFunction create) {
  const OpenSslScope scope;
  const std::lock_guard lock(mutex_);
  if (cached.context == nullptr) {
    ASSIGN_OR_RETURN(cached.context, (this->*create)());
  }
  return cached.context;
}

Status TlsContexts::ReloadFiles() {
  const Status server_status = ReloadContext(server_, &TlsContexts::CreateServerContext,
                                             {files_.certificate_file, files_.key_file});
  const Status client_status =
      ReloadContext(client_, &TlsContexts::CreateClientContext, {options_.ca_file});
  return server_status.IsOk() ? client_status : server_status;
}

// If a file changes between the two reads, the next call finds a difference again.
Status TlsContexts::ReloadContext(CachedContext& cached, CreateFunction create,
                                  const std::vector<std::string>& paths) {
  if (paths.front().empty()) return {};
  std::vector<std::string> file_contents;
  for (const std::string& path : paths) {
    ASSIGN_OR_RETURN(file_contents.emplace_back(), ReadFile(path, kMaxPemFileBytes));
  }
  const OpenSslScope scope;
  const std::lock_guard lock(mutex_);
  if (file_contents == cached.file_contents) return {};
  ASSIGN_OR_RETURN(cached.context, (this->*create)());
  cached.file_contents = std::move(file_contents);
  return {};
}

}  // namespace stripecache
