// Token files, the handshake, and token rotation on running loops.
#include "net/auth/credentials.h"
#include "net/auth/handshake.h"
#include "net/loopback_test_fixture.h"

namespace stripecache {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr std::string_view kReadToken = "read-token-0123456789";
constexpr std::string_view kOtherToken = "other-token-0123456789";

class AuthenticationTest : public LoopbackTest {
 protected:
  void SetUp() override {
    StartServer({.credentials = server_credentials});
    handler = [](const IncomingMessage&, const auto& channel) {
      channel->SendReply({0, Serialize(channel->GetPeer().role)});
      return PayloadReceiver();
    };
  }

  void UseTokenFile(const TemporaryFile& file) {
    StartClient({.credentials = *Credentials::LoadForClient(file.GetPath())});
  }

  static Result<std::string> DeliverFrame(Handshake& receiver, std::string_view frame,
                                          const Credentials& credentials) {
    return receiver.HandleFrame(**FrameParser().ParseFrame(frame, 0), credentials);
  }

  const TemporaryFile read_file{kReadToken};
  const TemporaryFile write_file{"write-token-0123456789"};
  const TemporaryFile admin_file{"admin-token-0123456789"};
  const TemporaryFile node_file{"node-secret-0123456789"};
  const Credentials server_credentials = *Credentials::LoadForServer(
      {read_file.GetPath(), write_file.GetPath(), admin_file.GetPath(), node_file.GetPath()});
};

TEST_F(AuthenticationTest, TokenFileMayHaveByteOrderMarkCrlfBlankLinesAndComments) {
  const TemporaryFile file(fmt::format("\xEF\xBB\xBF{} \r\n\r\n# the next token is new\r\n\t{}",
                                       kReadToken, kOtherToken));
  EXPECT_THAT(Credentials::LoadForClient(file.GetPath())->GetPresentedTokens(),
              testing::ElementsAre(kReadToken, kOtherToken));
}

TEST_F(AuthenticationTest, InvalidTokenFileIsRejectedWithoutPrintingTheToken) {
  const Status status = Credentials::LoadForClient(TemporaryFile("\ntiny").GetPath()).GetStatus();
  EXPECT_THAT(status, IsError(StatusCode::kInvalidArgument, "line 2"));
  EXPECT_THAT(status.GetMessage(), Not(HasSubstr("tiny")));
  EXPECT_THAT(Credentials::LoadForServer({TemporaryFile("\n").GetPath()}).GetStatus(),
              IsError(StatusCode::kInvalidArgument, "has 0 tokens"));
  EXPECT_THAT(Credentials::LoadForServer({read_file.GetPath(), read_file.GetPath()}).GetStatus(),
              IsError(StatusCode::kInvalidArgument, "more privileged role"));
}

TEST_F(AuthenticationTest, FailedReloadKeepsThePreviousTokens) {
  Credentials credentials = server_credentials;
  read_file.WriteContents("");
  EXPECT_FALSE(credentials.ReloadFiles().IsOk());
  EXPECT_EQ(credentials.FindFileToken(kReadToken)->role, Role::kRead);
  EXPECT_FALSE(credentials.FindFileToken(""));
}

TEST_F(AuthenticationTest, EachTokenProvesItsRole) {
  for (const auto& [file, role] :
       {std::pair(&read_file, Role::kRead), std::pair(&write_file, Role::kWrite),
        std::pair(&admin_file, Role::kAdmin), std::pair(&node_file, Role::kNode)}) {
    UseTokenFile(*file);
    const auto call = StartCall("");
    ASSERT_THAT(WaitForCall(*call), IsOk());
    EXPECT_EQ(call->body, Serialize(role));
  }
}

TEST_F(AuthenticationTest, MissingOrWrongTokenReachesNoHandler) {
  StartClient({});
  EXPECT_THAT(WaitForCall(*StartCall("", MakePayload(std::string(8 * kMiB, 'x')))),
              IsError(StatusCode::kUnauthenticated, "presented none"));
  UseTokenFile(TemporaryFile(kOtherToken));
  EXPECT_THAT(CallServer(), IsError(StatusCode::kUnauthenticated, "does not accept"));
  EXPECT_EQ(request_count, 0);
}

TEST_F(AuthenticationTest, OnlyNodesMaySendLargeBodies) {
  const std::string body(kMaxClientRequestBodyBytes + 1, 'x');
  UseTokenFile(admin_file);
  EXPECT_THAT(WaitForCall(*StartCall(body)), IsError(StatusCode::kUnavailable, "body_size"));
  UseTokenFile(node_file);
  EXPECT_THAT(WaitForCall(*StartCall(body)), IsOk());
}

TEST_F(AuthenticationTest, ClientSendsNoRequestToServerWithoutTheToken) {
  StartServer({});
  UseTokenFile(node_file);
  EXPECT_THAT(CallServer(), IsError(StatusCode::kUnauthenticated, "without authentication"));
  EXPECT_EQ(client->GetSentBytes(), Handshake().StartClient(server_credentials).size());
}

TEST_F(AuthenticationTest, RecordedHandshakeIsUselessInBothDirections) {
  Handshake first_client;
  Handshake first_server;
  const std::string hello = first_client.StartClient(server_credentials);
  const std::string welcome = *DeliverFrame(first_server, hello, server_credentials);
  const std::string proof = *DeliverFrame(first_client, welcome, server_credentials);
  ASSERT_TRUE(DeliverFrame(first_server, proof, server_credentials).IsOk());
  EXPECT_TRUE(first_client.IsComplete() && first_server.IsComplete());
  EXPECT_THAT(hello + welcome + proof, Not(HasSubstr("secret")));

  Handshake second_server;
  ASSERT_TRUE(DeliverFrame(second_server, hello, server_credentials).IsOk());
  EXPECT_THAT(DeliverFrame(second_server, proof, server_credentials).GetStatus(),
              IsError(StatusCode::kUnauthenticated, "the client did not prove"));
  Handshake second_client;
  second_client.StartClient(server_credentials);
  EXPECT_THAT(DeliverFrame(second_client, welcome, server_credentials).GetStatus(),
              IsError(StatusCode::kUnauthenticated, "the server did not prove"));
}

TEST_F(AuthenticationTest, TokenFileMayHaveThousandsOfTokens) {
  std::string contents;
  for (int index = 0; index < 3000; ++index) contents += fmt::format("{:064}\n", index);
  const TemporaryFile file(contents);
  StartServer({.credentials = *Credentials::LoadForServer({file.GetPath()})});
  UseTokenFile(TemporaryFile(fmt::format("{:064}", 2999)));
  EXPECT_THAT(CallServer(), IsOk());
  UseTokenFile(file);
  EXPECT_THAT(CallServer(), IsOk());
}

class NamedTokenTest : public AuthenticationTest {
 protected:
  NamedTokenTest() {
    token->grant = {"team", {}, {"team/"}};
    token->keys = generated.keys;
    acceptor.SetNamedTokenLookup([this](const TokenId& id) {
      return id == ComputeTokenId(token->keys.stored_key) ? token : nullptr;
    });
  }

