// Runs the fuzz targets on seeded random input, which needs no libFuzzer.
#include "fuzz/fuzz_targets.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "net/connection/frame.h"

namespace stripecache {
namespace {

std::string DrawBytes(std::mt19937_64& random, size_t size) {
  std::string bytes(size, '\0');
  std::generate(bytes.begin(), bytes.end(), std::ref(random));
  return bytes;
}

TEST(FuzzTest, ConnectionSurvivesRandomFrames) {
  size_t message_count = 0;
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    std::string input = DrawBytes(random, 2);
    for (uint64_t call_id = 1; call_id < 10; ++call_id) {
      const uint64_t payload_size = random() % 2 == 0 ? 50 : kMiB;
      AppendMessageFrame(input, call_id, random(), "body", payload_size);
      input += EncodeFrame(FrameKind::kData, call_id, DrawBytes(random, 50));
      input += EncodeFrame(FrameKind::kCancel, random() % 20);
    }
    const size_t corrupt_offset = random() % input.size();
    input.replace(corrupt_offset, 2, DrawBytes(random, 2));
    message_count += FuzzConnection(input);
  }
  EXPECT_GT(message_count, 1000);
}

TEST(FuzzTest, TlsStreamReturnsOnlyApplicationData) {
  size_t byte_count = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    byte_count += FuzzTlsRecords(DrawBytes(random, 500));
  }
  EXPECT_GT(byte_count, kMiB);
}

TEST(FuzzTest, ClusterSurvivesCorruptMessages) {
  size_t change_count = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    change_count += FuzzMessages(DrawBytes(random, 100));
  }
  EXPECT_GT(change_count, 100);
}

}  // namespace
}  // namespace stripecache
