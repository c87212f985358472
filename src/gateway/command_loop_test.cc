// The timeouts of a connection. tests/integration/test_gateway.py covers the commands.

#include "gateway/command_loop.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <filesystem>

#include "common/file.h"
#include "common/file_descriptor.h"

namespace stripecache {
namespace {

// Serves a peer that sends `input` and then stays silent. Returns the replies.
std::string ServeSilentPeer(GatewayOptions options, Credentials credentials,
                            std::string_view input) {
  options.allows_plain_text = true;
  // The client connects on first use, and no command here uses it.
  const Client client = *Client::Create({"127.0.0.1:1"});
  GatewayContext gateway{options, client, {std::move(credentials), client}};
  std::array<int, 2> descriptors{};
  CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0);
  const FileDescriptor server(descriptors[0]);
  const FileDescriptor peer(descriptors[1]);
  EXPECT_EQ(send(peer.Get(), input.data(), input.size(), 0), std::ssize(input));

  ConnectionToken token(gateway.credentials);
  ServeConnection(gateway, server.Get(), 1, token);

  EXPECT_EQ(gateway.budget.GetUsedBytes(), 0U);
  std::string replies(1000, '\0');
  replies.resize(recv(peer.Get(), replies.data(), replies.size(), 0));
  return replies;
}

TEST(CommandLoopTest, EndsStalledUploadAndFreesItsMemory) {
  EXPECT_EQ(ServeSilentPeer({.stall_timeout = 10ms}, Credentials(),
                            "PING\r\n*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1000000\r\nabc"),
            "+PONG\r\n");
}

TEST(CommandLoopTest, EndsConnectionThatDoesNotAuthenticate) {
  const std::string path = fmt::format("{}gateway-token-{}", testing::TempDir(), getpid());
  ASSERT_TRUE(WriteFileAtomically(path, "0123456789abcdef").IsOk());
  const Result<Credentials> credentials = Credentials::LoadForServer({.read_token_file = path});
  std::filesystem::remove(path);
  ASSERT_TRUE(credentials.IsOk());
  EXPECT_EQ(ServeSilentPeer({.authentication_timeout = 10ms}, *credentials, "AUTH 0123"), "");
}

}  // namespace
}  // namespace stripecache
