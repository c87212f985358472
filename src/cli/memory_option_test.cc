#include "cli/memory_option.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <set>

namespace stripecache {
namespace {

class MemoryOptionTest : public testing::Test {
 protected:
  ~MemoryOptionTest() override { std::filesystem::remove_all(root); }

  void WriteFile(const std::string& path, std::string_view text) const {
    std::filesystem::create_directories((root / path).parent_path());
    std::ofstream(root / path) << text;
  }

  const std::filesystem::path root = testing::TempDir() + fmt::format("cgroups-{}", getpid());
};

TEST_F(MemoryOptionTest, LowestLimitOfNestedCgroupsOfVersion2Applies) {
  WriteFile("proc/self/cgroup", "0::/pods/pod:1/node\n");
  WriteFile("sys/fs/cgroup/pods/memory.max", "900000000\n");
  WriteFile("sys/fs/cgroup/pods/pod:1/memory.max", "300000000\n");
  WriteFile("sys/fs/cgroup/pods/pod:1/node/memory.max", "max\n");
  WriteFile("sys/fs/cgroup/pods/other/memory.max", "1000\n");
  EXPECT_EQ(ReadHostMemoryLimit(root).size_bytes, 300'000'000);
  WriteFile("sys/fs/cgroup/pods/memory.high", "200000000\n");
  EXPECT_EQ(ReadHostMemoryLimit(root).size_bytes, 200'000'000);
}

TEST_F(MemoryOptionTest, LimitOfVersion1AppliesAlsoIfOnlyTheOwnCgroupIsMounted) {
  WriteFile("proc/self/cgroup", "5:cpu,cpuacct:/other\n4:memory:/docker/1\n0::/\n");
  WriteFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "400000000\n");
  EXPECT_EQ(ReadHostMemoryLimit(root).size_bytes, 400'000'000);
  WriteFile("sys/fs/cgroup/memory/docker/memory.limit_in_bytes", "300000000\n");
  WriteFile("sys/fs/cgroup/memory/docker/1/memory.limit_in_bytes", "9223372036854771712\n");
  EXPECT_EQ(ReadHostMemoryLimit(root).size_bytes, 300'000'000);
}

TEST_F(MemoryOptionTest, PageCacheIsAvailableButSharedMemoryIsNot) {
  WriteFile("proc/meminfo", "MemTotal: 9000 kB\nMemFree: 1000 kB\nMemAvailable: 2000 kB\n");
  WriteFile("proc/self/cgroup", "4:memory:/\n0::/\n");
  WriteFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "1000\n");
  WriteFile("sys/fs/cgroup/memory/memory.usage_in_bytes", "900\n");
  WriteFile("sys/fs/cgroup/memory/memory.stat",
            "active_file 1\ntotal_active_file 20\ntotal_inactive_file 30\n");
  WriteFile("sys/fs/cgroup/memory.max", "5000\n");
  WriteFile("sys/fs/cgroup/memory.current", "4000\n");
  WriteFile("sys/fs/cgroup/memory.stat",
            "file 900\nshmem 600\ninactive_file 100\nactive_file 200\n");
  std::set<uint64_t> sizes;
  for (const HostMemoryLimit& limit : ListHostMemoryLimits(root))
    sizes.insert(ReadAvailableBytes(limit));
  EXPECT_THAT(sizes, testing::ElementsAre(150, 1300, 2000 * 1024));
}

TEST_F(MemoryOptionTest, OnlyASizeAboveTheLimitIsRefused) {
  const HostMemoryLimit limit = ReadHostMemoryLimit(root);
  EXPECT_TRUE(ValidateMemoryOption(limit.size_bytes, limit).IsOk());
  EXPECT_THAT(ValidateMemoryOption(limit.size_bytes + 1, limit).GetMessage(),
              testing::HasSubstr("the machine's RAM"));
}

}  // namespace
}  // namespace stripecache
