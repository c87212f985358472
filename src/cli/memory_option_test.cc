#include "cli/memory_option.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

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

TEST_F(MemoryOptionTest, OnlyASizeAboveTheLimitIsRefused) {
  const HostMemoryLimit limit = ReadHostMemoryLimit(root);
  EXPECT_TRUE(ValidateMemoryOption(limit.size_bytes, limit).IsOk());
  EXPECT_THAT(ValidateMemoryOption(limit.size_bytes + 1, limit).GetMessage(),
              testing::HasSubstr("the machine's RAM"));
}

}  // namespace
}  // namespace stripecache
