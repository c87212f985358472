#include "client/host_cache/cached_read_operation.h"

#include <gtest/gtest-spi.h>

#include "client/client_test_fixture.h"
#include "client/write/value_compressor.h"
#include "simulation/simulated_host_memory.h"

namespace stripecache {
namespace {

enum class Destination : uint8_t { kCallerBuffer, kPrivateBuffer, kMapping };

// The processes of one host behind a link of 1 Gbit/s, which a large value crosses in 42 ms.
class HostCacheTest : public ClientTest {
 protected:
  static constexpr uint64_t kUnitBytes = 256 * kKiB;
  static constexpr uint64_t kUnitCount = 64;  // Room for two large values.

  struct Get {
    std::string_view GetBytes() const {
      return operation->GetMapping() ? AsText(operation->GetMapping()->bytes) : buffer;
    }

    std::string buffer;
    std::optional<CachedReadOperation> operation;
    std::optional<Result<ReadOutcome>> outcome;
    TimePoint end_time;
  };

  SimulatedClient& AddProcess(const ClientTuning& tuning = {}) {
    SimulatedClient& client = cluster_.AddClient(10s, tuning, Role::kWrite, table_);
    if (first_process_ == nullptr) {
      first_process_ = &client.process;
      client.process.SetLink({.bytes_per_second = 125'000'000});
    }
    client.process.ShareHost(*first_process_);
    client.state.get_host_cache = [this] { return &cache_; };
    EXPECT_TRUE(cluster_.RunOperation<ReadOperation>(client, "first").IsOk());
    return client;
  }

  std::string StoreKey(const std::string& key, uint64_t size_bytes = kLargeSize,
                       Compression compression = Compression::kNone) {
    std::string value = MakeValue(size_bytes);
    if (compression != Compression::kNone) {
      for (char& byte : value) byte &= 0x1f;
    }
    Write write{key, Segments{AsBytes(value)}};
    write.codec = ChooseCodec(*write.value, compression);
    EXPECT_TRUE(cluster_.RunOperation<WriteOperation>(client_, write).IsOk());
    network_.RunFor(2ms);
    return value;
  }

  Get& StartRead(SimulatedClient& client, const std::string& key, Get& get, ReadOptions options,
                 ResultOptions result_options = {}) {
    get.operation.emplace(client.GetContext(), key, std::move(options), std::move(result_options));
    get.operation->Start([this, &get](Result<ReadOutcome> outcome) {
      get.outcome = std::move(outcome);
      get.end_time = network_.GetTime();
    });
    return get;
  }

  Get& StartGet(SimulatedClient& client, Destination destination = Destination::kCallerBuffer,
                const std::string& key = kKey) {
    Get& get = gets_.emplace_back();
    return StartRead(client, key, get, MakeGetOptions(get.buffer),
                     {destination != Destination::kCallerBuffer, [destination](const Record&) {
                        return destination == Destination::kMapping;
                      }});
  }

  // Returns "hit" if the get returns `expected`, and otherwise the miss reason or the error code.
  std::string FinishGet(const Get& get, std::string_view expected) {
    if (!network_.RunUntil([&] { return get.outcome.has_value(); })) return "unfinished";
    if (!get.outcome->IsOk()) return std::string(GetStatusCodeName(get.outcome->GetCode()));
    const Record& record = (*get.outcome)->record;
    if (!record.IsValue()) return std::string(GetRecordKindName(record.kind));
    return get.GetBytes() == expected ? "hit" : "wrong";
  }

  // Two reads admit a value.
  std::string CacheValue(const std::string& key = kKey) {
    std::string value = StoreKey(key);
    for (int count = 0; count < 2; ++count)
      EXPECT_EQ(FinishGet(StartGet(process_, Destination::kCallerBuffer, key), value), "hit");
    return value;
  }

  uint64_t GetLinkBytes() const { return first_process_->GetIncomingLink().GetByteCount(); }
  uint64_t GetCounter(const std::string& name) { return network_.GetCounter("host_cache." + name); }

