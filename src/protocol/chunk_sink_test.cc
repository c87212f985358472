#include "protocol/chunk_sink.h"

#include <gtest/gtest.h>

#include <random>

namespace stripecache {
namespace {

constexpr ChunkId kChunk{StripeId{7}, 2};

// Sends the blocks of `stored` from `offset` on, as a node would that holds them as `stored_chunk`.
bool VerifiesPayload(const std::string& stored, ChunkId stored_chunk, uint64_t offset,
                     OmittedBytes omitted, const std::vector<uint64_t>& checksums) {
  const ByteSpan blocks = AsBytes(stored).subspan(offset);
  omitted.ComputeChecksums(stored_chunk, offset,
                           {blocks.first(blocks.size() / 3), blocks.subspan(blocks.size() / 3)});
  ByteSpan payload = blocks.subspan(omitted.head_bytes, blocks.size() - omitted.GetTotalBytes());
  std::vector<std::byte> received(payload.size());
  ChunkSink sink(stored_chunk, {received},
                 {checksums.begin() + offset / kBlockBytes, checksums.end()}, offset, nullptr,
                 omitted);
  while (!payload.empty()) {
    const size_t step = std::min({payload.size(), sink.GetBuffer().size(), size_t{10'000}});
    std::ranges::copy(payload.first(step), sink.GetBuffer().begin());
    sink.CommitBytes(step);
    payload = payload.subspan(step);
  }
  EXPECT_NE(sink.IsComplete(), sink.IsCorrupt());
  return sink.IsComplete();
}

TEST(ChunkSinkTest, VerifiesPartsOfBlocksWithTheChecksumsOfWholeBlocks) {
  std::seed_seq seed{1};
  std::mt19937_64 random(seed);
  for (int trial = 0; trial < 100; ++trial) {
    std::string stored(1 + random() % (3 * kBlockBytes), 0);
    std::ranges::generate(stored, [&] { return static_cast<char>(random()); });
    const std::vector<uint64_t> checksums = ComputeBlockChecksums(kChunk, {AsBytes(stored)});
    const uint64_t offset = random() % checksums.size() * kBlockBytes;
    OmittedBytes omitted;
    if (trial % 4 != 0)
      omitted.head_bytes = random() % std::min(kBlockBytes, stored.size() - offset);
    const uint64_t last_offset =
        std::max(offset + omitted.head_bytes, (checksums.size() - 1) * kBlockBytes);
    if (trial % 3 != 0) omitted.tail_bytes = random() % (stored.size() - last_offset);

    EXPECT_TRUE(VerifiesPayload(stored, kChunk, offset, omitted, checksums)) << trial;
    EXPECT_FALSE(VerifiesPayload(stored, {kChunk.stripe_id, 3}, offset, omitted, checksums));
    for (const uint64_t index : {offset, offset + omitted.head_bytes,
                                 stored.size() - omitted.tail_bytes - 1, stored.size() - 1}) {
      std::string damaged = stored;
      damaged[index] ^= 1;
      EXPECT_FALSE(VerifiesPayload(damaged, kChunk, offset, omitted, checksums)) << trial;
    }
  }
}

}  // namespace
}  // namespace stripecache
