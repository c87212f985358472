// The controller answers nothing while it computes a plan.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include "placement/slot_planner.h"

namespace stripecache {
namespace {

// Exits with 0 after the plan for 4 new nodes. The kernel kills the process after 1 s of CPU time.
[[noreturn]] void PlanGrowthWithCpuLimit() {
  const rlimit limit{1, 1};
  if (setrlimit(RLIMIT_CPU, &limit) != 0) _exit(1);
  PlannerInput input{.slot_count = 16, .rack_slot_limit = 3};
  std::vector<Member> members;
  for (size_t index = 0; index < 20; ++index) {
    input.nodes.push_back({{IncarnationId{index}}, std::to_string(index % 6), 100});
    if (index < input.slot_count) members.push_back(input.nodes.back().member);
  }
  PlanSlotChanges(input, std::vector(kMaxGroupCount, members), /*seed=*/1);
  _exit(0);
}

// See journal/bug-planner-blocks-controller.md.
TEST(PlanningTimeKnownIssueTest, GrowthWithTheMostGroupsTakesUnderOneSecond) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EXIT(PlanGrowthWithCpuLimit(), testing::ExitedWithCode(0), ""),
                          "Terminated by signal 9");
}

}  // namespace
}  // namespace stripecache
