#include "coding/stripe_codec.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>

#include "coding/row_decoder.h"

namespace stripecache {
namespace {

constexpr StripeId kStripeId{42};

// An encoded random value, which was passed to the encoder in three segments.
class TestStripe {
 public:
  TestStripe(uint64_t size_bytes, int k, int m, std::mt19937_64& random)
      : k_(k),
        chunk_size_(GetChunkSize(size_bytes, k)),
        value_(size_bytes),
        parity_(m * chunk_size_) {
    for (std::byte& byte : value_) byte = static_cast<std::byte>(random());
    const size_t split = random() % (size_bytes + 1);
    const Segments segments = {ByteSpan(value_).first(split), {}, ByteSpan(value_).subspan(split)};
    encoded_ = EncodeStripe(kStripeId, segments, k, m, parity_);
  }

  uint64_t GetChunkBytes() const { return chunk_size_; }

  // Returns whether the given range of each chunk decodes to the value and its checksums. Uses k+1
  // sources where it can, and inverts one byte of chunk `wrong_index`.
  bool DecodesFrom(const std::vector<std::pair<uint64_t, uint64_t>>& ranges,
                   int wrong_index = -1) const {
    std::vector<std::byte> memory(ranges.size() * chunk_size_, std::byte{0xee});
    for (uint32_t row = 0; row < GetBlockCount(chunk_size_); ++row) {
      const uint64_t offset = row * kBlockBytes;
      RowDecoder decoder(kStripeId, k_, row);
      for (int index = 0, source_count = 0; index < std::ssize(ranges) && source_count <= k_;
           ++index) {
        const auto block = MutableByteSpan(memory).subspan(
            index * chunk_size_ + offset, std::min(kBlockBytes, chunk_size_ - offset));
        if (offset < ranges[index].first || offset >= ranges[index].second) {
          if (index < k_) decoder.AddTarget(index, block);
          continue;
        }
        auto output = block.begin();
        for (ByteSpan segment : SliceSegments(encoded_.chunks[index].bytes, offset, kBlockBytes)) {
          output = std::copy(segment.begin(), segment.end(), output);
        }
        if (index == wrong_index) block.back() = ~block.back();
        decoder.AddSource(index, block);
        ++source_count;
      }
      decoder.DecodeBlocks();
      if (!decoder.IsConsistent()) return false;
      for (const RowDecoder::Target& target : decoder.GetTargets()) {
        EXPECT_EQ(target.checksum, encoded_.chunks[target.chunk_index].block_checksums[row]);
      }
    }
    EXPECT_TRUE(std::equal(value_.begin(), value_.end(), memory.begin()));
    return true;
  }

 private:
  int k_;
  uint64_t chunk_size_;
  std::vector<std::byte> value_;
  std::vector<std::byte> parity_;
  EncodedStripe encoded_;
};

TEST(StripeCodecTest, DecodesEveryLossPatternOfUpToMChunks) {
  std::mt19937_64 random(1);
  for (int m = 0; m <= 4; ++m) {
    for (int k = 1; k <= 12; ++k) {
      for (const uint64_t size_bytes : {uint64_t{0}, uint64_t{1}, 1 + random() % 3000}) {
        const TestStripe stripe(size_bytes, k, m, random);
        for (uint32_t lost_mask = 0; lost_mask < 1U << (k + m); ++lost_mask) {
          if (std::popcount(lost_mask) > m) continue;
          std::vector<std::pair<uint64_t, uint64_t>> ranges(k + m);
          for (int index = 0; index < k + m; ++index) {
            if (((lost_mask >> index) & 1) == 0) ranges[index].second = stripe.GetChunkBytes();
          }
          ASSERT_TRUE(stripe.DecodesFrom(ranges))
              << "k " << k << " m " << m << " size " << size_bytes << " lost " << lost_mask;
        }
      }
    }
  }
}

TEST(StripeCodecTest, DecodesWhenParityReplacesTheEndsOfDataChunks) {
  std::mt19937_64 random(2);
  const TestStripe stripe(25 * kBlockBytes + 17, 4, 3, random);
  const uint64_t chunk_size = stripe.GetChunkBytes();
  for (int trial = 0; trial < 40; ++trial) {
    std::vector<std::pair<uint64_t, uint64_t>> ranges(4, {0, chunk_size});
    for (int parity = 0; parity < 3; ++parity) {
      const uint64_t offset = random() % GetBlockCount(chunk_size) * kBlockBytes;
      ranges[(trial + parity) % 4].second = offset;
      ranges.emplace_back(offset, chunk_size);
    }
    ASSERT_TRUE(stripe.DecodesFrom(ranges)) << "trial " << trial;
  }
}

TEST(StripeCodecTest, OneExtraSourceDetectsAnyWrongBlock) {
  std::mt19937_64 random(3);
  const TestStripe stripe(1000, 4, 2, random);
  std::vector<std::pair<uint64_t, uint64_t>> ranges(6, {0, stripe.GetChunkBytes()});
  ranges[1].second = 0;
  EXPECT_TRUE(stripe.DecodesFrom(ranges));
  for (const int index : {0, 2, 3, 4, 5}) EXPECT_FALSE(stripe.DecodesFrom(ranges, index)) << index;
}

TEST(ChecksumTest, DependsOnStripeIndexAndOffset) {
  const std::vector<std::byte> zeros(2 * kBlockBytes);
  const std::vector<uint64_t> checksums = ComputeBlockChecksums({kStripeId, 0}, {zeros});
  EXPECT_NE(checksums[0], checksums[1]);
  EXPECT_NE(checksums, ComputeBlockChecksums({kStripeId, 1}, {zeros}));
  EXPECT_NE(checksums, ComputeBlockChecksums({StripeId{43}, 0}, {zeros}));
}

}  // namespace
}  // namespace stripecache
