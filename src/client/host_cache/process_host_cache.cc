#include "client/host_cache/process_host_cache.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>
#include <condition_variable>
#include <cstdlib>
#include <map>
#include <mutex>
#include <optional>
#include <utility>

#include "client/host_cache/arena_memory.h"
#include "client/host_cache/host_cache.h"
#include "client/scheduling/host_table.h"
#include "common/address_space.h"
#include "common/memory_limit.h"
#include "common/units.h"
#include "net/loop/close_on_fork.h"
#include "net/loop/worker_pool.h"

namespace stripecache {
namespace {

constexpr uint64_t kMaxDefaultBytes = 8 * kGiB;
constexpr uint64_t kDefaultMemoryDivisor = 16;
constexpr Duration kSweepInterval = 2s;
// A lack of descriptors or threads may pass.
constexpr Duration kAttachRetryInterval = 10s;

// The kernel assigns the lowest free descriptor, so it suffices to look at the highest ones. Unlike
// opening them, that cannot make another thread's open fail.
bool HasSpareDescriptors() {
  constexpr int kExaminedCount = 64;
  // Two for the cache, and one for each old and new member of a group.
  constexpr int kMinSpareCount = 34;
  const auto limit = static_cast<int>(std::min<int64_t>(sysconf(_SC_OPEN_MAX), INT_MAX));
  int spare_count = 0;
  for (int descriptor = std::max(limit - kExaminedCount, 0); descriptor < limit; ++descriptor)
    spare_count += fcntl(descriptor, F_GETFD) < 0 ? 1 : 0;
  return spare_count >= kMinSpareCount;
}

Result<std::shared_ptr<HostMemory>> AttachMemory() {
  if (!HasSpareDescriptors())
    return Status(StatusCode::kSystemError, "the connections need the remaining descriptors");
  // A process with few addresses needs them for its buffers and threads.
  RETURN_IF_ERROR(CheckAddressSpace(kGiB));
  const std::optional<std::string> link_name = GetLinkName();
  struct stat process_namespace {};
  if (!link_name || stat("/proc/thread-self/ns/pid", &process_namespace) != 0)
    return MakeSystemError("inspect the namespaces of the process");
  // Claims need one clock. A kernel without time namespaces leaves the number 0.
  struct stat time_namespace {};
  stat("/proc/thread-self/ns/time", &time_namespace);
  // The first number is the version of the layout.
  return AttachArenaMemory("/dev/shm",
                           fmt::format("2/{}/{}/{}/{}", geteuid(), process_namespace.st_ino,
                                       time_namespace.st_ino, *link_name));
}

class ProcessHostCache {
 public:
  HostCache* GetCache(std::optional<uint64_t> limit_bytes) {
    const std::lock_guard lock(mutex_);
    if (memory_ == nullptr) {
      const TimePoint now = std::chrono::steady_clock::now();
      if (now < retry_time_) return nullptr;
      retry_time_ = now + kAttachRetryInterval;
      Result<std::shared_ptr<HostMemory>> memory = AttachMemory();
      if (!memory.IsOk() ||
          !StartLibraryThread("stripecache-gc", [this] { MaintainMemory(); }).IsOk())
        return nullptr;
      memory_ = *std::move(memory);
      default_bytes_ =
          std::min(kMaxDefaultBytes, ReadHostMemoryLimit().size_bytes / kDefaultMemoryDivisor);
    }
    const uint64_t size_bytes = limit_bytes.value_or(default_bytes_);
    const auto [element, is_new] = caches_by_limit_.try_emplace(size_bytes, memory_, size_bytes);
    HostCache* cache = &element->second;
    if (is_new) cache->request_spare_pages = [this, cache] { RequestSparePages(cache); };
    return cache;
  }

 private:
  void RequestSparePages(HostCache* cache) {
    const std::lock_guard lock(mutex_);
    growing_cache_ = cache;
    has_request_.notify_one();
  }

  // No loop runs in an idle process, so this needs a thread. One process of the host does each
  // sweep.
  [[noreturn]] void MaintainMemory() {
    std::unique_lock lock(mutex_);
    HostCache cache(memory_, 0);
    HostCacheTables& tables = memory_->GetLayout().tables;
    while (true) {
      has_request_.wait_for(lock, kSweepInterval, [this] { return growing_cache_ != nullptr; });
      HostCache* growing_cache = std::exchange(growing_cache_, nullptr);
      lock.unlock();
      if (growing_cache != nullptr)
        growing_cache->entries.CommitSparePages(HostCache::kSparePageCount);
      const TimePoint now = std::chrono::steady_clock::now();
      TimePoint previous_time = tables.sweep_time;
      const bool is_due =
          previous_time <= now - kSweepInterval || previous_time > now + kSweepInterval;
      if (is_due && tables.end_unit_index > 0 &&
          tables.sweep_time.compare_exchange_strong(previous_time, now))
        cache.ReleaseMemory(now);
      lock.lock();
    }
  }

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable has_request_;
  HostCache* growing_cache_ = nullptr;
  std::shared_ptr<HostMemory> memory_;
  TimePoint retry_time_;
  uint64_t default_bytes_ = 0;
  std::map<uint64_t, HostCache> caches_by_limit_;
};

}  // namespace

Result<std::function<HostCache*()>> CreateHostCacheGetter() {
  std::optional<uint64_t> limit_bytes;
  if (const char* text = secure_getenv(kHostCacheSizeVariable); text != nullptr && *text != '\0') {
    const Result<uint64_t> size_bytes = ParseSize(text);
    if (!size_bytes.IsOk()) {
      return MakeError(StatusCode::kInvalidArgument, "{}: {}", kHostCacheSizeVariable,
                       size_bytes.GetStatus().GetMessage());
    }
    limit_bytes = *size_bytes;
  }
  if (limit_bytes == 0) return std::function<HostCache*()>();
  return std::function([limit_bytes, cache = static_cast<HostCache*>(nullptr)]() mutable {
    if (cache == nullptr) cache = GetProcessInstance<ProcessHostCache>().GetCache(limit_bytes);
    return cache;
  });
}

}  // namespace stripecache
