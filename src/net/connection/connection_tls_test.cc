// Loops with each pair of TLS modes, and with a hostile relay between them.
#include "net/connection/frame.h"
#include "net/connection/socket.h"
#include "net/loopback_test_fixture.h"
#include "net/tls/tls_stream.h"

namespace stripecache {
namespace {

// Forwards each connection to `destination`, and records the plain text that it can read.
class Relay {
 public:
  enum class Mode { kForward, kTerminateTls, kRefuseTls };

  Relay(const Address& destination, Mode mode) : destination_(destination), mode_(mode) {}

  const Address& GetAddress() const { return listener_.address; }
  const std::string& GetRecording() const { return recording_; }

  void ForwardBytes() {
    FileDescriptor socket = *AcceptConnection(listener_.socket.Get());
    if (socket.IsValid()) {
      Link& link = links_.emplace_back();
      link.sockets = {std::move(socket), *StartConnection(destination_)};
      const auto [front, back] = std::pair(link.sockets[0].Get(), link.sockets[1].Get());
      link.streams = {CreateTcpStream(front, false), CreateTcpStream(back, false)};
      if (mode_ == Mode::kTerminateTls) {
        link.streams = {CreateTlsServerStream(front, contexts_),
                        CreateTlsClientStream(back, contexts_, destination_)};
      }
    }
    std::erase_if(links_, [&](Link& link) { return !CopyBytes(link, 1) || !CopyBytes(link, 0); });
  }

 private:
  struct Link {
    std::array<FileDescriptor, 2> sockets;  // To the client, and to the server.
    std::array<std::unique_ptr<ByteStream>, 2> streams;
  };

  bool CopyBytes(Link& link, size_t source) {
    std::string bytes(4096, '\0');
    iovec buffer{bytes.data(), bytes.size()};
    const Result<size_t> size = link.streams[source]->ReadBytes({&buffer, 1});
    if (!size.IsOk() || *size == 0) return size.IsOk();
    bytes.resize(*size);
    recording_ += bytes;
    const bool is_refused = mode_ == Mode::kRefuseTls && bytes[0] == kTlsHandshakeRecordType;
    if (is_refused) bytes = EncodeFrame(FrameKind::kError, 0, Serialize(ErrorFrameBody()));
    buffer = {bytes.data(), bytes.size()};
    Result<size_t> written_size = 0;
    while (written_size.IsOk() && *written_size == 0)
      written_size = link.streams[is_refused ? source : 1 - source]->WriteBytes({&buffer, 1}, {});
    return written_size.IsOk();
  }

  const Address destination_;
  const Mode mode_;
  const Listener listener_ = *OpenListener(*ResolveAddress("127.0.0.1:0"));
  TlsContexts contexts_;
  std::vector<Link> links_;
  std::string recording_;
};

class ConnectionTlsTest : public LoopbackTest {
 protected:
  void StartLoops(TlsMode client_mode, TlsMode server_mode, bool use_transfer_threads = false) {
    StartServer(
        {.credentials = *Credentials::LoadForServer({token_file.GetPath()}, {server_mode})});
    StartClient({.credentials = *Credentials::LoadForClient(token_file.GetPath(), {client_mode}),
                 .use_transfer_threads = use_transfer_threads});
  }

  // Linux connects the wildcard address to loopback, but a client takes it for a remote host.
  static Address MakeRemote(const Address& local_address) {
    return *ResolveAddress(fmt::format("0.0.0.0:{}", local_address.port));
  }

  Status CallThroughRelay(Relay& relay) {
    const auto call = StartCall(*client, MakeRemote(relay.GetAddress()), {1, "secret-key"});
    PollUntil([&] {
      relay.ForwardBytes();
      return call->status.has_value();
    });
    return *call->status;
  }

