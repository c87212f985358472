// The store by itself, and connections that are parked in it.
#include "net/connection/descriptor_store.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include "net/loopback_test_fixture.h"

namespace stripecache {
namespace {

class DescriptorLimitScope {
 public:
  explicit DescriptorLimitScope(rlim_t count) {
    getrlimit(RLIMIT_NOFILE, &previous_);
    const rlimit limit{count, previous_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  ~DescriptorLimitScope() { setrlimit(RLIMIT_NOFILE, &previous_); }

 private:
  rlimit previous_{};
};

std::array<FileDescriptor, 2> CreatePipe() {
  std::array<int, 2> ends{};
  CHECK(pipe(ends.data()) == 0);
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

bool HasNoWriter(const FileDescriptor& reader, int timeout_ms) {
  pollfd entry{reader.Get(), POLLIN};
  return poll(&entry, 1, timeout_ms) == 1;
}

TEST(DescriptorStoreTest, HoldsMoreDescriptorsThanTheLimitOfTheProcess) {
  DescriptorStore store;
  std::vector<DescriptorStore::Slot> slots;
  {
    const DescriptorLimitScope limit(100);
    for (unsigned int value = 1; value <= 300; ++value) {
      slots.push_back(store.Add(FileDescriptor(eventfd(value, 0)).Get()).value());
      // The kernel also applies the limit to the descriptors in transit.
      ASSERT_TRUE(store.Duplicate({&slots.back(), 1}).front().IsValid());
    }
  }
  std::ranges::reverse(slots);
  eventfd_t expected = slots.size();
  for (const FileDescriptor& descriptor : store.Duplicate(slots)) {
    eventfd_t value = 0;
    ASSERT_EQ(eventfd_read(descriptor.Get(), &value), 0);
    EXPECT_EQ(value, expected--);
  }
}

TEST(DescriptorStoreTest, KeepsOnlyWhatWasAddedAndNotRemoved) {
  auto store = std::make_unique<DescriptorStore>();
  std::array pipes = {CreatePipe(), CreatePipe(), CreatePipe()};
  const DescriptorStore::Slot slot = store->Add(pipes[0][1].Get()).value();
  ASSERT_TRUE(store->Add(pipes[1][1].Get()));
  for (auto& ends : pipes) ends[1] = {};
  EXPECT_TRUE(HasNoWriter(pipes[2][0], 0));
  EXPECT_FALSE(HasNoWriter(pipes[0][0], 0));
  store->Remove(slot);
  EXPECT_TRUE(HasNoWriter(pipes[0][0], 60'000));
  EXPECT_FALSE(HasNoWriter(pipes[1][0], 0));
  store.reset();
  EXPECT_TRUE(HasNoWriter(pipes[1][0], 60'000));
}

TEST(DescriptorStoreTest, LeavesTheRecordLocksOfTheProgram) {
  const TemporaryFile file("");
  const FileDescriptor descriptor(open(file.GetPath().c_str(), O_RDWR));
  struct flock lock {
    .l_type = F_WRLCK
  };
  ASSERT_EQ(fcntl(descriptor.Get(), F_SETLK, &lock), 0);
  DescriptorStore store;
  ASSERT_TRUE(store.Add(CreatePipe()[0].Get()));
  ASSERT_EQ(fcntl(descriptor.Get(), F_OFD_GETLK, &lock), 0);
  EXPECT_EQ(lock.l_type, F_WRLCK);
}

// With two descriptors for idle connections, each call to another address parks one.
class ParkedConnectionTest : public LoopbackTest {
 protected:
  void SetUp() override {
    StartServerOn("0.0.0.0:0");
    StartClient({.credentials = *Credentials::LoadForClient(token_file.GetPath(), kTls),
                 .connection_limit = CreateDescriptorLimit(4),
                 .stall_timeout = 1h});
  }
  void StartServerOn(const std::string& text) {
    server = CreateLoop({.credentials = *Credentials::LoadForServer({token_file.GetPath()}, kTls),
                         .stall_timeout = 1h});
    address = *server->Listen(*ResolveAddress(text), EchoRequest);
  }
  void CallEachAddress(size_t count) {
    std::vector<std::unique_ptr<TestCall>> calls;
    for (size_t index = 0; index < count; ++index) {
      const Address destination =
          *ResolveAddress(fmt::format("127.0.0.{}:{}", index + 1, address.port));
      calls.push_back(StartCall(*client, destination, {1, "", MakePayload(std::to_string(index))}));
    }
    for (size_t index = 0; index < count; ++index) {
      ASSERT_THAT(WaitForCall(*calls[index]), IsOk());
      EXPECT_EQ(calls[index]->sink->GetBytes(), std::to_string(index));
    }
  }

  static inline const TlsOptions kTls{TlsMode::kRequired};
  const TemporaryFile token_file{"token-0123456789abcdef"};
};

TEST_F(ParkedConnectionTest, CallsReuseTheirConnections) {
  for (int round = 0; round < 3; ++round) CallEachAddress(50);
  EXPECT_EQ(GetCounter(*client, "net.connection_opened"), 50);
  EXPECT_GT(GetCounter(*client, "net.connection_unparked"), 0);
  client.reset();
  PollUntil({server.get()}, [&] { return server->GetConnectionCount() == 0; });
}

TEST_F(ParkedConnectionTest, CallsBeyondASmallLimitWait) {
  CallEachAddress(5);
  EXPECT_GT(GetCounter(*client, "net.connection_wait"), 0);
}

TEST_F(ParkedConnectionTest, IdleLoopKeepsOnlyHalfOfItsDescriptorLimit) {
  CallEachAddress(20);
  const uint64_t previous_count = GetCounter(*client, "net.connection_unparked");
  CallEachAddress(20);
  EXPECT_GE(GetCounter(*client, "net.connection_unparked") - previous_count, 18);
}

TEST_F(ParkedConnectionTest, RestartOfTheServerFailsNoCall) {
  CallEachAddress(50);
  StartServerOn(FormatAddress(address));
  CallEachAddress(50);
  EXPECT_EQ(GetCounter(*client, "net.connection_opened"), 100);
}

}  // namespace
}  // namespace stripecache
