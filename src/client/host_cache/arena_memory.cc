#include "client/host_cache/arena_memory.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "client/host_cache/arena_rendezvous.h"
#include "common/address_space.h"
#include "common/memory_limit.h"

namespace stripecache {
namespace {

constexpr int kAdvicePopulateRead = 22;  // MADV_POPULATE_READ, from Linux 5.14.
constexpr int kAdviceCollapse = 25;      // MADV_COLLAPSE, from Linux 6.1.
// Far below vm.max_map_count. Each also lengthens the file's list of locks, which the kernel scans.
constexpr size_t kMaxPrivateMappingCount = 2048;

// The start of the file. The values follow at the next huge page.
struct ArenaHeader {
  HostCacheTables tables;
  std::array<std::atomic<PageState>, kMaxUnitCount / kUnitsPerPage> page_states;
  std::array<std::atomic<uint64_t>, kMaxUnitCount> entry_ids;
  std::array<UnitHeader, kMaxUnitCount> headers;
};

constexpr uint64_t RoundUpToHugePage(uint64_t size_bytes) {
  return (size_bytes + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
}

constexpr uint64_t kValuesOffset = RoundUpToHugePage(sizeof(ArenaHeader));

// Returns an address at which the kernel can map the file's huge pages.
Result<std::byte*> MapAligned(int descriptor, uint64_t offset, uint64_t size_bytes, int protection,
                              int flags) {
  const uint64_t reserved_bytes = size_bytes + kHugePageBytes;
  RETURN_IF_ERROR(CheckAddressSpace(reserved_bytes));
  void* memory = mmap(nullptr, reserved_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return MakeSystemError("reserve addresses for the host cache");
  const uint64_t padding_bytes = (offset - reinterpret_cast<uintptr_t>(memory)) % kHugePageBytes;
  std::byte* start = static_cast<std::byte*>(memory) + padding_bytes;
  if (mmap(start, size_bytes, protection, flags | MAP_FIXED, descriptor,
           static_cast<off_t>(offset)) == MAP_FAILED) {
    Status status = MakeSystemError("map the host cache");
    munmap(memory, reserved_bytes);
    return status;
  }
  if (padding_bytes > 0) munmap(memory, padding_bytes);
  munmap(start + size_bytes, kHugePageBytes - padding_bytes);
  if (flags == MAP_SHARED) {
    madvise(start, size_bytes, MADV_DONTFORK);
    madvise(start, size_bytes, MADV_DONTDUMP);
  }
  return start;
}

// Unlike a fault, this reports a lack of memory instead of raising SIGBUS.
bool PopulateMemory(std::byte* address, uint64_t size_bytes) {
  return madvise(address, size_bytes, kAdvicePopulateRead) == 0 || errno == EINVAL;
}

// A range lock belongs to an open file description, which a mapping keeps open. So it lasts exactly
// as long as the mapping, also in a forked child, and takes no descriptor.
class ArenaMemory final : public HostMemory {
 public:
  ArenaMemory(std::unique_ptr<ArenaMembership> membership, ArenaHeader& header)
      : membership_(std::move(membership)),
        header_(header),
        layout_{header.tables, header.entry_ids, header.headers, header.page_states,
                kHugePageBytes / kUnitsPerPage} {}
  ~ArenaMemory() override { munmap(&header_, kValuesOffset); }

  const Layout& GetLayout() const override { return layout_; }

  Result<Buffer> MapRange(uint64_t offset, uint64_t size_bytes, Access access) override {
    const bool is_private = access == Access::kPrivate;
    if (is_private &&
        private_mapping_token_.use_count() > static_cast<int64_t>(kMaxPrivateMappingCount))
      return Status(StatusCode::kOverloaded, "too many results map the host cache");
    ASSIGN_OR_RETURN(const FileDescriptor file, membership_->OpenFile());
    if (!SetRangeLock(file.Get(), F_RDLCK, kValuesOffset + offset, size_bytes))
      return MakeSystemError("lock an entry of the host cache");
    // Whole pages take fewer faults, but a result must not expose its neighbors.
    const uint64_t begin = is_private ? offset : offset / kHugePageBytes * kHugePageBytes;
    const uint64_t mapped_bytes =
        is_private ? size_bytes : RoundUpToHugePage(offset + size_bytes) - begin;
    ASSIGN_OR_RETURN(std::byte* const start,
                     MapAligned(file.Get(), kValuesOffset + begin, mapped_bytes,
                                access == Access::kRead ? PROT_READ : PROT_READ | PROT_WRITE,
                                is_private ? MAP_PRIVATE : MAP_SHARED));
    auto release = [mapped_bytes, token = is_private ? private_mapping_token_ : nullptr](
                       void* address) { munmap(address, mapped_bytes); };
    return Buffer{{start + (offset - begin), size_bytes}, {start, std::move(release)}, size_bytes};
  }

  bool RunExclusively(uint64_t offset, uint64_t size_bytes,
                      absl::FunctionRef<void()> function) override {
    const Result<FileDescriptor> file = membership_->OpenFile();
    if (!file.IsOk() || !SetRangeLock(file->Get(), F_WRLCK, kValuesOffset + offset, size_bytes))
      return false;
    function();
    // A child that was forked meanwhile shares the description.
    SetRangeLock(file->Get(), F_UNLCK, kValuesOffset + offset, size_bytes);
    return true;
  }

  uint64_t GetChangeStamp() override { return membership_->GetChangeStamp(); }

  // The cache grows only while a margin remains above the level at which it empties itself.
  bool HasRoom(uint64_t size_bytes) override {
    const uint64_t divisor = size_bytes == 0 ? 16 : 8;
    return std::ranges::all_of(limits_, [&](const HostMemoryLimit& limit) {
      return ReadAvailableBytes(limit) >= size_bytes + limit.size_bytes / divisor;
    });
  }

  // Shared memory has no huge pages by default, but a collapse needs no setting. It requires one
  // present small page in each, and is five times faster than the faults of the others.
  bool CommitPages(uint64_t offset, uint64_t size_bytes) override {
    const Result<FileDescriptor> file = membership_->OpenFile();
    if (!file.IsOk()) return false;
    const Result<std::byte*> start = MapAligned(file->Get(), kValuesOffset + offset, size_bytes,
                                                PROT_READ | PROT_WRITE, MAP_SHARED);
    if (!start.IsOk()) return false;
    for (uint64_t position = 0; position < size_bytes; position += kHugePageBytes)
      PopulateMemory(*start + position, getpagesize());
    const auto collapse = [&] { return madvise(*start, size_bytes, kAdviceCollapse) == 0; };
    // EAGAIN means that the kernel was briefly using a small page.
    const bool is_committed =
        collapse() || (errno == EAGAIN && collapse()) || PopulateMemory(*start, size_bytes);
    munmap(*start, size_bytes);
    return is_committed;
  }

  void DiscardPage(uint64_t offset) override {
    if (const Result<FileDescriptor> file = membership_->OpenFile(); file.IsOk()) {
      fallocate(file->Get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                static_cast<off_t>(kValuesOffset + offset), kHugePageBytes);
    }
  }

 private:
  const std::unique_ptr<ArenaMembership> membership_;
  ArenaHeader& header_;
  const Layout layout_;
  const std::vector<HostMemoryLimit> limits_ = ListHostMemoryLimits();
  const std::shared_ptr<bool> private_mapping_token_ = std::make_shared<bool>();
};

}  // namespace

Result<std::shared_ptr<HostMemory>> AttachArenaMemory(const std::string& directory,
                                                      const std::string& scope) {
  ASSIGN_OR_RETURN(auto membership,
                   ArenaMembership::Join(directory, scope, kValuesOffset + kMaxHostCacheBytes));
  ASSIGN_OR_RETURN(const FileDescriptor file, membership->OpenFile());
  ASSIGN_OR_RETURN(std::byte* const start,
                   MapAligned(file.Get(), 0, kValuesOffset, PROT_READ | PROT_WRITE, MAP_SHARED));
  return std::shared_ptr<HostMemory>(
      std::make_shared<ArenaMemory>(std::move(membership), *reinterpret_cast<ArenaHeader*>(start)));
}

}  // namespace stripecache
