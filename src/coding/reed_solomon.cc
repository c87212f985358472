#include "coding/reed_solomon.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>

#include "common/status.h"

namespace stripecache {
namespace {

using Matrix = std::array<unsigned char, size_t{kMaxChunkCount} * kMaxChunkCount>;

constexpr size_t kTableBytesPerCoefficient = 32;

// ISA-L takes non-const pointers for its inputs, but does not write through them.
unsigned char* ToLibraryPointer(const void* pointer) {
  return static_cast<unsigned char*>(const_cast<void*>(pointer));
}

}  // namespace

ChunkReconstructor::ChunkReconstructor(std::vector<SourceChunk> sources,
                                       std::vector<TargetChunk> targets)
    : sources_(std::move(sources)), targets_(std::move(targets)) {
  const size_t k = sources_.size();
  Matrix generator{};
  gf_gen_cauchy1_matrix(generator.data(), kMaxChunkCount, static_cast<int>(k));

  Matrix source_rows{};
  for (size_t row = 0; row < k; ++row) {
    std::copy_n(&generator[sources_[row].index * k], k, &source_rows[row * k]);
  }
  Matrix inverse{};
  CHECK(gf_invert_matrix(source_rows.data(), inverse.data(), static_cast<int>(k)) == 0,
        "the {} source indexes are not distinct", k);

  Matrix coefficients{};
  for (size_t row = 0; row < targets_.size(); ++row) {
    for (size_t column = 0; column < k; ++column) {
      for (size_t term = 0; term < k; ++term) {
        coefficients[row * k + column] ^=
            gf_mul(generator[targets_[row].index * k + term], inverse[term * k + column]);
      }
    }
  }
  tables_.resize(kTableBytesPerCoefficient * k * targets_.size());
  ec_init_tables(static_cast<int>(k), static_cast<int>(targets_.size()), coefficients.data(),
                 tables_.data());
}

void ChunkReconstructor::ReconstructRange(uint64_t offset, uint64_t size) const {
  if (targets_.empty()) return;
  std::array<unsigned char*, kMaxChunkCount> storage{};
  const std::span pointers = std::span(storage).first(sources_.size() + targets_.size());
  while (size > 0) {
    // Each step ends at the nearest segment boundary of any chunk.
    uint64_t step = size;
    auto pointer = pointers.begin();
    const auto collect_pointers = [&](const auto& chunks) {
      for (const auto& chunk : chunks) {
        const auto bytes = GetContiguousBytes(chunk.bytes, offset);
        step = std::min<uint64_t>(step, bytes.size());
        *pointer++ = ToLibraryPointer(bytes.data());
      }
    };
    collect_pointers(sources_);
    collect_pointers(targets_);
    CHECK(step > 0, "offset {} is past the end of a chunk", offset);
    ReconstructContiguousBytes(pointers, step);
    offset += step;
    size -= step;
  }
}

void ChunkReconstructor::ReconstructRangeFromCopies(uint64_t offset, ByteSpan source_copies) const {
  if (targets_.empty()) return;
  const size_t size = source_copies.size() / sources_.size();
  std::array<unsigned char*, kMaxChunkCount> pointers{};
  size_t count = 0;
  for (; count < sources_.size(); ++count)
    pointers[count] = ToLibraryPointer(&source_copies[count * size]);
  for (const TargetChunk& target : targets_)
    pointers[count++] = ToLibraryPointer(&target.bytes.front()[offset]);
  ec_encode_data(static_cast<int>(size), static_cast<int>(sources_.size()),
                 static_cast<int>(targets_.size()), ToLibraryPointer(tables_.data()),
                 pointers.data(), &pointers[sources_.size()]);
}

// The processor's own prefetcher does not keep up with k streams, so this halves the time for
// chunks that are not in the cache. See journal/coding.md.
void ChunkReconstructor::ReconstructContiguousBytes(std::span<unsigned char*> pointers,
                                                    uint64_t size) const {
  constexpr uint64_t kCacheLineBytes = 64;
  constexpr uint64_t kStepBytes = 3 * kCacheLineBytes;
  constexpr uint64_t kPrefetchDistanceBytes = 512;
  while (size > 0) {
    const bool is_last_step = size < kPrefetchDistanceBytes + kStepBytes;
    const uint64_t step = is_last_step ? size : kStepBytes;
    for (size_t index = 0; index < pointers.size() && !is_last_step; ++index) {
      for (uint64_t offset = 0; offset < kStepBytes; offset += kCacheLineBytes) {
        __builtin_prefetch(pointers[index] + kPrefetchDistanceBytes + offset);
      }
    }
    ec_encode_data(static_cast<int>(step), static_cast<int>(sources_.size()),
                   static_cast<int>(targets_.size()), ToLibraryPointer(tables_.data()),
                   pointers.data(), &pointers[sources_.size()]);
    for (unsigned char*& pointer : pointers) pointer += step;
    size -= step;
  }
}

}  // namespace stripecache
