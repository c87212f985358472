#include "gateway/socket_stream.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <thread>

#include "common/file_descriptor.h"

namespace stripecache {
namespace {

// On a slow link, a proxy's next packet or its FIN may follow after any byte.
TEST(SocketStreamTest, ReadAheadWaitsAfterALongPipelineThatEndsWithAWholeRequest) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  const absl::Cleanup close_sockets = [&] { std::ranges::for_each(sockets, close); };
  std::string pipeline;
  while (pipeline.size() < 20 * kKiB) pipeline += "SET key value\r\n";
  ASSERT_EQ(send(sockets[1], pipeline.data(), pipeline.size(), 0), std::ssize(pipeline));

  BufferBudget budget(16 * kMiB);
  BudgetAccount account(budget);
  SocketStream stream(sockets[0], 60s, account);
  ASSERT_TRUE(stream.WaitForRequest().IsOk());
  ASSERT_TRUE(ParseRequest(stream, nullptr, 0s).IsOk());
  stream.ReadAheadForFin(/*is_peer_local=*/false);
  EXPECT_GE(stream.GetInputIdleTime(), 200ms);
}

TEST(SocketStreamTest, ReadAheadWaitsAfterALocalPipelineThatArrivedDuringAPause) {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  const FileDescriptor peer(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  ASSERT_EQ(bind(listener.Get(), generic_address, size), 0);
  ASSERT_EQ(listen(listener.Get(), 1), 0);
  ASSERT_EQ(getsockname(listener.Get(), generic_address, &size), 0);
  ASSERT_EQ(connect(peer.Get(), generic_address, size), 0);
  const FileDescriptor connection(accept4(listener.Get(), nullptr, nullptr, SOCK_NONBLOCK));
  std::string pipeline;
  while (pipeline.size() < 20 * kKiB) pipeline += "SET key value\r\n";
  ASSERT_EQ(send(peer.Get(), pipeline.data(), pipeline.size(), 0), std::ssize(pipeline));
  std::this_thread::sleep_for(200ms);

  BufferBudget budget(16 * kMiB);
  BudgetAccount account(budget);
  SocketStream stream(connection.Get(), 60s, account);
  ASSERT_TRUE(stream.WaitForRequest().IsOk());
  ASSERT_TRUE(ParseRequest(stream, nullptr, 0s).IsOk());
  stream.ReadAheadForFin(/*is_peer_local=*/true);
  EXPECT_GE(stream.GetInputIdleTime(), 200ms);
}

}  // namespace
}  // namespace stripecache
