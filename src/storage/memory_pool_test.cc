#include "storage/memory_pool.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "common/file_descriptor.h"

namespace stripecache {
namespace {

constexpr uint64_t kCapacityBytes = 128 * kMiB;  // The smallest with huge pages.

class MemoryPoolTest : public ::testing::Test {
 protected:
  ChunkAllocation StoreChunk(uint64_t size_bytes, char fill) {
    const auto buffer = pool->AllocateBuffer(size_bytes);
    for (const MutableByteSpan segment : buffer->segments) {
      std::fill(segment.begin(), segment.end(), std::byte(fill));
    }
    return pool->RetainBuffer(*buffer);
  }

  // Passes the first page of `chunk` to a pipe by reference, as a zero-copy send does.
  FileDescriptor SpliceFirstPage(const ChunkAllocation& chunk) {
    std::array<int, 2> ends{};
    EXPECT_EQ(pipe(ends.data()), 0);
    const FileDescriptor write_end(ends[1]);
    const auto pin = pool->PinChunk(chunk);
    ++*pin->zero_copy_reference_count;
    const iovec page{pin->segments[0].data(), 4 * kKiB};
    EXPECT_EQ(vmsplice(ends[1], &page, 1, 0), 4 * kKiB);
    return FileDescriptor(ends[0]);
  }

  static std::string ReadPage(const FileDescriptor& descriptor) {
    std::string page(4 * kKiB, '\0');
    EXPECT_EQ(read(descriptor.Get(), page.data(), page.size()), 4 * kKiB);
    return page;
  }

  void OverwriteFreeMemory() {
    while (pool->GetUsage().allocated_bytes < kCapacityBytes) StoreChunk(kMinLargeChunkBytes, 'z');
  }

