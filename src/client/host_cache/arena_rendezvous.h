// Lets the processes of a host find one anonymous memory file, without a daemon or a named file.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "common/status.h"
#include "net/loop/close_on_fork.h"

namespace stripecache {

// Each member keeps the file open, and announces its process id and that descriptor as the offset
// of a read lock on a common directory. A new process opens the file through /proc, which works
// while the member is paused, or else asks it for the descriptor. The kernel frees the lock with
// its process, and the file with the last.
class ArenaMembership {
 public:
  // Joins the processes of this user that have the same `directory` and `scope`, or else creates a
  // file of `size_bytes` zeros. Its size is sealed, so no truncation can fault a reader.
  static Result<std::unique_ptr<ArenaMembership>> Join(const std::string& directory,
                                                       const std::string& scope,
                                                       uint64_t size_bytes);

  // Returns a new open file description, which has locks of its own.
  Result<FileDescriptor> OpenFile() const;
  // See HostMemory::GetChangeStamp.
  uint64_t GetChangeStamp() const;

 private:
  ArenaMembership(FileDescriptor directory, FileDescriptor file, uint64_t inode_number);

  const CloseOnForkDescriptor directory_;
  const CloseOnForkDescriptor file_;  // Opened with O_PATH, so that no stray write can reach it.
  const uint64_t inode_number_;
  const std::string path_;
};

// Sets or removes an open file description lock without waiting. `type` is F_RDLCK, F_WRLCK or
// F_UNLCK.
bool SetRangeLock(int descriptor, int type, uint64_t offset, uint64_t size_bytes);

}  // namespace stripecache
