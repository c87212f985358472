#include "gateway/confirmed_writes.h"

#include <mutex>

#include "client/write/write_call.h"

namespace stripecache {
namespace {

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

Result<Version> RunConfirmedWrites(const Client& client, std::vector<Write> writes,
                                   const std::function<Status()>& check_caller,
                                   const std::function<Status()>& confirm) {
  CallRunner& runner = client.GetCallRunner();
  bool is_confirmed = false;
  const auto record_confirmation = [&] {
    Status status = confirm();
    is_confirmed = status.IsOk();
    return status;
  };
  Version first_version;
  Status status = runner.RunCall<Status>([&](const auto& on_done, CallWaiter& waiter) {
    const auto barrier = std::make_shared<CommitBarrier>(runner, waiter, writes.size(),
                                                         record_confirmation, on_done);
    for (Write& write : writes) {
      write.check_caller = check_caller;
      write.confirm_commit = std::bind_front(&CommitBarrier::AddReadyWrite, barrier);
      const bool is_first = &write == &writes.front();
      StartWriteOperation<WriteOperation>(
          runner, std::move(write),
          [&first_version, barrier, is_first](const Result<Version>& version) {
            if (is_first && version.IsOk()) first_version = *version;
            barrier->FinishWrite(version.GetStatus());
          });
    }
    return Call();
  });
  if (status.IsOk()) return first_version;
  if (!is_confirmed || writes.size() == 1) return status;
  return Status(StatusCode::kOutcomeUnknown, status.GetMessage());
}

}  // namespace stripecache
