// Several client processes behind one link.
#include <sys/shm.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "client/read/read_test_fixture.h"

namespace stripecache {
namespace {

class HostTableTest : public LinkReadTest {
 protected:
  static constexpr LinkOptions kLink{.bytes_per_second = 1000 * kBytesPerSecondPerMbit};

  HostTableTest() {
    CHECK(
        cluster_
            .RunOperation<WriteOperation>(client_, Write{"short", Segments{AsBytes(short_value_)}})
            .IsOk());
  }

  static Duration GetLinkTime(uint64_t size_bytes) { return Duration(size_bytes * 8); }

  // Returns a process that has measured the link.
  SimulatedClient& AddProcess() {
    SimulatedClient& client =
        cluster_.AddClient(10s, {.share_transfers = false}, Role::kWrite, table_);
    first_process_ != nullptr ? client.process.ShareHost(*first_process_)
                              : client.process.SetLink(kLink);
    if (first_process_ == nullptr) first_process_ = &client.process;
    EXPECT_EQ(ReadValue(client, long_value_), "hit");
    return client;
  }

  const std::shared_ptr<HostTable> table_ = std::make_shared<HostTable>();
  SimulatedProcess* first_process_ = nullptr;
  const std::string long_value_ = StoreValue(kLargeSize);
  const std::string short_value_ = MakeValue(kMiB);
};

TEST_F(HostTableTest, ShortGetPassesTheLongGetsOfOtherProcesses) {
  std::vector<SimulatedClient*> clients(9);
  for (auto& client : clients) client = &AddProcess();
  for (SimulatedClient* client : std::span(clients).first(8)) StartGet(*client);
  network_.RunFor(15ms);
  const Get& short_get = StartGet(*clients.back(), "short");
  ASSERT_TRUE(WaitForValue(short_get, short_value_));
  EXPECT_LT(short_get.latency, GetLinkTime(2 * kMiB) + 3ms);
  gets_.pop_back();

  // The long gets finish one after another, and keep the link busy.
  std::vector<Duration> latencies;
  for (const Get& get : gets_) {
    ASSERT_TRUE(WaitForValue(get, long_value_));
    latencies.push_back(get.latency);
  }
  EXPECT_LT(std::ranges::min(latencies), GetLinkTime(2 * kLargeSize));
  EXPECT_LT(std::ranges::max(latencies), GetLinkTime(8 * kLargeSize + kMiB) * 105 / 100);
}

TEST_F(HostTableTest, PausedProcessDelaysTheOthersForMilliseconds) {
  SimulatedClient& paused = AddProcess();
  SimulatedClient& other = AddProcess();
  StartGet(paused);
  network_.RunFor(10ms);
  paused.process.Pause();
  const Get& get = StartGet(other);
  ASSERT_TRUE(WaitForValue(get, long_value_));
  EXPECT_LT(get.latency, GetLinkTime(kLargeSize + kMiB) + 5ms);
  paused.process.Resume();
  EXPECT_TRUE(WaitForValue(gets_.front(), long_value_));
}

TEST_F(HostTableTest, ProcessThatClaimsTheLinkWithoutUsingItDelaysOthersForMilliseconds) {
  const Get& get = StartGet(AddProcess());
  for (LinkShare competitor(table_->downlink); !get.status; network_.RunFor(1ms)) {
    competitor.PublishState(first_process_->GetTime(), 100ms, kGiB, {0, kGiB});
  }
  EXPECT_TRUE(WaitForValue(get, long_value_));
  EXPECT_LT(get.latency, GetLinkTime(kLargeSize) + 15ms);
}

// The process of a short get is paused, and another process fills the window meanwhile.
class StalledHostTableTest : public HostTableTest {
 protected:
  // The simulated link queues one piece of a payload at a time, of at most one block, so later
  // requests would overtake the rest. Each of these chunks therefore crosses it as one piece.
  static constexpr uint64_t kShortBytes = 10 * kBlockBytes;