  const TemporaryFile token_file{"token-0123456789abcdef"};
};

TEST_F(ConnectionTlsTest, EachPairOfModesUsesTlsOrPlainTextOrNamesTheCause) {
  using enum TlsMode;
  struct Case {
    TlsMode client_mode;
    TlsMode server_mode;
    bool is_remote;
    std::string expected;
  };
  for (const Case& test_case : std::vector<Case>{
           {kPreferred, kPreferred, true, "tls"},
           {kPreferred, kPreferred, false, "plain"},
           {kPreferred, kRequired, true, "tls"},
           {kPreferred, kRequired, false, "tls"},
           {kPreferred, kOff, true, "plain"},
           {kRequired, kPreferred, false, "tls"},
           {kRequired, kOff, true, "the client requires TLS"},
           {kOff, kPreferred, true, "plain"},
           {kOff, kRequired, true, "the server requires TLS"},
           {kOff, kOff, true, "plain"},
       }) {
    SCOPED_TRACE(fmt::format("{} to {}", GetTlsModeName(test_case.client_mode),
                             GetTlsModeName(test_case.server_mode)));
    StartLoops(test_case.client_mode, test_case.server_mode);
    if (test_case.is_remote) address = MakeRemote(address);
    const Status status = CallServer();
    if (status.IsOk()) {
      EXPECT_EQ(GetCounter(*server, "net.tls_handshake") > 0 ? "tls" : "plain", test_case.expected);
    } else {
      EXPECT_THAT(status, IsError(StatusCode::kUnauthenticated, test_case.expected));
    }
  }
}

TEST_F(ConnectionTlsTest, ObserverSeesNoRequest) {
  StartLoops(TlsMode::kPreferred, TlsMode::kPreferred);
  Relay relay(address, Relay::Mode::kForward);
  EXPECT_THAT(CallThroughRelay(relay), IsOk());
  EXPECT_EQ(relay.GetRecording().find("secret-key"), std::string::npos);
}

TEST_F(ConnectionTlsTest, RelayWithItsOwnCertificateGetsNoRequest) {
  StartLoops(TlsMode::kPreferred, TlsMode::kPreferred);
  Relay relay(address, Relay::Mode::kTerminateTls);
  EXPECT_THAT(CallThroughRelay(relay), IsError(StatusCode::kUnauthenticated, "terminates TLS"));
  EXPECT_THAT(relay.GetRecording(), testing::HasSubstr("STPC"));
  EXPECT_EQ(relay.GetRecording().find("secret-key"), std::string::npos);
}

TEST_F(ConnectionTlsTest, RelayCannotCausePlainText) {
  StartLoops(TlsMode::kPreferred, TlsMode::kPreferred);
  Relay relay(address, Relay::Mode::kRefuseTls);
  EXPECT_THAT(CallThroughRelay(relay), IsError(StatusCode::kUnauthenticated, "network path"));
  EXPECT_EQ(relay.GetRecording().find("secret-key"), std::string::npos);
  EXPECT_EQ(request_count, 0);
}

TEST_F(ConnectionTlsTest, OnlyTheFirstReplyReportsAHandshakeTime) {
  StartLoops(TlsMode::kRequired, TlsMode::kRequired);
  for (const bool is_first : {true, false}) {
    std::optional<Duration> handshake_time;
    const Handle call = client->StartCall(address, {}, [&](const Result<IncomingMessage>& reply) {
      handshake_time = reply->handshake_time;
      return PayloadReceiver();
    });
    PollUntil([&] { return handshake_time.has_value(); });
    EXPECT_EQ(*handshake_time > 0s, is_first);
  }
}

TEST_F(ConnectionTlsTest, RefusedConnectionKeepsItsStatusCode) {
  StartLoops(TlsMode::kRequired, TlsMode::kRequired);
  server = CreateLoop();
  EXPECT_THAT(CallServer(), IsError(StatusCode::kRefused, "refused"));
}

TEST_F(ConnectionTlsTest, PayloadsSurviveTheCancellationOfOthersOnIoThreads) {
  StartLoops(TlsMode::kRequired, TlsMode::kRequired, /*use_transfer_threads=*/true);
  std::jthread server_thread([&](const std::stop_token& stop) {
    const std::stop_callback wake(stop, [&] { server->Post([] {}); });
    server->RunUntil([&] { return stop.stop_requested(); });
  });
  const std::string bytes = MakeRandomBytes(6 * kMiB);
  std::mt19937 random(1);
  for (int round = 0; round < 20; ++round) {
    auto cancelled_call = StartCall("cancelled", MakePayload(bytes));
    const std::string expected = bytes.substr(0, 1 + random() % bytes.size());
    const auto call = StartCall("kept", MakePayload(expected));
    const Handle timer = client->StartTimer(random() % 5000 * 1us, [&] { cancelled_call.reset(); });
    client->RunUntil([&] { return call->status.has_value(); });
    ASSERT_THAT(*call->status, IsOk());
    ASSERT_TRUE(call->sink->GetBytes() == expected);
  }
  EXPECT_EQ(GetCounter(*client, "net.request_resent"), 0);
}

// The first call authenticates the first server, which issues a key.
class PreSharedKeyTest : public ConnectionTlsTest {
 protected:
  void SetUp() override {
    StartDaemon(token_file, node_secret_file);
    StartClient({.credentials = *Credentials::LoadForClient(client_token_file.GetPath(), kTls)});
    ASSERT_THAT(CallServer(), IsOk());
  }
  void StartDaemon(const TemporaryFile& read_tokens, const TemporaryFile& node_secrets) {
    StartServer(
        {.credentials = *Credentials::LoadForServer(
             {.read_token_file = read_tokens.GetPath(), .node_secret_file = node_secrets.GetPath()},
             kTls)});
  }
  uint64_t CountKeyUses() { return GetCounter(*client, "net.tls_pre_shared_key"); }

