#include "net/loop/cpu_limit.h"

#include <gtest/gtest.h>

#include <fstream>

namespace stripecache {
namespace {

class CpuLimitTest : public testing::Test {
 protected:
  ~CpuLimitTest() override { std::filesystem::remove_all(root_); }

  void WriteFile(const std::filesystem::path& path, const char* text) const {
    std::filesystem::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << text;
  }

  const std::filesystem::path root_ = testing::TempDir() + "cpu_limit_" + std::to_string(getpid());
  const size_t affinity_size_ = GetUsableCoreCount(root_);
};

TEST_F(CpuLimitTest, AppliesTheLowestQuotaOfAllAncestors) {
  WriteFile("proc/self/cgroup", "0::/pod/container\n");
  WriteFile("sys/fs/cgroup/pod/container/cpu.max", "max 100000\n");
  EXPECT_EQ(GetUsableCoreCount(root_), affinity_size_);
  WriteFile("sys/fs/cgroup/pod/cpu.max", "150000 100000\n");
  EXPECT_EQ(GetUsableCoreCount(root_), std::min<size_t>(2, affinity_size_));
  WriteFile("sys/fs/cgroup/cpu.max", "20000 100000\n");
  EXPECT_EQ(GetUsableCoreCount(root_), 1);
}

TEST_F(CpuLimitTest, ReadsVersion1Hierarchies) {
  WriteFile("proc/self/cgroup", "5:memory:/job\n4:cpu,cpuacct:/job\n");
  WriteFile("sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_period_us", "100000\n");
  WriteFile("sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(GetUsableCoreCount(root_), affinity_size_);
  WriteFile("sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_quota_us", "100000\n");
  EXPECT_EQ(GetUsableCoreCount(root_), 1);
}

}  // namespace
}  // namespace stripecache
