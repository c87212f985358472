#include "client/read/trace_recorder.h"

#include <gmock/gmock.h>

#include <numeric>

#include "client/client_test_fixture.h"
#include "client/read/get_operation.h"

namespace stripecache {
namespace {

using testing::HasSubstr;

class TraceRecorderTest : public ClientTest {
 protected:
  CallTrace TraceGet(SimulatedClient& client) {
    CallTrace trace;
    ClientContext context = client.GetContext();
    TraceRecorder recorder(context.environment, [&](const CallTrace& ended) { trace = ended; });
    context.trace_recorder = &recorder;
    std::string buffer;
    std::optional<Status> status;
    {
      GetOperation get(context, kKey, MakeGetOptions(buffer));
      get.Start([&](const Result<Value>& value) { status = value.GetStatus(); });
      EXPECT_TRUE(network_.RunUntil([&] { return status.has_value(); }, 60s));
    }
    recorder.FinishTrace(*status);
    return trace;
  }

  std::string GetNodeId(size_t position) {
    const MemberList members = GetPermutedMembers(kKey, cluster_.GetLatestConfiguration(0).current);
    return client_.GetContext().state.view.GetNodeId(members[position]);
  }
};

TEST_F(TraceRecorderTest, AccountsForAllBytesAndAllTime) {
  StoreValue(kLargeSize);
  const CallTrace trace = TraceGet(AddWarmClient({.fixed_window_bytes = kMiB}));
  uint64_t received_bytes = 0;
  for (const RequestTrace& request : trace.requests) {
    received_bytes += request.received_bytes;
    if (request.outcome != RequestTrace::Outcome::kCompleted) continue;
    EXPECT_EQ(request.received_bytes, request.size_bytes);
    EXPECT_GE(request.first_byte_time, request.send_time + 1ms);
    EXPECT_LE(request.last_byte_time, trace.total_time);
  }
  EXPECT_THAT(received_bytes, testing::AllOf(testing::Ge(kLargeSize), testing::Le(6 * kMiB)));
  const auto& times = trace.phases.phase_times;
  EXPECT_EQ(std::accumulate(times.begin(), times.end(), trace.startup_time), trace.total_time);
}

TEST_F(TraceRecorderTest, NamesThePausedHolder) {
  StoreValue(kLargeSize);
  SimulatedClient& client = AddWarmClient();
  GetMember(4).Pause();
  const CallTrace trace = TraceGet(client);
  EXPECT_TRUE(trace.status.IsOk());
  const std::string text = FormatCallTrace(trace);
  EXPECT_THAT(text, HasSubstr("slowest node: " + GetNodeId(4) + " "));
  EXPECT_THAT(text, HasSubstr("for one request, replaced at"));
  EXPECT_THAT(text, HasSubstr("slowest phase: reply"));
}

TEST_F(TraceRecorderTest, WaitsForRepliesWhileTooFewHoldersAnswer) {
  StoreValue(kLargeSize);
  SimulatedClient& client = AddWarmClient();
  for (size_t position = 2; position < 10; ++position) GetMember(position).Pause();
  EXPECT_THAT(FormatCallTrace(TraceGet(client)), HasSubstr("slowest phase: reply"));
}

TEST_F(TraceRecorderTest, ReportsTheSilentNodesOfAFailedRead) {
  StoreValue(kSmallSize);
  SimulatedClient& client = AddWarmClient();
  for (size_t position = 1; position < 16; ++position) GetMember(position).Pause();
  const CallTrace trace = TraceGet(client);
  EXPECT_EQ(trace.status.GetCode(), StatusCode::kUnavailable);
  EXPECT_THAT(FormatCallTrace(trace), HasSubstr("slowest node: " + GetNodeId(1) + " "));
}

}  // namespace
}  // namespace stripecache
