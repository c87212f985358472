// Sends a TLS stream records with any content under the right keys, and altered ones.
#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "fuzz/fuzz_targets.h"
#include "net/connection/socket.h"
#include "net/tls/openssl.h"
#include "net/tls/tls_handshake.h"
#include "net/tls/tls_stream.h"

namespace stripecache {
namespace {

Result<std::string> ReadText(ByteStream& stream, size_t max_size) {
  std::string text(max_size, '\0');
  std::array buffers = {iovec{text.data(), max_size / 3},
                        iovec{&text[max_size / 3], max_size - max_size / 3}};
  ASSIGN_OR_RETURN(const size_t size, stream.ReadBytes(buffers));
  return text.substr(0, size);
}

void WaitForInput(int socket) {
  pollfd entry{socket, POLLIN};
  CHECK(poll(&entry, 1, 60'000) == 1);
}

void SendBytes(int socket, std::string_view bytes) {
  send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

TlsSession RunHandshake(TlsHandshake& handshake, int socket, ByteStream& stream) {
  while (true) {
    CHECK(ReadText(stream, 1)->empty());
    std::array<char, 16 * kKiB> bytes;
    std::span<char> input(bytes.data(),
                          std::max<ssize_t>(recv(socket, bytes.data(), bytes.size(), 0), 0));
    std::string output;
    std::optional<TlsSession> session = *handshake.HandleInput(input, output);
    SendBytes(socket, output);
    if (session) return *std::move(session);
  }
}

}  // namespace

size_t FuzzTlsRecords(std::string_view input) {
  static TlsContexts& contexts = *new TlsContexts;
  const auto take_byte = [&]() -> size_t {
    return input.empty() ? 0 : static_cast<uint8_t>(std::exchange(input, input.substr(1))[0]);
  };
  // The stream discards with MSG_TRUNC, which only TCP supports.
  static const Listener& listener = *new Listener(*OpenListener(*ResolveAddress("127.0.0.1:0")));
  const FileDescriptor peer_socket = *StartConnection(listener.address);
  ResetOnClose(peer_socket.Get());  // Leaves no port in TIME_WAIT.
  WaitForInput(listener.socket.Get());
  const FileDescriptor socket = *AcceptConnection(listener.socket.Get());

  const bool is_client = take_byte() % 2 == 0;
  const auto stream = is_client ? CreateTlsClientStream(socket.Get(), contexts, listener.address)
                                : CreateTlsServerStream(socket.Get(), contexts);
  char first_byte = 0;
  iovec first_buffer{&first_byte, 1};
  if (is_client) CHECK(*stream->WriteBytes({&first_buffer, 1}, {}) == 1);
  const OpenSslScope scope;
  TlsHandshake handshake(contexts, is_client ? std::nullopt : std::optional(listener.address), {});
  const TlsSession session = RunHandshake(handshake, peer_socket.Get(), *stream);

  std::string expected;
  std::string received;
  while (!input.empty()) {
    const size_t flags = take_byte();
    const size_t read_size = size_t{1} << take_byte() % 17;
    const size_t content_size = take_byte() % 16;
    std::string content(input.substr(0, content_size));
    input.remove_prefix(content.size());
    if ((flags & 1) != 0) content.append(take_byte() * 63, 'a');
    // EncryptRecord appends a zero, so the type is followed by padding.
    const char type = static_cast<char>(flags >> 3 == 0 ? 20 + take_byte() % 4 : 23);
    const std::string inner_text = content + type + std::string(flags & 2, '\0');
    std::string record(inner_text.size() + kTlsRecordOverheadBytes, '\0');
    CHECK(session.output_cipher
              ->EncryptRecord({}, std::array{std::span<const char>(inner_text)}, record.data())
              .IsOk());
    if (type == 23) expected += content;
    if (type == 22 && content.starts_with(0x18)) CHECK(session.output_cipher->UpdateKey().IsOk());
    if (flags == 255) record[take_byte() % record.size()] ^= 1;
    const size_t split_size = (flags & 4) != 0 ? take_byte() % record.size() : 0;
    for (const std::string& part : {record.substr(0, split_size), record.substr(split_size)}) {
      SendBytes(peer_socket.Get(), part);
      const Result<std::string> text = ReadText(*stream, read_size);
      if (!text.IsOk()) return received.size();
      received += *text;
      CHECK(expected.starts_with(received), "wrong bytes before offset {}", received.size());
    }
    if (expected.size() - received.size() > 32 * kKiB) break;  // The socket could be full.
  }
  return received.size();
}

}  // namespace stripecache
