// The records of a TLS stream against those of libssl, in both roles and with each cipher suite.
#include <absl/strings/escaping.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>

#include "net/connection/socket.h"
#include "net/loopback_test_fixture.h"
#include "net/tls/openssl.h"
#include "net/tls/record_cipher.h"
#include "net/tls/tls_stream.h"

namespace stripecache {
namespace {

// Whether the stream is the client, and the suite.
using Parameters = std::tuple<bool, std::string>;

// libssl writes to memory, so that a test can alter its records on their way to the stream.
class TlsInteroperationTest : public testing::TestWithParam<Parameters> {
 protected:
  void SetUp() override {
    const Listener listener = *OpenListener(*ResolveAddress("127.0.0.1:0"));
    stream_socket = *StartConnection(listener.address);
    WaitForInput(listener.socket);
    peer_socket = *AcceptConnection(listener.socket.Get());
    stream = IsClient() ? CreateTlsClientStream(stream_socket.Get(), contexts, listener.address, {},
                                                /*max_records_per_key=*/8)
                        : CreateTlsServerStream(stream_socket.Get(), contexts);
    const SslContext identity = *contexts.GetServerContext();
    const SslContext context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
    SSL_CTX_set_keylog_callback(context.get(), [](const SSL* ssl, const char* line) {
      const std::string text(line);
      if (text.starts_with(IsClient() ? "SERVER_TRAFFIC_SECRET_0 " : "CLIENT_TRAFFIC_SECRET_0 "))
        *static_cast<std::string*>(SSL_get_app_data(ssl)) = text.substr(text.rfind(' ') + 1);
    });
    peer.reset(SSL_new(context.get()));
    SSL_set_app_data(peer.get(), &peer_secret_digits);
    SSL_set_ciphersuites(peer.get(), std::get<1>(GetParam()).c_str());
    SSL_use_certificate(peer.get(), SSL_CTX_get0_certificate(identity.get()));
    SSL_use_PrivateKey(peer.get(), SSL_CTX_get0_privatekey(identity.get()));
    SSL_set_bio(peer.get(), BIO_new_socket(peer_socket.Get(), BIO_NOCLOSE), BIO_new(BIO_s_mem()));
    IsClient() ? SSL_set_accept_state(peer.get()) : SSL_set_connect_state(peer.get());
  }

