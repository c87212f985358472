// Delivers the outcomes of asynchronous calls to a Python event loop, through a file descriptor.
#pragma once

#include <pybind11/pybind11.h>

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "common/file_descriptor.h"
#include "python_call.h"

namespace stripecache {

// Every method requires the GIL. In a forked child, an inherited queue starts and reports nothing.
class CompletionQueue {
 public:
  CompletionQueue();
  // Cancels the remaining calls without running their callbacks.
  ~CompletionQueue();

  // Becomes readable when RunCallbacks has work.
  int GetDescriptor() const { return event_.Get(); }
  // Calls `start`, and returns an id for CancelCall. `on_done` later receives the result or the
  // exception.
  uint64_t StartCall(const std::function<Call(PythonCall&)>& start, pybind11::function on_done);
  // Returns when the call has stopped using its buffers. Its `on_done` never runs.
  void CancelCall(uint64_t id);
  void CancelAllCalls();
  void RunCallbacks();

 private:
  struct Entry;

  bool IsInherited() const;
  void MarkReady(uint64_t id);

  const uint64_t fork_count_;
  const FileDescriptor event_;
  uint64_t last_id_ = 0;
  std::map<uint64_t, std::shared_ptr<Entry>> entries_;
  std::mutex mutex_;
  std::vector<uint64_t> ready_ids_;  // Guarded by mutex_.
};

}  // namespace stripecache
