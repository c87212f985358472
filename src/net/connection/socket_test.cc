#include "net/connection/socket.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

namespace stripecache {
namespace {

int GetOption(const FileDescriptor& socket, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  EXPECT_EQ(getsockopt(socket.Get(), SOL_SOCKET, name, &value, &size), 0);
  return value;
}

TEST(SocketTest, OutgoingConnectionStartsWithLargeBufferAndReportsEachByte) {
  const Result<Listener> listener = OpenListener(*ResolveAddress("127.0.0.1:0"));
  ASSERT_TRUE(listener.IsOk());
  const Result<FileDescriptor> socket = StartConnection(listener->address);
  ASSERT_TRUE(socket.IsOk());
  EXPECT_GE(GetOption(*socket, SO_RCVBUF), 2 << 20);
  EXPECT_EQ(GetOption(*socket, SO_RCVLOWAT), 1);
}

}  // namespace
}  // namespace stripecache