  static bool IsClient() { return std::get<0>(GetParam()); }
  static void WaitForInput(const FileDescriptor& socket) {
    pollfd entry{socket.Get(), POLLIN};
    CHECK(poll(&entry, 1, 60'000) == 1);
  }

  // As a server, libssl also sends its tickets.
  void CompleteHandshake() {
    WriteToPeer("first");
    while (SSL_do_handshake(peer.get()) != 1) {
      SendRecords(TakeRecords());
      ASSERT_EQ(*ReadOnce(1), "");
    }
    SendRecords(TakeRecords() + Encrypt("first"));
    ASSERT_EQ(*ReadFromPeer(5), "first");
    ASSERT_EQ(Decrypt(5), "first");
  }

  std::string TakeRecords() {
    std::string bytes(BIO_ctrl_pending(SSL_get_wbio(peer.get())), '\0');
    BIO_read(SSL_get_wbio(peer.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }
  std::string Encrypt(std::string_view text) {
    CHECK(SSL_write(peer.get(), text.data(), static_cast<int>(text.size())) > 0);
    return TakeRecords();
  }
  // Returns authentic records of the peer with contents that libssl refuses to send. Call it once.
  std::string EncryptContents(const std::vector<std::pair<ContentType, std::string>>& contents) {
    // The new key starts at sequence number 0.
    SSL_key_update(peer.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    SSL_do_handshake(peer.get());
    std::string records = TakeRecords();
    const OpenSslScope scope;
    const std::unique_ptr<RecordCipher> cipher = *RecordCipher::Create(
        SSL_CIPHER_get_protocol_id(SSL_get_current_cipher(peer.get())),
        absl::HexStringToBytes(peer_secret_digits), /*is_for_encryption=*/true);
    CHECK(cipher->UpdateKey().IsOk());
    for (const auto& [type, content] : contents) {
      const std::span<const char> piece = content;
      std::string record(content.size() + kTlsRecordOverheadBytes, '\0');
      CHECK(cipher->EncryptRecord(type, {&piece, 1}, record.data()).IsOk());
      records += record;
    }
    return records;
  }
  // Returns fewer bytes after an alert.
  std::string Decrypt(size_t size) {
    std::string text(size, '\0');
    size_t offset = 0;
    while (offset < size) {
      size_t read_size = 0;
      const int result = SSL_read_ex(peer.get(), &text[offset], size - offset, &read_size);
      offset += read_size;
      if (result == 1) continue;
      if (SSL_get_error(peer.get(), result) != SSL_ERROR_WANT_READ) break;
      WaitForInput(peer_socket);
    }
    return text.substr(0, offset);
  }
  void SendRecords(std::string_view bytes) {
    CHECK(send(peer_socket.Get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes));
  }

  void WriteToPeer(std::string text) {
    iovec buffer{text.data(), text.size()};
    CHECK(*stream->WriteBytes({&buffer, 1}, {}) == text.size());
  }
  Result<std::string> ReadOnce(size_t max_size) {
    std::string text(max_size, '\0');
    iovec buffer{text.data(), text.size()};
    ASSIGN_OR_RETURN(const size_t size, stream->ReadBytes({&buffer, 1}));
    return text.substr(0, size);
  }
  Result<std::string> ReadFromPeer(size_t size) {
    std::string text;
    while (text.size() < size) {
      WaitForInput(stream_socket);
      ASSIGN_OR_RETURN(const std::string part, ReadOnce(size - text.size()));
      text += part;
    }
    return text;
  }

  void ExpectRejection(std::string_view records, const std::string& reason, int expected_alert) {
    SendRecords(records);
    EXPECT_THAT(ReadFromPeer(kMiB).GetStatus(), IsError(StatusCode::kCorrupt, reason));
    EXPECT_EQ(Decrypt(1), "");
    EXPECT_EQ(ERR_GET_REASON(ERR_get_error()), SSL_AD_REASON_OFFSET + expected_alert);
    ERR_clear_error();
  }

  TlsContexts contexts;
  FileDescriptor stream_socket;
  FileDescriptor peer_socket;
  std::unique_ptr<ByteStream> stream;
  std::string peer_secret_digits;
  std::unique_ptr<SSL, void (*)(SSL*)> peer{nullptr, SSL_free};
};

TEST_P(TlsInteroperationTest, SplitAndPaddedRecordsArriveIntactAcrossKeyUpdates) {
  CompleteHandshake();
  std::mt19937 random(1);
  const auto draw_size = [&] { return 1 + random() % (size_t{1} << random() % 16); };
  for (int round = 0; round < 200; ++round) {
    const std::string expected = MakeRandomBytes(draw_size(), round) + std::string(round % 3, '\0');
    SSL_set_block_padding(peer.get(), round % 4 == 0 ? 4096 : 0);
    if (round % 7 == 0) SSL_key_update(peer.get(), round % 2);
    const std::string records = Encrypt(expected);
    std::string received;
    for (size_t offset = 0; offset < records.size();) {
      const std::string_view part = std::string_view(records).substr(offset, draw_size());
      SendRecords(part);
      offset += part.size();
      received += *ReadOnce(draw_size());
    }
    ASSERT_TRUE(received + *ReadFromPeer(expected.size() - received.size()) == expected) << round;
    WriteToPeer(expected);
    ASSERT_TRUE(Decrypt(expected.size()) == expected) << round;
  }
}

TEST_P(TlsInteroperationTest, RequestedKeyUpdatePrecedesTheNextData) {
  CompleteHandshake();
  int message_count = 0;
  SSL_set_msg_callback_arg(peer.get(), &message_count);
  SSL_set_msg_callback(peer.get(),
                       [](int is_sent, int, int type, const void*, size_t, SSL*, void* count) {
                         if (is_sent == 0 && type == SSL3_RT_HANDSHAKE) ++*static_cast<int*>(count);
                       });
  for (const int request : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    SSL_key_update(peer.get(), request);
    SendRecords(Encrypt("a"));
    ASSERT_EQ(*ReadFromPeer(1), "a");
    WriteToPeer("b");
    ASSERT_EQ(Decrypt(1), "b");
    EXPECT_EQ(message_count, request == SSL_KEY_UPDATE_REQUESTED ? 1 : 0);
  }
  for (int count = 0; count < 8; ++count) WriteToPeer("c");
  ASSERT_EQ(Decrypt(8), "cccccccc");
  EXPECT_EQ(message_count, IsClient() ? 2 : 1);  // The client has a limit of 8 records.
}

TEST_P(TlsInteroperationTest, ServerKeepsTheRecordSizeThatItsClientAsksFor) {
  if (!IsClient()) SSL_set_tlsext_max_fragment_length(peer.get(), TLSEXT_max_fragment_length_512);
  CompleteHandshake();
  const std::string expected = MakeRandomBytes(5000);
  WriteToPeer(expected);
  EXPECT_TRUE(Decrypt(expected.size()) == expected);
}

TEST_P(TlsInteroperationTest, ChannelBindingIsTheExporterOfRfc9266) {
  CompleteHandshake();
  std::array<uint8_t, 32> expected{};
  SSL_export_keying_material(peer.get(), expected.data(), expected.size(),
                             "EXPORTER-Channel-Binding", 24, nullptr, 0, 0);
  EXPECT_EQ(stream->GetChannelBinding(), std::string(expected.begin(), expected.end()));
}

TEST_P(TlsInteroperationTest, RejectsAlteredRecord) {
  CompleteHandshake();
  std::string record = Encrypt(std::string(5000, 'a'));
  record[100] ^= 1;
  ExpectRejection(record, "bad record mac", SSL_AD_BAD_RECORD_MAC);
}

TEST_P(TlsInteroperationTest, RejectsAlteredHeader) {
  CompleteHandshake();
  std::string record = Encrypt("a");
  record[2] ^= 1;
  ExpectRejection(record, "bad record mac", SSL_AD_BAD_RECORD_MAC);
}

TEST_P(TlsInteroperationTest, RejectsReplayedRecord) {
  CompleteHandshake();
  const std::string record = Encrypt("a");
  ExpectRejection(record + record, "bad record mac", SSL_AD_BAD_RECORD_MAC);
}

TEST_P(TlsInteroperationTest, RejectsRecordAfterAMissingOne) {
  CompleteHandshake();
  Encrypt("a");
  ExpectRejection(Encrypt("b"), "bad record mac", SSL_AD_BAD_RECORD_MAC);
}

TEST_P(TlsInteroperationTest, RejectsRecordWithoutTag) {
  CompleteHandshake();
  ExpectRejection({"\x17\3\3\0\0", 5}, "too short", SSL_AD_BAD_RECORD_MAC);
}

TEST_P(TlsInteroperationTest, RejectsOversizedRecord) {
  CompleteHandshake();
  ExpectRejection("\x17\3\3\x40\x12", "too long", SSL_AD_RECORD_OVERFLOW);
}

TEST_P(TlsInteroperationTest, RejectsUnprotectedCloseNotify) {
  CompleteHandshake();
  ExpectRejection({"\x15\3\3\0\2\1\0", 7}, "not protected", SSL_AD_UNEXPECTED_MESSAGE);
}

TEST_P(TlsInteroperationTest, RejectsKeyUpdateWithUnknownRequest) {
  CompleteHandshake();
  ExpectRejection(EncryptContents({{ContentType::kHandshake, {"\x18\0\0\1\2", 5}}}),
                  "request_update", SSL_AD_ILLEGAL_PARAMETER);
}

TEST_P(TlsInteroperationTest, RejectsKeyUpdateWithoutBody) {
  CompleteHandshake();
  ExpectRejection(EncryptContents({{ContentType::kHandshake, {"\x18\0\0\0", 4}}}), "KeyUpdate",
                  SSL_AD_DECODE_ERROR);
}

TEST_P(TlsInteroperationTest, RejectsKeyUpdateThatDoesNotEndItsRecord) {
  CompleteHandshake();
  ExpectRejection(EncryptContents({{ContentType::kHandshake, {"\x18\0\0\1\0\x18", 6}}}),
                  "unexpected handshake message", SSL_AD_UNEXPECTED_MESSAGE);
}

TEST_P(TlsInteroperationTest, RejectsAlertInsideHandshakeMessage) {
  CompleteHandshake();
  ExpectRejection(EncryptContents({{ContentType::kHandshake, "\x18"},
                                   {ContentType::kAlert, {1, SSL_AD_USER_CANCELLED}},
                                   {ContentType::kAlert, {1, SSL_AD_CLOSE_NOTIFY}}}),
                  "interrupts a handshake message", SSL_AD_UNEXPECTED_MESSAGE);
}

TEST_P(TlsInteroperationTest, RejectsTruncatedAlert) {
  CompleteHandshake();
  ExpectRejection(EncryptContents({{ContentType::kAlert, "\1"}}), "2 bytes", SSL_AD_DECODE_ERROR);
}

TEST_P(TlsInteroperationTest, RejectsRecordWithoutContentType) {
  CompleteHandshake();
  ExpectRejection(EncryptContents({{ContentType{}, std::string(2000, '\0')}}),
                  "unexpected content type", SSL_AD_UNEXPECTED_MESSAGE);
}

TEST_P(TlsInteroperationTest, AlteredRecordLeavesNoPlainTextInTheBuffer) {
  CompleteHandshake();
  std::string record = Encrypt(std::string(5000, 'a'));
  record.back() ^= 1;
  SendRecords(record);
  std::string text(kMiB, '\0');
  iovec buffer{text.data(), text.size()};
  while (stream->ReadBytes({&buffer, 1}).IsOk()) WaitForInput(stream_socket);
  EXPECT_EQ(text.find_first_not_of('\0'), std::string::npos);
}

TEST_P(TlsInteroperationTest, TruncatedRecordYieldsNoByte) {
  CompleteHandshake();
  const std::string record = Encrypt("text");
  SendRecords(record.substr(0, record.size() - 1));
  shutdown(peer_socket.Get(), SHUT_WR);
  EXPECT_THAT(ReadFromPeer(1).GetStatus(), IsError(StatusCode::kUnavailable, "closed"));
}

TEST_P(TlsInteroperationTest, CloseNotifyEndsOneDirectionAndHidesLaterBytes) {
  CompleteHandshake();
  SSL_shutdown(peer.get());
  SendRecords(TakeRecords() + "later bytes");
  EXPECT_THAT(ReadFromPeer(1).GetStatus(), IsError(StatusCode::kUnavailable, "closed"));
  WriteToPeer("reply");
  stream->EndOutput();
  EXPECT_EQ(Decrypt(6), "reply");
  EXPECT_NE(SSL_get_shutdown(peer.get()) & SSL_RECEIVED_SHUTDOWN, 0);
}

TEST_P(TlsInteroperationTest, FatalAlertNamesItsCause) {
  CompleteHandshake();
  const std::string record = std::string("\x17\3\3\0\x20", 5) + std::string(32, 'x');
  ASSERT_EQ(send(stream_socket.Get(), record.data(), record.size(), 0), record.size());
  ASSERT_EQ(Decrypt(1), "");
  ERR_clear_error();
  SendRecords(TakeRecords());
  EXPECT_THAT(ReadFromPeer(1).GetStatus(), IsError(StatusCode::kCorrupt, "alert 'bad record mac'"));
}

INSTANTIATE_TEST_SUITE_P(, TlsInteroperationTest,
                         testing::Combine(testing::Bool(),
                                          testing::Values("TLS_AES_128_GCM_SHA256",
                                                          "TLS_AES_256_GCM_SHA384",
                                                          "TLS_CHACHA20_POLY1305_SHA256")),
                         [](const auto& info) {
                           return (std::get<0>(info.param) ? "Client_" : "Server_") +
                                  std::get<1>(info.param);
                         });

}  // namespace
}  // namespace stripecache
