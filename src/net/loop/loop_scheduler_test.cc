#include <future>

#include "net/loop/cpu_limit.h"
#include "net/loopback_test_fixture.h"

namespace stripecache {
namespace {

// Suspends the thread that passes its first MiB, until Resume.
class SuspendingSink final : public PayloadSink {
 public:
  explicit SuspendingSink(size_t size) : bytes(size) {}

  MutableByteSpan GetBuffer() override { return bytes.GetBuffer(); }
  void CommitBytes(size_t size) override {
    // The loop itself copies the bytes that follow a header, and must not be suspended.
    if (size > 32 * kKiB && bytes.GetBytes().size() >= kMiB && !is_suspended.exchange(true))
      resumption_.get_future().wait();
    bytes.CommitBytes(size);
  }
  void Resume() { resumption_.set_value(); }

  StringSink bytes;
  std::atomic<bool> is_suspended = false;

 private:
  std::promise<void> resumption_;
};

class LoopSchedulerTest : public LoopbackTest {
 protected:
  // Echoes requests on a thread of its own.
  class EchoServer {
   public:
    EchoServer() = default;
    ~EchoServer() {
      loop_->Post([this] { is_stopped_ = true; });
    }
    const Address& GetAddress() const { return address_; }

   private:
    const std::unique_ptr<EventLoop> loop_ = CreateLoop();
    const Address address_ = *loop_->Listen(*ResolveAddress("127.0.0.1:0"), EchoRequest);
    bool is_stopped_ = false;
    std::jthread thread_{[this] { loop_->RunUntil([this] { return is_stopped_; }); }};
  };

  void SetUp() override {
    if (GetUsableCoreCount() < 2) GTEST_SKIP() << "requires I/O threads";
    first_server = std::make_unique<EchoServer>();
    StartClient({.use_transfer_threads = true});
  }

  // Runs the client until each step has returned true, in order. Steps run as callbacks.
  void RunSteps(const std::vector<std::function<bool()>>& steps) {
    auto step = steps.begin();
    Handle timer;
    const std::function<void()> run_step = [&] {
      if ((*step)() && ++step == steps.end()) return;
      timer = client->StartTimer(200us, run_step);
    };
    timer = client->StartTimer(0s, run_step);
    client->RunUntil([&] { return step == steps.end(); });
  }

  void StartSuspendedDownload(size_t size = 4 * kMiB) {
    expected = MakeRandomBytes(size);
    sink = std::make_shared<SuspendingSink>(size);
    download = client->StartCall(
        first_server->GetAddress(), {1, "", MakePayload(expected)}, [this](const auto&) {
          return PayloadReceiver{sink, [this](const Status& status) { download_status = status; }};
        });
  }

