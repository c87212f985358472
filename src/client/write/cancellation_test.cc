// What a call does between Call::Cancel and the abort of its operation.
#include "client/read/read_test_fixture.h"

namespace stripecache {
namespace {

class CancellationTest : public LinkReadTest {
 protected:
  ClientContext GetGuardedContext() {
    ClientContext context = slow_client_.GetContext();
    context.buffer_guard = &guard_;
    return context;
  }

  SimulatedClient& slow_client_ =
      AddLinkClient({.bytes_per_second = 10'000'000, .buffer_bytes = kMiB});
  BufferGuard guard_;
};

TEST_F(CancellationTest, WriteThatHasNoVersionYetHasNoEffect) {
  const std::string value = StoreValue(kSmallSize);
  WriteOperation write(GetGuardedContext(), Write{kKey});
  write.Start();
  guard_.RevokeAccess();
  ASSERT_TRUE(network_.RunUntil([&] { return write.IsDone(); }));
  EXPECT_EQ(write.TakeOutcome().GetCode(), StatusCode::kInterrupted);
  EXPECT_EQ(ReadValue(client_, value), "hit");
}

TEST_F(CancellationTest, ReusedSourceIsNeverStored) {
  const std::string old_value = StoreValue(kSmallSize);
  std::string source = MakeValue(kLargeSize);
  Write write{kKey, Segments{AsBytes(source)}};
  write.check_caller = [&] {
    guard_.RevokeAccess();
    std::ranges::fill(source, 'x');
    return Status();
  };
  WriteOperation operation(GetGuardedContext(), write);
  operation.Start();
  ASSERT_TRUE(network_.RunUntil([&] { return operation.IsDone(); }));
  EXPECT_EQ(operation.TakeOutcome().GetCode(), StatusCode::kInterrupted);
  EXPECT_EQ(ReadValue(client_, old_value), "hit");
}

}  // namespace
}  // namespace stripecache
