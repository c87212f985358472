#include "compression/sampling.h"

#include <lz4.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace stripecache {
namespace {

constexpr size_t kMaxElementBytes = 8;
// Unfiltered bytes that have matches in a sample have more in a whole block.
constexpr double kMaxMatchedFraction = 0.9;
constexpr double kUnfilteredBias = 0.82;
// No filter helps bytes that are this close to uniform.
constexpr double kMinRandomFraction = 0.99;
// A filter replaces an earlier one of kFilters only if it gains 3%.
constexpr double kMaxFractionOfBest = 0.97;
// A filter is tried on the whole sample only if its size fraction on a short one is within this
// factor and margin of the lowest.
constexpr size_t kShortSampleBytes = 512;
constexpr double kCandidateFactor = 1.1;
constexpr double kCandidateMargin = 0.02;

// count * log2(count), less the Miller-Madow term that corrects the underestimate of entropy from a
// small sample.
const auto kEntropyTerms = [] {
  std::array<float, kSampleBytes + 1> table{};
  for (size_t count = 1; count < table.size(); ++count)
    table[count] = count * std::log2f(count) - 0.72F;
  return table;
}();

// Returns up to `max_bytes` from the middle of `bytes`, as whole elements of every size.
ByteSpan GetSample(ByteSpan bytes, size_t max_bytes) {
  const size_t size = std::min(bytes.size(), max_bytes) / kMaxElementBytes * kMaxElementBytes;
  return bytes.subspan((bytes.size() - size) / (2 * kMaxElementBytes) * kMaxElementBytes, size);
}

// Returns the size of `plane` under an ideal code for single bytes.
double ComputeEntropyBytes(ByteSpan plane) {
  if (IsConstantPlane(plane)) return 0;
  std::array<uint32_t, 256> counts{};
  for (const std::byte byte : plane) ++counts[static_cast<uint8_t>(byte)];
  // Independent sums, since one would wait for the latency of each addition.
  std::array<float, 8> sums{};
  for (size_t first = 0; first < counts.size(); first += sums.size()) {
    for (size_t lane = 0; lane < sums.size(); ++lane)
      sums[lane] += kEntropyTerms[counts[first + lane]];
  }
  return (kEntropyTerms[plane.size()] - std::accumulate(sums.begin(), sums.end(), 0.0F)) / 8;
}

double ComputeLz4Bytes(ByteSpan sample) {
  std::array<char, LZ4_COMPRESSBOUND(kSampleBytes)> output;
  return LZ4_compress_default(AsText(sample).data(), output.data(), sample.size(), output.size());
}

double EstimateSizeFraction(ByteSpan sample, Filter filter, Compression compression) {
  std::array<std::byte, kSampleBytes> buffer;
  const MutableByteSpan planes = MutableByteSpan(buffer).first(sample.size());
  ApplyFilter(filter, sample, planes);
  double lz4_bytes = ComputeLz4Bytes(planes);
  if (filter == Filter() && lz4_bytes < kMaxMatchedFraction * planes.size())
    lz4_bytes *= kUnfilteredBias;
  if (compression == Compression::kLz4) return lz4_bytes / sample.size();
  double entropy_bytes = 0;
  const size_t plane_bytes = planes.size() / filter.element_bytes;
  for (size_t offset = 0; offset < planes.size() && entropy_bytes < lz4_bytes;
       offset += plane_bytes) {
    entropy_bytes += ComputeEntropyBytes(planes.subspan(offset, plane_bytes));
  }
  return std::min(lz4_bytes, entropy_bytes) / sample.size();
}

}  // namespace

FilterChoice ChooseFilter(ByteSpan block, Compression compression) {
  const ByteSpan sample = GetSample(block, kSampleBytes);
  if (sample.empty()) return {};
  FilterChoice best;
  const auto try_filter = [&](Filter filter) {
    const double size_fraction = EstimateSizeFraction(sample, filter, compression);
    if (size_fraction < kMaxFractionOfBest * best.size_fraction) best = {filter, size_fraction};
    return size_fraction;
  };
  if (try_filter(Filter()) > kMinRandomFraction && compression != Compression::kLz4) return best;

  const ByteSpan short_sample = GetSample(sample, kShortSampleBytes);
  std::array<double, kFilters.size()> fractions{};
  std::ranges::transform(kFilters, fractions.begin(), [&](Filter filter) {
    return EstimateSizeFraction(short_sample, filter, compression);
  });
  const double max_fraction = kCandidateFactor * std::ranges::min(fractions) + kCandidateMargin;
  for (size_t index = 1; index < kFilters.size(); ++index) {
    if (fractions[index] <= max_fraction) try_filter(kFilters[index]);
  }
  return best;
}

}  // namespace stripecache
