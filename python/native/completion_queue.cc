#include "completion_queue.h"

#include <sys/eventfd.h>

#include "common/status.h"
#include "errors.h"
#include "net/loop/close_on_fork.h"

namespace stripecache {
namespace py = pybind11;

struct CompletionQueue::Entry {
  explicit Entry(std::function<void()> on_event) : python_call(std::move(on_event)) {}

  PythonCall python_call;
  Call call;
  py::function on_done;
};

CompletionQueue::CompletionQueue()
    : fork_count_(GetForkCount()), event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (!event_.IsValid()) RaiseIfError(MakeSystemError("eventfd"));
}

CompletionQueue::~CompletionQueue() {
  if (!IsInherited()) {
    CancelAllCalls();
  } else if (!entries_.empty()) {
    // Leaked, because a thread of the parent may have been changing an entry during the fork.
    std::ignore = std::make_unique<decltype(entries_)>(std::move(entries_)).release();
  }
}

bool CompletionQueue::IsInherited() const { return fork_count_ != GetForkCount(); }

uint64_t CompletionQueue::StartCall(const std::function<Call(PythonCall&)>& start,
                                    py::function on_done) {
  if (IsInherited()) throw py::value_error("the completion queue belongs to the parent process");
  const uint64_t id = ++last_id_;
  auto entry = std::make_shared<Entry>([this, id] { MarkReady(id); });
  entry->on_done = std::move(on_done);
  entry->call = start(entry->python_call);
  entries_[id] = std::move(entry);
  return id;
}

void CompletionQueue::MarkReady(uint64_t id) {
  const std::lock_guard lock(mutex_);
  if (ready_ids_.empty()) eventfd_write(event_.Get(), 1);
  ready_ids_.push_back(id);
}

void CompletionQueue::CancelCall(uint64_t id) {
  if (IsInherited() || !entries_.contains(id)) return;
  const std::shared_ptr<Entry> entry = std::move(entries_.extract(id).mapped());
  RunWithoutGil([&] {
    entry->call.Cancel();
    entry->python_call.GetWaiter().RunCall([&] { return entry->call; }, nullptr);
  });
  // Only as a Python object does a lease end without blocking.
  GetResultOrException([&] { return entry->python_call.GetResult(); });
}

void CompletionQueue::CancelAllCalls() {
  if (IsInherited()) return;
  const auto entries = entries_;
  for (const auto& [id, entry] : entries) entry->call.Cancel();
  for (const auto& [id, entry] : entries) CancelCall(id);
}

void CompletionQueue::RunCallbacks() {
  if (IsInherited()) return;
  std::vector<uint64_t> ids;
  {
    const std::lock_guard lock(mutex_);
    eventfd_t count = 0;
    eventfd_read(event_.Get(), &count);
    ids.swap(ready_ids_);
  }
  for (const uint64_t id : ids) {
    if (!entries_.contains(id)) continue;
    std::shared_ptr<Entry> entry = entries_[id];
    if (!entry->python_call.GetWaiter().RunSteps() || entries_.erase(id) == 0) continue;
    const py::object outcome = GetResultOrException([&] { return entry->python_call.GetResult(); });
    const py::function on_done = std::exchange(entry, nullptr)->on_done;
    try {
      on_done(outcome);
    } catch (const py::error_already_set&) {
      for (const uint64_t other_id : ids) MarkReady(other_id);
      throw;
    }
  }
}

}  // namespace stripecache
