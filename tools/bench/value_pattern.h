// Generates values without writing them, and checks them in one pass.
//
// A value is a body and a 16-byte trailer. The trailer holds the value id, which is unique for each
// set, and a hash of the key, the size and that id. The body is the key's file, if it has one, or
// else a window into one shared, incompressible byte sequence, at an offset that the hash selects.
// A value under 16 bytes is a prefix of the trailer. journal/benchmark-values.md has the
// alternatives.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "bench/mapped_buffer.h"
#include "bench/value_files.h"
#include "common/bytes.h"

namespace stripecache {

inline constexpr size_t kTrailerBytes = 16;

// Returns whether `bytes`, with `mask` XORed into each 8 of them, is a prefix of endless
// repetitions of `period`. The size of `period` is positive, and a multiple of 8 unless `mask` is
// 0.
bool IsRepetition(ByteSpan bytes, ByteSpan period, uint64_t mask = 0);

struct GeneratedValue {
  ByteSpan body;  // Valid as long as the ValuePattern.
  std::array<uint64_t, 2> trailer{};
  size_t trailer_size_bytes = 0;

  // The id that CheckValue returns. A value under 8 bytes keeps only the low bytes of the id.
  uint64_t GetValueId() const { return trailer[0]; }
  std::array<ByteSpan, 2> GetParts() const {
    return {body, std::as_bytes(std::span(trailer)).first(trailer_size_bytes)};
  }
};

// Immutable, and so thread-safe. All instances generate the same values.
class ValuePattern {
 public:
  explicit ValuePattern(uint64_t max_size_bytes, bool use_sparse_check = false,
                        ValueFileMap files = {});

  // Requires size_bytes <= max_size_bytes. For a key with a file, it is the size of file and
  // trailer.
  GeneratedValue GenerateValue(std::string_view key, uint64_t size_bytes, uint64_t value_id) const;

  // Returns the value id, or nothing if `value` is not a value of `key`. Compares every byte,
  // unless the check is sparse.
  std::optional<uint64_t> CheckValue(std::string_view key, ByteSpan value) const;

 private:
  // Returns whether `body` equals the endless sequence at `offset`, a multiple of 64.
  bool MatchesSequence(ByteSpan body, uint64_t offset) const;
  bool MatchesPageStarts(ByteSpan body, uint64_t offset) const;

  MappedBuffer sequence_;
  bool use_sparse_check_;
  ValueFileMap files_;
};

}  // namespace stripecache
