// Compares a new shared-memory file for each value with the host cache's reused huge pages. One
// core stores a 64 MiB value, and then maps it, reads each page and unmaps it. See
// journal/host-cache.md.
#include <fmt/core.h>
#include <sys/mman.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "client/host_cache/arena_memory.h"
#include "common/file.h"
#include "common/file_descriptor.h"

namespace stripecache {
namespace {

constexpr uint64_t kValueBytes = 64 * kMiB;
constexpr uint64_t kRunCount = 9;

void PrintMedianTime(std::string_view name, const std::function<void(uint64_t index)>& run) {
  std::vector<double> times_ms;
  for (uint64_t index = 0; index < kRunCount; ++index) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    run(index);
    times_ms.push_back(1e3 * ToSeconds(std::chrono::steady_clock::now() - start_time));
  }
  std::ranges::sort(times_ms);
  fmt::print("{:<32} {:6.2f} ms\n", name, times_ms[kRunCount / 2]);
}

void ReadEachPage(const volatile std::byte* bytes) {
  for (uint64_t offset = 0; offset < kValueBytes; offset += 4 * kKiB)
    std::ignore = std::byte{bytes[offset]};
}

void MeasureFiles(ByteSpan value) {
  std::vector<FileDescriptor> files;
  PrintMedianTime("new file: store", [&](uint64_t) {
    CHECK(WriteAllBytes(files.emplace_back(memfd_create("value", MFD_CLOEXEC)).Get(), AsText(value),
                        "value")
              .IsOk());
  });
  PrintMedianTime("new file: hit", [&](uint64_t index) {
    void* mapping =
        mmap(nullptr, kValueBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE, files[index].Get(), 0);
    CHECK(mapping != MAP_FAILED);
    ReadEachPage(static_cast<std::byte*>(mapping));
    munmap(mapping, kValueBytes);
  });
  PrintMedianTime("new file: free", [&](uint64_t index) { files[index] = {}; });
}

void MeasureArena(ByteSpan value) {
  const std::shared_ptr<HostMemory> memory =
      *AttachArenaMemory("/dev/shm", std::to_string(getpid()));
  const auto map_value = [&](uint64_t index, HostMemory::Access access) {
    return *memory->MapRange(index * kValueBytes, kValueBytes, access);
  };
  const auto store_value = [&](uint64_t index) {
    std::ranges::copy(value, map_value(index, HostMemory::Access::kWrite).bytes.begin());
  };
  PrintMedianTime("new huge pages: store", [&](uint64_t index) {
    CHECK(memory->CommitPages(index * kValueBytes, kValueBytes));
    store_value(index);
  });
  PrintMedianTime("reused huge pages: store", store_value);
  PrintMedianTime("huge pages: hit", [&](uint64_t index) {
    ReadEachPage(map_value(index, HostMemory::Access::kPrivate).bytes.data());
  });
  PrintMedianTime("huge pages: overwrite a result", [&](uint64_t index) {
    std::ranges::copy(value, map_value(index, HostMemory::Access::kPrivate).bytes.begin());
  });
  PrintMedianTime("huge pages: free", [&](uint64_t index) {
    for (uint64_t offset = 0; offset < kValueBytes; offset += kHugePageBytes)
      memory->DiscardPage(index * kValueBytes + offset);
  });
}

}  // namespace
}  // namespace stripecache

int main() {
  const std::vector value(stripecache::kValueBytes, std::byte{1});
  stripecache::MeasureFiles(value);
  stripecache::MeasureArena(value);
}
