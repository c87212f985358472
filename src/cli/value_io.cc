#include "cli/value_io.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>

#include "common/file.h"
#include "common/file_descriptor.h"
#include "common/signal_blocker.h"
#include "common/text.h"
#include "stripecache/client.h"

namespace stripecache {
namespace {

// Smaller files are read, because those in /proc and /sys report a size that is not their length.
constexpr uint64_t kMinMappedFileBytes = kMiB;

// A larger buffer saves context switches. The call fails harmlessly unless `descriptor` is a pipe.
void EnlargePipeBuffer(int descriptor) { fcntl(descriptor, F_SETPIPE_SZ, static_cast<int>(kMiB)); }

// If `descriptor` is a pipe, passes the whole huge pages of `bytes` to it by reference. Returns
// the bytes that remain to be written.
ByteSpan MovePagesToPipe(int descriptor, MutableByteSpan bytes) {
  if (reinterpret_cast<uintptr_t>(bytes.data()) % kHugePageBytes != 0) return bytes;
  const size_t end_offset = bytes.size() / kHugePageBytes * kHugePageBytes;
  size_t offset = 0;
  while (offset < end_offset) {
    const iovec pages{bytes.data() + offset, end_offset - offset};
    const ssize_t size = vmsplice(descriptor, &pages, 1, 0);
    if (size <= 0) break;
    offset += size;
  }
  // The pipe still refers to the pages, so that `free` must not write to them.
  CHECK(madvise(bytes.data(), offset, MADV_DONTNEED) == 0);
  return bytes.subspan(offset);
}

Status MakeMappingError(size_t size) {
  return MakeSystemError(fmt::format("cannot map {} bytes", size));
}

// A set reads its value only before it commits, so the key keeps its old value.
void ExitOnTruncatedInput(int /*signal_number*/) {
  constexpr std::string_view kMessage = "stripecache: the input file shrank during the set\n";
  std::ignore = write(STDERR_FILENO, kMessage.data(), kMessage.size());
  _exit(2);
}

Result<InputValue> MapFile(int descriptor, size_t size) {
  void* address = mmap(nullptr, size, PROT_READ, MAP_PRIVATE | MAP_POPULATE, descriptor, 0);
  if (address == MAP_FAILED) return MakeMappingError(size);
  const std::shared_ptr<void> mapping(address, [size](void* start) { munmap(start, size); });
  std::signal(SIGBUS, ExitOnTruncatedInput);
  return InputValue{{static_cast<const std::byte*>(mapping.get()), size}, mapping};
}

Result<InputValue> ReadStream(int descriptor, const std::string& path) {
  // The mapping doubles, since the address space may be limited. mremap moves pages without a copy.
  constexpr size_t kFirstCapacity = kMiB;
  struct Mapping {
    ~Mapping() { munmap(address, capacity); }
    void* address = nullptr;
    size_t capacity = 0;
  };
  const auto mapping = std::make_shared<Mapping>();
  EnlargePipeBuffer(descriptor);
  for (size_t size = 0; size <= kMaxValueBytes;) {
    if (size == mapping->capacity) {
      const size_t capacity = std::clamp(2 * size, kFirstCapacity, kMaxValueBytes + kHugePageBytes);
      void* address = size == 0 ? mmap(nullptr, capacity, PROT_READ | PROT_WRITE,
                                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)
                                : mremap(mapping->address, size, capacity, MREMAP_MAYMOVE);
      if (address == MAP_FAILED) return MakeMappingError(capacity);
      mapping->address = address;
      mapping->capacity = capacity;
      // A small value must not wait for a huge page to be cleared.
      if (size > 0) madvise(address, capacity, MADV_HUGEPAGE);
    }
    auto* buffer = static_cast<std::byte*>(mapping->address);
    const ssize_t read_size = read(descriptor, buffer + size, mapping->capacity - size);
    if (read_size == 0) return InputValue{{buffer, size}, mapping};
    if (read_size < 0) return MakeReadError(path);
    size += static_cast<size_t>(read_size);
  }
  return MakeError(StatusCode::kInvalidArgument, "the value exceeds the limit of {} bytes (1 GiB)",
                   kMaxValueBytes);
}

// Returns the file that `path` names after following symbolic links, whether or not it exists.
// Stops at a link in /proc, such as the target of /dev/stdout, which names an open descriptor.
std::filesystem::path FollowLinks(std::filesystem::path path) {
  constexpr int kMaxLinkCount = 40;
  std::error_code error;
  for (int count = 0; count < kMaxLinkCount && std::filesystem::is_symlink(path, error); ++count) {
    const auto directory = std::filesystem::canonical(path.parent_path() / ".", error);
    if (directory.native().starts_with("/proc/")) break;
    path = directory / std::filesystem::read_symlink(path, error);
  }
  return path;
}

Status WriteOutputFile(const std::filesystem::path& path, std::string_view bytes) {
  const std::string name = QuoteText(path.native());
  struct stat attributes {};
  if (lstat(path.c_str(), &attributes) == 0) {
    // Opening also rejects a directory and a read-only file.
    const FileDescriptor file(open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
    if (!file.IsValid()) return MakeSystemError("cannot write " + name);
    if (!S_ISREG(attributes.st_mode)) return WriteAllBytes(file.Get(), bytes, name);
  }
  // A signal such as SIGINT takes effect after the temporary file has been renamed or removed.
  const SignalBlocker signal_blocker;
  return ReplaceFile(path, bytes, 0666);
}

}  // namespace

Result<InputValue> ReadInputValue(const std::string& path) {
  const FileDescriptor file(path == kStandardStreamPath ? dup(STDIN_FILENO)
                                                        : open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat attributes {};
  if (!file.IsValid() || fstat(file.Get(), &attributes) != 0) return MakeReadError(path);
  const auto size = static_cast<uint64_t>(attributes.st_size);
  const bool is_whole_file = S_ISREG(attributes.st_mode) && lseek(file.Get(), 0, SEEK_CUR) == 0;
  if (!is_whole_file || size < kMinMappedFileBytes) return ReadStream(file.Get(), path);
  if (size > kMaxValueBytes) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the value has {} bytes, which exceeds the limit of {} bytes (1 GiB)", size,
                     kMaxValueBytes);
  }
  return MapFile(file.Get(), size);
}

Status WriteOutputValue(const std::string& path, MutableByteSpan bytes) {
  Status status;
  if (path == kStandardStreamPath) {
    EnlargePipeBuffer(STDOUT_FILENO);
    status = WriteStandardOutput(AsText(MovePagesToPipe(STDOUT_FILENO, bytes)));
  } else {
    status = WriteOutputFile(FollowLinks(path), AsText(bytes));
  }
  return status.IsOk() ? status : Status(StatusCode::kInvalidArgument, status.GetMessage());
}

std::string FormatWallTime(WallTime time) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}",
                     fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

Status WriteStandardOutput(std::string_view text) {
  return WriteAllBytes(STDOUT_FILENO, text, "standard output");
}

Status WriteConfirmation(std::string_view text) {
  const Status status = WriteStandardOutput(text);
  if (status.IsOk()) return {};
  return MakeError(StatusCode::kOutcomeUnknown, "the command has had an effect, but {}",
                   status.GetMessage());
}

}  // namespace stripecache
