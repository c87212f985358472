// The functions of OpenSSL, which a process loads at its first use of TLS.
//
// Linking the library would add its memory to every node and its start-up time to every command,
// also on loopback. See journal/tls.md.
#pragma once

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <string>

#include "common/status.h"

namespace stripecache {

// clang-format off
#define STRIPECACHE_OPENSSL_FUNCTIONS(X)                                                           \
  X(ASN1_INTEGER_set) X(ASN1_TIME_set_string_X509) X(BIO_clear_flags) X(BIO_get_data)              \
  X(BIO_meth_new) X(BIO_meth_set_ctrl) X(BIO_meth_set_read_ex) X(BIO_meth_set_write_ex)            \
  X(BIO_new) X(BIO_set_data) X(BIO_set_flags) X(BIO_set_init) X(ERR_clear_error)                   \
  X(ERR_peek_error) X(ERR_reason_error_string) X(EVP_CIPHER_CTX_ctrl) X(EVP_CIPHER_CTX_free)       \
  X(EVP_CIPHER_CTX_new) X(EVP_CipherFinal_ex) X(EVP_CipherInit_ex) X(EVP_CipherUpdate)             \
  X(EVP_PKEY_Q_keygen) X(EVP_PKEY_free) X(EVP_aes_128_gcm) X(EVP_aes_256_gcm)                      \
  X(EVP_chacha20_poly1305) X(EVP_sha256) X(OPENSSL_atexit) X(OPENSSL_init_ssl) X(SSL_CIPHER_find)  \
  X(SSL_CIPHER_get_protocol_id) X(SSL_CTX_check_private_key) X(SSL_CTX_ctrl) X(SSL_CTX_free)       \
  X(SSL_CTX_load_verify_file) X(SSL_CTX_new) X(SSL_CTX_set_ciphersuites)                           \
  X(SSL_CTX_set_default_passwd_cb) X(SSL_CTX_set_keylog_callback) X(SSL_CTX_set_num_tickets)       \
  X(SSL_CTX_set_options) X(SSL_CTX_set_verify) X(SSL_CTX_use_PrivateKey)                           \
  X(SSL_CTX_use_PrivateKey_file) X(SSL_CTX_use_certificate) X(SSL_CTX_use_certificate_chain_file)  \
  X(SSL_SESSION_free) X(SSL_SESSION_get_max_fragment_length) X(SSL_SESSION_new)                    \
  X(SSL_SESSION_set1_master_key) X(SSL_SESSION_set_cipher) X(SSL_SESSION_set_protocol_version)     \
  X(SSL_alert_desc_string_long) X(SSL_do_handshake) X(SSL_export_keying_material) X(SSL_free)      \
  X(SSL_get0_param) X(SSL_get_current_cipher) X(SSL_get_error) X(SSL_get_rbio) X(SSL_get_session)  \
  X(SSL_get_verify_result) X(SSL_new) X(SSL_session_reused) X(SSL_set_accept_state)                \
  X(SSL_set_bio) X(SSL_set_connect_state) X(SSL_set_psk_find_session_callback)                     \
  X(SSL_set_psk_use_session_callback) X(TLS_method) X(X509_NAME_add_entry_by_txt)                  \
  X(X509_VERIFY_PARAM_set1_host) X(X509_VERIFY_PARAM_set1_ip_asc) X(X509_free)                     \
  X(X509_get_serialNumber) X(X509_get_subject_name) X(X509_getm_notAfter) X(X509_getm_notBefore)   \
  X(X509_new) X(X509_set_issuer_name) X(X509_set_pubkey) X(X509_sign)                              \
  X(X509_verify_cert_error_string)
// clang-format on

// A macro that expands to one of these functions works too, as in `openssl.SSL_CTX_set_mode(...)`.
struct OpenSsl {
// NOLINTNEXTLINE(bugprone-macro-parentheses)
#define STRIPECACHE_DECLARE_FUNCTION(name) decltype(&::name) name;
  STRIPECACHE_OPENSSL_FUNCTIONS(STRIPECACHE_DECLARE_FUNCTION)
#undef STRIPECACHE_DECLARE_FUNCTION
};

// Valid after a successful LoadOpenSsl. Every call needs an OpenSslScope.
extern const OpenSsl& openssl;

// Delays fork() while it exists, because a child would inherit OpenSSL's locks without the threads
// that hold them. Scopes may nest, and threads do not exclude each other.
class OpenSslScope {
 public:
  OpenSslScope();
  OpenSslScope(const OpenSslScope&) = delete;
  OpenSslScope& operator=(const OpenSslScope&) = delete;
  ~OpenSslScope();
};

// Succeeds at once after the first success. Fails once the exiting process has cleaned up OpenSSL,
// whose objects must then be leaked. Requires an OpenSslScope.
Status LoadOpenSsl();

// Returns the reason of the thread's first OpenSSL error, and clears all of them.
std::string TakeOpenSslError();

}  // namespace stripecache