  const std::shared_ptr<HostTable> table_ = std::make_shared<HostTable>();
  const std::shared_ptr<SimulatedHostMemory> memory_ =
      std::make_shared<SimulatedHostMemory>(network_, kUnitBytes, kUnitCount);
  HostCache cache_{memory_, kUnitBytes* kUnitCount};
  SimulatedProcess* first_process_ = nullptr;
  SimulatedClient& process_ = AddProcess();
  std::list<Get> gets_;
};

class SharedTransferTest
    : public HostCacheTest,
      public testing::WithParamInterface<std::tuple<Destination, Compression>> {
 protected:
  // Large enough that the blocks in flight are a small part of it.
  static constexpr uint64_t kValueSize = 12 * kMiB + 1;

  Get& StartSharedGet(SimulatedClient& client) { return StartGet(client, std::get<0>(GetParam())); }

  const std::string value_ = StoreKey(kKey, kValueSize, std::get<1>(GetParam()));
  const uint64_t stored_bytes_ = LocateChunks().record.stripe.size_bytes;
  const Duration transfer_time_ = stored_bytes_ * 8ns;
  SimulatedClient& second_ = AddProcess();
  SimulatedClient& third_ = AddProcess();
  const TimePoint start_time_ = network_.GetTime();
};

INSTANTIATE_TEST_SUITE_P(, SharedTransferTest,
                         testing::Combine(testing::Values(Destination::kCallerBuffer,
                                                          Destination::kPrivateBuffer,
                                                          Destination::kMapping),
                                          testing::Values(Compression::kNone, Compression::kZstd)));

TEST_P(SharedTransferTest, SimultaneousAndLateGetsShareOneTransfer) {
  for (SimulatedClient* client : {&process_, &process_, &second_}) StartSharedGet(*client);
  network_.RunFor(transfer_time_ / 2);
  StartSharedGet(third_);
  for (const Get& get : gets_) {
    EXPECT_EQ(FinishGet(get, value_), "hit");
    EXPECT_LT(get.end_time - start_time_, transfer_time_ * 3 / 2);
    EXPECT_EQ(get.operation->GetMapping().has_value(),
              std::get<0>(GetParam()) == Destination::kMapping);
  }
  EXPECT_EQ(GetCounter("shared_transfer"), 3);
  EXPECT_LT(GetLinkBytes(), stored_bytes_ * 11 / 10);
}

TEST_P(SharedTransferTest, SimultaneousGetsAfterAnOverwriteShareOneTransfer) {
  CacheValue();
  const std::string value = StoreKey(kKey);
  gets_.clear();
  uint64_t payload_bytes = 0;
  network_.SetMessageFilter([&](const SentMessage& message) {
    payload_bytes += message.payload_size;
    return MessageFault();
  });
  for (int count = 0; count < 8; ++count) StartSharedGet(count % 2 == 0 ? second_ : third_);
  for (const Get& get : gets_) EXPECT_EQ(FinishGet(get, value), "hit");
  EXPECT_LT(payload_bytes, kLargeSize * 101 / 100);
  network_.SetMessageFilter([](const SentMessage&) { return MessageFault(); });
}

TEST_P(SharedTransferTest, GetThatStartsNearTheEndOfALoneTransferSharesIt) {
  StartSharedGet(process_);
  network_.RunFor(transfer_time_ * 3 / 4);
  EXPECT_EQ(memory_->GetCommittedBytes(), 0);
  EXPECT_EQ(FinishGet(StartSharedGet(second_), value_), "hit");
  EXPECT_LT(GetLinkBytes(), stored_bytes_ * 11 / 10);
}

TEST_P(SharedTransferTest, FollowerContinuesTheTransferOfAPausedFetcher) {
  const Get& fetcher = StartSharedGet(process_);
  StartSharedGet(second_);
  const Get& follower = StartSharedGet(third_);
  network_.RunFor(transfer_time_ * 3 / 4);
  process_.process.Pause();
  EXPECT_EQ(FinishGet(follower, value_), "hit");
  EXPECT_LT(follower.end_time - start_time_, transfer_time_ * 3 / 2 + kClaimDuration + 5ms);
  EXPECT_EQ(GetCounter("takeover"), 1);
  process_.process.Resume();
  EXPECT_EQ(FinishGet(fetcher, value_), "hit");
  for (const Get& get : gets_) EXPECT_EQ(FinishGet(get, value_), "hit");
  EXPECT_LT(GetLinkBytes(), stored_bytes_ * 3 / 2);
}

TEST_P(SharedTransferTest, FetcherKeepsItsClaimOnAHostWhoseProcessesHaveRunLate) {
  const auto stall_process = [this](SimulatedClient& client, Duration duration) {
    network_.RunFor(transfer_time_ / 4);
    client.process.Pause();
    network_.RunFor(duration);
    client.process.Resume();
  };
  const std::string other_value = StoreKey("other");
  const Get& other_get = StartGet(third_, Destination::kCallerBuffer, "other");
  stall_process(third_, 2 * kClaimDuration);
  ASSERT_EQ(FinishGet(other_get, other_value), "hit");

  StartSharedGet(process_);
  const Get& follower = StartSharedGet(second_);
  stall_process(process_, 5 * kClaimDuration);
  EXPECT_EQ(FinishGet(follower, value_), "hit");
  EXPECT_EQ(GetCounter("takeover"), 0);
}

TEST_P(SharedTransferTest, GetsThatAreEachCancelledTooEarlyCompleteTheValueTogether) {
  StartSharedGet(process_);
  StartSharedGet(process_);
  for (int count = 0; count < 20 && !gets_.front().outcome; ++count) {
    gets_.pop_front();
    StartSharedGet(process_);
    network_.RunFor(transfer_time_ * 2 / 5);
  }
  ASSERT_TRUE(gets_.front().outcome);
  for (const Get& get : gets_) EXPECT_EQ(FinishGet(get, value_), "hit");
}

TEST_P(SharedTransferTest, FollowerOfAFetcherThatIsCutOffSucceeds) {
  StartSharedGet(process_);
  const Get& follower = StartSharedGet(second_);
  network_.RunFor(transfer_time_ / 2);
  network_.SetMessageFilter([this](const SentMessage& message) {
    return MessageFault{.is_dropped = message.source == process_.process.GetAddress()};
  });
  EXPECT_EQ(FinishGet(follower, value_), "hit");
  EXPECT_LT(follower.end_time - start_time_, 1s);
}

TEST_P(SharedTransferTest, OthersIgnoreWhatTheFetchersCallerWritesToItsBuffer) {
  Get& fetcher = StartGet(process_, Destination::kCallerBuffer);
  network_.RunFor(transfer_time_ / 2);
  fetcher.buffer[5] ^= 1;
  EXPECT_EQ(FinishGet(StartSharedGet(second_), value_), "hit");
  EXPECT_EQ(FinishGet(StartSharedGet(third_), value_), "hit");
  EXPECT_EQ(GetCounter("damage"), 0);
}

TEST_P(SharedTransferTest, GetAfterAnOverwriteDoesNotShareTheOlderTransfer) {
  StartSharedGet(process_);
  const Get& old_get = StartSharedGet(second_);
  network_.RunFor(3ms);
  const std::string new_value = StoreKey(kKey);
  ASSERT_FALSE(old_get.outcome);
  EXPECT_EQ(FinishGet(StartSharedGet(third_), new_value), "hit");
  EXPECT_EQ(FinishGet(old_get, value_), "hit");
}

TEST_P(SharedTransferTest, DamagedEntryIsReplaced) {
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(FinishGet(StartSharedGet(process_), value_), "hit");
  gets_.clear();
  memory_->DamageByte(kValueSize - 1);
  for (int count = 0; count < 3; ++count)
    EXPECT_EQ(FinishGet(StartSharedGet(second_), value_), "hit");
  EXPECT_EQ(GetCounter("damage"), 1);
  EXPECT_EQ(GetCounter("hit"), 1);
}

TEST_P(SharedTransferTest, DamageInAnAbandonedEntryIsFoundAfterItsCompletion) {
  StartSharedGet(process_);
  StartSharedGet(second_);
  network_.RunFor(transfer_time_ / 2);
  gets_.clear();
  memory_->DamageByte(5);
  EXPECT_EQ(FinishGet(StartSharedGet(third_), value_), "hit");
  EXPECT_EQ(GetCounter("damage"), 1);
}

TEST_P(SharedTransferTest, TakeoverAfterAnOverwriteReadsTheNewValue) {
  StartSharedGet(process_);
  const Get& follower = StartSharedGet(second_);
  network_.RunFor(transfer_time_ / 2);
  process_.process.Pause();
  second_.process.Pause();
  const std::string new_value = StoreKey(kKey, kValueSize, std::get<1>(GetParam()));
  network_.RunFor(kClaimDuration);
  second_.process.Resume();
  EXPECT_EQ(FinishGet(follower, new_value), "hit");
  EXPECT_EQ(GetCounter("takeover"), 2);  // For the missing pieces, and for the new version.
  process_.process.Resume();
}

TEST_P(SharedTransferTest, GetsSucceedWithoutRoom) {
  memory_->has_room = false;
  for (SimulatedClient* client : {&process_, &second_, &third_}) StartSharedGet(*client);
  for (const Get& get : gets_) {
    EXPECT_EQ(FinishGet(get, value_), "hit");
    EXPECT_LT(get.end_time - start_time_, 4 * transfer_time_);
  }
  EXPECT_GT(GetCounter("bypass"), 0);
  EXPECT_EQ(memory_->GetCommittedBytes(), 0);
}

TEST_P(SharedTransferTest, RangesComeFromACachedValue) {
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(FinishGet(StartSharedGet(process_), value_), "hit");
  const uint64_t link_bytes = GetLinkBytes();
  Get& get = gets_.emplace_back();
  get.buffer.resize(2 * kMiB + 10, 'x');
  const MutableByteSpan bytes = std::as_writable_bytes(std::span(get.buffer));
  StartRead(second_, kKey, get, {.select_ranges = [&](const Record&) {
              return std::vector<ValueRange>{{7, bytes.first(2 * kMiB)},
                                             {kValueSize - 4, bytes.last(10)}};
            }});
  EXPECT_EQ(FinishGet(get, value_.substr(7, 2 * kMiB) + value_.substr(kValueSize - 4) + "xxxxxx"),
            "hit");
  EXPECT_LT(GetLinkBytes() - link_bytes, 10 * kKiB);
}

TEST_P(SharedTransferTest, OnlyRepeatedLargeRangesCacheTheValue) {
  const auto start_range = [this](uint64_t offset, uint64_t size_bytes) -> Get& {
    Get& get = gets_.emplace_back();
    get.buffer.resize(size_bytes);
    const ValueRange range{offset, std::as_writable_bytes(std::span(get.buffer))};
    return StartRead(second_, kKey, get,
                     {.select_ranges = [range](const Record&) { return std::vector{range}; }});
  };
  for (int count = 0; count < 20; ++count)
    EXPECT_EQ(FinishGet(start_range(0, kMiB), value_.substr(0, kMiB)), "hit");
  for (const uint64_t offset : {0 * kMiB, 6 * kMiB})
    EXPECT_EQ(FinishGet(start_range(offset, 6 * kMiB), value_.substr(offset, 6 * kMiB)), "hit");
  EXPECT_EQ(memory_->GetCommittedBytes(), 0);
  gets_.clear();
  const uint64_t link_bytes = GetLinkBytes();
  for (int count = 0; count < 8; ++count) start_range(1, 8 * kMiB);
  for (const Get& get : gets_) EXPECT_EQ(FinishGet(get, value_.substr(1, 8 * kMiB)), "hit");
  EXPECT_LT(GetLinkBytes() - link_bytes, stored_bytes_ * 11 / 10);
}

// Just above a multiple of k blocks, the last block of the last data chunk is only padding.
using HostCacheKnownIssueTest = HostCacheTest;

TEST_F(HostCacheKnownIssueTest, FirstFetcherThatWaitsForACoreKeepsItsClaim) {
  const std::string value = StoreKey(kKey);
  SimulatedClient& second = AddProcess();
  StartGet(process_);
  StartGet(second);
  network_.RunFor(10ms);
  process_.process.Pause();
  network_.RunFor(2 * kClaimDuration);
  process_.process.Resume();
  for (const Get& get : gets_) EXPECT_EQ(FinishGet(get, value), "hit");
  // A takeover requests the blocks in flight again.
  const uint64_t takeover_count = GetCounter("takeover");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(takeover_count, 0), "takeover_count");
}

TEST_F(HostCacheTest, FollowersFinishForSizesAroundEveryBoundary) {
  for (const int data_chunk_count : {2, 4, 7, 10}) {
    SimulatedClient& writer = AddWarmClient({.data_chunk_count = data_chunk_count});
    const uint64_t boundary = 3 * kBlockBytes * data_chunk_count;
    for (const uint64_t size_bytes : {boundary - 1, boundary, boundary + 1, boundary + 128}) {
      for (const bool is_degraded : {false, true}) {
        SCOPED_TRACE(fmt::format("k {}, {} bytes, {}", data_chunk_count, size_bytes, is_degraded));
        const std::string value = MakeValue(size_bytes);
        const Write write{kKey, Segments{AsBytes(value)}};
        ASSERT_TRUE(cluster_.RunOperation<WriteOperation>(writer, write).IsOk());
        if (is_degraded) GetMember(data_chunk_count - 1).Pause();
        for (int count = 0; count < 3; ++count) StartGet(process_);
        for (const Get& get : gets_) EXPECT_EQ(FinishGet(get, value), "hit");
        gets_.clear();
        if (is_degraded) GetMember(data_chunk_count - 1).Resume();
      }
    }
  }
  EXPECT_EQ(GetCounter("shared_transfer") + GetCounter("hit"), 64);
  EXPECT_EQ(GetCounter("damage"), 0);
}

TEST_F(HostCacheTest, HitTakesOneRoundTripAndNoBytesButCountsAsAnAccess) {
  const std::string value = CacheValue();
  const uint64_t link_bytes = GetLinkBytes();
  int access_count = 0;
  network_.SetMessageFilter([&](const SentMessage& message) {
    if (message.IsRequest<ReadRequest>())
      access_count +=
          Deserialize<ReadRequest>(message.body)->GetAccess() == ReadAccess::kWholeValue ? 1 : 0;
    return MessageFault();
  });
  const TimePoint start_time = network_.GetTime();
  const Get& get = StartGet(process_, Destination::kMapping);
  EXPECT_EQ(FinishGet(get, value), "hit");
  EXPECT_LT(get.end_time - start_time, 2ms);
  EXPECT_LT(GetLinkBytes() - link_bytes, 10 * kKiB);
  EXPECT_GE(access_count, 10);
  network_.SetMessageFilter([](const SentMessage&) { return MessageFault(); });
}

TEST_F(HostCacheTest, CachedValueIsNotReturnedAfterAnOverwriteOrADelete) {
  CacheValue();
  const std::string value = CacheValue();
  ASSERT_TRUE(cluster_.RunOperation<WriteOperation>(client_, Write{kKey}).IsOk());
  EXPECT_EQ(FinishGet(StartGet(process_), value), "deleted");
  cache_.ReleaseMemory(process_.process.GetTime() + 2s);
  EXPECT_EQ(memory_->GetCommittedBytes(), 0);
}

TEST_F(HostCacheTest, CachedValueIsNotReturnedWithoutAQuorum) {
  const std::string value = CacheValue();
  for (size_t position = 9; position < 16; ++position) GetMember(position).Pause();
  EXPECT_EQ(FinishGet(StartGet(process_), value), "unavailable");
}

TEST_F(HostCacheTest, EntryOfAnotherKeyIsNotReturned) {
  const std::string first_value = CacheValue("a");
  const std::string second_value = CacheValue("b");
  std::vector<VersionSlot*> slots;
  for (VersionSlot& slot : memory_->GetLayout().tables.versions) {
    if (slot.entry_id != 0) slots.push_back(&slot);
  }
  ASSERT_EQ(slots.size(), 2);
  slots[0]->entry_id = slots[1]->entry_id.exchange(slots[0]->entry_id);
  EXPECT_EQ(FinishGet(StartGet(process_, Destination::kMapping, "a"), first_value), "hit");
  EXPECT_EQ(FinishGet(StartGet(process_, Destination::kMapping, "b"), second_value), "hit");
  EXPECT_EQ(GetCounter("hit") + GetCounter("damage"), 0);
}

TEST_F(HostCacheTest, RandomTablesCauseNoWrongAnswer) {
  const std::string value = CacheValue();
  const HostMemory::Layout& layout = memory_->GetLayout();
  for (const MutableByteSpan bytes :
       {std::as_writable_bytes(layout.headers), std::as_writable_bytes(layout.entry_ids),
        std::as_writable_bytes(layout.page_states),
        MutableByteSpan(std::as_writable_bytes(std::span(&layout.tables, 1)))}) {
    std::ranges::copy(AsBytes(MakeValue(bytes.size())), bytes.begin());
    for (int count = 0; count < 3; ++count) EXPECT_EQ(FinishGet(StartGet(process_), value), "hit");
    cache_.ReleaseMemory(process_.process.GetTime());
  }
  EXPECT_GE(GetCounter("hit"), 4);
}

TEST_F(HostCacheTest, MappedResultSurvivesEvictionAndExpiry) {
  const std::string value = CacheValue();
  const Get& get = StartGet(process_, Destination::kMapping);
  EXPECT_EQ(FinishGet(get, value), "hit");
  for (const char* key : {kKey, "a", "b", "c"}) CacheValue(key);
  cache_.ReleaseMemory(process_.process.GetTime() + kEntryIdleTimeout);
  EXPECT_EQ(FinishGet(get, value), "hit");
  EXPECT_EQ(memory_->GetCommittedBytes(), 6 * kMiB);
  gets_.clear();
  cache_.ReleaseMemory(process_.process.GetTime() + kEntryIdleTimeout);
  EXPECT_EQ(memory_->GetCommittedBytes(), 0);
}

TEST_F(HostCacheTest, MemoryPressureEmptiesTheCache) {
  CacheValue();
  cache_.ReleaseMemory(process_.process.GetTime());
  EXPECT_GT(memory_->GetCommittedBytes(), 0);
  memory_->has_room = false;
  cache_.ReleaseMemory(process_.process.GetTime());
  EXPECT_EQ(memory_->GetCommittedBytes(), 0);
}

TEST_F(HostCacheTest, RecurringFillsKeepSparePagesWithinTheLimit) {
  cache_.request_spare_pages = [this] {
    cache_.entries.CommitSparePages(HostCache::kSparePageCount);
  };
  CacheValue("a");
  EXPECT_EQ(memory_->GetCommittedBytes(), 6 * kMiB);
  CacheValue("b");
  cache_.ReleaseMemory(process_.process.GetTime());
  EXPECT_EQ(memory_->GetCommittedBytes(), kUnitBytes * kUnitCount);
  cache_.ReleaseMemory(process_.process.GetTime() + 2s);
  EXPECT_EQ(memory_->GetCommittedBytes(), 12 * kMiB);
}

TEST_F(HostCacheTest, EvictionKeepsTheValueThatIsRead) {
  const std::string value = CacheValue();
  for (const char* key : {"a", "b", "c"}) {
    EXPECT_EQ(FinishGet(StartGet(process_), value), "hit");
    CacheValue(key);
  }
  EXPECT_EQ(GetCounter("hit"), 3);
}

TEST_F(HostCacheTest, FirstReadIsAdmittedOnlyIfSimilarKeysWereReread) {
  const auto read_new_value = [this](const std::string& key, int read_count) {
    const std::string value = StoreKey(key, 300 * kKiB);
    for (; read_count > 0; --read_count)
      EXPECT_EQ(FinishGet(StartGet(process_, Destination::kCallerBuffer, key), value), "hit");
  };
  for (int index = 0; index < 8; ++index) read_new_value(fmt::format("features/{}/x", index), 2);
  const uint64_t fill_count = GetCounter("fill");
  const uint64_t hit_count = GetCounter("hit");
  read_new_value("features/9/y", 2);
  EXPECT_EQ(GetCounter("hit"), hit_count + 1);
  for (int index = 0; index < 4; ++index) {
    read_new_value(fmt::format("shuffle/{}", index), 1);
    read_new_value("status", 1);
  }
  EXPECT_EQ(GetCounter("fill"), fill_count + 1);
}

TEST_F(HostCacheTest, WithoutRetentionOnlyConcurrentGetsShare) {
  const std::string value = StoreKey(kKey);
  SimulatedClient& client = AddProcess({.retain_values = false});
  for (int round = 0; round < 2; ++round) {
    StartGet(client);
    EXPECT_EQ(FinishGet(StartGet(client), value), "hit");
    network_.RunFor(10ms);
  }
  EXPECT_EQ(GetCounter("shared_transfer"), 2);
  EXPECT_EQ(GetCounter("hit"), 0);
}

}  // namespace
}  // namespace stripecache
