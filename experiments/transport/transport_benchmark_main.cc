// Measures striped transfers through EventLoop alone, with checksums but no index or coding.
#include <random>

#include "coding/checksum.h"
#include "load_generator.h"
#include "net/connection/staging_buffer.h"
#include "net/loop/event_loop.h"

namespace stripecache {
namespace {

// Much larger than a core's share of the CPU caches.
constexpr size_t kArenaBytes = 64 * kMiB;
constexpr uint16_t kSmallRequestType = 1;
constexpr uint16_t kDownloadRequestType = 2;
constexpr size_t kBodyBytes = 80;

struct Options : LoadOptions {
  bool is_upload = false;
  bool should_copy = false;
  bool is_single_threaded = false;
  bool is_staged = false;
};

class ChecksumSink final : public PayloadSink {
 public:
  ChecksumSink(MutableByteSpan buffer, bool is_staged) : buffer_(buffer), is_staged_(is_staged) {}

  MutableByteSpan GetBuffer() override { return is_staged_ ? GetStagingBuffer() : buffer_; }
  void CommitBytes(size_t size) override {
    checksum_ = ExtendChecksum(checksum_, GetBuffer().first(size));
    if (is_staged_) CopyNonTemporal(GetBuffer().first(size), buffer_.data());
    buffer_ = buffer_.subspan(size);
  }

 private:
  MutableByteSpan buffer_;
  const bool is_staged_;
  uint64_t checksum_ = 0;
};

Payload MakePayload(const Options& options, ByteSpan bytes) {
  return {
      {bytes}, nullptr, options.should_copy ? nullptr : std::make_shared<std::atomic<uint32_t>>()};
}

void RunServer(const Options& options, const ServerProcesses::ReportAddress& report_address) {
  const std::unique_ptr<EventLoop> loop = *EventLoop::Create();
  const MutableByteSpan arena = AllocateResidentBytes(kArenaBytes + options.GetChunkBytes());
  const auto handle_request = [&](const IncomingMessage& request,
                                  std::shared_ptr<ReplyChannel> channel) {
    const MutableByteSpan chunk =
        arena.subspan(loop->GetRandom() % kArenaBytes / 4096 * 4096, options.GetChunkBytes());
    if (request.payload_size > 0) {
      return PayloadReceiver{std::make_shared<ChecksumSink>(chunk, options.is_staged),
                             [channel](const Status&) { channel->SendReply({}); }};
    }
    OutgoingMessage reply{0, std::string(kBodyBytes, 'x')};
    if (request.type == kDownloadRequestType) reply.payload = MakePayload(options, chunk);
    channel->SendReply(std::move(reply));
    return PayloadReceiver();
  };
  report_address(*loop->Listen(*ResolveAddress("127.0.0.1:0"), handle_request));
  loop->RunUntil([] { return false; });
}

void TransferObject(const Options& options, const std::vector<Address>& addresses, EventLoop& loop,
                    MutableByteSpan object) {
  std::vector<Handle> calls(options.fan_out);
  size_t pending_count = calls.size();
  const auto finish_call = [&pending_count](const Status& status) {
    CHECK(status.IsOk(), "{}", status.GetMessage());
    --pending_count;
  };
  const size_t first_server = loop.GetRandom() % addresses.size();
  for (size_t index = 0; index < calls.size(); ++index) {
    OutgoingMessage request{kSmallRequestType, std::string(kBodyBytes, 'x')};
    MutableByteSpan chunk;
    if (index < options.chunk_count) {
      chunk = object.subspan(index * options.GetChunkBytes(), options.GetChunkBytes());
      if (options.is_upload) request.payload = MakePayload(options, chunk);
      if (!options.is_upload) request.type = kDownloadRequestType;
    }
    calls[index] = loop.StartCall(
        addresses[(first_server + index) % addresses.size()], std::move(request),
        [&options, finish_call, chunk](const Result<IncomingMessage>& reply) -> PayloadReceiver {
          if (reply.IsOk() && reply->payload_size > 0) {
            return {std::make_shared<ChecksumSink>(chunk, options.is_staged), finish_call};
          }
          finish_call(reply.GetStatus());
          return {};
        });
  }
  loop.RunUntil([&] { return pending_count == 0; });
}

int RunBenchmark(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Measures striped transfers through the event loop");
  options.AddFlags(app);
  app.add_flag("--upload", options.is_upload, "Send the object instead of receiving it");
  app.add_flag("--copy", options.should_copy, "Do not use zero-copy sends");
  app.add_flag("--single-threaded", options.is_single_threaded, "Do not use transfer threads");
  app.add_flag("--staged", options.is_staged, "Receive through the staging buffer");
  CLI11_PARSE(app, argument_count, arguments);

  const ServerProcesses servers(options.server_count, std::bind_front(RunServer, options));
  MeasureLoad(options, servers, [&] {
    const std::shared_ptr<EventLoop> loop =
        *EventLoop::Create({.use_transfer_threads = !options.is_single_threaded});
    return [&, loop, object = AllocateResidentBytes(options.object_bytes)] {
      TransferObject(options, servers.GetAddresses(), *loop, object);
    };
  });
  return 0;
}

}  // namespace
}  // namespace stripecache

int main(int argument_count, char** arguments) {
  return stripecache::RunBenchmark(argument_count, arguments);
}
