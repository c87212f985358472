// Describes the state of a local path just before an operation on it.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace stripecache {

// _memoize/files/accesses.py has the same enumerators, in the same order.
enum class FileKind : uint8_t { kMissing, kFile, kUnreadable, kDirectory, kOther };
enum class FileOperation : uint8_t {
  kRead,
  kStat,
  kTestExistence,
  kList,
  kResolve,
  kGetWorkingDirectory,
  kChangeWorkingDirectory,
  kReplace,
  kMakeDirectory,
  kRemove,
  // DescribeAccess turns these into the operations above.
  kOpen,
  kLink,
};

// The numbers are 0 unless `kind` is kFile.
struct FileStatus {
  FileKind kind = FileKind::kMissing;
  int64_t size_bytes = 0;
  int64_t modification_time_ns = 0;
  int64_t change_time_ns = 0;
  uint64_t inode = 0;
  uint64_t device = 0;
};

struct FileAccess {
  FileOperation operation = FileOperation::kRead;
  std::string path;               // As the caller spelled it, or absolute if below a descriptor.
  std::string working_directory;  // Empty if `path` is absolute.
  std::string real_path;          // Absolute, and without symbolic links.
  FileStatus status;
  std::vector<std::string> entries;  // For kList.
  int64_t time_ns = 0;
};

// Follows symbolic links.
FileStatus ReadFileStatus(const std::string& path);

// Waits until a later write cannot have the file's present timestamp: up to 20 ms, or 2 s on a file
// system that stores whole seconds.
FileStatus ReadSettledFileStatus(const std::string& path);

// The name of a directory ends with a slash. If `path` cannot be listed, the last
// entry is a slash and the errno, so that the result differs from that of an empty directory.
std::vector<std::string> ListDirectory(const std::string& path);

// Returns the accesses that `operation` is about to make, and none below /proc, /sys or /dev.
// `open_flags` applies to kOpen. Thread-safe, and can wait as ReadSettledFileStatus does.
std::vector<FileAccess> DescribeAccess(FileOperation operation, int directory_descriptor,
                                       std::string_view path, int open_flags);

// Makes DescribeAccess wait also for the paths of earlier kReplace accesses.
void ForgetReplacedPaths();

// Does not allocate, so a child of vfork may call it.
bool IsPseudoFile(std::string_view path);

}  // namespace stripecache
