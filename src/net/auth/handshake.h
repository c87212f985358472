// The first frames of a connection: versions, cluster ids and mutual authentication. No I/O.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "net/auth/credentials.h"
#include "net/connection/frame.h"

namespace stripecache {

inline constexpr uint32_t kProtocolMagic = 0x43505453;  // "STPC"
inline constexpr uint16_t kProtocolVersion = 1;

// From a client: it has tried TLS, and received a kError frame. As in RFC 7507, a server that has
// TLS refuses such a client. Both proofs cover the bit, so nobody between them can cause plain
// text.
inline constexpr uint64_t kTlsFallbackBit = 1;

// Only a client's end can have kPlainAfterTls.
enum class Transport : uint8_t { kPlain, kTls, kPlainAfterTls };

using Nonce = std::array<uint8_t, 16>;

// Returns bytes from the kernel's cryptographic generator.
Nonce GenerateNonce();

// The start of a kHello or kWelcome body.
struct PeerDescription {
  uint32_t magic = kProtocolMagic;
  // The client's highest version, or the version that the server selected.
  uint16_t version = kProtocolVersion;
  uint64_t feature_bits = 0;  // Unknown bits are ignored.
  uint64_t reserved = 0;
  Nonce nonce{};

  STRIPECACHE_FIELDS(magic, version, feature_bits, reserved, nonce)
};

struct HelloBody {
  PeerDescription client;
  std::vector<Digest> token_ids;
  Release release;
  std::vector<TokenId> named_token_ids;

  STRIPECACHE_FIELDS(client, token_ids, kAppended, release, kAppended, named_token_ids)
};

struct WelcomeBody {
  PeerDescription server;
  Digest proof{};  // For the token of a file.
  // For a named token. Its holder cannot produce the signature.
  TokenId named_token_id{};
  Signature signature{};
  // For the client's further TLS connections. Only on one that has a certificate instead.
  std::optional<PreSharedKey> pre_shared_key;

  STRIPECACHE_FIELDS(server, proof, kAppended, named_token_id, signature, kAppended, pre_shared_key)
};

// One end of a handshake. It is the server's end unless StartClient is called.
class Handshake {
 public:
  explicit Handshake(Transport transport = Transport::kPlain) : transport_(transport) {}

  // Returns the kHello frame.
  std::string StartClient(const Credentials& credentials);

  // Call once a TLS handshake has used a PreSharedKey, before any HandleFrame. That key has
  // authenticated the server, so the client need not wait for kWelcome. Returns the client's kProof
  // frame, which requests may follow, and nothing on a server.
  std::string AcceptPreSharedKey(std::string_view channel_binding);
  bool HasPreSharedKey() const { return has_pre_shared_key_; }

  // Returns the frame to send in response, which may be empty. Fails with kUnauthenticated
  // or kCorrupt. Requires !IsComplete(). Both proofs cover the `channel_binding` of a TLS
  // connection, so they authenticate that connection whatever its certificate is.
  Result<std::string> HandleFrame(const Frame& frame, const Credentials& credentials,
                                  std::string_view channel_binding = {});

  Transport GetTransport() const { return transport_; }
  // On a server: whether the handshake has failed for lack of TLS.
  bool IsTlsRequired() const { return is_tls_required_; }

  bool IsComplete() const { return expected_kind_ == FrameKind::kMessage; }
  // On a server, after completion: what the client proved.
  const Peer& GetPeer() const { return peer_; }
  const Release& GetPeerRelease() const { return peer_release_; }

 private:
  Result<std::string> HandleHello(std::string_view body, const Credentials& credentials);
  Status ValidateTransport(const HelloBody& hello, TlsMode mode);
  Status SelectToken(const HelloBody& hello, const Credentials& credentials, WelcomeBody& welcome);
  // Returns whether `welcome` proves that the server accepts `token`.
  bool VerifyServerProof(const std::string& token, const WelcomeBody& welcome) const;
  Digest ComputeClientProof(const std::string& token) const;
  Result<std::string> HandleWelcome(std::string_view body, const Credentials& credentials);
  bool VerifyClientProof(const Digest& proof) const;
  Result<std::string> HandleProof(std::string_view body);

  Transport transport_;
  bool is_tls_required_ = false;
  bool has_pre_shared_key_ = false;
  FrameKind expected_kind_ = FrameKind::kHello;
  // The serialized descriptions of the client and the server, and the channel binding. Both proofs
  // cover it. With a pre-shared key it lacks the server's, and the binding alone prevents a replay.
  std::string transcript_;
  std::string channel_binding_;
  // A copy, because the credentials may be reloaded between kHello and kWelcome.
  std::vector<std::string> presented_tokens_;
  Peer peer_;
  Digest client_digest_{};  // On a server: the HMAC from which the client derives its proof.
  Release peer_release_;
};

}  // namespace stripecache
