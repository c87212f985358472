#include "gateway/command_writer.h"

#include <mutex>

#include "client/write/write_call.h"

namespace stripecache {
namespace {

// TCP receivers delay the acknowledgement of one small segment, but not that of two.
constexpr size_t kFastProbeSize = 2;
// The shortest reply has this many bytes before its last one, which must follow the commit.
constexpr size_t kMaxProbeCount = 3;
constexpr size_t kMinDeleteBatchSize = 256;
// A batch must commit before the nodes fence its first version.
constexpr size_t kMaxProbedKeyCount = 10000;

// Delays the commits of some writes until each of them is ready or has failed. Thread-safe.
class CommitBarrier {
 public:
  // `confirm` runs once, on the thread of `waiter`. If it fails, no write commits.
  CommitBarrier(CallRunner& runner, CallWaiter& waiter, size_t write_count,
                std::function<Status()> confirm, Callback<Status> on_done)
      : runner_(runner),
        waiter_(waiter),
        confirm_(std::move(confirm)),
        on_done_(std::move(on_done)),
        unfinished_count_(write_count) {}

  void AddReadyWrite(const Callback<Status>& resume) {
    std::unique_lock lock(mutex_);
    if (is_released_) {
      const Status status = GetLateWriteError();
      lock.unlock();
      return resume(status);
    }
    ready_writes_.push_back(resume);
    if (ready_writes_.size() == unfinished_count_) ReleaseWrites();
  }

  void FinishWrite(const Status& status) {
    std::unique_lock lock(mutex_);
    if (first_error_.IsOk()) first_error_ = status;
    if (--unfinished_count_ == 0) {
      lock.unlock();
      on_done_(first_error_);
    } else if (!is_released_) {
      ReleaseWrites();
    }
  }

 private:
  // Without an earlier error, the write has restarted with a new version on a new cluster.
  Status GetLateWriteError() const {
    if (!first_error_.IsOk()) return first_error_;
    return {StatusCode::kRefused, "its version was reserved after the check of the connection"};
  }

  void ReleaseWrites() {
    is_released_ = true;
    const Callback<Status> resume_writes = [&runner = runner_,
                                            writes = std::move(ready_writes_)](Status status) {
      runner.PostCallback([writes, status = std::move(status)] {
        for (const Callback<Status>& resume : writes) resume(status);
      });
    };
    waiter_.DelegateStep(
        [confirm = confirm_, error = first_error_] { return error.IsOk() ? confirm() : error; },
        resume_writes);
  }

  CallRunner& runner_;
  CallWaiter& waiter_;
  const std::function<Status()> confirm_;
  const Callback<Status> on_done_;
  std::mutex mutex_;  // Guards the members below.
  size_t unfinished_count_;
  std::vector<Callback<Status>> ready_writes_;
  bool is_released_ = false;
  Status first_error_;
};

}  // namespace

CommandWriter::CommandWriter(RedisSession& session, std::string success_reply)
    : gateway_(session.gateway),
      stream_(session.reply.GetStream()),
      success_reply_(std::move(success_reply)),
      is_client_local_(gateway_.local_sockets.IsPeerEstablished(stream_.GetSocket())) {}

Status CommandWriter::PrepareConnection() {
  if (!is_client_local_) stream_.WaitForSendWindow(kMaxProbeCount);
  const Status status = stream_.CheckInputIsOpen();
  if (status.IsOk()) return {};
  return MakeError(StatusCode::kRefused, "the write was refused: {}", status.GetMessage());
}

Status CommandWriter::SetValue(Write write) { return RunBatch({std::move(write)}, kFastProbeSize); }

Status CommandWriter::DeleteKeys(RedisArguments keys) {
  size_t batch_size = kMinDeleteBatchSize;
  if (!is_client_local_) {
    if (keys.size() > kMaxProbedKeyCount) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{} keys exceed the limit of {} for one DEL or UNLINK from another host",
                       keys.size(), kMaxProbedKeyCount);
    }
    batch_size = std::max(batch_size, (keys.size() + kMaxProbeCount - 1) / kMaxProbeCount);
  }
  for (size_t offset = 0; offset < keys.size(); offset += batch_size) {
    std::vector<Write> writes;
    for (const std::string_view key :
         keys.subspan(offset, std::min(batch_size, keys.size() - offset))) {
      writes.push_back({std::string(key)});
    }
    Status status = RunBatch(std::move(writes), keys.size() <= batch_size ? kFastProbeSize : 1);
    if (status.IsOk()) continue;
    if (offset == 0) return status;
    return MakeError(StatusCode::kOutcomeUnknown, "only {} of the deletes are confirmed: {}",
                     offset, status.GetMessage());
  }
  return {};
}

Status CommandWriter::RunBatch(std::vector<Write> writes, size_t probe_size) {
  CallRunner& runner = gateway_.client.GetCallRunner();
  bool is_confirmed = false;
  const auto confirm = [&] {
    Status status = ConfirmClient(probe_size);
    is_confirmed = status.IsOk();
    return status;
  };
  Status status = runner.RunCall<Status>([&](const auto& on_done, CallWaiter& waiter) {
    const auto barrier =
        std::make_shared<CommitBarrier>(runner, waiter, writes.size(), confirm, on_done);
    for (Write& write : writes) {
      // Saves the upload of a write that is already known to be abandoned.
      write.check_caller = [this] { return stream_.CheckInputIsOpen(); };
      write.confirm_commit = std::bind_front(&CommitBarrier::AddReadyWrite, barrier);
      StartWrite(runner, std::move(write), std::bind_front(&CommitBarrier::FinishWrite, barrier));
    }
    return Call();
  });
  if (status.IsOk() || !is_confirmed || writes.size() == 1) return status;
  return {StatusCode::kOutcomeUnknown, status.GetMessage()};
}

Status CommandWriter::ConfirmClient(size_t probe_size) {
  stream_.ReadAheadForFin(is_client_local_);
  if (!is_client_local_) {
    const size_t offset = std::exchange(probe_offset_, probe_offset_ + probe_size);
    return stream_.ProbePeer(std::string_view(success_reply_).substr(offset, probe_size),
                             gateway_.is_stopping);
  }
  if (gateway_.local_sockets.IsPeerEstablished(stream_.GetSocket()))
    return stream_.CheckInputIsOpen();
  return {StatusCode::kUnavailable, "the client has closed the connection or its sending side"};
}

}  // namespace stripecache
