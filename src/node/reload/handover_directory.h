// The directory through which the containers of one host pass a node to each other.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/file_descriptor.h"
#include "common/serialization.h"
#include "common/status.h"

namespace stripecache {

// A standby sends this periodically to the process that has the lock.
struct HandoverRequest {
  // If false, the standby only offers to take over from a node that is stopping.
  bool is_replacement = false;
  uint64_t memory_limit_bytes = 0;  // Of its container.

  STRIPECACHE_FIELDS(is_replacement, memory_limit_bytes)
};

// Only the process that has locked the directory runs the node, writes its state file, and connects
// to the memory keepers whose sockets are there. The kernel releases the lock when it ends.
class HandoverDirectory {
 public:
  // Fails with kInvalidArgument unless `path` is a short absolute path of a directory that belongs
  // to this user, and to which no other user can write.
  static Result<HandoverDirectory> Open(const std::string& path);

  // Returns false while another process has the lock. After true, the object receives requests.
  Result<bool> TryLock();

  // Neither blocks. A request is dropped if no process receives it.
  void SendRequest(const HandoverRequest& request) const;
  std::vector<HandoverRequest> ReceiveRequests() const;

 private:
  std::string socket_path_;
  FileDescriptor directory_;
  FileDescriptor socket_;
};

}  // namespace stripecache
