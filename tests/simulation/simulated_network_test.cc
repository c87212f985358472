#include "simulation/simulated_network.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

// The reply's payload is the request's payload.
struct EchoRequest {
  static constexpr uint16_t kType = 1000;
  static constexpr Role kRole = Role::kWrite;
  using Reply = EmptyReply;

  STRIPECACHE_FIELDS()
  static KeyAccess GetKeyAccess() { return {}; }
};

class SimulatedNetworkTest : public testing::Test {
 protected:
  SimulatedNetworkTest() {
    dispatcher_.RegisterHandler<EchoRequest>(
        [this](EchoRequest, const Responder<EchoRequest>& responder) -> PayloadReceiver {
          server_.CountEvent("echo.request");
          auto sink = std::make_shared<StringSink>(responder.GetRequestPayloadSize());
          return {sink, [this, sink, responder](const Status& status) {
                    if (!status.IsOk()) return server_.CountEvent("echo.truncated");
                    auto bytes = std::make_shared<std::string>(sink->GetReceivedBytes());
                    responder.SendReply({}, {Segments(1, AsBytes(*bytes)), bytes});
                  }};
        });
    server_.ServeRequests(dispatcher_);
  }

  ResponseWithPayload<EchoRequest> CallEcho() {
    return client_.CallAndWait(server_.GetAddress(), EchoRequest(), payload_, 1s);
  }
  Handle StartEcho() {
    return StartCall(
        client_, server_.GetAddress(), EchoRequest(),
        [this](const Response<EchoRequest>& response) { code_ = response.status.GetCode(); });
  }

  SimulatedNetwork network_{1, {.max_piece_bytes = 4}};
  SimulatedProcess& server_ = network_.AddProcess();
  SimulatedProcess& client_ = network_.AddProcess(Role::kWrite);
  Dispatcher dispatcher_;
  const std::string payload_ = "abcdefghijklmnopqrstuvwxyz";
  std::optional<StatusCode> code_;
};

TEST_F(SimulatedNetworkTest, DeliversPayloadsInBothDirections) {
  EXPECT_EQ(CallEcho().payload, payload_);
  EXPECT_EQ(client_.GetLastReceiveTime(server_.GetAddress()), client_.GetTime());
}

TEST_F(SimulatedNetworkTest, CancelledCallIsDeliveredWithoutCallback) {
  std::ignore = StartEcho();
  network_.RunFor(1s);
  EXPECT_EQ(network_.GetCounter("echo.request"), 1);
  EXPECT_FALSE(code_);
}

TEST_F(SimulatedNetworkTest, PauseDefersRequestsAndTimers) {
  const Handle timer = server_.StartTimer(1ms, [&] { server_.CountEvent("timer.fired"); });
  server_.Pause();
  const Handle call = StartEcho();
  network_.RunFor(1s);
  EXPECT_TRUE(network_.GetCounters().empty());
  server_.Resume();
  network_.RunFor(1s);
  EXPECT_EQ(code_, StatusCode::kOk);
  EXPECT_EQ(network_.GetCounter("timer.fired"), 1);
}

TEST_F(SimulatedNetworkTest, OneWayPartitionDelaysOnlyTheReply) {
  network_.BlockLink(server_.GetAddress(), client_.GetAddress());
  const Handle call = StartEcho();
  network_.RunFor(1s);
  EXPECT_EQ(network_.GetCounter("echo.request"), 1);
  EXPECT_FALSE(code_);
  network_.HealAllLinks();
  network_.RunFor(1s);
  EXPECT_EQ(code_, StatusCode::kOk);
}

TEST_F(SimulatedNetworkTest, CrashFailsPendingAndLaterCalls) {
  server_.Pause();
  const Handle call = StartEcho();
  network_.RunFor(1s);
  server_.Crash();
  network_.RunFor(1s);
  EXPECT_EQ(code_, StatusCode::kUnavailable);
  EXPECT_EQ(CallEcho().status.GetMessage(), "connection refused");
}

TEST_F(SimulatedNetworkTest, MissingRouteFailsCallsUntilItIsHealed) {
  network_.RejectLink(client_.GetAddress(), server_.GetAddress(), ConnectionError::kNoRoute);
  EXPECT_EQ(CallEcho().status.GetMessage(), "no route to host");
  network_.HealAllLinks();
  EXPECT_EQ(CallEcho().payload, payload_);
  EXPECT_EQ(network_.GetCounter("echo.request"), 1);
}

TEST_F(SimulatedNetworkTest, LinkRateDeterminesTransferTime) {
  client_.SetLink({.bytes_per_second = 1000});
  EXPECT_EQ(CallEcho().payload, payload_);
  EXPECT_EQ(client_.GetIncomingLink().GetByteCount(), 126);
  EXPECT_EQ(client_.GetOutgoingLink().GetByteCount(), 126);
  EXPECT_NEAR(ToSeconds(network_.GetElapsedTime()), 0.252, 0.003);
}

TEST_F(SimulatedNetworkTest, FullLinkBufferDelaysMessageByRetransmissionTimeout) {
  client_.SetLink({.bytes_per_second = 100'000, .buffer_bytes = 50});
  const std::array calls = {StartEcho(), StartEcho()};
  network_.RunFor(190ms);
  EXPECT_EQ(network_.GetCounter("echo.request"), 1);
  network_.RunFor(20ms);
  EXPECT_EQ(network_.GetCounter("echo.request"), 2);
}

TEST_F(SimulatedNetworkTest, FilterCorruptsAndStallsPayload) {
  network_.SetMessageFilter([](const SentMessage& message) {
    return message.is_reply ? MessageFault{.stall_offset = 3, .corrupt_offset = 2} : MessageFault();
  });
  const auto response = CallEcho();
  EXPECT_EQ(response.status.GetCode(), StatusCode::kUnavailable);
  EXPECT_EQ(response.payload, "ab\x9c");
}

TEST_F(SimulatedNetworkTest, CancellingStalledUploadFailsItsReceiver) {
  network_.SetMessageFilter([](const SentMessage&) { return MessageFault{.stall_offset = 3}; });
  EXPECT_FALSE(CallEcho().status.IsOk());
  network_.RunFor(1s);
  EXPECT_EQ(network_.GetCounter("echo.truncated"), 1);
}

}  // namespace
}  // namespace stripecache
