#include "client/runtime/call_deadline.h"

#include <gmock/gmock.h>

#include <cmath>
#include <list>

#include "client/client_test_fixture.h"
#include "client/read/get_operation.h"
#include "client/write/delete_prefix_operation.h"
#include "simulation/scripted_test_fixture.h"

namespace stripecache {
namespace {

class CallDeadlineTest : public ClientTest {
 protected:
  static constexpr Duration kDeadline = 300ms;

  // Expects the call to end at its deadline.
  template <typename OperationType, typename... Arguments>
  StatusCode RunToDeadline(Arguments... arguments) {
    ClientContext context = client_.GetContext();
    context.deadline = ComputeDeadline(context.environment.GetTime(), kDeadline);
    std::optional<StatusCode> code;
    auto operation = std::make_unique<OperationType>(context, std::move(arguments)...);
    operation->Start([&](const auto& outcome) {
      code = outcome.GetCode();
      operation = nullptr;
    });
    const Handle timer = StartDeadlineTimer(context, *operation);
    EXPECT_TRUE(network_.RunUntil([&] { return code.has_value(); }));
    EXPECT_EQ(context.environment.GetTime(), context.deadline);
    return code.value_or(StatusCode::kOk);
  }

  template <typename Request>
  void DropReplies() {
    network_.SetMessageFilter([](const SentMessage& message) {
      return MessageFault{.is_dropped = message.IsReplyTo<Request>()};
    });
  }
};

TEST_F(CallDeadlineTest, EndsAGetThatStillMakesProgressAndItsRequests) {
  StoreValue(kLargeSize);
  client_.process.SetLink({.bytes_per_second = kMiB});
  std::string buffer;
  EXPECT_EQ(RunToDeadline<GetOperation>(kKey, MakeGetOptions(buffer)), StatusCode::kUnavailable);
  network_.RunFor(2s);
  EXPECT_LT(client_.process.GetIncomingLink().GetByteCount(), kLargeSize / 2);
}

TEST_F(CallDeadlineTest, SetBeforeItsCommitIsRefusedAndLeavesNoChunk) {
  const std::string old_value = StoreValue(kSmallSize);
  const std::string value = MakeValue(kSmallSize);
  DropReplies<UploadRequest>();
  EXPECT_EQ(RunToDeadline<WriteOperation>(Write{kKey, Segments{AsBytes(value)}}),
            StatusCode::kRefused);
  network_.RunFor(10ms);
  for (const SimulatedNode& node : cluster_.GetNodes())
    EXPECT_EQ(node.GetStore().GetSummary(0).unreferenced_chunk_count, 0);
  EXPECT_EQ(ReadValue(client_, old_value), "hit");
}

TEST_F(CallDeadlineTest, SetAfterItsCommitHasAnUnknownOutcome) {
  const std::string value = MakeValue(kSmallSize);
  DropReplies<CommitRequest>();
  EXPECT_EQ(RunToDeadline<WriteOperation>(Write{kKey, Segments{AsBytes(value)}}),
            StatusCode::kOutcomeUnknown);
  EXPECT_EQ(ReadValue(client_, value), "hit");
}

TEST_F(CallDeadlineTest, PrefixDeleteHasAnUnknownOutcomeOnlyAfterACommit) {
  const std::string value = StoreValue(kSmallSize);
  DropReplies<ReserveRequest>();
  EXPECT_EQ(RunToDeadline<DeletePrefixOperation>(kKey), StatusCode::kRefused);
  EXPECT_EQ(ReadValue(client_, value), "hit");
  DropReplies<CommitRequest>();
  EXPECT_EQ(RunToDeadline<DeletePrefixOperation>(kKey), StatusCode::kOutcomeUnknown);
  EXPECT_EQ(ReadValue(client_, value), "deleted");
}

class ShortDeadlineTest : public ScriptedTestFixture {
 protected:
  // Returns whether one of up to 500 consecutive reads succeeds within its 20 ms.
  bool ReadUntilSuccess() {
    for (int count = 0; count < 500; ++count) {
      ClientContext context = client->GetContext();
      context.deadline = context.environment.GetTime() + 20ms;
      ReadOperation read(context, kKey);
      read.Start();
      const Handle timer = StartDeadlineTimer(context, read);
      WaitUntil([&] { return read.IsDone(); });
      if (read.TakeOutcome().IsOk()) return true;
    }
    return false;
  }
};

TEST_F(ShortDeadlineTest, FirstMapMayTakeLongerThanTheDeadline) {
  StartCluster();
  client = &AddClient();
  const Address address = client->process.GetAddress();
  AddRule({.extra_delay = 300ms}, [&](const SentMessage& message) {
    return message.destination == address && message.request_type == GetMapRequest::kType;
  });
  EXPECT_TRUE(ReadUntilSuccess());
  ClearRules();
}

TEST_F(ShortDeadlineTest, ClientLearnsThatItsSilentMembersHaveLeft) {
  StartCluster();
  for (const SimulatedNode* node : members) DrainMember(node);
  ExpectConvergence();
  for (const SimulatedNode* node : members) node->process->Pause();
  EXPECT_TRUE(ReadUntilSuccess());
}

TEST_F(CallDeadlineTest, SmallGetPassesLargeOnesWithoutAnOverload) {
  StoreValue(kLargeSize);
  SimulatedClient& client = AddWarmClient({.fixed_window_bytes = 256 * kKiB});
  client.process.SetLink({.bytes_per_second = 100 * kMiB});
  ClientContext context = client.GetContext();
  context.deadline = context.environment.GetTime() + 10s;
  std::array<std::string, 3> buffers;
  std::list<GetOperation> gets;
  std::vector<std::string> finished_keys;
  for (const char* key : {kKey, kKey, "first"}) {
    ReadOptions options = MakeGetOptions(buffers[gets.size()]);
    gets.emplace_back(context, key, std::move(options)).Start([&, key](const auto&) {
      finished_keys.emplace_back(key);
    });
    network_.RunFor(5ms);
  }
  EXPECT_TRUE(network_.RunUntil([&] { return finished_keys.size() == gets.size(); }));
  EXPECT_THAT(finished_keys, testing::ElementsAre("first", kKey, kKey));
}

TEST(ComputeDeadlineTest, Saturates) {
  EXPECT_EQ(ComputeDeadline(TimePoint(1s), Duration::max()), TimePoint::max());
}

// Open-loop calls from four clients, at twice the rate of the nodes' links.
class OverloadTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr uint64_t kNodeBytesPerSecond = 2'000'000;
  static constexpr uint32_t kNodeCount = 8;
  static constexpr int kKeyCount = 64;
  static constexpr Duration kDeadline = 2s;

