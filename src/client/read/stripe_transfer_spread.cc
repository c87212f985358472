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
// On a path this short, decoding costs more than an ordinary wait for a holder. A get spreads there
// only while a holder takes kMinLocalSlowdown times as long as the others, and as a whole window.
constexpr Duration kMaxLocalRoundTrip = 300us;
constexpr int kMinLocalSlowdown = 3;

using Durations = absl::InlinedVector<Duration, kMaxChunkCount>;

Durations ListKnownDurations(std::span<const Duration> all_durations) {
  Durations durations;
  std::ranges::remove_copy(all_durations, std::back_inserter(durations), Duration(0));
  return durations;
}

}  // namespace

// Replicas have their own spread, and a limit on parity memory needs the rows in order.
bool StripeTransfer::SpreadsOverParity() const {
  const LinkWindow& window = scheduler_.GetWindow();
  if (window.GetRoundTripTime() <= kMaxLocalRoundTrip) {
    const Durations durations = ListKnownDurations(request_durations_);
    if (durations.empty()) return false;
    const Duration oldest_age =
        requests_.empty() ? 0s : environment_.GetTime() - requests_.front().request_time;
    const Duration typical_duration =
        std::max(FindMedian(durations), window.GetTransferTime(window.GetSize()));
    if (std::max(std::ranges::max(durations), oldest_age) <= kMinLocalSlowdown * typical_duration)
      return false;
  }
  const uint64_t bytes_per_second = window.GetTransferSize(1s);
  return context_.state.tuning.spread_over_parity && plan_.IsWholeStripe() &&
         bytes_per_second >= kMinSpreadBytesPerSecond &&
         bytes_per_second <= kMaxSpreadBytesPerSecond && !sources_.HasReplicas() &&
         !options_.scratch_allocator.HasLimit() && !context_.state.tuning.max_parity_row_count;
}

// Their holders would answer after the others have supplied all remaining blocks.
ChunkMask StripeTransfer::FindLaggingChunks() const {
  const Durations durations = ListKnownDurations(request_durations_);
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
