// A read as the public API offers it: waits for admission and for the caller's buffer.
#pragma once

#include <optional>
#include <string>

#include "client/host_cache/cached_read_operation.h"
#include "client/runtime/call_sample.h"
#include "client/runtime/composite_operation.h"
#include "stripecache/client.h"

namespace stripecache {

ObjectInfo DescribeObject(const Record& record);

// Memory that only the library can write to until the get ends.
struct PrivateBuffer {
  // Returns whether a value goes to `allocator`. Null means never. Any other value is in the buffer
  // pool or the host cache, which are the only sources of Value::bytes and Value::owner.
  std::function<bool(const ObjectInfo&)> uses_allocator;
  AsyncBufferAllocator allocator;
};

// Fails with kMiss, or like ReadOperation. Neither wait counts toward the timeout.
class GetOperation final : public CompositeOperation<Result<Value>> {
 public:
  GetOperation(ClientContext context, std::string key, ReadOptions options);
  GetOperation(ClientContext context, std::string key, PrivateBuffer buffer);
  GetOperation(ClientContext context, std::string key, AsyncBufferAllocator allocator);

  void Abort(const Status& cause) override { Finish(cause); }
  bool IsClusterReplaced() const override { return read_ && read_->IsClusterReplaced(); }
  CallSample GetCallSample() const;

 private:
  struct Allocation;

  void StartSteps() override;
  void StartRead();
  void HandleOutcome(const Result<ReadOutcome>& outcome);
  uint64_t CountReturnedBytes(const Record& record) const;
  // Fails with kNotReady while the allocator has not answered.
  Result<MutableByteSpan> RequestBuffer(const Record& record);
  void SuspendRead();
  void ResumeRead();

  const std::string key_;
  ReadOptions options_;
  ResultOptions result_options_;
  AsyncBufferAllocator allocator_;
  std::shared_ptr<Allocation> allocation_;
  // How long a read stays open without its buffer. It doubles each time, so that overwrites cannot
  // starve a get whose allocator is slow.
  Duration suspension_delay_ = 20ms;
  Handle suspension_timer_;
  Buffer pooled_buffer_;
  CallSample sample_{CallSample::Kind::kGet};
  std::optional<AdmissionQueue::Ticket> ticket_;
  std::optional<CachedReadOperation> read_;
};

}  // namespace stripecache
