#include "node/store/process_meter.h"

#include <malloc.h>

#include "node/node_options.h"
#include "storage/process_memory.h"

namespace stripecache {

ProcessMeter::ProcessMeter(const NodeOptions& options, const MemoryPool& pool,
                           const StoreTotals& totals)
    : options_(options), pool_(pool), totals_(totals) {
  if (LimitsProcess()) ReleaseCodePages();
}

bool ProcessMeter::LimitsProcess() const {
  return options_.storage.read_resident_bytes && !kHasShadowMemory;
}

uint64_t ProcessMeter::MeasurePoolLimit(TimePoint now) {
  constexpr Duration kHeapTrimInterval = 5s;
  if (!LimitsProcess()) return options_.memory_bytes;
  if (now >= next_heap_trim_time_) {
    next_heap_trim_time_ = now + kHeapTrimInterval;
    TrimHeap();
    file_bytes_ = ReadFileResidentBytes();
  }
  const uint64_t other_bytes =
      SubtractSaturating(GetResidentBytes(), pool_.GetUsage().committed_bytes);
  private_bytes_ = SubtractSaturating(other_bytes, file_bytes_);
  const uint64_t margin_bytes = kMinMarginBytes + options_.memory_bytes / 512;
  return SubtractSaturating(options_.memory_bytes, other_bytes + margin_bytes);
}

uint64_t ProcessMeter::GetResidentBytes() const {
  return options_.storage.read_resident_bytes
             ? options_.storage.read_resident_bytes() + pool_.GetUsage().absent_bytes
             : pool_.GetUsage().committed_bytes;
}

void ProcessMeter::TrimHeap() const {
  // A trim visits every free block of the heap, and a large index leaves many.
  constexpr uint64_t kMinLargeIndexRecordCount = 500'000;
  constexpr uint64_t kMaxIndexBytesPerRecord = 64;
  if (totals_.record_count < kMinLargeIndexRecordCount ||
      private_bytes_ > kMaxIndexBytesPerRecord * totals_.record_count) {
    malloc_trim(0);
  }
}

}  // namespace stripecache
