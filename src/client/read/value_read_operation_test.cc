#include "client/read/value_read_operation.h"

#include "client/client_test_fixture.h"

namespace stripecache {
namespace {

class CompressedReadTest : public ClientTest {
 protected:
  // Half of the bits are zero.
  std::string StoreCompressedValue(uint64_t size_bytes = kLargeSize) {
    std::string value = MakeValue(size_bytes);
    for (char& byte : value) byte &= 15;
    const Write write{.key = kKey, .value = Segments{AsBytes(value)}, .codec = Compression::kZstd};
    EXPECT_TRUE(cluster_.RunOperation<WriteOperation>(client_, write).IsOk());
    return value;
  }

  Result<ReadOutcome> RunRead(ReadOptions options) {
    std::optional<Result<ReadOutcome>> outcome;
    ValueReadOperation read(client_.GetContext(), kKey, std::move(options));
    read.Start([&](Result<ReadOutcome> result) { outcome = std::move(result); });
    CHECK(network_.RunUntil([&] { return outcome.has_value(); }, 60s));
    return *std::move(outcome);
  }

  void ExpectRanges(const std::string& value, const std::vector<std::pair<size_t, size_t>>& ranges,
                    const ScratchAllocator& scratch_allocator = {}) {
    std::deque<std::string> buffers;
    std::vector<ValueRange> destinations;
    destinations.reserve(ranges.size());
    for (const auto& [offset, size] : ranges) {
      destinations.push_back(
          {offset, std::as_writable_bytes(std::span(buffers.emplace_back(size, 'x')))});
    }
    ASSERT_TRUE(RunRead({.select_ranges = [&](const Record&) { return destinations; },
                         .scratch_allocator = scratch_allocator})
                    .IsOk());
    for (size_t index = 0; index < ranges.size(); ++index) {
      std::string expected =
          value.substr(std::min(ranges[index].first, value.size()), ranges[index].second);
      expected.resize(ranges[index].second, 'x');
      EXPECT_TRUE(buffers[index] == expected) << index;
    }
  }
};

TEST_F(CompressedReadTest, ReadsValueAndRangesWithThreeDeadHolders) {
  const std::string value = StoreCompressedValue();
  for (const size_t position : {0, 4, 9}) {
    GetMember(position).Crash();
    std::string buffer;
    const Result<ReadOutcome> outcome = RunRead({[&](const Record& record) {
      buffer.resize(GetValueSize(record));
      return std::as_writable_bytes(std::span(buffer));
    }});
    ASSERT_TRUE(outcome.IsOk());
    EXPECT_LT(outcome->record.stripe.size_bytes, 0.55 * value.size());
    EXPECT_TRUE(buffer == value);
    ExpectRanges(value,
                 {{2 * kMiB - 5, 300'000}, {0, 1}, {2 * kMiB, 128 * kKiB}, {value.size() - 3, 10}});
  }
  ExpectRanges(value, {{UINT64_MAX, 10}, {5, 0}});
}

TEST_F(CompressedReadTest, DoesNotApplyTheIndexOfAnOverwrittenValue) {
  for (int round = 0; round < 3; ++round) ExpectRanges(StoreCompressedValue(), {{4 * kMiB, 1000}});
}

TEST_F(CompressedReadTest, CompressedBytesCountTowardTheScratchLimit) {
  std::string value = StoreCompressedValue();
  // The limit suffices for the blocks of this range, but not for the whole stored value.
  const ScratchAllocator scratch_allocator(2 * kMiB);
  ExpectRanges(value, {{0, 3 * kMiB}}, scratch_allocator);
  std::vector ranges{ValueRange{0, std::as_writable_bytes(std::span(value))}};
  EXPECT_EQ(RunRead({.select_ranges = [&](const Record&) { return ranges; },
                     .scratch_allocator = scratch_allocator})
                .GetCode(),
            StatusCode::kOverloaded);
}

TEST_F(CompressedReadTest, CancelledReadCachesNoIndex) {
  const std::string value = StoreCompressedValue();
  BufferGuard guard;
  guard.RevokeAccess();
  ClientContext context = client_.GetContext();
  context.buffer_guard = &guard;
  std::array<std::byte, 1000> buffer{};
  ValueReadOperation read(context, kKey, {.select_ranges = [&](const Record&) {
                            return std::vector{ValueRange{4 * kMiB, buffer}};
                          }});
  std::optional<StatusCode> code;
  read.Start([&](const Result<ReadOutcome>& outcome) { code = outcome.GetCode(); });
  ASSERT_TRUE(network_.RunUntil([&] { return code.has_value(); }));
  EXPECT_EQ(code, StatusCode::kInterrupted);
  EXPECT_TRUE(client_.state.block_indexes.FindIndex(LocateChunks().record.stripe.id).empty());
  ExpectRanges(value, {{4 * kMiB, 1000}});
}

TEST_F(CompressedReadTest, RequiresABufferOfTheUncompressedSize) {
  std::vector<std::byte> buffer(StoreCompressedValue(kSmallSize).size() - 1);
  EXPECT_EQ(RunRead({[&](const Record&) { return std::span(buffer); }}).GetCode(),
            StatusCode::kInvalidArgument);
}

TEST_F(CompressedReadTest, ReportsAnInvalidIndexOrBlock) {
  for (const uint8_t block_size : {3, 4}) {
    auto stored = std::to_array<uint8_t>({block_size, 0, 0, 0, 1, 2, 3, 4});
    std::vector<std::byte> value(5000);
    ValueDecompressor decompressor(client_.GetContext(), stored.size(), value.size(), {{0, value}});
    std::ranges::copy(std::as_bytes(std::span(stored)),
                      decompressor.AllocateWholeValue()->destination.begin());
    decompressor.AddStoredBytes(0, stored.size());
    Status status;
    decompressor.FinishValue([&](const Status& result) { status = result; });
    network_.RunFor(1s);
    EXPECT_EQ(status.GetCode(), StatusCode::kCorrupt);
  }
}

}  // namespace
}  // namespace stripecache
