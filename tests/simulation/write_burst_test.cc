// Many processes that each set a partition at once, in a full cache. See journal/write-bursts.md.

#include <gtest/gtest-spi.h>

#include <list>

#include "simulation/full_cache_fixture.h"

namespace stripecache {
namespace {

class WriteBurstTest : public FullCacheFixture {
 protected:
  struct Burst {
    std::string prefix;
    uint64_t chunk_bytes = 0;
    double memory_fraction = 0;
    bool has_warm_clients = false;  // Each has made a set before, and so has a credit.
  };

  static size_t CountPartitions(const Burst& burst) {
    return static_cast<size_t>(burst.memory_fraction * 24 * kMemoryBytes / 13 /
                               static_cast<double>(burst.chunk_bytes));
  }

  // Expects every set to be saved. Returns the uploaded bytes over the coded ones.
  double RunBurst(const Burst& burst) {
    const std::string value(kDataChunkCount * burst.chunk_bytes, 'x');
    std::vector<SimulatedClient*> writers(CountPartitions(burst));
    for (SimulatedClient*& writer : writers) {
      writer = &cluster->AddClient(
          10s, {.fixed_window_bytes = 16 * kMiB, .data_chunk_count = kDataChunkCount});
      if (!burst.has_warm_clients) continue;
      EXPECT_TRUE(cluster
                      ->RunOperation<WriteOperation>(
                          *writer, Write{fmt::format("first/{}", ++warm_up_count), Segments()})
                      .IsOk());
    }
    uint64_t sent_bytes = 0;
    GetNetwork().SetMessageFilter([&](const SentMessage& message) {
      if (!message.IsRequest<UploadRequest>()) return MessageFault();
      sent_bytes += message.payload_size;
      if (Deserialize<UploadRequest>(message.body)->max_wait_time <= 0s) return MessageFault();
      return MessageFault{.extra_delay = GetNetwork().DrawDuration(0s, max_claim_delay)};
    });
    std::list<WriteOperation> sets;
    for (SimulatedClient* writer : writers) {
      sets.emplace_back(writer->GetContext(), Write{burst.prefix + std::to_string(sets.size()),
                                                    Segments(1, AsBytes(value))})
          .Start();
    }
    for (WriteOperation& set : sets) {
      EXPECT_TRUE(GetNetwork().RunUntil([&] { return set.IsDone(); }, 10min));
      EXPECT_EQ(set.TakeOutcome().GetStatus().GetMessage(), "");
    }
    GetNetwork().SetMessageFilter(nullptr);
    GetNetwork().RunFor(2s);
    return static_cast<double>(sent_bytes) /
           static_cast<double>(13 * burst.chunk_bytes * writers.size());
  }

  bool ReadKey(const std::string& key) {
    std::string buffer;
    const auto outcome = cluster->RunOperation<ReadOperation>(*client, key, MakeGetOptions(buffer));
    return outcome.IsOk() && outcome->record.IsValue();
  }
  size_t CountMisses(const Burst& burst) {
    size_t miss_count = 0;
    for (size_t index = 0; index < CountPartitions(burst); ++index)
      miss_count += !ReadKey(burst.prefix + std::to_string(index));
    return miss_count;
  }
  // Writes the partitions one by one.
  void WriteSerially(const Burst& burst) {
    const std::string value(kDataChunkCount * burst.chunk_bytes, 'x');
    for (size_t index = 0; index < CountPartitions(burst); ++index) {
      Write write{burst.prefix + std::to_string(index), Segments(1, AsBytes(value))};
      ASSERT_TRUE(cluster->RunOperation<WriteOperation>(*client, std::move(write)).IsOk());
      GetNetwork().RunFor(20ms);
    }
    GetNetwork().RunFor(5s);
  }
  void UseValues(const Burst& burst) {
    for (int count = 0; count < 3; ++count) ASSERT_EQ(CountMisses(burst), 0);
  }
  uint64_t GetCounter(const char* name) { return GetNetwork().GetCounter(name); }

