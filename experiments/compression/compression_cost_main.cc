// Measures the product's ratio and CPU time on one core: compression_cost FILE...
//
// Calls the codec as the client does. A time is the minimum over kRunCount runs, in CPU seconds per
// GB of input. The last row is for a mix with equal bytes of each file.

#include <ctime>
#include <filesystem>

#include "common/file.h"
#include "compression/codec_test_support.h"

namespace stripecache {
namespace {

constexpr int kRunCount = 5;

double MeasureCpuSeconds(const auto& function) {
  std::clock_t min_tick_count = std::numeric_limits<std::clock_t>::max();
  for (int run = 0; run < kRunCount; ++run) {
    const std::clock_t start_time = std::clock();
    function();
    min_tick_count = std::min(min_tick_count, std::clock() - start_time);
  }
  return static_cast<double>(min_tick_count) / CLOCKS_PER_SEC;
}

struct Cost {
  double size_fraction = 0;
  double encode_seconds = 0;
  double decode_seconds = 0;
};

Cost MeasureCost(ByteSpan value, Compression compression) {
  const auto value_bytes = static_cast<double>(value.size());
  Bytes output(value.size());
  const double encode_seconds = MeasureCpuSeconds([&] {
    ValueEncoder encoder({value}, compression, output);
    for (size_t index = 0; index < encoder.GetTaskCount(); ++index) encoder.RunTask(index);
  });
  const std::optional<Bytes> stored = EncodeValue({value}, compression);
  if (!stored) return {1, encode_seconds * 1e9 / value_bytes, 0};
  const Result<BlockIndex> index = BlockIndex::Parse(*stored, stored->size(), value.size());
  const double decode_seconds = MeasureCpuSeconds([&] {
    for (size_t block = 0; block < BlockIndex::GetBlockCount(value.size()); ++block) {
      const size_t offset = block * kCompressionBlockBytes;
      CHECK(BlockDecoder().DecodeBlock(
          {&(*stored)[index->GetOffset(block)], index->GetSize(block)},
          {&output[offset], std::min(kCompressionBlockBytes, value.size() - offset)}));
    }
  });
  CHECK(AsText(output) == AsText(value));
  return {stored->size() / value_bytes, encode_seconds * 1e9 / value_bytes,
          decode_seconds * 1e9 / value_bytes};
}

void PrintCost(std::string_view name, const Cost& cost) {
  fmt::print("{:<28} {:6.2f}x, encodes in {:5.3f} s/GB, decodes in {:5.3f} s/GB\n", name,
             1 / cost.size_fraction, cost.encode_seconds, cost.decode_seconds);
}

void MeasureFiles(std::span<char*> paths) {
  for (const Compression compression : {Compression::kLz4, Compression::kZstd}) {
    Cost mean;
    for (const char* path : paths) {
      const Result<std::string> value = ReadFile(path);
      CHECK(value.IsOk(), "{}", value.GetStatus().GetMessage());
      const Cost cost = MeasureCost(AsBytes(*value), compression);
      PrintCost(std::filesystem::path(path).filename().string(), cost);
      mean.size_fraction += cost.size_fraction / paths.size();
      mean.encode_seconds += cost.encode_seconds / paths.size();
      mean.decode_seconds += cost.decode_seconds / paths.size();
    }
    PrintCost(compression == Compression::kLz4 ? "mix with LZ4" : "mix with zstd", mean);
  }
}

}  // namespace
}  // namespace stripecache

int main(int argument_count, char** arguments) {
  stripecache::MeasureFiles({arguments + 1, arguments + argument_count});
}
