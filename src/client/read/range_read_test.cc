#include "client/read/read_test_fixture.h"

namespace stripecache {
namespace {

class RangeReadTest : public LinkReadTest {
 protected:
  using OffsetsAndSizes = std::vector<std::pair<uint64_t, uint64_t>>;

  // Returns "hit" if the ranges match value_, and on_range_final reported each byte once and not
  // early. Sets link_bytes_.
  std::string ReadRanges(const OffsetsAndSizes& parts) {
    std::list<std::string> buffers;
    std::vector<ValueRange> ranges;
    uint64_t unreported_bytes = 0;
    for (const auto& [offset, size] : parts) {
      ranges.push_back(
          {offset, std::as_writable_bytes(std::span(buffers.emplace_back(size, 'x')))});
      unreported_bytes += GetExpectedBytes(offset, size).size();
    }
    const auto on_range_final = [&](uint64_t offset, uint64_t size, uint64_t /*block_checksum*/) {
      unreported_bytes -= size;
      EXPECT_TRUE(std::ranges::any_of(ranges, [&](const ValueRange& range) {
        return range.offset <= offset && offset - range.offset < range.destination.size() &&
               AsText(range.destination).substr(offset - range.offset, size) ==
                   GetExpectedBytes(offset, size);
      }));
    };
    const uint64_t start_bytes = reader_.process.GetIncomingLink().GetByteCount();
    const auto outcome = cluster_.RunOperation<ReadOperation>(
        reader_, kKey,
        ReadOptions{.select_ranges = [&](const Record&) { return ranges; },
                    .on_range_final = on_range_final,
                    .scratch_allocator = scratch_allocator_});
    link_bytes_ = reader_.process.GetIncomingLink().GetByteCount() - start_bytes;
    if (!outcome.IsOk()) return std::string(GetStatusCodeName(outcome.GetCode()));
    if (!outcome->record.IsValue()) return std::string(GetRecordKindName(outcome->record.kind));
    for (const auto& [offset, destination] : ranges) {
      std::string expected(GetExpectedBytes(offset, destination.size()));
      expected.resize(destination.size(), 'x');
      if (AsText(destination) != expected) return "wrong";
    }
    return unreported_bytes == 0 ? "hit" : "unreported";
  }

  std::string_view GetExpectedBytes(uint64_t offset, uint64_t size) const {
    return std::string_view(value_).substr(std::min(offset, value_.size()), size);
  }

  void ReadRandomRangesWithPausedHolders() {
    for (int trial = 0; trial < 40; ++trial) {
      std::set<size_t> positions;
      while (std::ssize(positions) < trial % 4) positions.insert(network_.DrawInteger(0, 12));
      for (const size_t position : positions) GetMember(position).Pause();
      OffsetsAndSizes parts(network_.DrawInteger(1, 6));
      for (auto& part : parts) {
        part = {network_.DrawInteger(0, kLargeSize),
                network_.DrawInteger(1, 2 * kMiB) >> network_.DrawInteger(0, 8)};
      }
      EXPECT_EQ(ReadRanges(parts), "hit") << "trial " << trial;
      for (const size_t position : positions) GetMember(position).Resume();
    }
    EXPECT_GT(network_.GetCounter("get.decode"),
              network_.GetCounter("get.range_reads_whole_stripe"));
  }

