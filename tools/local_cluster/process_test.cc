#include "local_cluster/process.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <csignal>

#include "common/file_descriptor.h"

namespace stripecache {
namespace {

class ProcessTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_TRUE(KillProcesses({&process_, 1}).IsOk()); }

  // Not close-on-exec, and above the descriptors that the child opens itself.
  const FileDescriptor inheritable_descriptor_{fcntl(STDERR_FILENO, F_DUPFD, 100)};
  const ProcessId process_ = *StartProcess({"sleep", "600"}, "/dev/null");
};

TEST_F(ProcessTest, InheritsNoDescriptor) {
  ASSERT_TRUE(inheritable_descriptor_.IsValid());
  EXPECT_FALSE(std::filesystem::exists(
      fmt::format("/proc/{}/fd/{}", process_.pid, inheritable_descriptor_.Get())));
}

TEST_F(ProcessTest, DoesNotSignalAnotherOwnerOfThePid) {
  const ProcessId earlier_owner{process_.pid, "another-boot/1"};
  EXPECT_FALSE(IsProcessRunning(earlier_owner));
  EXPECT_EQ(SendSignal(earlier_owner, SIGKILL).GetCode(), StatusCode::kUnavailable);
  EXPECT_TRUE(KillProcesses({&earlier_owner, 1}).IsOk());
  EXPECT_FALSE(WaitForExit(process_, 50ms));
}

TEST_F(ProcessTest, KillsAndReapsAPausedProcess) {
  ASSERT_TRUE(SendSignal(process_, SIGSTOP).IsOk());
  EXPECT_TRUE(IsProcessRunning(process_));
  ASSERT_TRUE(KillProcesses({&process_, 1}).IsOk());
  EXPECT_FALSE(std::filesystem::exists(fmt::format("/proc/{}", process_.pid)));
}

TEST(StartProcessTest, NamesAMissingProgram) {
  EXPECT_THAT(StartProcess({"no-such-program"}, "/dev/null").GetStatus().GetMessage(),
              testing::HasSubstr("no-such-program"));
}

}  // namespace
}  // namespace stripecache
