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

void ConnectSockets(FileDescriptor& peer, FileDescriptor& connection) {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  peer = FileDescriptor(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  ASSERT_EQ(bind(listener.Get(), generic_address, size), 0);
  ASSERT_EQ(listen(listener.Get(), 1), 0);
  ASSERT_EQ(getsockname(listener.Get(), generic_address, &size), 0);
  ASSERT_EQ(connect(peer.Get(), generic_address, size), 0);
  connection = FileDescriptor(accept4(listener.Get(), nullptr, nullptr, SOCK_NONBLOCK));
}

TEST(SocketStreamTest, ReadAheadWaitsAfterALocalPipelineThatArrivedDuringAPause) {
  FileDescriptor peer;
  FileDescriptor connection;
  ASSERT_NO_FATAL_FAILURE(ConnectSockets(peer, connection));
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

void ExpectWaitAfterLongWrite(Duration pause, Duration min_wait) {
  FileDescriptor peer;
  FileDescriptor connection;
  ASSERT_NO_FATAL_FAILURE(ConnectSockets(peer, connection));
  const std::string request =
      "*3\r\n$3\r\nSET\r\n$3\r\nkey\r\n$20000\r\n" + std::string(20000, 'x') + "\r\n";
  ASSERT_EQ(send(peer.Get(), request.data(), request.size(), 0), std::ssize(request));
  std::this_thread::sleep_for(pause);

  BufferBudget budget(16 * kMiB);
  BudgetAccount account(budget);
  SocketStream stream(connection.Get(), 60s, account);
  ASSERT_TRUE(stream.WaitForRequest().IsOk());
  ASSERT_TRUE(ParseRequest(stream, &account, 0s).IsOk());
  ASSERT_EQ(stream.GetPendingInputBytes(), 0);
  stream.ReadAheadForFin(/*is_peer_local=*/true);
  EXPECT_GE(stream.GetInputIdleTime(), min_wait);
}

TEST(SocketStreamTest, ReadAheadWaitsAfterALongWriteThatArrivedDuringAPause) {
  ExpectWaitAfterLongWrite(400ms, 200ms);
  ExpectWaitAfterLongWrite(120ms, 50ms);
}

// A write has been parsed, and the tests send what follows it.
class RemoteReadAheadTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ConnectSockets(peer_, connection_));
    stream_ = std::make_unique<SocketStream>(connection_.Get(), 60s, account_);
    DeliverInput("SET key value\r\n");
    ASSERT_TRUE(ParseRequest(*stream_, nullptr, 0s).IsOk());
  }

  void DeliverInput(std::string_view bytes) {
    const size_t expected_bytes = stream_->GetPendingInputBytes() + bytes.size();
    ASSERT_EQ(send(peer_.Get(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
    while (stream_->GetPendingInputBytes() < expected_bytes) std::this_thread::sleep_for(1ms);
  }

  Duration GetElapsedTime() const { return std::chrono::steady_clock::now() - start_time_; }

  const TimePoint start_time_ = std::chrono::steady_clock::now();
  FileDescriptor peer_;
  FileDescriptor connection_;
  BufferBudget budget_{16 * kMiB};
  BudgetAccount account_{budget_};
  std::unique_ptr<SocketStream> stream_;
};

TEST_F(RemoteReadAheadTest, WaitsAfterANewlineInsideARequest) {
  DeliverInput("*2\r\n$3\r\nGET\r\n");
  stream_->ReadAheadForFin(/*is_peer_local=*/false);
  EXPECT_GE(GetElapsedTime(), 200ms);
}

TEST_F(RemoteReadAheadTest, WaitsAfterInputThatArrivedDuringTheProbe) {
  stream_->ReadAheadForFin(/*is_peer_local=*/false);
  DeliverInput("GET k");
  ASSERT_TRUE(stream_->ProbePeer("+O", /*is_stopping=*/false).IsOk());
  EXPECT_GE(GetElapsedTime(), 200ms);
}

TEST_F(RemoteReadAheadTest, WaitsAfterAWholeRequestIfTheInputHasPausedInsideOne) {
  DeliverInput("GET k");
  stream_->ReadAheadForFin(/*is_peer_local=*/false);
  DeliverInput("ey\r\n");
  ASSERT_TRUE(stream_->ProbePeer("+O", /*is_stopping=*/false).IsOk());
  EXPECT_GE(GetElapsedTime(), 2 * 200ms);
}

}  // namespace
}  // namespace stripecache
