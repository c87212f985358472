// Views of borrowed bytes, contiguous or scattered.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace stripecache {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kHugePageBytes = 2 * kMiB;

using ByteSpan = std::span<const std::byte>;
using MutableByteSpan = std::span<std::byte>;

// One logical byte sequence, stored as the concatenation of the elements.
using Segments = absl::InlinedVector<ByteSpan, 2>;
using MutableSegments = absl::InlinedVector<MutableByteSpan, 2>;

inline ByteSpan AsBytes(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string_view AsText(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

inline Segments AsConstSegments(const MutableSegments& segments) {
  return {segments.begin(), segments.end()};
}

template <typename SegmentList>
uint64_t GetTotalSize(const SegmentList& segments) {
  uint64_t size = 0;
  for (const auto& segment : segments) size += segment.size();
  return size;
}

// Returns the bytes from `offset` to the end of the segment that contains it; empty past the end.
template <typename SegmentList>
typename SegmentList::value_type GetContiguousBytes(const SegmentList& segments, uint64_t offset) {
  for (const auto& segment : segments) {
    if (offset < segment.size()) return segment.subspan(offset);
    offset -= segment.size();
  }
  return {};
}

// Returns at most `size` bytes, starting at `offset`.
template <typename SegmentList>
SegmentList SliceSegments(const SegmentList& segments, uint64_t offset, uint64_t size) {
  SegmentList slice;
  for (const auto& segment : segments) {
    if (size == 0) break;
    if (offset >= segment.size()) {
      offset -= segment.size();
      continue;
    }
    slice.push_back(segment.subspan(offset, std::min<uint64_t>(size, segment.size() - offset)));
    size -= slice.back().size();
    offset = 0;
  }
  return slice;
}

}  // namespace stripecache
