#include "controller/file_state_store.h"

#include <gtest/gtest.h>

#include <cstdlib>

namespace stripecache {
namespace {

// Otherwise a former leader would confirm nodes that its replacement has declared dead.
TEST(FileStateStoreTest, HasNoElection) {
  std::string directory = testing::TempDir() + "state-XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  const auto loop = EventLoop::Create();
  ASSERT_TRUE(loop.IsOk());
  const auto store = OpenFileStateStore(**loop, directory + "/state");
  std::filesystem::remove_all(directory);
  ASSERT_TRUE(store.IsOk());
  EXPECT_FALSE((*store)->HasElection());
}

}  // namespace
}  // namespace stripecache