  StalledHostTableTest() {
    CHECK(cluster_.RunOperation<WriteOperation>(client_, Write{"short", Segments{AsBytes(value_)}})
              .IsOk());
    DisableRandomPieces();
    // A get of kLargeSize would soon have fewer remaining bytes than the short one, and precede it.
    StoreValue(2 * kLargeSize);
  }

  void StartLongGets() {
    stalled_process_.PublishState(first_process_->GetTime(), 100ms, 1, {});
    for (int count = 0; count < 3; ++count) StartGet(first_);
  }
  // Returns the time from the end of the pause to the end of `short_get`.
  Duration PauseAndFinishGet(const Get& short_get) {
    second_.process.Pause();
    network_.RunFor(25ms);
    second_.process.Resume();
    const TimePoint resume_time = network_.GetTime();
    EXPECT_TRUE(WaitForValue(short_get, value_));
    return network_.GetTime() - resume_time;
  }

  const std::string value_ = MakeValue(kShortBytes);
  SimulatedClient& first_ = AddProcess();
  SimulatedClient& second_ = AddProcess();
  LinkShare stalled_process_{table_->downlink};
};

TEST_F(StalledHostTableTest, ShortGetPassesAProcessThatTakesTheOthersForStalled) {
  StartLongGets();
  const Get& short_get = StartGet(second_, "short");
  const LinkScheduler& scheduler = second_.state.scheduler;
  ASSERT_TRUE(network_.RunUntil(
      [&] { return scheduler.HasBacklog() && scheduler.GetOutstandingBytes() > kBlockBytes; }));
  // The queue on the link has 1 MiB.
  EXPECT_LT(PauseAndFinishGet(short_get), GetLinkTime(kMiB + kShortBytes) + 3ms);
}

TEST_F(StalledHostTableTest, ShortGetWithoutOutstandingBytesEndsTheStallWithOneRequest) {
  stalled_process_.PublishState(first_process_->GetTime(), 100ms, kGiB, {0, kGiB});
  const Get& short_get = StartGet(second_, "short");
  network_.RunFor(5ms);
  ASSERT_EQ(second_.state.scheduler.GetOutstandingBytes(), 0);
  StartLongGets();
  // That request waits for one queue, and the others for a second one.
  EXPECT_LT(PauseAndFinishGet(short_get), GetLinkTime(2 * kMiB) + 3ms);
}

TEST_F(HostTableTest, ProcessesThatNoticeAStallTogetherSendOneRequestEach) {
  std::vector<SimulatedClient*> clients(4);
  for (auto& client : clients) client = &AddProcess();
  network_.SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.extra_delay = message.IsRequest<ReadChunkRequest>() ? 1s : 0s};
  });
  LinkShare stalled_process(table_->downlink);
  stalled_process.PublishState(first_process_->GetTime(), 100ms, kGiB, {0, kGiB});
  for (SimulatedClient* client : clients) StartGet(*client);
  network_.RunFor(50ms);
  for (SimulatedClient* client : clients) {
    const LinkScheduler& scheduler = client->GetContext().state.scheduler;
    const LinkWindow& window = scheduler.GetWindow();
    EXPECT_EQ(scheduler.GetOutstandingBytes(), window.GetRequestSize(window.GetSize()));
  }
}

TEST_F(HostTableTest, ProcessKeepsAMinimumShareAndDoesNotTimeOutWhileItYields) {
  const Get& get = StartGet(AddProcess());
  for (LinkShare competitor(table_->downlink); !get.status; network_.RunFor(1ms)) {
    competitor.PublishState(first_process_->GetTime(), 100ms, kGiB, {0, kGiB});
    competitor.ExchangeDeliveredBytes(kLink.bytes_per_second / 1000, 1ms);
  }
  EXPECT_TRUE(WaitForValue(get, long_value_));
  EXPECT_GT(get.latency, 5s);
}

