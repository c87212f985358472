#include "bench/value_pattern.h"

#include <gtest/gtest.h>
#include <zstd.h>

#include <string>

namespace stripecache {
namespace {

constexpr uint64_t kValueId = 0x1122334455667788;
constexpr size_t kSize = 300'001;

class ValuePatternTest : public testing::Test {
 protected:
  std::string GenerateBytes(size_t size, uint64_t value_id = kValueId) const {
    const GeneratedValue value = pattern_.GenerateValue("key", size, value_id);
    return std::string(AsText(value.GetParts()[0])).append(AsText(value.GetParts()[1]));
  }

  std::optional<uint64_t> CheckBytes(const std::string& bytes) const {
    return pattern_.CheckValue("key", AsBytes(bytes));
  }

  const ValuePattern pattern_{kSize};
};

TEST_F(ValuePatternTest, ReturnsTheValueIdAtEverySize) {
  for (const size_t size : {0, 1, 7, 8, 9, 15, 16, 17, 65'537, 65'538, 300'001}) {
    const std::string bytes = GenerateBytes(size);
    EXPECT_EQ(bytes.size(), size);
    EXPECT_EQ(CheckBytes(bytes), pattern_.GenerateValue("key", size, kValueId).GetValueId());
  }
  EXPECT_EQ(CheckBytes(GenerateBytes(2)), 0x7788);
  EXPECT_EQ(CheckBytes(GenerateBytes(8)), kValueId);
}

TEST_F(ValuePatternTest, ChecksValuesLargerThanItCanGenerate) {
  EXPECT_EQ(ValuePattern(1).CheckValue("key", AsBytes(GenerateBytes(kSize))), kValueId);
}

TEST_F(ValuePatternTest, RejectsOneFlippedBit) {
  for (const size_t index : {0, 65'343, 65'344, 200'000, 299'984, 299'985, 300'000}) {
    std::string bytes = GenerateBytes(kSize);
    bytes[index] ^= 4;
    EXPECT_EQ(CheckBytes(bytes), std::nullopt) << index;
  }
}

TEST_F(ValuePatternTest, RejectsTheValueOfAnotherKey) {
  EXPECT_EQ(pattern_.CheckValue("other", AsBytes(GenerateBytes(16))), std::nullopt);
}

TEST_F(ValuePatternTest, RejectsAChunkOfAnotherVersion) {
  std::string bytes = GenerateBytes(kSize);
  bytes.replace(4096, 64, GenerateBytes(kSize, kValueId + 1), 4096, 64);
  EXPECT_EQ(CheckBytes(bytes), std::nullopt);
}

TEST_F(ValuePatternTest, SparseCheckRejectsAPageOfAnotherVersion) {
  const ValuePattern sparse_pattern(1, /*use_sparse_check=*/true);
  std::string bytes = GenerateBytes(kSize);
  EXPECT_EQ(sparse_pattern.CheckValue("key", AsBytes(bytes)), kValueId);
  bytes.replace(70'000, 4096, GenerateBytes(kSize, kValueId + 1), 70'000, 4096);
  EXPECT_EQ(sparse_pattern.CheckValue("key", AsBytes(bytes)), std::nullopt);
}

TEST_F(ValuePatternTest, IsIncompressible) {
  const std::string bytes = GenerateBytes(kSize);
  std::string output(ZSTD_compressBound(kSize), '\0');
  const size_t size = ZSTD_compress(output.data(), output.size(), bytes.data(), kSize, 3);
  EXPECT_GE(size, kSize);
  EXPECT_LE(size, output.size());
}

TEST_F(ValuePatternTest, KeepsAFileUnchangedAndIdentifiesItsVersion) {
  const std::string contents(1000, 'x');
  const ValuePattern pattern(1, false, {{"key", std::make_shared<ValueFile>(AsBytes(contents))}});
  const GeneratedValue value = pattern.GenerateValue("key", 1000 + kTrailerBytes, kValueId);
  EXPECT_EQ(AsText(value.body), contents);
  std::string bytes = contents + std::string(AsText(value.GetParts()[1]));
  EXPECT_EQ(pattern.CheckValue("key", AsBytes(bytes)), kValueId);
  bytes[500] ^= 1;
  EXPECT_EQ(pattern.CheckValue("key", AsBytes(bytes)), std::nullopt);
}

TEST_F(ValuePatternTest, RejectsSwappedBlocks) {
  std::string bytes = GenerateBytes(kSize);
  std::swap_ranges(bytes.begin(), bytes.begin() + 65'536, bytes.begin() + 65'536);
  EXPECT_EQ(CheckBytes(bytes), std::nullopt);
}

TEST_F(ValuePatternTest, RejectsAMissingPeriod) {
  EXPECT_EQ(CheckBytes(GenerateBytes(kSize).substr(65'344)), std::nullopt);
}

}  // namespace
}  // namespace stripecache
