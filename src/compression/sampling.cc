#include "compression/sampling.h"

#include <lz4.h>

#include <cmath>

namespace stripecache {
namespace {

constexpr size_t kMaxElementBytes = 8;
// Unfiltered bytes that have matches in a sample have more in a whole block.
constexpr double kMaxMatchedFraction = 0.9;
constexpr double kUnfilteredBias = 0.82;
// No filter helps bytes that are this close to uniform.
constexpr double kMinRandomFraction = 0.99;

const auto kWeightedLogarithms = [] {
  std::array<float, kSampleBytes + 1> table{};
  for (size_t count = 1; count < table.size(); ++count) table[count] = count * std::log2f(count);
  return table;
}();

// Returns the size of `plane` under an ideal code for single bytes.
double ComputeEntropyBytes(ByteSpan plane) {
  std::array<uint16_t, 256> counts{};
  for (const std::byte byte : plane) ++counts[static_cast<uint8_t>(byte)];
  float bits = kWeightedLogarithms[plane.size()];
  // The Miller-Madow term corrects the underestimate from a small sample.
  for (const uint16_t count : counts) bits += (count > 0 ? 0.72F : 0) - kWeightedLogarithms[count];
  return bits / 8;
}

double EstimateEncodedBytes(ByteSpan sample, Filter filter, Compression compression) {
  std::array<std::byte, kSampleBytes> buffer;
  const MutableByteSpan planes = MutableByteSpan(buffer).first(sample.size());
  ApplyFilter(filter, sample, planes);
  std::array<char, LZ4_COMPRESSBOUND(kSampleBytes)> output;
  double lz4_bytes =
      LZ4_compress_default(AsText(planes).data(), output.data(), planes.size(), output.size());
  if (filter == Filter() && lz4_bytes < kMaxMatchedFraction * planes.size())
    lz4_bytes *= kUnfilteredBias;
  if (compression == Compression::kLz4) return lz4_bytes;
  double entropy_bytes = 0;
  const size_t plane_bytes = planes.size() / filter.element_bytes;
  for (size_t offset = 0; offset < planes.size(); offset += plane_bytes) {
    entropy_bytes += ComputeEntropyBytes(planes.subspan(offset, plane_bytes));
  }
  return std::min(lz4_bytes, entropy_bytes);
}

}  // namespace

FilterChoice ChooseFilter(ByteSpan block, Compression compression) {
  const size_t sample_size =
      std::min(block.size(), kSampleBytes) / kMaxElementBytes * kMaxElementBytes;
  if (sample_size == 0) return {};
  const size_t offset = (block.size() - sample_size) / (2 * kMaxElementBytes) * kMaxElementBytes;
  const ByteSpan sample = block.subspan(offset, sample_size);
  FilterChoice best;
  for (const Filter filter : kFilters) {
    const double size_fraction = EstimateEncodedBytes(sample, filter, compression) / sample_size;
    if (size_fraction < 0.97 * best.size_fraction) best = {filter, size_fraction};
    if (filter == Filter() && compression != Compression::kLz4 &&
        size_fraction > kMinRandomFraction)
      break;
  }
  return best;
}

}  // namespace stripecache
