#include "client/scheduling/host_table.h"

#include <fmt/format.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>

#include "coding/checksum.h"

namespace stripecache {

static_assert(std::atomic<TimePoint>::is_always_lock_free);

uint64_t HashHostTableKey(std::string_view bytes) { return ExtendChecksum(0, AsBytes(bytes)); }

std::optional<std::string> GetLinkName() {
  struct stat network_namespace {};
  if (stat("/proc/thread-self/ns/net", &network_namespace) != 0) return std::nullopt;
  const char* name = secure_getenv("STRIPECACHE_LINK");
  return name != nullptr ? name : std::to_string(network_namespace.st_ino);
}

// Unlike a mapped file, a System V segment cannot be truncated, which would crash its readers.
std::shared_ptr<HostTable> AttachHostTable() {
  const std::optional<std::string> link_name = GetLinkName();
  if (!link_name) return nullptr;
  // The number is the version of the layout.
  const std::string name = fmt::format("stripecache/2/user/{}/{}", geteuid(), *link_name);
  const int id =
      shmget(static_cast<key_t>(HashHostTableKey(name) | 1), sizeof(HostTable), IPC_CREAT | 0600);
  // Another user can predict the key, and create the segment first.
  shmid_ds segment{};
  if (shmctl(id, IPC_STAT, &segment) != 0 || segment.shm_perm.cuid != geteuid() ||
      (segment.shm_perm.mode & (S_IRWXG | S_IRWXO)) != 0)
    return nullptr;
  void* memory = shmat(id, nullptr, 0);
  if (reinterpret_cast<intptr_t>(memory) == -1) return nullptr;
  return {static_cast<HostTable*>(memory), shmdt};
}

}  // namespace stripecache
