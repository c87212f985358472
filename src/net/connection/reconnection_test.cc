#include <linux/filter.h>
#include <sys/socket.h>

#include "net/loopback_test_fixture.h"

namespace stripecache {
namespace {

using ReconnectionTest = LoopbackTest;

TEST_F(ReconnectionTest, ClosesAConnectionWhosePacketsAreDropped) {
  const int listener = server->GetListenerDescriptor();
  sock_filter drop_packet{.code = BPF_RET | BPF_K};
  const sock_fprog filter{1, &drop_packet};
  ASSERT_EQ(setsockopt(listener, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  const auto call = StartCall("dropped");
  client->Poll();
  EXPECT_TRUE(client->CloseUnacknowledgedConnection(address));

  ASSERT_EQ(setsockopt(listener, SOL_SOCKET, SO_DETACH_FILTER, &filter, sizeof filter), 0);
  EXPECT_THAT(CallServer(), IsOk());
  EXPECT_THAT(WaitForCall(*call), IsError(StatusCode::kUnavailable, "does not acknowledge"));
  EXPECT_EQ(GetCounter(*client, "net.connection_opened"), 2);
}

TEST_F(ReconnectionTest, KeepsAConnectionWhoseServerOnlyWithholdsTheReply) {
  EXPECT_FALSE(client->CloseUnacknowledgedConnection(address));
  handler = [](const IncomingMessage& request, auto channel) {
    return request.body == "ping" ? EchoRequest(request, std::move(channel)) : PayloadReceiver();
  };
  const auto call = StartCall("unanswered");
  EXPECT_THAT(CallServer(), IsOk());
  EXPECT_FALSE(client->CloseUnacknowledgedConnection(address));
  EXPECT_THAT(CallServer(), IsOk());
  EXPECT_EQ(GetCounter(*client, "net.connection_opened"), 1);
}

}  // namespace
}  // namespace stripecache
