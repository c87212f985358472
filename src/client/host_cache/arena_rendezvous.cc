#include "client/host_cache/arena_rendezvous.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <filesystem>
#include <optional>
#include <thread>

#include "client/host_cache/descriptor_service.h"
#include "coding/checksum.h"
#include "common/time.h"

namespace stripecache {
namespace {

// A lock's offset is 20 bits of the scope's hash, the process id and the descriptor. Process id 0
// marks the processes that are about to create the file.
constexpr int kDescriptorBitCount = 20;
constexpr int kMemberBitCount = 22 + kDescriptorBitCount;
constexpr int kScopeBitCount = 20;
constexpr int kMaxMemberAttemptCount = 32;
constexpr int kMaxServiceAttemptCount = 4;  // Each can wait for a paused member.
constexpr int kMaxElectionAttemptCount = 64;

// The file's access and modification times.
constexpr std::array<timespec, 2> kInitialTimes = {{{.tv_sec = 1}, {.tv_sec = 2}}};
// Before Linux 6.13, writes within one timer tick have the same modification time.
constexpr Duration kTimestampResolution = 20ms;

struct flock DescribeLock(int type, uint64_t offset, uint64_t size_bytes) {
  return {.l_type = static_cast<int16_t>(type),
          .l_whence = SEEK_SET,
          .l_start = static_cast<off_t>(offset),
          .l_len = static_cast<off_t>(size_bytes)};
}

std::string GetOwnPath(int descriptor) {
  return fmt::format("/proc/thread-self/fd/{}", descriptor);
}

class Rendezvous {
 public:
  Rendezvous(int directory, const std::string& scope, uint64_t size_bytes)
      : directory_(directory),
        scope_hash_(ExtendChecksum(0, AsBytes(scope))),
        base_((scope_hash_ % (uint64_t{1} << kScopeBitCount)) << kMemberBitCount),
        name_(fmt::format("stripecache-host-cache-{:016x}", scope_hash_)),
        size_bytes_(size_bytes) {}

  Result<FileDescriptor> JoinMembers() const {
    FileDescriptor file = FindFile();
    for (int count = 1; !file.IsValid(); ++count) {
      if (!SetRangeLock(directory_, F_RDLCK, base_, 1))
        return MakeSystemError("lock the directory");
      // After the last attempt, the other candidate is taken to be paused.
      const bool is_elected = !FindLock(base_, base_ + 1) || count == kMaxElectionAttemptCount;
      if (!is_elected) {
        SetRangeLock(directory_, F_UNLCK, base_, 1);
        std::this_thread::sleep_for(std::chrono::microseconds(1 + getpid() * 37L * count % 400));
      }
      file = FindFile();
      if (is_elected && !file.IsValid()) {
        ASSIGN_OR_RETURN(file, CreateFile());
      }
    }
    if (file.Get() >> kDescriptorBitCount == 0) {
      const uint64_t member = static_cast<uint64_t>(getpid()) << kDescriptorBitCount | file.Get();
      // /proc hides the descriptors of a process that has changed its user without an exec.
      if (prctl(PR_GET_DUMPABLE) != 1)
        std::ignore = StartDescriptorService(GetServiceName(member), file.Get());
      SetRangeLock(directory_, F_RDLCK, base_ + member, 1);
    }
    SetRangeLock(directory_, F_UNLCK, base_, 1);
    return file;
  }