  Duration max_claim_delay{0};  // Of the claims that may wait.
  size_t warm_up_count = 0;
};

TEST_F(WriteBurstTest, StagesSendEachByteOnceAndOutliveOlderValues) {
  StartCluster(1.1);
  for (const Burst& burst : {Burst{"small/", kChunkBytes / 2, 0.1},
                             {"large/", 4 * kChunkBytes, 0.4},
                             {"warm/", 2 * kChunkBytes, 0.2, /*has_warm_clients=*/true},
                             {"long/", 8 * kChunkBytes, 0.55}}) {
    EXPECT_LE(RunBurst(burst), burst.has_warm_clients ? 1.25 : 1.02) << burst.prefix;
    EXPECT_EQ(CountMisses(burst), 0) << burst.prefix;
  }
  EXPECT_GT(GetCounter("data.upload_queued"), 0);
}

TEST_F(WriteBurstTest, PartlyAdmittedStripesDoNotDeadlock) {
  StartCluster(1.1);
  // A node admits two chunks at a time, and each sees the claims in another order.
  max_claim_delay = 300ms;
  const Burst burst{"large/", kMemoryBytes / 10, 1.5};
  EXPECT_LE(RunBurst(burst), 1.25);
  EXPECT_GT(GetCounter("data.upload_preempted"), 0);
}

TEST_F(WriteBurstTest, PausedNodesFailNoSet) {
  StartCluster(1.1);
  GetNode(0).process->Pause();
  const Handle timer = client->process.StartTimer(20ms, [this] { GetNode(1).process->Pause(); });
  const Burst burst{"large/", 4 * kChunkBytes, 0.3};
  EXPECT_LE(RunBurst(burst), 1.25);
  EXPECT_EQ(CountMisses(burst), 0);
}

TEST_F(WriteBurstTest, ScanDisplacesNoLargeValueInUse) {
  StartCluster(1.1);
  const Burst used{"used/", 16 * kChunkBytes, 0.2};
  WriteSerially(used);
  UseValues(used);
  RunBurst({"scan/", 4 * kChunkBytes, 1.5});
  EXPECT_EQ(CountMisses(used), 0);
}

// The reads of many values make it look as if the unread ones will be read too.
TEST_F(WriteBurstTest, SteadyWritesDisplaceNoLargeValueInUse) {
  StartCluster(0);
  const Burst used{"used/", 32 * kChunkBytes, 0.2};
  WriteSerially(used);
  WriteObjects(0.55, 20s);
  UseValues(used);
  for (int round = 0; round < 10; ++round) {
    for (size_t index = round; index < object_count; index += 40) ReadObject(index);
    WriteObjects(0.045, 5s);
  }
  ASSERT_GT(CountEvictions(), 0);
  EXPECT_EQ(CountMisses(used), 0);
}

using WriteBurstKnownIssueTest = WriteBurstTest;

TEST_F(WriteBurstKnownIssueTest, BurstOutlivesValuesThatWereReadRepeatedly) {
  StartCluster(0);
  const Burst used{"used/", 8 * kChunkBytes, 0.6};
  WriteSerially(used);
  UseValues(used);
  const Burst burst{"burst/", 8 * kChunkBytes, 0.5};
  RunBurst(burst);
  const size_t miss_count = CountMisses(burst);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(miss_count, 0), "miss_count");
}

TEST_F(WriteBurstTest, QuotaKeepsAStageAndTheValuesInUse) {
  group_count = 96;
  StartCluster(0);
  // Eviction has no model for a namespace of a fortieth of the memory.
  CallController(ChangeNamespaceRequest{ChangeNamespaceRequest::Change::kCreate, "team/",
                                        24 * kMemoryBytes / 52, 0});
  GetNetwork().RunFor(5s);
  const Burst used{"team/used/", kChunkBytes / 2, 0.004};
  WriteSerially(used);
  UseValues(used);
  WriteSerially({"team/old/", kChunkBytes / 32, 0.025});
  const Burst stage{"team/stage/", kChunkBytes / 4, 0.01};
  RunBurst(stage);
  GetNetwork().RunFor(10s);
  EXPECT_EQ(CountMisses(stage), 0);
  EXPECT_EQ(CountMisses(used), 0);
}

}  // namespace
}  // namespace stripecache