  Status RunHandshake(const std::string& file_contents) {
    const Credentials holder = *Credentials::LoadForClient(TemporaryFile(file_contents).GetPath());
    Handshake client_end;
    server_end = Handshake();
    ASSIGN_OR_RETURN(const auto welcome,
                     DeliverFrame(server_end, client_end.StartClient(holder), acceptor));
    ASSIGN_OR_RETURN(proof, DeliverFrame(client_end, welcome, holder));
    return DeliverFrame(server_end, proof, acceptor).GetStatus();
  }

  const GeneratedToken generated = GenerateToken();
  const std::shared_ptr<NamedToken> token = std::make_shared<NamedToken>();
  Credentials acceptor = server_credentials;
  Handshake server_end;
  std::string proof;
};

TEST_F(NamedTokenTest, FirstAcceptedTokenOfAFileProvesItsGrant) {
  ASSERT_THAT(
      RunHandshake(fmt::format("{}\n{}\n{}", kOtherToken, GenerateToken().text, generated.text)),
      IsOk());
  EXPECT_EQ(server_end.GetPeer().named_token, token);
  EXPECT_EQ(server_end.GetPeer().role, Role::kWrite);
  EXPECT_THAT(RunHandshake(GenerateToken().text), IsError(StatusCode::kUnauthenticated, "revoked"));
}

TEST_F(NamedTokenTest, HolderCannotPoseAsAServer) {
  const TokenSecret secret = *ParseNamedToken(generated.text);
  token->keys = {secret.ComputeStoredKey(), secret.client_key, secret.server_public_key};
  EXPECT_THAT(RunHandshake(generated.text),
              IsError(StatusCode::kUnauthenticated, "the server did not prove"));
}

TEST_F(NamedTokenTest, ProofOfAnotherConnectionIsRejected) {
  ASSERT_THAT(RunHandshake(generated.text), IsOk());
  const Credentials holder = *Credentials::LoadForClient(TemporaryFile(generated.text).GetPath());
  Handshake second_server;
  ASSERT_TRUE(DeliverFrame(second_server, Handshake().StartClient(holder), acceptor).IsOk());
  EXPECT_THAT(DeliverFrame(second_server, proof, acceptor).GetStatus(),
              IsError(StatusCode::kUnauthenticated, "the client did not prove"));
}

TEST_F(AuthenticationTest, HandshakeAcceptsNewerClientAndRejectsOlderOne) {
  const auto deliver_version = [](uint16_t version) {
    Handshake receiver;
    const HelloBody hello{{.version = version, .feature_bits = ~kTlsFallbackBit}};
    return DeliverFrame(receiver, EncodeFrame(FrameKind::kHello, 0, Serialize(hello)), {});
  };
  EXPECT_TRUE(deliver_version(kProtocolVersion + 1).IsOk());
  EXPECT_THAT(deliver_version(0).GetStatus(), IsError(StatusCode::kCorrupt, "protocol version 0"));
}

TEST_F(AuthenticationTest, HandshakeNamesTheUpgradeStepToAnEarlierRelease) {
  const auto deliver_release = [](const Release& release) {
    Handshake receiver;
    const HelloBody hello{.release = release};
    return DeliverFrame(receiver, EncodeFrame(FrameKind::kHello, 0, Serialize(hello)), {});
  };
  EXPECT_TRUE(deliver_release(kMinRelease).IsOk());
  EXPECT_THAT(deliver_release({0, 3, 0}).GetStatus(),
              IsError(StatusCode::kUnauthenticated, "every daemon and client to 0.3.1"));
}

TEST_F(AuthenticationTest, RotationFailsNoCallAndDisconnectsTheOldToken) {
  const TemporaryFile old_file(kReadToken);
  UseTokenFile(old_file);
  ASSERT_THAT(CallServer(), IsOk());
  std::unique_ptr<EventLoop> old_client = std::move(client);
  const TemporaryFile rotated_file(kReadToken);
  UseTokenFile(rotated_file);
  ASSERT_THAT(CallServer(), IsOk());

  rotated_file.WriteContents(kOtherToken);
  read_file.WriteContents(kOtherToken);
  const TimePoint client_reload_time = client->GetTime() + 1s;
  PollUntil({server.get()}, [&] {
    return GetCounter(*server, "net.token_revoked") == 2 && client->GetTime() > client_reload_time;
  });
  EXPECT_THAT(CallServer(), IsOk());
  client = std::move(old_client);
  EXPECT_THAT(CallServer(), IsError(StatusCode::kUnauthenticated, "does not accept"));
}

}  // namespace
}  // namespace stripecache
