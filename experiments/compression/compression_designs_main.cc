// Compares block sizes, filters and codecs on one core: compression_designs FILE...
//
// Prints the ratio of each file, and then the ratio and the speeds of a mix with equal bytes of
// each.

#include <blosc.h>

#include <chrono>
#include <functional>

#include "common/file.h"
#include "compression/block_codec.h"
#include "compression/sampling.h"

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;

struct Design {
  std::string name;
  size_t block_bytes = 0;
  std::function<size_t(ByteSpan, MutableByteSpan)> encode;
  std::function<bool(ByteSpan, MutableByteSpan)> decode;
};

struct Measurement {
  double size_fraction = 0;
  double encode_nanoseconds_per_byte = 0;
  double decode_nanoseconds_per_byte = 0;
};

// Samples choose the filter if `filters` is empty. Otherwise each block gets the best of them.
Design MakePlaneDesign(std::string name, size_t block_bytes, Compression compression,
                       std::span<const Filter> filters = {}) {
  auto encode = [=, encoder = std::make_shared<BlockEncoder>(compression)](ByteSpan block,
                                                                           MutableByteSpan output) {
    const auto encode_with = [&](Filter filter) {
      return encoder->EncodeBlock(block, filter, output);
    };
    return encode_with(filters.empty() ? ChooseFilter(block, compression).filter
                                       : std::ranges::min(filters, {}, encode_with));
  };
  return {std::move(name), block_bytes, encode,
          std::bind_front(&BlockDecoder::DecodeBlock, std::make_shared<BlockDecoder>())};
}

Design MakeBloscDesign(const char* codec, int level, int shuffle) {
  auto encode = [=](ByteSpan block, MutableByteSpan output) {
    return blosc_compress_ctx(
        level, shuffle, ChooseFilter(block, Compression::kLz4).filter.element_bytes, block.size(),
        block.data(), output.data(), output.size(), codec, block.size(), 1);
  };
  auto decode = [](ByteSpan encoded, MutableByteSpan block) {
    return blosc_decompress_ctx(encoded.data(), block.data(), block.size(), 1) > 0;
  };
  return {fmt::format("c-blosc {} {}", codec, shuffle == BLOSC_SHUFFLE ? "bytes" : "bits"),
          128 * kKiB, encode, decode};
}

std::vector<Design> ListDesigns() {
  std::vector<Design> designs;
  const std::span<const Filter> filters = kFilters;
  for (const auto& [name, compression] :
       {std::pair<std::string, Compression>("lz4", Compression::kLz4),
        {"zstd", Compression::kZstd}}) {
    designs.push_back(
        MakePlaneDesign(name + " no filter", 128 * kKiB, compression, filters.first(1)));
    designs.push_back(
        MakePlaneDesign(name + " best shuffle", 128 * kKiB, compression, filters.first(4)));
    designs.push_back(MakePlaneDesign(name + " best filter", 128 * kKiB, compression, filters));
    designs.push_back(MakePlaneDesign(name + " sampled", 128 * kKiB, compression));
  }
  for (const int shuffle : {BLOSC_SHUFFLE, BLOSC_BITSHUFFLE}) {
    designs.push_back(MakeBloscDesign("lz4", 9, shuffle));
    designs.push_back(MakeBloscDesign("zstd", 1, shuffle));
  }
  for (const size_t block_kibibytes : {32, 64}) {
    designs.push_back(MakePlaneDesign("zstd sampled", block_kibibytes * kKiB, Compression::kZstd));
  }
  return designs;
}

Measurement MeasureDesign(const Design& design, ByteSpan value) {
  std::vector<std::byte> encoded(design.block_bytes + kMaxBlockOverheadBytes);
  std::vector<std::byte> decoded(value.size());
  Measurement measurement;
  const auto value_bytes = static_cast<double>(value.size());
  for (size_t offset = 0; offset < value.size(); offset += design.block_bytes) {
    const ByteSpan block =
        value.subspan(offset, std::min(design.block_bytes, value.size() - offset));
    const auto start_time = Clock::now();
    const size_t size = design.encode(block, encoded);
    const auto middle_time = Clock::now();
    CHECK(design.decode({encoded.data(), size}, {&decoded[offset], block.size()}));
    measurement.decode_nanoseconds_per_byte += (Clock::now() - middle_time).count() / value_bytes;
    measurement.encode_nanoseconds_per_byte += (middle_time - start_time).count() / value_bytes;
    measurement.size_fraction += size / value_bytes;
  }
  CHECK(AsText(decoded) == AsText(value));
  return measurement;
}

void CompareDesigns(std::span<char*> paths) {
  std::vector<std::string> values;
  for (const char* path : paths) {
    Result<std::string> value = ReadFile(path);
    CHECK(value.IsOk(), "{}", value.GetStatus().GetMessage());
    values.push_back(*std::move(value));
  }
  for (const Design& design : ListDesigns()) {
    fmt::print("{:<19} {:>4} KiB", design.name, design.block_bytes / kKiB);
    Measurement sum;
    for (const std::string& value : values) {
      const Measurement measurement = MeasureDesign(design, AsBytes(value));
      fmt::print(" {:5.2f}", 1 / measurement.size_fraction);
      sum.size_fraction += measurement.size_fraction;
      sum.encode_nanoseconds_per_byte += measurement.encode_nanoseconds_per_byte;
      sum.decode_nanoseconds_per_byte += measurement.decode_nanoseconds_per_byte;
    }
    fmt::print(" | {:5.2f}x, encodes {:4.2f} GB/s, decodes {:4.2f} GB/s\n",
               values.size() / sum.size_fraction, values.size() / sum.encode_nanoseconds_per_byte,
               values.size() / sum.decode_nanoseconds_per_byte);
  }
}

}  // namespace
}  // namespace stripecache

int main(int argument_count, char** arguments) {
  stripecache::CompareDesigns({arguments + 1, arguments + argument_count});
}
