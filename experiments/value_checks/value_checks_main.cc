// The cost of the ways in which a benchmark can generate and check values. See
// journal/benchmark-values.md.
#include <benchmark/benchmark.h>
#include <xxhash.h>

#include <cstring>

#include "bench/value_pattern.h"
#include "coding/checksum.h"

namespace stripecache {
namespace {

// Receives the value and a second copy of its body.
using Pass = uint64_t (*)(const ValuePattern& pattern, MutableByteSpan value, ByteSpan copy);

uint64_t FillWithWords(const ValuePattern&, MutableByteSpan value, ByteSpan) {
  uint64_t word = value.size();
  for (size_t offset = 0; offset < value.size(); offset += sizeof word) {
    word += 0x9e3779b97f4a7c15;
    std::memcpy(&value[offset], &word, sizeof word);
  }
  return word;
}

uint64_t HashWithXxh3(const ValuePattern&, MutableByteSpan value, ByteSpan) {
  return XXH3_64bits(value.data(), value.size());
}

uint64_t HashWithCrc64(const ValuePattern&, MutableByteSpan value, ByteSpan) {
  return ExtendChecksum(0, value);
}

uint64_t CompareWithCopy(const ValuePattern&, MutableByteSpan value, ByteSpan copy) {
  return std::memcmp(value.data(), copy.data(), copy.size());
}

uint64_t CompareWithPeriod(const ValuePattern& pattern, MutableByteSpan value, ByteSpan) {
  return pattern.CheckValue("key", value).value();
}

template <Pass kPass>
void MeasurePass(benchmark::State& state) {
  const size_t size_bytes = state.range(0) * kMiB;
  const ValuePattern pattern(size_bytes);
  const GeneratedValue value = pattern.GenerateValue("key", size_bytes, 1);
  const MappedBuffer buffer(size_bytes, MappedBuffer::kPrivate);
  auto position = buffer.GetBytes().begin();
  for (const ByteSpan part : value.GetParts()) position = std::ranges::copy(part, position).out;
  while (state.KeepRunning())
    benchmark::DoNotOptimize(kPass(pattern, buffer.GetBytes(), value.body));
  state.SetBytesProcessed(state.iterations() * size_bytes);
}

BENCHMARK(MeasurePass<FillWithWords>)->Arg(1)->Arg(64);
BENCHMARK(MeasurePass<HashWithXxh3>)->Arg(1)->Arg(64);
BENCHMARK(MeasurePass<HashWithCrc64>)->Arg(1)->Arg(64);
BENCHMARK(MeasurePass<CompareWithCopy>)->Arg(1)->Arg(64);
BENCHMARK(MeasurePass<CompareWithPeriod>)->Arg(1)->Arg(64);

}  // namespace
}  // namespace stripecache
