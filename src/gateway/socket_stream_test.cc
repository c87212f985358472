#include "gateway/socket_stream.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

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
  stream.ReadAheadForFin();
  EXPECT_GE(stream.GetInputIdleTime(), 200ms);
}

}  // namespace
}  // namespace stripecache