  std::shared_ptr<MemoryPool> pool = std::make_shared<MemoryPool>(kCapacityBytes);
};

TEST_F(MemoryPoolTest, LimitCoversBothTiers) {
  pool->SetLimit(4 * kMiB);
  auto large = pool->AllocateBuffer(4 * kMiB);
  ASSERT_TRUE(large);
  EXPECT_FALSE(pool->AllocateBuffer(64));
  large.reset();
  EXPECT_TRUE(pool->AllocateBuffer(64));
  EXPECT_LE(pool->GetUsage().committed_bytes, 4 * kMiB);
}

TEST_F(MemoryPoolTest, LargeChunksLeaveRoomForSmallOnesAndYieldTheirHoles) {
  StoreChunk(100 * kKiB, 'a');
  std::vector<std::shared_ptr<ChunkBuffer>> large;
  while (auto buffer = pool->AllocateBuffer(kMiB)) large.push_back(buffer);
  for (size_t index = 0; index < 8; index += 2) large[index].reset();
  EXPECT_FALSE(pool->IsCompactionUrgent());
  for (int count = 0; count < 19; ++count) StoreChunk(100 * kKiB, 'a');
  EXPECT_TRUE(pool->IsCompactionUrgent());
  EXPECT_TRUE(pool->StartCompaction());
}

TEST_F(MemoryPoolTest, SmallTierYieldsHolesBeforeFirstLargeChunk) {
  pool = std::make_shared<MemoryPool>(512 * kMiB);
  std::vector<std::shared_ptr<ChunkBuffer>> buffers;
  while (auto buffer = pool->AllocateBuffer(64 * kKiB)) buffers.push_back(buffer);
  EXPECT_FALSE(pool->IsCompactionUrgent());
  for (size_t index = 0; index < buffers.size(); index += 128) buffers[index].reset();
  EXPECT_TRUE(pool->IsCompactionUrgent());
}

TEST_F(MemoryPoolTest, PartlyUsedRegionIsASmallPartOfThePool) {
  for (const uint64_t capacity_bytes : {32 * kMiB, 61 * kMiB, 127 * kMiB, 128 * kMiB, kGiB}) {
    pool = std::make_shared<MemoryPool>(capacity_bytes);
    StoreChunk(kMinLargeChunkBytes, 'a');
    EXPECT_LE(pool->GetUsage().committed_bytes, capacity_bytes / 64);
  }
}

TEST_F(MemoryPoolTest, RowsMayUseReserveOfFullPool) {
  OverwriteFreeMemory();
  uint64_t row_bytes = 0;
  while (pool->ResizeRow({}, 128)) row_bytes += 128;
  EXPECT_EQ(row_bytes, MemoryPool::kReserveBytes);
}

TEST_F(MemoryPoolTest, PinOutlivesChunkAndPool) {
  const ChunkAllocation chunk = StoreChunk(kMiB, 'a');
  auto pin = pool->PinChunk(chunk);
  pool->FreeChunk(chunk);
  EXPECT_EQ(pool->GetUsage().buffer_bytes, kMiB);
  OverwriteFreeMemory();
  pool.reset();
  EXPECT_EQ(AsText(pin->segments[0]), std::string(kMiB, 'a'));
}

TEST_F(MemoryPoolTest, AnotherThreadMayReleaseBuffers) {
  {
    std::vector<std::shared_ptr<ChunkBuffer>> buffers(1000);
    for (auto& buffer : buffers) buffer = pool->AllocateBuffer(1000);
    const std::jthread releaser([&] { buffers.clear(); });
    for (int count = 0; count < 1000; ++count) pool->FreeChunk(StoreChunk(1500, 'a'));
  }
  EXPECT_EQ(pool->GetUsage().allocated_bytes, 0);
  EXPECT_EQ(pool->GetUsage().buffer_bytes, 0);
}

TEST_F(MemoryPoolTest, KernelKeepsOldBytesOfFreedChunk) {
  const ChunkAllocation chunk = StoreChunk(kMiB, 'a');
  const FileDescriptor read_end = SpliceFirstPage(chunk);
  pool->FreeChunk(chunk);
  OverwriteFreeMemory();
  EXPECT_EQ(ReadPage(read_end), std::string(4 * kKiB, 'a'));
}

TEST_F(MemoryPoolTest, KernelKeepsOldBytesOfRelocatedChunk) {
  // The second chunk keeps the evacuated region from being released, which would hide a reuse.
  ChunkAllocation chunk = StoreChunk(kMinLargeChunkBytes, 'a');
  StoreChunk(kMinLargeChunkBytes, 'b');
  const ChunkAllocation spacer = StoreChunk(kHugePageBytes - 2 * kMinLargeChunkBytes, 'c');
  StoreChunk(kMiB, 'd');
  pool->FreeChunk(spacer);
  const FileDescriptor read_end = SpliceFirstPage(chunk);

  ASSERT_TRUE(pool->StartCompaction());
  auto pin = pool->PinChunk(chunk);
  EXPECT_FALSE(pool->NeedsRelocation(chunk));
  pin.reset();
  EXPECT_FALSE(pool->RelocateChunk(chunk, [](const ChunkAllocation&) { return false; }));
  ASSERT_TRUE(pool->RelocateChunk(ChunkAllocation(chunk), [&](const ChunkAllocation& target) {
    chunk = target;
    return true;
  }));
  pool->FinishCompaction();
  EXPECT_EQ(pool->GetUsage().allocated_bytes, kMiB + 2 * kMinLargeChunkBytes);
  OverwriteFreeMemory();
  EXPECT_EQ(ReadPage(read_end), std::string(4 * kKiB, 'a'));
  EXPECT_EQ(AsText(pool->PinChunk(chunk)->segments[0]), std::string(kMinLargeChunkBytes, 'a'));
}

TEST_F(MemoryPoolTest, SmallBuffersCanReplaceInheritedLargeOnesBeyondTheCapacity) {
  const PoolLayout layout{
      {{0, 256 * kKiB, 0}, {0, kHugePageBytes, 2 * kCapacityBytes / kHugePageBytes}}};
  ASSERT_TRUE(pool->StartAdoption(layout, {}));
  pool->FinishAdoption();
  pool->SetLimit(2 * kCapacityBytes);
  while (const auto buffer = pool->AllocateBuffer(32 * kKiB)) pool->RetainBuffer(*buffer);
  EXPECT_GT(pool->GetUsage().allocated_bytes, kCapacityBytes * 15 / 8);
}

// See journal/bugs/overcommitted-node-crashes.md.
TEST_F(MemoryPoolTest, PopulationStaysInsideTheArenaIfTheLimitExceedsIt) {
  pool->SetLimit(2 * kCapacityBytes);
  pool->SetMaxRetainedBytes(kCapacityBytes);
  while (const auto buffer = pool->AllocateBuffer(32 * kKiB)) {
    pool->RetainBuffer(*buffer);
    while (!pool->StartPopulation().empty()) pool->FinishPopulation();
    ASSERT_LE(pool->GetUsage().committed_bytes, kCapacityBytes + MemoryPool::kReserveBytes);
  }
  EXPECT_GE(pool->GetUsage().allocated_bytes, kCapacityBytes);
}

}  // namespace
}  // namespace stripecache
