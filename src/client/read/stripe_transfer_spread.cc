// The spread of a StripeTransfer's requests over all k+m holders.
#include <algorithm>
#include <iterator>

#include "client/read/stripe_transfer.h"

namespace stripecache {
namespace {

// On a slower link no holder is the bottleneck, and on a faster one decoding would be.
// See journal/slowest-holder.md.
constexpr uint64_t kMinSpreadBytesPerSecond = 100'000'000;
constexpr uint64_t kMaxSpreadBytesPerSecond = 2'000'000'000;

}  // namespace

// Replicas have their own spread, and a limit on parity memory needs the rows in order.
bool StripeTransfer::SpreadsOverParity() const {
  const uint64_t bytes_per_second = scheduler_.GetWindow().GetTransferSize(1s);
  return context_.state.tuning.spread_over_parity && plan_.IsWholeStripe() &&
         bytes_per_second >= kMinSpreadBytesPerSecond &&
         bytes_per_second <= kMaxSpreadBytesPerSecond && !sources_.HasReplicas() &&
         !options_.scratch_allocator.HasLimit() && !context_.state.tuning.max_parity_row_count;
}

// Their holders would answer after the others have supplied all remaining blocks.
ChunkMask StripeTransfer::FindLaggingChunks() const {
  absl::InlinedVector<Duration, kMaxChunkCount> durations;
  std::ranges::remove_copy(request_durations_, std::back_inserter(durations), Duration(0));
  if (durations.empty()) return 0;
  const Duration max_duration =
      FindMedian(durations) + scheduler_.GetWindow().GetTransferTime(GetUnrequestedBytes());
  ChunkMask chunks = 0;
  for (int index = 0; index < kMaxChunkCount; ++index) {
    if (request_durations_[index] > max_duration) chunks |= 1U << index;
  }
  return chunks;
}

// Each holder then supplies blocks in proportion to its speed.
std::optional<BlockRun> StripeTransfer::ChooseLeastBusyHolder(const ChunkAvailability& availability,
                                                              uint32_t max_row_count) {
  if (!SpreadsOverParity()) return std::nullopt;
  const ChunkMask candidates = availability.preferred & availability.requestable &
                               ~availability.postponed & ~FindLaggingChunks();
  std::array<int, kMaxChunkCount> request_counts{};
  for (const Request& request : requests_) ++request_counts[request.run.chunk_index];
  ChunkMask chunks = 0;
  for (int count = 0; chunks != candidates; ++count) {
    for (int index = 0; index < kMaxChunkCount; ++index) {
      if (request_counts[index] == count) chunks |= candidates & (1U << index);
    }
    if (auto run = plan_.ChooseRunAmong(chunks, max_row_count, assembler_.GetWritableRowCount()))
      return run;
  }
  return std::nullopt;
}

}  // namespace stripecache
