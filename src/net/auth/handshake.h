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

using Nonce = std::array<uint8_t, 16>;

// Returns bytes from the kernel's cryptographic generator.
Nonce GenerateNonce();

// The start of a kHello or kWelcome body.
struct PeerDescription {
  uint32_t magic = kProtocolMagic;
  // The client's highest version, or the version that the server selected.
  uint16_t version = kProtocolVersion;
  uint64_t feature_bits = 0;  // A feature applies if both ends set it. None is defined yet.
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

  STRIPECACHE_FIELDS(server, proof, kAppended, named_token_id, signature)
};

// One end of a handshake. It is the server's end unless StartClient is called.
class Handshake {
 public:
  // Returns the kHello frame.
  std::string StartClient(const Credentials& credentials);

  // Returns the frame to send in response, which may be empty. Fails with kUnauthenticated
  // or kCorrupt. Requires !IsComplete().
  Result<std::string> HandleFrame(const Frame& frame, const Credentials& credentials);

  bool IsComplete() const { return expected_kind_ == FrameKind::kMessage; }
  // On a server, after completion: what the client proved.
  const Peer& GetPeer() const { return peer_; }
  const Release& GetPeerRelease() const { return peer_release_; }

 private:
  Result<std::string> HandleHello(std::string_view body, const Credentials& credentials);
  Status SelectToken(const HelloBody& hello, const Credentials& credentials, WelcomeBody& welcome);
  // Returns nothing unless `welcome` proves that the server accepts `token`.
  std::optional<Digest> ComputeClientProof(const std::string& token,
                                           const WelcomeBody& welcome) const;
  Result<std::string> HandleWelcome(std::string_view body);
  Result<std::string> HandleProof(std::string_view body);

  FrameKind expected_kind_ = FrameKind::kHello;
  // The serialized descriptions of the client and the server, which both proofs cover.
  std::string transcript_;
  // A copy, because the credentials may be reloaded between kHello and kWelcome.
  std::vector<std::string> presented_tokens_;
  Peer peer_;
  Digest client_digest_{};  // On a server: the HMAC from which the client derives its proof.
  Release peer_release_;
};

}  // namespace stripecache
