#include "file_access.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <climits>
#include <filesystem>
#include <thread>

namespace stripecache {
namespace {

namespace fs = std::filesystem;
using std::chrono::nanoseconds;

// Linux takes timestamps from a clock that ticks at least every 10 ms. FAT stores even seconds.
constexpr nanoseconds kTimestampResolution = std::chrono::milliseconds(20);
constexpr nanoseconds kCoarseTimestampResolution = std::chrono::seconds(2) + kTimestampResolution;
constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

// Hashes of the paths that were last replaced. A read of a temporary file need not wait, because
// the recorded writes show what happened to it.
std::array<std::atomic<size_t>, 4096> replaced_path_hashes;

std::atomic<size_t>& GetReplacedPathSlot(size_t hash) {
  return replaced_path_hashes[hash % replaced_path_hashes.size()];
}

int64_t ToNanoseconds(const timespec& time) {
  return time.tv_sec * kNanosecondsPerSecond + time.tv_nsec;
}

nanoseconds GetWallTime() { return std::chrono::system_clock::now().time_since_epoch(); }

std::string ResolvePath(const fs::path& path) {
  std::error_code error;
  fs::path result = fs::weakly_canonical(path, error);
  if (error) result = path.lexically_normal();
  return result.has_filename() ? result : result.parent_path();
}

std::vector<FileOperation> ClassifyOpen(int flags, FileKind kind) {
  using enum FileOperation;
  if (kind == FileKind::kDirectory || (flags & (O_DIRECTORY | O_PATH)) != 0) {
    return {kTestExistence};
  }
  const bool is_missing = kind == FileKind::kMissing;
  const bool can_create = (flags & O_CREAT) != 0;
  if (can_create && (flags & O_EXCL) != 0) return {is_missing ? kReplace : kRead};
  if ((flags & O_TRUNC) != 0) return {kReplace};
  const bool is_write_only = (flags & O_ACCMODE) == O_WRONLY;
  if (is_missing && can_create) return {is_write_only ? kTestExistence : kRead, kReplace};
  return is_write_only ? std::vector<FileOperation>() : std::vector{kRead};
}

}  // namespace

FileStatus ReadFileStatus(const std::string& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) {
    return {errno == EACCES ? FileKind::kUnreadable : FileKind::kMissing};
  }
  if (S_ISDIR(status.st_mode)) return {FileKind::kDirectory};
  if (!S_ISREG(status.st_mode)) return {FileKind::kOther};
  if (faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) != 0) return {FileKind::kUnreadable};
  return {
      FileKind::kFile, status.st_size, ToNanoseconds(status.st_mtim), ToNanoseconds(status.st_ctim),
      status.st_ino,   status.st_dev};
}

FileStatus ReadSettledFileStatus(const std::string& path) {
  const FileStatus status = ReadFileStatus(path);
  const bool is_coarse = status.change_time_ns % kNanosecondsPerSecond == 0;
  const nanoseconds resolution = is_coarse ? kCoarseTimestampResolution : kTimestampResolution;
  const nanoseconds age = GetWallTime() - nanoseconds(status.change_time_ns);
  if (std::chrono::abs(age) >= resolution) return status;
  std::this_thread::sleep_for(resolution - age);
  return ReadFileStatus(path);
}

std::vector<std::string> ListDirectory(const std::string& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
    names.push_back(entry->path().filename().string() + (entry->is_directory(error) ? "/" : ""));
  }
  if (error) names.push_back("/" + std::to_string(error.value()));
  return names;
}

void ForgetReplacedPaths() { std::ranges::fill(replaced_path_hashes, 0); }

bool IsPseudoFile(std::string_view path) {
  return path.starts_with("/proc/") || path.starts_with("/sys/") || path == "/proc" ||
         (path.starts_with("/dev/") && !path.starts_with("/dev/shm/"));
}

std::vector<FileAccess> DescribeAccess(FileOperation operation, int directory_descriptor,
                                       std::string_view path, int open_flags) {
  using enum FileOperation;
  if (path.empty() || path.size() >= PATH_MAX) return {};
  std::error_code error;
  fs::path spelling(path), directory;
  if (spelling.is_relative() && directory_descriptor == AT_FDCWD) {
    directory = fs::current_path(error);
  } else if (spelling.is_relative()) {
    const std::string link = "/proc/self/fd/" + std::to_string(directory_descriptor);
    spelling = fs::read_symlink(link, error) / spelling;
  }
  const fs::path absolute_path = directory / spelling;
  if (IsPseudoFile(absolute_path.native())) return {};

  FileAccess access{operation, spelling, directory};
  const bool affects_link = operation == kRemove || operation == kLink;
  access.real_path = affects_link && absolute_path.has_filename()
                         ? (ResolvePath(absolute_path.parent_path()) / absolute_path.filename())
                         : fs::path(ResolvePath(absolute_path));
  access.status = ReadFileStatus(absolute_path);
  if (operation == kList) access.entries = ListDirectory(absolute_path);

  const size_t hash = std::hash<std::string>()(access.real_path);
  std::vector<FileOperation> operations{operation == kLink ? kReplace : operation};
  if (operation == kOpen) operations = ClassifyOpen(open_flags, access.status.kind);
  std::vector<FileAccess> accesses;
  for (const FileOperation step : operations) {
    if (step == kReplace) GetReplacedPathSlot(hash) = hash;
    if (step == kRead && GetReplacedPathSlot(hash) != hash) {
      access.status = ReadSettledFileStatus(absolute_path);
    }
    access.operation = step;
    access.time_ns = std::max(access.time_ns + 1, GetWallTime().count());
    accesses.push_back(access);
  }
  return accesses;
}

}  // namespace stripecache
