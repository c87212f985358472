#include "compression/filter.h"

#include <cstring>

namespace stripecache {
namespace {

// The differences of this many elements stay in the first-level cache between the two passes.
constexpr size_t kBatchElementCount = 512;

// The compiler vectorizes these two loops.
template <size_t kWidth>
void SplitPlanes(const std::byte* __restrict elements, size_t count, std::byte* __restrict planes,
                 size_t plane_bytes) {
#pragma GCC ivdep
  for (size_t index = 0; index < count; ++index) {
    for (size_t plane = 0; plane < kWidth; ++plane) {
      planes[plane * plane_bytes + index] = elements[index * kWidth + plane];
    }
  }
}

template <size_t kWidth>
void MergePlanes(const std::byte* __restrict planes, size_t plane_bytes,
                 std::byte* __restrict elements, size_t count) {
  for (size_t index = 0; index < count; ++index) {
    for (size_t plane = 0; plane < kWidth; ++plane) {
      elements[index * kWidth + plane] = planes[plane * plane_bytes + index];
    }
  }
}

template <typename Element>
void SplitElements(bool uses_delta, ByteSpan elements, std::byte* planes) {
  constexpr size_t kWidth = sizeof(Element);
  const size_t count = elements.size() / kWidth;
  if (!uses_delta) return SplitPlanes<kWidth>(elements.data(), count, planes, count);
  std::array<Element, 1 + kBatchElementCount> values;
  std::array<Element, kBatchElementCount> codes;
  values[0] = 0;
  for (size_t first = 0; first < count; first += kBatchElementCount) {
    const size_t batch_count = std::min(count - first, kBatchElementCount);
    std::memcpy(&values[1], &elements[first * kWidth], batch_count * kWidth);
    for (size_t index = 0; index < batch_count; ++index) {
      const Element delta = values[index + 1] - values[index];
      codes[index] = (delta << 1) ^ -(delta >> (8 * kWidth - 1));
    }
    values[0] = values[batch_count];
    SplitPlanes<kWidth>(reinterpret_cast<std::byte*>(codes.data()), batch_count, planes + first,
                        count);
  }
}

template <typename Element>
void MergeElements(bool uses_delta, const std::byte* planes, MutableByteSpan elements) {
  constexpr size_t kWidth = sizeof(Element);
  const size_t count = elements.size() / kWidth;
  if (!uses_delta) return MergePlanes<kWidth>(planes, count, elements.data(), count);
  std::array<Element, kBatchElementCount> codes{};
  Element value = 0;
  for (size_t first = 0; first < count; first += kBatchElementCount) {
    const size_t batch_count = std::min(count - first, kBatchElementCount);
    MergePlanes<kWidth>(planes + first, count, reinterpret_cast<std::byte*>(codes.data()),
                        batch_count);
    for (Element& code : codes) code = (code >> 1) ^ -(code & 1);
    for (size_t index = 0; index < batch_count; ++index) {
      value += codes[index];
      std::memcpy(&elements[(first + index) * kWidth], &value, kWidth);
    }
  }
}

// Calls `function` with a zero of the unsigned type that has `element_bytes`.
void VisitElementType(uint8_t element_bytes, const auto& function) {
  switch (element_bytes) {
    case 2:
      return function(uint16_t{});
    case 4:
      return function(uint32_t{});
    case 8:
      return function(uint64_t{});
    default:
      return function(uint8_t{});
  }
}

}  // namespace

void ApplyFilter(Filter filter, ByteSpan elements, MutableByteSpan planes) {
  VisitElementType(filter.element_bytes, [&]<typename Element>(Element) {
    SplitElements<Element>(filter.uses_delta, elements, planes.data());
  });
}

void ReverseFilter(Filter filter, ByteSpan planes, MutableByteSpan elements) {
  VisitElementType(filter.element_bytes, [&]<typename Element>(Element) {
    MergeElements<Element>(filter.uses_delta, planes.data(), elements);
  });
}

}  // namespace stripecache
