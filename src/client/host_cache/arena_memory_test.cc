#include "client/host_cache/arena_memory.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <random>
#include <thread>

namespace stripecache {
namespace {

using Access = HostMemory::Access;

class ArenaMemoryTest : public testing::Test {
 protected:
  static constexpr uint64_t kSize = kHugePageBytes;

  std::shared_ptr<HostMemory> Attach(const std::string& suffix = "") const {
    return *AttachArenaMemory(testing::TempDir(), scope_ + suffix);
  }

  static void FillPage(HostMemory& memory, int value) {
    const Buffer mapping = *memory.MapRange(0, kSize, Access::kWrite);
    ASSERT_TRUE(memory.CommitPages(0, kSize));
    std::ranges::fill(mapping.bytes, static_cast<std::byte>(value));
  }

  static int ReadLastByte(HostMemory& memory) {
    return static_cast<int>(memory.MapRange(0, kSize, Access::kRead)->bytes.back());
  }

  static bool IsPinned(HostMemory& memory) {
    return !memory.RunExclusively(kSize - 1, 1, [] {});
  }

  // Returns a child that has run `function` and stopped itself.
  static pid_t StartStoppedChild(const std::function<void()>& function) {
    const pid_t child = fork();
    if (child == 0) {
      function();
      std::ignore = raise(SIGSTOP);
      _exit(0);
    }
    waitpid(child, nullptr, WUNTRACED);
    return child;
  }

  static void KillChild(pid_t child) {
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
  }

  const std::string scope_ = std::to_string(std::random_device()());
};

TEST_F(ArenaMemoryTest, OnlyOneScopeSharesMemory) {
  const auto memory = Attach();
  FillPage(*memory, 7);
  EXPECT_EQ(ReadLastByte(*Attach()), 7);
  EXPECT_EQ(ReadLastByte(*Attach("other")), 0);
}

TEST_F(ArenaMemoryTest, SimultaneousMembersCreateOneFile) {
  std::vector<std::shared_ptr<HostMemory>> members(8);
  std::vector<std::jthread> threads;
  threads.reserve(members.size());
  for (auto& member : members) threads.emplace_back([&] { member = Attach(); });
  threads.clear();
  FillPage(*members.front(), 7);
  for (const auto& member : members) EXPECT_EQ(ReadLastByte(*member), 7);
}

TEST_F(ArenaMemoryTest, PausedMemberAdmitsOthersAndTheLastOneTakesTheMemoryWithIt) {
  std::shared_ptr<HostMemory> child_memory;
  const pid_t child = StartStoppedChild([&] {
    child_memory = Attach();
    FillPage(*child_memory, 7);
  });
  EXPECT_EQ(ReadLastByte(*Attach()), 7);
  KillChild(child);
  EXPECT_EQ(ReadLastByte(*Attach()), 0);
}

TEST_F(ArenaMemoryTest, WriteToAResultIsPrivate) {
  const auto memory = Attach();
  FillPage(*memory, 7);
  const Buffer result = *memory->MapRange(0, kSize, Access::kPrivate);
  result.bytes.back() = std::byte{8};
  EXPECT_EQ(result.bytes.front(), std::byte{7});
  EXPECT_EQ(ReadLastByte(*memory), 7);
}

TEST_F(ArenaMemoryTest, ChildPinsTheResultsThatItInheritsButNothingElse) {
  const auto memory = Attach();
  for (const Access access : {Access::kPrivate, Access::kRead, Access::kWrite}) {
    std::optional<Buffer> mapping = *memory->MapRange(0, kSize, access);
    EXPECT_TRUE(IsPinned(*memory));
    const pid_t child = StartStoppedChild([] {});
    mapping.reset();
    EXPECT_EQ(IsPinned(*memory), access == Access::kPrivate);
    KillChild(child);
    EXPECT_FALSE(IsPinned(*memory));
  }
}

TEST_F(ArenaMemoryTest, RangeCannotBeMappedWhileItIsDiscarded) {
  const auto memory = Attach();
  FillPage(*memory, 7);
  EXPECT_TRUE(memory->RunExclusively(0, kSize, [&] {
    EXPECT_FALSE(memory->MapRange(0, kSize, Access::kRead).IsOk());
    memory->DiscardPage(0);
  }));
  EXPECT_EQ(ReadLastByte(*memory), 0);
}

TEST_F(ArenaMemoryTest, NumberOfMappedResultsIsLimited) {
  const auto memory = Attach();
  std::vector<Result<Buffer>> results;
  do {
    results.push_back(memory->MapRange(0, kSize / kUnitsPerPage, Access::kPrivate));
  } while (results.back().IsOk() && results.size() < 10'000);
  EXPECT_EQ(results.back().GetCode(), StatusCode::kOverloaded);
  EXPECT_TRUE(memory->MapRange(0, kSize, Access::kRead).IsOk());
  results.clear();
  EXPECT_TRUE(memory->MapRange(0, kSize, Access::kPrivate).IsOk());
}

TEST_F(ArenaMemoryTest, AttachmentFailsWithoutItsDirectoryOrResources) {
  EXPECT_FALSE(AttachArenaMemory(testing::TempDir() + "/missing-" + scope_, scope_).IsOk());
  for (const auto resource : {RLIMIT_FSIZE, RLIMIT_NOFILE}) {
    rlimit previous{};
    getrlimit(resource, &previous);
    const rlimit lowered{3, previous.rlim_max};
    setrlimit(resource, &lowered);
    const bool is_attached = AttachArenaMemory("/", scope_).IsOk();
    setrlimit(resource, &previous);
    EXPECT_FALSE(is_attached);
  }
}

}  // namespace
}  // namespace stripecache