  ScratchAllocator scratch_allocator_;
  uint64_t link_bytes_ = 0;
  std::string value_ = StoreValue(kLargeSize);
  SimulatedClient& reader_ = AddLinkClient({.bytes_per_second = 10'000 * kBytesPerSecondPerMbit});
};

TEST_F(RangeReadTest, TruncatesRangesAtTheEndOfTheValue) {
  for (const uint64_t size : {kLargeSize, kSmallSize, uint64_t{1}, uint64_t{0}}) {
    value_ = StoreValue(size);
    EXPECT_EQ(ReadRanges({}), "hit");
    EXPECT_EQ(ReadRanges({{0, size + 9}}), "hit");
    EXPECT_EQ(ReadRanges({{size / 2, size}, {size, 5}, {UINT64_MAX, 5}, {0, 0}}), "hit");
  }
}

TEST_F(RangeReadTest, TransfersLittleMoreThanTheRange) {
  for (int trial = 0; trial < 10; ++trial) {
    EXPECT_EQ(ReadRanges({{network_.DrawInteger(0, kLargeSize - kMiB), kMiB}}), "hit");
    EXPECT_LT(link_bytes_, kMiB * 115 / 100);
  }
}

TEST_F(RangeReadTest, TransfersOnlyThePartOfABlockThatItNeeds) {
  for (int trial = 0; trial < 10; ++trial) {
    EXPECT_EQ(ReadRanges({{network_.DrawInteger(0, kLargeSize - 1000), 1000}}), "hit");
    EXPECT_LT(link_bytes_, kBlockBytes / 4);
  }
}

TEST_F(RangeReadTest, ReplacesACorruptPartOfABlock) {
  network_.SetMessageFilter([holder = GetMember(0).GetAddress()](const SentMessage& message) {
    const bool is_corrupt = message.source == holder && message.payload_size > 0;
    return is_corrupt ? MessageFault{.corrupt_offset = 999} : MessageFault();
  });
  EXPECT_EQ(ReadRanges({{10, 1000}}), "hit");
  EXPECT_GT(network_.GetCounter("get.corrupt_chunk"), 0);
}

TEST_F(RangeReadTest, DecodesARowOfWhichItHasReadAPartOfABlock) {
  const uint64_t chunk_size = LocateChunks().record.stripe.GetChunkSize();
  for (const size_t position : {1, 2, 3}) {
    GetMember(position).Pause();
    EXPECT_EQ(ReadRanges({{10, 1000}, {chunk_size + 20, 1000}}), "hit") << position;
  }
}

TEST_F(RangeReadTest, ReadsOverlappingRangesWithUpToMFailedHolders) {
  ReadRandomRangesWithPausedHolders();
}

TEST_F(RangeReadTest, DecodesWithinTheScratchLimit) {
  scratch_allocator_ = ScratchAllocator(5 * kMiB);
  ReadRandomRangesWithPausedHolders();
  network_.RunFor(1s);
  EXPECT_EQ(scratch_allocator_.GetFreeBytes(), 5 * kMiB);
}

TEST_F(RangeReadTest, GetDecodesOnlyItsParityRowsInEachRoundTrip) {
  SimulatedClient& client = AddWarmClient({.max_parity_row_count = 1});
  GetMember(0).Crash();
  GetMember(1).Pause();
  GetMember(9).Pause();
  for (int count = 0; count < 5; ++count) EXPECT_EQ(ReadValue(client, value_), "hit");
  network_.SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.extra_delay = message.IsRequest<ReadChunkRequest>() ? 1ms : 0ms};
  });
  EXPECT_EQ(ReadValue(client, value_), "hit");
  // The first reply has at most one of the nine rows.
  EXPECT_GE(latency_, 7 * 2ms);
}

TEST_F(RangeReadTest, FailsIfTheScratchLimitIsTooLowForDecoding) {
  scratch_allocator_ = ScratchAllocator(512 * kKiB);
  EXPECT_EQ(ReadRanges({{10, kLargeSize - 20}}), "hit");
  GetMember(0).Crash();
  EXPECT_EQ(ReadRanges({{10, 1000}}), "overloaded");
  EXPECT_LT(link_bytes_, kBlockBytes);
}

TEST_F(RangeReadTest, DecodesOnlyTheRangeUntilNoChunkIsLeftToCheckIt) {
  GetMember(0).Crash();
  GetMember(1).Crash();
  EXPECT_EQ(ReadRanges({{10, 1000}}), "hit");
  EXPECT_LT(link_bytes_, 12 * kBlockBytes);
  GetMember(2).Crash();
  EXPECT_EQ(ReadRanges({{10, 1000}}), "hit");
  EXPECT_GT(link_bytes_, kLargeSize);
  GetMember(3).Crash();
  EXPECT_EQ(ReadRanges({{10, 1000}}), "lost");
  EXPECT_EQ(ReadRanges({{kLargeSize - 1000, 1000}}), "hit");
}

TEST_F(RangeReadTest, HitsWithKChunksIfBothHoldersOfAnotherStall) {
  const Record record = LocateChunks().record;
  const ChunkId chunk{record.stripe.id, 0};
  ObjectStore& store = std::ranges::find_if(cluster_.GetNodes(), [&](const SimulatedNode& node) {
                         return node.member.address == GetMember(13).GetAddress();
                       })->GetStore();
  const auto copy = *store.GetMemory().AllocateChunk(record.stripe.GetChunkSize());
  ByteSpan bytes = AsBytes(value_);
  for (const MutableByteSpan segment : copy->segments) {
    std::ranges::copy(bytes.first(segment.size()), segment.begin());
    bytes = bytes.subspan(segment.size());
  }
  copy->block_checksums = ComputeBlockChecksums(chunk, AsConstSegments(copy->segments));
  ASSERT_TRUE(store.GetChunkStore().InsertChunk(0, kKey, record.version, chunk, copy).IsOk());
  GetMember(1).Crash();
  GetMember(2).Crash();
  const std::set holders{GetMember(0).GetAddress(), GetMember(13).GetAddress()};
  network_.SetMessageFilter([holders](const SentMessage& message) {
    const bool is_stalled = holders.contains(message.source) && message.payload_size > 0;
    return is_stalled ? MessageFault{.stall_offset = 0} : MessageFault();
  });
  const TimePoint start_time = network_.GetTime();
  EXPECT_EQ(ReadRanges({{10, 1000}}), "hit");
  EXPECT_LT(network_.GetTime() - start_time, 1s) << "the read waited for repair";
}

TEST_F(RangeReadTest, RejectsBytesDecodedFromWrongParityWithValidChecksums) {
  const ChunkId parity{LocateChunks().record.stripe.id, 10};
  for (const SimulatedNode& node : cluster_.GetNodes()) {
    ObjectStore& store = node.GetStore();
    const auto original = store.GetChunkStore().PinChunk(0, kKey, parity);
    if (!original) continue;
    const auto buffer = *store.GetMemory().AllocateChunk(GetTotalSize(original->segments));
    for (const MutableByteSpan segment : buffer->segments) std::ranges::fill(segment, std::byte{1});
    buffer->block_checksums = ComputeBlockChecksums(parity, AsConstSegments(buffer->segments));
    store.GetChunkStore().FreeChunk(0, kKey, parity);
    ASSERT_TRUE(store.GetChunkStore()
                    .InsertChunk(0, kKey, store.GetRecord(0, kKey).version, parity, buffer)
                    .IsOk());
  }
  GetMember(0).Crash();
  EXPECT_EQ(ReadRanges({{10, 1000}}), "corrupt");
}

}  // namespace
}  // namespace stripecache
