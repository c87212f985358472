#include "coding/stripe_codec.h"

#include <algorithm>
#include <array>

namespace stripecache {
namespace {

// Smaller tasks cost more to hand to a thread than to run.
constexpr uint64_t kBlocksPerTask = 4;

// Padding is shorter than 64 bytes for each data chunk.
constexpr std::array<std::byte, size_t{64} * kMaxChunkCount> kPadding{};

// Calls `process_block` with the index, offset and size of each block in [begin, end).
void ForEachBlock(uint64_t begin, uint64_t end, TaskRunner run_tasks,
                  absl::FunctionRef<void(uint64_t, uint64_t, uint64_t)> process_block) {
  constexpr uint64_t kTaskBytes = kBlocksPerTask * kBlockBytes;
  run_tasks((end - begin + kTaskBytes - 1) / kTaskBytes, [&](size_t task_index) {
    const uint64_t task_begin = begin + task_index * kTaskBytes;
    const uint64_t task_end = std::min(task_begin + kTaskBytes, end);
    for (uint64_t offset = task_begin; offset < task_end; offset += kBlockBytes) {
      process_block(offset / kBlockBytes, offset, std::min(kBlockBytes, task_end - offset));
    }
  });
}

}  // namespace

EncodedStripe EncodeStripe(StripeId stripe_id, const Segments& value, int data_chunk_count,
                           int parity_chunk_count, MutableByteSpan parity_buffer,
                           TaskRunner run_tasks) {
  const uint64_t chunk_size = GetChunkSize(GetTotalSize(value), data_chunk_count);
  EncodedStripe stripe;
  std::vector<SourceChunk> sources;
  std::vector<TargetChunk> targets;
  for (int index = 0; index < data_chunk_count + parity_chunk_count; ++index) {
    EncodedChunk& chunk = stripe.chunks.emplace_back();
    chunk.block_checksums.resize(GetBlockCount(chunk_size));
    if (index < data_chunk_count) {
      chunk.bytes = SliceSegments(value, index * chunk_size, chunk_size);
      const uint64_t padding_size = chunk_size - GetTotalSize(chunk.bytes);
      if (padding_size > 0) chunk.bytes.push_back(ByteSpan(kPadding).first(padding_size));
      sources.push_back({index, chunk.bytes});
    } else {
      const auto bytes = parity_buffer.subspan((index - data_chunk_count) * chunk_size, chunk_size);
      if (chunk_size > 0) chunk.bytes = {bytes};
      targets.push_back({index, {bytes}});
    }
  }

  const ChunkReconstructor reconstructor(std::move(sources), std::move(targets));
  ForEachBlock(0, chunk_size, run_tasks, [&](uint64_t block_index, uint64_t offset, uint64_t size) {
    reconstructor.ReconstructRange(offset, size);
    for (int index = 0; index < data_chunk_count + parity_chunk_count; ++index) {
      EncodedChunk& chunk = stripe.chunks[index];
      chunk.block_checksums[block_index] =
          ComputeBlockChecksum({stripe_id, static_cast<uint8_t>(index)}, chunk.bytes, block_index);
    }
  });
  for (int index = 0; index < data_chunk_count; ++index) {
    stripe.object_checksum =
        ExtendObjectChecksum(stripe.object_checksum, stripe.chunks[index].block_checksums);
  }
  return stripe;
}

}  // namespace stripecache
