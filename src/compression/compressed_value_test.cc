#include "compression/compressed_value.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>
#include <thread>

#include "compression/codec_test_support.h"

namespace stripecache {
namespace {

constexpr std::array kModes = {Compression::kLz4, Compression::kZstd};

// Returns columns of random widths and lengths: constant, sorted, of small numbers, or random.
Bytes MakeColumns(size_t size_bytes, std::mt19937_64& generator) {
  Bytes bytes(size_bytes + sizeof(uint64_t));
  for (size_t offset = 0; offset < size_bytes;) {
    const size_t width = size_t{1} << generator() % 4;
    const size_t end = std::min(size_bytes, offset + 8 * (1 + generator() % 40'000));
    const uint64_t mask = std::to_array<uint64_t>({0, 3, 15, UINT64_MAX})[generator() % 4];
    const bool is_sorted = generator() % 2 == 0;
    for (uint64_t value = generator(); offset < end; offset += width) {
      value = (is_sorted ? value : 0) + (generator() & mask);
      std::memcpy(&bytes[offset], &value, width);
    }
  }
  bytes.resize(size_bytes);
  return bytes;
}

TEST(CompressedValueTest, RestoresBlocksOfEveryFilterAndLength) {
  std::mt19937_64 generator(1);
  for (const Compression compression : kModes) {
    for (const Filter filter : kFilters) {
      for (const size_t size : {1, 7, 8, 9, 4095, 4104, 30'001, 131'072}) {
        const Bytes block = MakeColumns(size, generator);
        const Bytes encoded = EncodeBlock(block, filter, compression);
        Bytes decoded(size);
        ASSERT_TRUE(BlockDecoder().DecodeBlock(encoded, decoded));
        ASSERT_TRUE(decoded == block);
      }
    }
  }
}

TEST(CompressedValueTest, RestoresScatteredValues) {
  std::mt19937_64 generator(2);
  for (const Compression compression : kModes) {
    const Bytes value = MakeColumns(2 * kMiB + generator() % 1000, generator);
    const ByteSpan bytes = value;
    const Segments parts = {bytes.first(5), {}, bytes.subspan(5, 300'000), bytes.subspan(300'005)};
    ASSERT_TRUE(IsCompressible(parts, Compression::kAuto));
    EXPECT_TRUE(DecodeValue(EncodeValue(parts, compression).value(), value.size()) == value);
  }
}

TEST(CompressedValueTest, FindsTheFilterOfSortedNumbers) {
  std::vector<uint64_t> times(100'000);
  for (size_t index = 0; index < times.size(); ++index)
    times[index] = 1'800'000'000'000 + index * 60'001;
  EXPECT_LT(EncodeValue({std::as_bytes(std::span(times))}, Compression::kZstd).value().size(),
            8000);
}

TEST(CompressedValueTest, UsesLz4InZstdModeOnlyForVeryRepetitivePlanes) {
  std::mt19937_64 generator(5);
  for (const auto& [period, expected_codec] : {std::pair<size_t, int>(100, 2), {10'000, 3}}) {
    Bytes block(kCompressionBlockBytes);
    for (size_t index = 0; index < block.size(); ++index)
      block[index] = index < period ? static_cast<std::byte>(generator()) : block[index - period];
    EXPECT_EQ(static_cast<int>(EncodeBlock(block, Filter(), Compression::kZstd)[1]) % 4,
              expected_codec);
  }
}

// The simulator requires this, and more threads than pool slots also exercise new workspaces.
TEST(CompressedValueTest, StoredBytesDoNotDependOnEarlierOrConcurrentValues) {
  std::mt19937_64 generator(7);
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < kMaxIdleDecoderCount + 4; ++index) {
    const Bytes value = MakeColumns(300'000, generator);
    threads.emplace_back([value, expected = EncodeValue({value}, Compression::kZstd)] {
      for (int round = 0; round < 3; ++round) {
        EXPECT_TRUE(EncodeValue({value}, Compression::kZstd) == expected);
        EXPECT_TRUE(!expected || DecodeValue(*expected, value.size()) == value);
      }
    });
  }
}

TEST(CompressedValueTest, SkipsRandomBytes) {
  std::mt19937_64 generator(3);
  std::vector<uint64_t> words(100'000);
  std::ranges::generate(words, generator);
  const Segments value = {std::as_bytes(std::span(words))};
  EXPECT_FALSE(IsCompressible(value, Compression::kAuto));
  EXPECT_FALSE(EncodeValue(value, Compression::kZstd));
}

TEST(CompressedValueTest, ReadsTheDocumentedFormat) {
  // One block with 2-byte deltas: a raw plane, a constant plane and one trailing byte.
  const auto stored =
      std::to_array<uint8_t>({14, 0, 0, 0, 4, 12, 0, 0, 0, 10, 2, 3, 5, 0, 0, 0, 0, 9});
  EXPECT_EQ(AsText(DecodeValue(std::as_bytes(std::span(stored)), 7).value()),
            std::string_view("\5\0\6\0\4\0\t", 7));
}

// The sanitizer builds also detect any access beyond the buffers.
TEST(CompressedValueTest, RejectsWrongSizesAndSurvivesChangedBytes) {
  std::mt19937_64 generator(4);
  std::vector<uint32_t> numbers(2000);
  std::ranges::generate(numbers, [&] { return generator() % 300; });
  const ByteSpan value = std::as_bytes(std::span(numbers));
  for (const Compression compression : kModes) {
    const Bytes stored = EncodeValue({value}, compression).value();
    for (const size_t size : {value.size() - 8, value.size() + 1, size_t{kGiB}}) {
      EXPECT_FALSE(DecodeValue(stored, size));
    }
    int rejected_count = 0;
    for (int round = 0; round < 2000; ++round) {
      Bytes changed = stored;
      changed[generator() % (round % 2 == 0 ? 16 : changed.size())] =
          static_cast<std::byte>(generator());
      if (!DecodeValue(changed, value.size())) ++rejected_count;
    }
    EXPECT_GT(rejected_count, 400);
  }
}

}  // namespace
}  // namespace stripecache