TEST_F(HostTableTest, ProcessTakesOverARecentAllowanceAndDropsItOnABusyLink) {
  SimulatedClient& client = AddProcess();
  const LinkWindow& window = client.state.scheduler.GetWindow();
  LinkShare(table_->downlink).PublishAllowance(first_process_->GetTime(), {0, 2 * kMiB});
  const Get& get = StartGet(client);
  network_.RunFor(100us);
  EXPECT_EQ(window.GetAllowance().sender_bytes, 2 * kMiB);
  EXPECT_TRUE(WaitForValue(get, long_value_));
  for (int count = 0; count < 20; ++count) ASSERT_EQ(ReadValue(client, long_value_), "hit");
  EXPECT_LT(window.GetAllowance().sender_bytes, kMiB);
}

TEST_F(HostTableTest, RandomBytesInTheTableCostNoTime) {
  const Get& get = StartGet(AddProcess());
  while (!get.status) {
    std::memcpy(static_cast<void*>(table_.get()), MakeValue(sizeof(HostTable)).data(),
                sizeof(HostTable));
    network_.RunFor(300us);
  }
  EXPECT_TRUE(WaitForValue(get, long_value_));
  EXPECT_LT(get.latency, GetLinkTime(kLargeSize) + 5ms);
}

TEST_F(HostTableTest, ProcessAvoidsANodeThatAnotherFoundPaused) {
  SimulatedClient& first = AddProcess();
  SimulatedClient& second = AddProcess();
  GetMember(0).Pause();
  EXPECT_EQ(ReadValue(first, long_value_), "hit");
  const uint64_t hedge_count = network_.GetCounter("get.hedge");
  EXPECT_GT(hedge_count, 0);
  EXPECT_EQ(ReadValue(second, long_value_), "hit");
  EXPECT_EQ(network_.GetCounter("get.hedge"), hedge_count);
}

TEST_F(HostTableTest, DestinationWithAbsentPagesGetsNoGrantsUntilTheyArePresent) {
  SimulatedClient& client = AddProcess();
  GetMember(1).Crash();
  network_.GetOptions().absent_page_probability = 1;
  network_.GetOptions().max_task_time = 2s;
  const uint64_t initial_bytes = client.process.GetIncomingLink().GetByteCount();
  const Get& get = StartGet(client);
  network_.RunFor(30ms);
  EXPECT_LT(client.process.GetIncomingLink().GetByteCount() - initial_bytes, 2 * kMiB);
  EXPECT_TRUE(WaitForValue(get, long_value_));
}

TEST(AttachHostTableTest, AttachmentsShareMemory) {
  const std::shared_ptr<HostTable> first = AttachHostTable();
  const std::shared_ptr<HostTable> second = AttachHostTable();
  ASSERT_TRUE(first && second && first != second);
  const uint64_t owner_id = ++first->uplink.last_owner_id;
  EXPECT_GE(second->uplink.last_owner_id, owner_id);
}

// The inode number of a System V mapping is its segment's identifier.
int FindSegmentId(const void* address) {
  const std::string prefix = fmt::format("{:x}-", reinterpret_cast<uintptr_t>(address));
  std::ifstream mappings("/proc/self/maps");
  int inode = -1;
  for (std::string line; std::getline(mappings, line);) {
    if (line.starts_with(prefix)) std::sscanf(line.c_str(), "%*s %*s %*s %*s %d", &inode);
  }
  return inode;
}

TEST(AttachHostTableTest, UsesNoTableThatOtherUsersCanAccess) {
  setenv("STRIPECACHE_LINK", fmt::format("test-{}", getpid()).c_str(), 1);
  const std::shared_ptr<HostTable> table = AttachHostTable();
  ASSERT_TRUE(table);
  const int id = FindSegmentId(table.get());
  shmid_ds segment{};
  ASSERT_EQ(shmctl(id, IPC_STAT, &segment), 0);
  EXPECT_EQ(segment.shm_perm.mode & 0777, 0600);

  segment.shm_perm.mode = 0666;
  EXPECT_EQ(shmctl(id, IPC_SET, &segment), 0);
  EXPECT_EQ(AttachHostTable(), nullptr);
  shmctl(id, IPC_RMID, nullptr);
  unsetenv("STRIPECACHE_LINK");
}

}  // namespace
}  // namespace stripecache
