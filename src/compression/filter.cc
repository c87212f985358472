#include "compression/filter.h"

#include <bit>
#include <cstring>
#include <utility>

namespace stripecache {
namespace {

// SSE2 and NEON have registers of this size, so the vector code needs no CPU detection.
constexpr size_t kVectorBytes = 16;
using ByteVector [[gnu::vector_size(kVectorBytes)]] = uint8_t;

// Transforms groups of kVectorBytes elements in registers. A group has one vector of each plane.
template <typename Element, bool kUsesDelta>
class GroupFilter {
 public:
  [[gnu::always_inline]] void SplitGroup(const std::byte* elements, std::byte* planes,
                                         size_t plane_bytes) {
    Group group;
    for (size_t index = 0; index < kWidth; ++index) {
      Vector values;
      std::memcpy(&values, elements + index * kVectorBytes, kVectorBytes);
      if constexpr (kUsesDelta) values = EncodeDeltas(values, kLanes);
      group[index] = std::bit_cast<ByteVector>(values);
    }
    group = TransposeBytes<kVectorBytes>(group);
    for (size_t index = 0; index < kWidth; ++index) {
      std::memcpy(planes + index * plane_bytes, &group[index], kVectorBytes);
    }
  }

  [[gnu::always_inline]] void MergeGroup(const std::byte* planes, size_t plane_bytes,
                                         std::byte* elements) {
    Group group;
    for (size_t index = 0; index < kWidth; ++index) {
      std::memcpy(&group[index], planes + index * plane_bytes, kVectorBytes);
    }
    group = TransposeBytes<kWidth>(group);
    for (size_t index = 0; index < kWidth; ++index) {
      auto values = std::bit_cast<Vector>(group[index]);
      if constexpr (kUsesDelta) values = DecodeDeltas(values, kLanes);
      std::memcpy(elements + index * kVectorBytes, &values, kVectorBytes);
    }
  }

 private:
  static constexpr size_t kWidth = sizeof(Element);
  static constexpr size_t kLaneCount = kVectorBytes / kWidth;
  static constexpr std::make_index_sequence<kLaneCount> kLanes{};

  using Vector [[gnu::vector_size(kVectorBytes)]] = Element;
  using Group = std::array<ByteVector, kWidth>;

  // Transposes a byte matrix of kRowCount rows. Each interleaving of its two halves rotates the
  // bits of every byte's index by one.
  template <size_t kRowCount>
  [[gnu::always_inline]] static Group TransposeBytes(const Group& group) {
    if constexpr (kRowCount == 1 || kWidth == 1) {
      return group;
    } else {
      Group result;
      for (size_t index = 0; index < kWidth / 2; ++index) {
        const ByteVector first = group[index];
        const ByteVector second = group[index + kWidth / 2];
        result[2 * index] = __builtin_shufflevector(first, second, 0, 16, 1, 17, 2, 18, 3, 19, 4,
                                                    20, 5, 21, 6, 22, 7, 23);
        result[2 * index + 1] = __builtin_shufflevector(first, second, 8, 24, 9, 25, 10, 26, 11, 27,
                                                        12, 28, 13, 29, 14, 30, 15, 31);
      }
      return TransposeBytes<kRowCount / 2>(result);
    }
  }

  // Moves each element up by kDistance lanes, and fills the first lanes with 0.
  template <size_t kDistance, size_t... kLane>
  static Vector ShiftLanes(Vector values, std::index_sequence<kLane...>) {
    return __builtin_shufflevector(values, Vector{},
                                   (kLane < kDistance ? kLaneCount : kLane - kDistance)...);
  }

  template <size_t... kLane>
  Vector EncodeDeltas(Vector values, std::index_sequence<kLane...>) {
    const Vector deltas = values - ShiftLanes<1>(values, kLanes) - carry_;
    carry_ = __builtin_shufflevector(values, Vector{}, (kLane + kLaneCount - 1)...);
    return (deltas << 1) ^ -(deltas >> (8 * kWidth - 1));
  }

  template <size_t... kLane>
  Vector DecodeDeltas(Vector codes, std::index_sequence<kLane...>) {
    Vector sums = (codes >> 1) ^ -(codes & 1);
    sums += ShiftLanes<1>(sums, kLanes);
    if constexpr (kLaneCount > 2) sums += ShiftLanes<2>(sums, kLanes);
    if constexpr (kLaneCount > 4) sums += ShiftLanes<4>(sums, kLanes);
    const Vector values = sums + carry_;
    carry_ += __builtin_shufflevector(sums, sums, (kLane | (kLaneCount - 1))...);
    return values;
  }

  // The previous element: in the first lane for SplitGroup, and in every lane for MergeGroup.
  Vector carry_{};
};

template <typename Element, bool kUsesDelta>
void SplitElements(ByteSpan elements, std::byte* planes) {
  constexpr size_t kWidth = sizeof(Element);
  const size_t count = elements.size() / kWidth;
  GroupFilter<Element, kUsesDelta> filter;
  size_t index = 0;
  for (; index + kVectorBytes <= count; index += kVectorBytes) {
    filter.SplitGroup(&elements[index * kWidth], planes + index, count);
  }
  if (index == count) return;
  std::array<std::byte, kVectorBytes * kWidth> padded{};
  std::memcpy(padded.data(), &elements[index * kWidth], (count - index) * kWidth);
  filter.SplitGroup(padded.data(), padded.data(), kVectorBytes);
  for (size_t plane = 0; plane < kWidth; ++plane) {
    std::memcpy(planes + plane * count + index, &padded[plane * kVectorBytes], count - index);
  }
}

template <typename Element, bool kUsesDelta>
void MergeElements(const std::byte* planes, MutableByteSpan elements) {
  constexpr size_t kWidth = sizeof(Element);
  const size_t count = elements.size() / kWidth;
  GroupFilter<Element, kUsesDelta> filter;
  size_t index = 0;
  for (; index + kVectorBytes <= count; index += kVectorBytes) {
    filter.MergeGroup(planes + index, count, &elements[index * kWidth]);
  }
  if (index == count) return;
  std::array<std::byte, kVectorBytes * kWidth> padded{};
  for (size_t plane = 0; plane < kWidth; ++plane) {
    std::memcpy(&padded[plane * kVectorBytes], planes + plane * count + index, count - index);
  }
  filter.MergeGroup(padded.data(), kVectorBytes, padded.data());
  std::memcpy(&elements[index * kWidth], padded.data(), (count - index) * kWidth);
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
    if (filter.uses_delta) return SplitElements<Element, true>(elements, planes.data());
    SplitElements<Element, false>(elements, planes.data());
  });
}

void ReverseFilter(Filter filter, ByteSpan planes, MutableByteSpan elements) {
  VisitElementType(filter.element_bytes, [&]<typename Element>(Element) {
    if (filter.uses_delta) return MergeElements<Element, true>(planes.data(), elements);
    MergeElements<Element, false>(planes.data(), elements);
  });
}

}  // namespace stripecache