 private:
  // Returns the offset of any lock of another process in [begin, end).
  std::optional<uint64_t> FindLock(uint64_t begin, uint64_t end) const {
    struct flock lock = DescribeLock(F_WRLCK, begin, end - begin);
    if (begin >= end || fcntl(directory_, F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK)
      return std::nullopt;
    return std::max<uint64_t>(lock.l_start, begin);
  }

  FileDescriptor FindFile() const {
    std::vector<std::pair<uint64_t, uint64_t>> intervals = {
        {base_ + (uint64_t{1} << kDescriptorBitCount), base_ + (uint64_t{1} << kMemberBitCount)}};
    for (int count = 0; count < kMaxMemberAttemptCount && !intervals.empty(); ++count) {
      const auto [begin, end] = intervals.back();
      intervals.pop_back();
      const std::optional<uint64_t> offset = FindLock(begin, end);
      if (!offset) continue;
      if (FileDescriptor file = OpenMemberFile(*offset - base_, count < kMaxServiceAttemptCount);
          file.IsValid())
        return file;
      intervals.insert(intervals.end(), {{begin, *offset}, {*offset + 1, end}});
    }
    return {};
  }

  std::string GetServiceName(uint64_t member) const {
    return fmt::format("{}-{:x}", name_, member);
  }

  // Any user can lock the directory, so the announcement proves nothing.
  FileDescriptor OpenMemberFile(uint64_t member, bool may_wait) const {
    const std::string path = fmt::format("/proc/{}/fd/{}", member >> kDescriptorBitCount,
                                         member % (uint64_t{1} << kDescriptorBitCount));
    FileDescriptor file(open(path.c_str(), O_PATH | O_CLOEXEC));
    if (!file.IsValid() && may_wait) file = RequestDescriptor(GetServiceName(member));
    struct stat status {};
    std::error_code error;
    const bool is_valid =
        fstat(file.Get(), &status) == 0 && status.st_mode == (S_IFREG | S_IRUSR | S_IWUSR) &&
        status.st_uid == geteuid() && static_cast<uint64_t>(status.st_size) == size_bytes_ &&
        std::filesystem::read_symlink(GetOwnPath(file.Get()), error) ==
            fmt::format("/memfd:{} (deleted)", name_);
    return is_valid ? std::move(file) : FileDescriptor();
  }

  Result<FileDescriptor> CreateFile() const {
    // ftruncate would raise SIGXFSZ.
    if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) != 0 || limit.rlim_cur < size_bytes_)
      return Status(StatusCode::kSystemError, "RLIMIT_FSIZE is below the size of the host cache");
    const FileDescriptor memory(memfd_create(name_.c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING));
    if (!memory.IsValid() || fchmod(memory.Get(), S_IRUSR | S_IWUSR) != 0 ||
        ftruncate(memory.Get(), static_cast<off_t>(size_bytes_)) != 0 ||
        fcntl(memory.Get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0 ||
        futimens(memory.Get(), kInitialTimes.data()) != 0) {
      return MakeSystemError("create the file of the host cache");
    }
    FileDescriptor file(open(GetOwnPath(memory.Get()).c_str(), O_PATH | O_CLOEXEC));
    if (!file.IsValid()) return MakeSystemError("open the file of the host cache");
    return file;
  }

  const int directory_;
  const uint64_t scope_hash_;
  const uint64_t base_;
  const std::string name_;
  const uint64_t size_bytes_;
};

}  // namespace

bool SetRangeLock(int descriptor, int type, uint64_t offset, uint64_t size_bytes) {
  const struct flock lock = DescribeLock(type, offset, size_bytes);
  return fcntl(descriptor, F_OFD_SETLK, &lock) == 0;
}

Result<std::unique_ptr<ArenaMembership>> ArenaMembership::Join(const std::string& directory_path,
                                                               const std::string& scope,
                                                               uint64_t size_bytes) {
  FileDescriptor directory(open(directory_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.IsValid()) return MakeSystemError("open " + directory_path);
  ASSIGN_OR_RETURN(FileDescriptor file,
                   Rendezvous(directory.Get(), scope, size_bytes).JoinMembers());
  struct stat status {};
  if (fstat(file.Get(), &status) != 0) return MakeSystemError("inspect the host cache");
  return std::unique_ptr<ArenaMembership>(
      new ArenaMembership(std::move(directory), std::move(file), status.st_ino));
}

ArenaMembership::ArenaMembership(FileDescriptor directory, FileDescriptor file,
                                 uint64_t inode_number)
    : directory_(std::move(directory)),
      file_(std::move(file)),
      inode_number_(inode_number),
      path_(GetOwnPath(file_.Get())) {}

// A write changes the modification time, unless it goes through a mapping. But members open the
// file with O_NOATIME, so the access time shows whether anything else has ever mapped it.
uint64_t ArenaMembership::GetChangeStamp() const {
  struct stat status {};
  if (fstat(file_.Get(), &status) != 0 || status.st_atim.tv_sec != kInitialTimes[0].tv_sec)
    return 0;
  const Duration time =
      std::chrono::seconds(status.st_mtim.tv_sec) + Duration(status.st_mtim.tv_nsec);
  return WallTime(time) + kTimestampResolution < std::chrono::system_clock::now() ? time.count()
                                                                                  : 0;
}

Result<FileDescriptor> ArenaMembership::OpenFile() const {
  // The program may have changed its user, or closed the descriptor and reused its number.
  struct stat status {};
  if (fstat(file_.Get(), &status) != 0 || status.st_ino != inode_number_ || status.st_nlink != 0 ||
      status.st_uid != geteuid()) {
    return Status(StatusCode::kSystemError, "the process has lost its host cache");
  }
  FileDescriptor file(open(path_.c_str(), O_RDWR | O_NOATIME | O_CLOEXEC));
  if (!file.IsValid()) return MakeSystemError("open the file of the host cache");
  return file;
}

}  // namespace stripecache
