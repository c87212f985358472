// A client loop and a server loop that one test thread drives, connected over loopback.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <optional>
#include <random>
#include <string>
#include <thread>

#include "net/loop/event_loop.h"

namespace stripecache {

inline std::string MakeRandomBytes(size_t size, uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  std::vector<uint64_t> words(size / sizeof(uint64_t) + 1);
  std::generate(words.begin(), words.end(), random);
  return std::string(AsText(std::as_bytes(std::span(words)).first(size)));
}

inline Payload MakePayload(std::string bytes) {
  const auto owner = std::make_shared<const std::string>(std::move(bytes));
  return {{AsBytes(*owner)}, owner};
}

class StringSink final : public PayloadSink {
 public:
  explicit StringSink(size_t size) : bytes_(size, '\0') {}

  // The odd size makes buffers and frames end at different offsets.
  MutableByteSpan GetBuffer() override {
    const MutableByteSpan rest = std::as_writable_bytes(std::span(bytes_)).subspan(offset_);
    return rest.first(std::min<size_t>(rest.size(), 300'007));
  }
  void CommitBytes(size_t size) override { offset_ += size; }
  std::string_view GetBytes() const { return std::string_view(bytes_).substr(0, offset_); }

 private:
  std::string bytes_;
  size_t offset_ = 0;
};

class TemporaryFile {
 public:
  explicit TemporaryFile(std::string_view contents) { WriteContents(contents); }
  ~TemporaryFile() { std::filesystem::remove(path_); }

  void WriteContents(std::string_view contents) const { std::ofstream(path_) << contents; }
  const std::string& GetPath() const { return path_; }

 private:
  const std::string path_ =
      fmt::format("{}stripecache-{}-{}", testing::TempDir(), getpid(), std::random_device()());
};

struct TestCall {
  std::optional<Status> status;  // Present once the call has ended.
  std::string body;
  std::shared_ptr<StringSink> sink;  // Present once the reply has arrived.
  Handle handle;
};

class LoopbackTest : public testing::Test {
 protected:
  void SetUp() override {
    StartServer({});
    StartClient({});
  }

  static std::unique_ptr<EventLoop> CreateLoop(EventLoopOptions options = {}) {
    return *EventLoop::Create(std::move(options));
  }
  Address ListenOnFreePort(EventLoop& loop) {
    return *loop.Listen(*ResolveAddress("127.0.0.1:0"), [this](const auto& request, auto channel) {
      ++request_count;
      return handler(request, std::move(channel));
    });
  }
  void StartServer(EventLoopOptions options) {
    server = CreateLoop(std::move(options));
    address = ListenOnFreePort(*server);
  }
  void StartClient(EventLoopOptions options) { client = CreateLoop(std::move(options)); }

  // Replies with the request's body and payload.
  static PayloadReceiver EchoRequest(const IncomingMessage& request,
                                     std::shared_ptr<ReplyChannel> channel) {
    const auto sink = std::make_shared<StringSink>(request.payload_size);
    return {sink, [sink, channel, body = std::string(request.body)](const Status& status) {
              if (!status.IsOk()) return;
              channel->SendReply({0, body, MakePayload(std::string(sink->GetBytes()))});
            }};
  }

  // Makes the server answer a request whose body is "payload" with `payload`, once.
  void ServePayload(Payload payload, bool is_background = false) {
    handler = [payload = std::move(payload), is_background](const IncomingMessage& request,
                                                            auto channel) mutable {
      if (request.body != "payload") return EchoRequest(request, std::move(channel));
      channel->SendReply({0, "", std::move(payload), is_background});
      return PayloadReceiver();
    };
  }

  static std::unique_ptr<TestCall> StartCall(EventLoop& loop, const Address& destination,
                                             OutgoingMessage request) {
    auto call = std::make_unique<TestCall>();
    call->handle = loop.StartCall(
        destination, std::move(request), [&call = *call](const Result<IncomingMessage>& reply) {
          if (!reply.IsOk()) {
            call.status = reply.GetStatus();
            return PayloadReceiver();
          }
          call.body = reply->body;
          call.sink = std::make_shared<StringSink>(reply->payload_size);
          return PayloadReceiver{call.sink,
                                 [&call](const Status& status) { call.status = status; }};
        });
    return call;
  }
  std::unique_ptr<TestCall> StartCall(std::string body, Payload payload = {}) {
    return StartCall(*client, address, {1, std::move(body), std::move(payload)});
  }

  static void PollUntil(const std::vector<EventLoop*>& loops,
                        const std::function<bool()>& is_done) {
    const TimePoint deadline = std::chrono::steady_clock::now() + 60s;
    while (!is_done()) {
      CHECK(std::chrono::steady_clock::now() < deadline, "the condition did not become true");
      for (EventLoop* loop : loops) loop->Poll();
      std::this_thread::yield();
    }
  }
  void PollUntil(const std::function<bool()>& is_done) {
    PollUntil({client.get(), server.get()}, is_done);
  }
  Status WaitForCall(const TestCall& call) {
    PollUntil([&] { return call.status.has_value(); });
    return *call.status;
  }
  Status CallServer() { return WaitForCall(*StartCall("ping")); }

  static uint64_t GetCounter(const EventLoop& loop, const std::string& name) {
    return loop.GetCounters()[name];
  }

  // Larger than the kernel's socket buffers, so a peer that does not read stalls the transfer.
  static constexpr size_t kLargeBytes = 48 * kMiB;

  RequestCallback handler = EchoRequest;
  int request_count = 0;
  std::unique_ptr<EventLoop> server;
  std::unique_ptr<EventLoop> client;
  Address address;
};

MATCHER(IsOk, "") {
  *result_listener << arg.GetMessage();
  return arg.IsOk();
}

MATCHER_P2(IsError, code, text, "") {
  *result_listener << GetStatusCodeName(arg.GetCode()) << ": " << arg.GetMessage();
  return arg.GetCode() == code && arg.GetMessage().find(text) != std::string::npos;
}

}  // namespace stripecache
