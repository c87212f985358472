#include "compression/workspace_pool.h"

#include <gtest/gtest.h>

#include <set>
#include <vector>

namespace stripecache {
namespace {

struct CountedWorkspace {
  CountedWorkspace() { ++instance_count; }
  ~CountedWorkspace() { --instance_count; }

  static inline size_t instance_count = 0;
};

TEST(WorkspacePoolTest, ReusesIdleWorkspacesAndFreesThoseBeyondItsCapacity) {
  using Pool = WorkspacePool<CountedWorkspace, 3>;
  for (const size_t handle_count : {10, 3, 5}) {
    std::vector<Pool::Handle> handles(handle_count);
    std::set<CountedWorkspace*> workspaces;
    for (Pool::Handle& handle : handles) {
      handle = Pool::AcquireWorkspace();
      workspaces.insert(handle.get());
    }
    EXPECT_EQ(workspaces.size(), handle_count);
    EXPECT_EQ(CountedWorkspace::instance_count, handle_count);
    handles.clear();
    EXPECT_EQ(CountedWorkspace::instance_count, 3);
  }
}

}  // namespace
}  // namespace stripecache