  static inline const TlsOptions kTls{TlsMode::kRequired};
  const TemporaryFile client_token_file{"unknown-0123456789abcdef\ntoken-0123456789abcdef"};
  const TemporaryFile node_secret_file{"secret-0123456789abcdef"};
  const TemporaryFile other_file{"other-0123456789abcdef"};
};

TEST_F(PreSharedKeyTest, RequestToAnotherDaemonDoesNotWaitForItsWelcome) {
  StartDaemon(token_file, TemporaryFile("new-0123456789abcdef\nsecret-0123456789abcdef"));
  const auto call = StartCall("ping");
  PollUntil({server.get(), client.get()}, [&] { return CountKeyUses() == 1; });
  PollUntil({server.get()}, [&] { return request_count == 2; });
  EXPECT_THAT(WaitForCall(*call), IsOk());
}

TEST_F(PreSharedKeyTest, DaemonWithAnotherNodeSecretUsesItsCertificateAndIssuesItsOwnKey) {
  for (const uint64_t expected_count : {0, 1}) {
    StartDaemon(token_file, other_file);
    EXPECT_THAT(CallServer(), IsOk());
    EXPECT_EQ(CountKeyUses(), expected_count);
  }
}

TEST_F(PreSharedKeyTest, KeyDoesNotReplaceTheToken) {
  StartDaemon(other_file, node_secret_file);
  EXPECT_THAT(CallServer(), IsError(StatusCode::kUnauthenticated, "does not accept"));
  EXPECT_EQ(CountKeyUses(), 1);
  EXPECT_EQ(request_count, 1);
}

TEST_F(PreSharedKeyTest, RelayWithItsOwnCertificateGetsNoRequest) {
  Relay relay(address, Relay::Mode::kTerminateTls);
  EXPECT_THAT(CallThroughRelay(relay), IsError(StatusCode::kUnauthenticated, "terminates TLS"));
  EXPECT_EQ(relay.GetRecording().find("secret-key"), std::string::npos);
  EXPECT_EQ(CountKeyUses(), 0);
}

TEST(PreSharedKeysTest, ClientKeyEndsWithItsLifetimeOrItsToken) {
  PreSharedKeys keys;
  const std::vector<std::string> tokens = {"old", "new"};
  const TimePoint now = std::chrono::steady_clock::now();
  keys.StoreClientKey({}, "old", now);
  EXPECT_TRUE(keys.FindClientKey(tokens, now));
  EXPECT_FALSE(keys.FindClientKey(tokens, now + kPreSharedKeyLifetime));
  EXPECT_FALSE(keys.FindClientKey(std::span(tokens).last(1), now));
}

TEST_F(ConnectionTlsTest, ServerAnswersEveryClientOfABurst) {
  StartServer(
      {.credentials = *Credentials::LoadForServer({token_file.GetPath()}), .stall_timeout = 1h});
  const Credentials credentials =
      *Credentials::LoadForClient(token_file.GetPath(), {TlsMode::kRequired});
  std::vector<std::unique_ptr<EventLoop>> clients(100);
  std::vector<std::unique_ptr<TestCall>> calls;
  for (auto& loop : clients) {
    loop = CreateLoop({.credentials = credentials, .stall_timeout = 1h});
    calls.push_back(StartCall(*loop, address, {}));
    loop->Poll();
  }
  for (size_t index = 0; index < clients.size(); ++index) {
    // Every third one leaves during its handshake.
    if (index % 3 == 0) {
      calls[index].reset();
      clients[index].reset();
      continue;
    }
    PollUntil({server.get(), clients[index].get()},
              [&] { return calls[index]->status.has_value(); });
    EXPECT_THAT(*calls[index]->status, IsOk());
  }
}

}  // namespace
}  // namespace stripecache
