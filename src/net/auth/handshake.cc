#include "net/auth/handshake.h"

#include <nettle/memops.h>
#include <nettle/memxor.h>
#include <unistd.h>

#include <algorithm>

#include "net/auth/hmac.h"

namespace stripecache {
namespace {

// Distinct labels keep one end's digest from being reflected as the other's.
constexpr std::string_view kTokenIdLabel = "stripecache token";
constexpr std::string_view kServerProofLabel = "stripecache server";
constexpr std::string_view kClientProofLabel = "stripecache client";

Digest ComputeDigest(std::string_view token, std::string_view label,
                     const std::string& transcript) {
  return ComputeHmac(token, std::string(label) + transcript);
}

bool AreDigestsEqual(const Digest& left, const Digest& right) {
  return memeql_sec(left.data(), right.data(), left.size()) != 0;
}

template <typename Body>
Result<Body> ParseBody(std::string_view bytes) {
  Result<Body> body = Deserialize<Body>(bytes);
  if (body.IsOk()) return body;
  return MakeError(StatusCode::kCorrupt, "malformed handshake: {}", body.GetStatus().GetMessage());
}

Status ValidatePeer(const PeerDescription& peer, uint16_t max_version) {
  if (peer.magic != kProtocolMagic) {
    return MakeError(StatusCode::kCorrupt, "malformed handshake: magic is {:#x}, expected {:#x}",
                     peer.magic, kProtocolMagic);
  }
  if (peer.version < kProtocolVersion || peer.version > max_version) {
    return MakeError(StatusCode::kCorrupt, "protocol version {} is not supported, expected {}",
                     peer.version, kProtocolVersion);
  }
  return {};
}

// Returns the accepted token of the highest role, or null.
const AcceptedToken* FindPresentedToken(const HelloBody& hello, const Credentials& credentials) {
  if (hello.token_ids.empty()) return nullptr;
  const std::string description = Serialize(hello.client);
  const AcceptedToken* best = nullptr;
  for (const auto& [hash, token] : credentials.GetAcceptedTokens()) {
    if (best != nullptr && token.role <= best->role) continue;
    const Digest expected_id = ComputeDigest(token.secret, kTokenIdLabel, description);
    for (const Digest& token_id : hello.token_ids) {
      if (AreDigestsEqual(token_id, expected_id)) best = &token;
    }
  }
  return best;
}

std::string DescribeRejection(const HelloBody& hello, const Credentials& credentials) {
  if (!hello.named_token_ids.empty())
    return "the server does not accept the client's token, which is revoked or of another cluster";
  if (hello.token_ids.empty()) return "the server requires a token, but the client presented none";
  if (!credentials.IsAuthenticationRequired())
    return "the client presented a token, but the server runs without authentication";
  return fmt::format(
      "the server does not accept the client's token{}",
      hello.release < Release{0, 4, 0} ? "; a named token needs a client of release 0.4.0" : "");
}

// The client's proof for a named token is that of SCRAM (RFC 5802): its key, masked with an HMAC.
Digest MaskKey(Digest key, const Digest& mask) {
  memxor(key.data(), mask.data(), key.size());
  return key;
}

}  // namespace

Nonce GenerateNonce() {
  Nonce nonce{};
  CHECK(getentropy(nonce.data(), nonce.size()) == 0);
  return nonce;
}

std::string Handshake::StartClient(const Credentials& credentials) {
  presented_tokens_ = credentials.GetPresentedTokens();
  HelloBody hello{.client = {.nonce = GenerateNonce()}, .release = GetOwnRelease()};
  if (transport_ == Transport::kPlainAfterTls) hello.client.feature_bits = kTlsFallbackBit;
  transcript_ = Serialize(hello.client);
  for (const std::string& token : presented_tokens_) {
    if (const std::optional<TokenSecret> secret = ParseNamedToken(token)) {
      hello.named_token_ids.push_back(ComputeTokenId(secret->ComputeStoredKey()));
    } else {
      hello.token_ids.push_back(ComputeDigest(token, kTokenIdLabel, transcript_));
    }
  }
  expected_kind_ = FrameKind::kWelcome;
  return EncodeFrame(FrameKind::kHello, 0, Serialize(hello));
}

Result<std::string> Handshake::HandleFrame(const Frame& frame, const Credentials& credentials,
                                           std::string_view channel_binding) {
  channel_binding_ = channel_binding;
  if (frame.header.kind != expected_kind_) {
    return MakeError(StatusCode::kCorrupt, "malformed handshake: frame has kind {}, expected {}",
                     static_cast<int>(frame.header.kind), static_cast<int>(expected_kind_));
  }
  if (expected_kind_ == FrameKind::kHello) return HandleHello(frame.body, credentials);
  if (expected_kind_ == FrameKind::kWelcome) return HandleWelcome(frame.body, credentials);
  return HandleProof(frame.body);
}

Result<std::string> Handshake::HandleHello(std::string_view body, const Credentials& credentials) {
  ASSIGN_OR_RETURN(const HelloBody hello, ParseBody<HelloBody>(body));
  RETURN_IF_ERROR(ValidatePeer(hello.client, UINT16_MAX));
  // A client need not name its release.
  if (hello.release != Release() && hello.release < kMinRelease) {
    // Older programs report this code at once, and retry after the others.
    return Status(StatusCode::kUnauthenticated,
                  MakeUpgradeRequiredError(
                      fmt::format("the client has release {}", FormatRelease(hello.release)))
                      .GetMessage());
  }
  RETURN_IF_ERROR(ValidateTransport(hello, credentials.GetTls().GetOptions().mode));
  peer_release_ = hello.release;
  WelcomeBody welcome{{.nonce = GenerateNonce()}};
  if (credentials.IsAuthenticationRequired() || !hello.token_ids.empty() ||
      !hello.named_token_ids.empty()) {
    transcript_ = Serialize(hello.client) + (has_pre_shared_key_ ? "" : Serialize(welcome.server)) +
                  channel_binding_;
    RETURN_IF_ERROR(SelectToken(hello, credentials, welcome));
    if (transport_ == Transport::kTls && !has_pre_shared_key_)
      welcome.pre_shared_key = credentials.GetTls().GetPreSharedKeys().IssueKey();
    // A token id can be replayed, so only the proof over this end's nonce authenticates the client.
    expected_kind_ = FrameKind::kProof;
  } else {
    expected_kind_ = FrameKind::kMessage;
  }
  return EncodeFrame(FrameKind::kWelcome, 0, Serialize(welcome));
}

Status Handshake::ValidateTransport(const HelloBody& hello, TlsMode mode) {
  const bool is_fallback = (hello.client.feature_bits & kTlsFallbackBit) != 0;
  is_tls_required_ = transport_ != Transport::kTls &&
                     (mode == TlsMode::kRequired || (mode == TlsMode::kPreferred && is_fallback));
  if (!is_tls_required_) return {};
  return MakeError(StatusCode::kUnauthenticated, "the server requires TLS, {}",
                   hello.release < Release{0, 4, 0} ? "which needs a client of release 0.4.0"
                                                    : "so set the client's TLS mode to 'required'");
}

Status Handshake::SelectToken(const HelloBody& hello, const Credentials& credentials,
                              WelcomeBody& welcome) {
  if (const AcceptedToken* token = FindPresentedToken(hello, credentials)) {
    peer_ = {token->role, ComputeSha256(token->secret)};
    welcome.proof = ComputeDigest(token->secret, kServerProofLabel, transcript_);
    client_digest_ = ComputeDigest(token->secret, kClientProofLabel, transcript_);
    return {};
  }
  for (const TokenId& id : hello.named_token_ids) {
    const std::shared_ptr<const NamedToken> token = credentials.FindNamedToken(id);
    if (!token) continue;
    peer_ = {.role = token->grant.GetRole(), .named_token = token};
    welcome.named_token_id = id;
    if (!has_pre_shared_key_)
      welcome.signature = SignMessage(token->keys, std::string(kServerProofLabel) + transcript_);
    client_digest_ =
        ComputeDigest(ViewBytes(token->keys.stored_key), kClientProofLabel, transcript_);
    return {};
  }
  return {StatusCode::kUnauthenticated, DescribeRejection(hello, credentials)};
}

bool Handshake::VerifyServerProof(const std::string& token, const WelcomeBody& welcome) const {
  const std::optional<TokenSecret> secret = ParseNamedToken(token);
  if (!secret)
    return AreDigestsEqual(welcome.proof, ComputeDigest(token, kServerProofLabel, transcript_));
  return welcome.named_token_id == ComputeTokenId(secret->ComputeStoredKey()) &&
         VerifySignature(*secret, std::string(kServerProofLabel) + transcript_, welcome.signature);
}

Digest Handshake::ComputeClientProof(const std::string& token) const {
  const std::optional<TokenSecret> secret = ParseNamedToken(token);
  if (!secret) return ComputeDigest(token, kClientProofLabel, transcript_);
  const Digest stored_key = secret->ComputeStoredKey();
  return MaskKey(secret->client_key,
                 ComputeDigest(ViewBytes(stored_key), kClientProofLabel, transcript_));
}

std::string Handshake::AcceptPreSharedKey(std::string_view channel_binding) {
  has_pre_shared_key_ = true;
  if (expected_kind_ != FrameKind::kWelcome) return {};
  transcript_ += channel_binding;
  // The client does not know yet which token the server selects.
  std::vector<Digest> proofs;
  proofs.reserve(presented_tokens_.size());
  for (const std::string& token : presented_tokens_) proofs.push_back(ComputeClientProof(token));
  return EncodeFrame(FrameKind::kProof, 0, Serialize(proofs));
}

Result<std::string> Handshake::HandleWelcome(std::string_view body,
                                             const Credentials& credentials) {
  ASSIGN_OR_RETURN(const WelcomeBody welcome, ParseBody<WelcomeBody>(body));
  RETURN_IF_ERROR(ValidatePeer(welcome.server, kProtocolVersion));
  if (has_pre_shared_key_ || presented_tokens_.empty()) {
    expected_kind_ = FrameKind::kMessage;
    return std::string();
  }
  transcript_ += Serialize(welcome.server) + channel_binding_;
  const auto token = std::ranges::find_if(presented_tokens_, [&](const std::string& candidate) {
    return VerifyServerProof(candidate, welcome);
  });
  if (token == presented_tokens_.end()) {
    return MakeError(StatusCode::kUnauthenticated,
                     "the server did not prove that it knows the token{}",
                     transport_ == Transport::kTls ? ", or a proxy terminates TLS" : "");
  }
  // The proof does not cover the key, but shows that the server is the other end of this channel.
  if (welcome.pre_shared_key && transport_ == Transport::kTls) {
    credentials.GetTls().GetPreSharedKeys().StoreClientKey(*welcome.pre_shared_key, *token,
                                                           std::chrono::steady_clock::now());
  }
  expected_kind_ = FrameKind::kMessage;
  return EncodeFrame(FrameKind::kProof, 0, Serialize(ComputeClientProof(*token)));
}

bool Handshake::VerifyClientProof(const Digest& proof) const {
  if (!peer_.named_token) return AreDigestsEqual(proof, client_digest_);
  return AreDigestsEqual(ComputeSha256(ViewBytes(MaskKey(proof, client_digest_))),
                         peer_.named_token->keys.stored_key);
}

Result<std::string> Handshake::HandleProof(std::string_view body) {
  std::vector<Digest> proofs;
  if (has_pre_shared_key_) {
    ASSIGN_OR_RETURN(proofs, ParseBody<std::vector<Digest>>(body));
  } else {
    ASSIGN_OR_RETURN(proofs.emplace_back(), ParseBody<Digest>(body));
  }
  if (std::ranges::none_of(proofs,
                           [this](const Digest& proof) { return VerifyClientProof(proof); }))
    return Status(StatusCode::kUnauthenticated, "the client did not prove that it knows the token");
  expected_kind_ = FrameKind::kMessage;
  return std::string();
}

}  // namespace stripecache
