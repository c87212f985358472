// A libFuzzer target: decodes the input as a stored value, and also round-trips it as a value.

#include "common/status.h"
#include "compression/codec_test_support.h"

namespace stripecache {
namespace {

void CheckInput(ByteSpan input) {
  if (input.size() < 8) return;
  const size_t value_bytes = (1 + static_cast<size_t>(input[0]))
                             << static_cast<size_t>(input[1]) % 12;
  DecodeValue(input.subspan(2), value_bytes);
  const Compression compression = value_bytes % 3 == 0 ? Compression::kLz4 : Compression::kZstd;
  const std::optional<Bytes> stored = EncodeValue({input}, compression);
  CHECK(!stored || AsText(DecodeValue(*stored, input.size()).value()) == AsText(input));

  // Samples choose few of the filters, and most inputs do not shrink enough for EncodeValue.
  const ByteSpan block = input.first(std::min<size_t>(input.size(), kCompressionBlockBytes));
  const Filter filter = kFilters[static_cast<size_t>(input[2]) % kFilters.size()];
  Bytes decoded(block.size());
  CHECK(BlockDecoder().DecodeBlock(EncodeBlock(block, filter, compression), decoded));
  CHECK(AsText(decoded) == AsText(block));
}

}  // namespace
}  // namespace stripecache

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  stripecache::CheckInput(std::as_bytes(std::span(data, size)));
  return 0;
}