  struct PendingCall {
    std::string buffer;
    std::optional<GetOperation> get;
    std::optional<WriteOperation> set;
    Handle timer;
  };

  void TearDown() override { network_.CrashAllProcesses(); }

  // Sizes are log-uniform from 64 to 512 KiB.
  ByteSpan GetValue(int index) const {
    return AsBytes(bytes_).first(
        static_cast<size_t>(64 * kKiB * std::pow(8, 1.0 * index / kKeyCount)));
  }

  void StartCall(SimulatedClient& client, int index, bool is_set) {
    ClientContext context = client.GetContext();
    context.deadline = context.environment.GetTime() + kDeadline;
    const auto call = calls_.emplace(calls_.end());
    const auto on_done = [this, index, call](const auto& outcome) {
      if (outcome.IsOk()) useful_bytes_ += GetValue(index).size();
      calls_.erase(call);
    };
    const std::string key = std::to_string(index);
    if (is_set) {
      call->set.emplace(context, Write{key, Segments{GetValue(index)}}).Start(on_done);
      call->timer = StartDeadlineTimer(context, *call->set);
    } else {
      call->get.emplace(context, key, MakeGetOptions(call->buffer)).Start(on_done);
      call->timer = StartDeadlineTimer(context, *call->get);
    }
  }

  void OfferLoad(Duration duration, double bytes_per_second) {
    const TimePoint end_time = network_.GetTime() + duration;
    while (network_.GetTime() < end_time) {
      const auto index = static_cast<int>(network_.DrawInteger(0, kKeyCount - 1));
      StartCall(network_.DrawElement(cluster_.GetClients()), index, /*is_set=*/GetParam());
      network_.RunFor(
          std::chrono::ceil<Duration>(1.0s * GetValue(index).size() / bytes_per_second));
    }
  }

  SimulatedCluster cluster_{
      {.node_count = kNodeCount,
       .parameters = {.group_count = 1, .parity_chunk_count = 1, .scale_divisor = 1024}}};
  SimulatedNetwork& network_ = cluster_.GetNetwork();
  const std::string bytes_ = std::string(512 * kKiB, 'x');
  std::list<PendingCall> calls_;
  uint64_t useful_bytes_ = 0;
};

TEST_P(OverloadTest, GoodputStaysNearCapacity) {
  for (int count = 0; count < 4; ++count) cluster_.AddClient();
  double coded_bytes = 0;
  double logical_bytes = 0;
  for (int index = 0; index < kKeyCount; ++index) {
    const Write write{std::to_string(index), Segments{GetValue(index)}};
    ASSERT_TRUE(cluster_.RunOperation<WriteOperation>(cluster_.GetClients()[0], write).IsOk());
    const Stripe stripe =
        cluster_.RunOperation<ReadOperation>(cluster_.GetClients()[0], write.key)->record.stripe;
    logical_bytes += static_cast<double>(stripe.size_bytes);
    coded_bytes += static_cast<double>(stripe.GetChunkSize() * stripe.GetChunkCount());
  }
  for (SimulatedNode& node : cluster_.GetNodes())
    node.process->SetLink({.bytes_per_second = kNodeBytesPerSecond});
  const double capacity =
      kNodeCount * kNodeBytesPerSecond * (GetParam() ? logical_bytes / coded_bytes : 1);
  OfferLoad(2 * kDeadline, 2 * capacity);
  useful_bytes_ = 0;
  OfferLoad(3 * kDeadline, 2 * capacity);
  const double goodput = static_cast<double>(useful_bytes_) / ToSeconds(3 * kDeadline) / capacity;
  // About 0.9. Gets reach 0.67 if every call starts at once.
  RecordProperty("goodput", std::to_string(goodput));
  EXPECT_GT(goodput, 0.8);
  network_.RunFor(kDeadline + 1ms);
  EXPECT_TRUE(calls_.empty());
}

INSTANTIATE_TEST_SUITE_P(GetsAndSets, OverloadTest, testing::Bool());

}  // namespace
}  // namespace stripecache