  std::unique_ptr<EchoServer> first_server;
  std::string expected;
  std::shared_ptr<SuspendingSink> sink;
  const std::function<bool()> is_suspended = [this] { return sink->is_suspended.load(); };
  std::optional<Status> download_status;
  Handle download;
};

TEST_F(LoopSchedulerTest, SlowTransferDelaysOnlyItsOwnConnection) {
  const EchoServer other_server;
  std::unique_ptr<TestCall> queued_call;
  std::unique_ptr<TestCall> other_call;
  const auto sent_byte_count = std::make_shared<std::atomic<uint64_t>>();
  StartSuspendedDownload();
  RunSteps({is_suspended,
            [&] {
              Payload payload = MakePayload(std::string(64 * kKiB, 'x'));
              payload.sent_byte_count = sent_byte_count;
              queued_call = StartCall(*client, first_server->GetAddress(), {1, "", payload});
              other_call = StartCall(*client, other_server.GetAddress(), {1, "other"});
              return true;
            },
            [&] { return other_call->status.has_value(); },
            [&] {
              EXPECT_EQ(*sent_byte_count, 0) << "two threads used one stream";
              sink->Resume();
              return true;
            },
            [&] { return download_status && queued_call->status; }});

  EXPECT_THAT(*other_call->status, IsOk());
  EXPECT_THAT(*queued_call->status, IsOk());
  EXPECT_THAT(*download_status, IsOk());
  EXPECT_TRUE(sink->bytes.GetBytes() == expected);
}

TEST_F(LoopSchedulerTest, CancellationEndsAccessToTheSinkAndKeepsTheConnection) {
  size_t expected_size = 0;
  std::unique_ptr<TestCall> next_call;
  StartSuspendedDownload();
  RunSteps({is_suspended,
            [&] {
              const std::jthread resumer([this] { sink->Resume(); });
              download = {};
              expected_size = sink->bytes.GetBytes().size();
              next_call = StartCall(*client, first_server->GetAddress(),
                                    {1, "", MakePayload(std::string(kMiB, 'x'))});
              return true;
            },
            [&] { return next_call->status.has_value(); }});

  EXPECT_THAT(*next_call->status, IsOk());
  EXPECT_EQ(sink->bytes.GetBytes().size(), expected_size);
  EXPECT_FALSE(download_status);
  EXPECT_EQ(GetCounter(*client, "net.connection_opened"), 1);
}

TEST_F(LoopSchedulerTest, LossOfThePeerDuringATransferFailsTheCall) {
  StartSuspendedDownload(kLargeBytes);
  RunSteps({is_suspended,
            [&] {
              first_server.reset();
              sink->Resume();
              return true;
            },
            [&] { return download_status.has_value(); }});

  EXPECT_EQ(download_status->GetCode(), StatusCode::kUnavailable);
}

TEST_F(LoopSchedulerTest, PayloadsArriveIntactWhileCallsAreCancelledAndTheLoopStops) {
  const std::array<EchoServer, 4> servers;
  expected = MakeRandomBytes(3 * kMiB);
  std::mt19937_64 random(1);
  std::map<ByteSpan::pointer, std::pair<ByteSpan, std::unique_ptr<TestCall>>> calls;
  for (int verified_count = 0; verified_count < 200;) {
    RunSteps({[&] {
      if (!calls.empty() && random() % 8 == 0) calls.erase(calls.begin());
      while (calls.size() < 8) {
        const ByteSpan bytes =
            AsBytes(expected).subspan(random() % kMiB, random() % (2 * kMiB) >> random() % 8);
        const Address& destination = servers[random() % servers.size()].GetAddress();
        calls[bytes.data()] = {bytes, StartCall(*client, destination, {1, "", {{bytes}}})};
      }
      return std::erase_if(calls, [&](const auto& entry) {
               const auto& [bytes, call] = entry.second;
               if (!call->status) return false;
               EXPECT_THAT(*call->status, IsOk());
               EXPECT_TRUE(call->status->IsOk() && call->sink->GetBytes() == AsText(bytes));
               ++verified_count;
               return true;
             }) > 0;
    }});
  }
}

TEST_F(LoopSchedulerTest, ReplyThatHasArrivedBeatsItsExpiredTimeout) {
  StartServer({});
  ASSERT_THAT(CallServer(), IsOk());
  const auto call = StartCall("ping");
  client->Poll();
  PollUntil({server.get()}, [this] { return request_count == 2; });

  std::optional<bool> had_reply;
  const Handle timeout = client->StartTimer(0s, [&] { had_reply = call->status.has_value(); });
  client->RunUntil([&] { return had_reply.has_value(); });
  EXPECT_EQ(had_reply, true);
}

TEST_F(LoopSchedulerTest, AnotherThreadCanStartCallsWhileTheLoopWaits) {
  std::vector<std::unique_ptr<TestCall>> calls;
  constexpr size_t kCallCount = 200;
  const std::jthread caller([&] {
    for (size_t index = 0; index < kCallCount; ++index) {
      client->Post([&, index] {
        calls.push_back(StartCall(*client, first_server->GetAddress(), {1, std::to_string(index)}));
      });
      client->RunPostedCallbacks();
      std::this_thread::yield();
    }
  });
  client->RunUntil([&] { return calls.size() == kCallCount && calls.back()->status; });

  for (size_t index = 0; index < kCallCount; ++index)
    EXPECT_EQ(calls[index]->body, std::to_string(index));
}

}  // namespace
}  // namespace stripecache
