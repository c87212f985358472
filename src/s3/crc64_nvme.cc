#include "s3/crc64_nvme.h"

#include <array>
#include <cstring>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace stripecache {
namespace {

// The highest bit of a polynomial is the coefficient of x^0.
constexpr uint64_t kPolynomial = 0x9A6C9329AC4BC9B5;

// Returns `value` times x^`exponent`, modulo the polynomial.
constexpr uint64_t MultiplyByPower(uint64_t value, size_t exponent) {
  for (; exponent > 0; --exponent) value = (value >> 1) ^ ((value & 1) * kPolynomial);
  return value;
}

constexpr auto kByteRemainders = [] {
  std::array<uint64_t, 256> remainders{};
  for (size_t byte = 0; byte < remainders.size(); ++byte)
    remainders[byte] = MultiplyByPower(byte, 8);
  return remainders;
}();

uint64_t ExtendRemainder(uint64_t remainder, ByteSpan bytes) {
  for (const std::byte byte : bytes)
    remainder = (remainder >> 8) ^ kByteRemainders[(remainder ^ static_cast<uint8_t>(byte)) & 0xFF];
  return remainder;
}

#if defined(__x86_64__)
constexpr size_t kBlockBytes = 64;

// Like ExtendRemainder, for one or more whole blocks. It reduces them to one block with the same
// remainder, by carry-less multiplication. The table alone is 30 times slower.
__attribute__((target("pclmul"))) uint64_t FoldBlocks(uint64_t remainder, ByteSpan bytes) {
  // A product in this bit order has a further factor of x.
  constexpr uint64_t kOne = uint64_t{1} << 63;
  constexpr uint64_t kLowFactor = MultiplyByPower(kOne, 8 * kBlockBytes + 63);
  constexpr uint64_t kHighFactor = MultiplyByPower(kOne, 8 * kBlockBytes - 1);
  const __m128i factors = _mm_set_epi64x(kHighFactor, kLowFactor);
  __m128i lanes[kBlockBytes / sizeof(__m128i)];
  std::memcpy(lanes, bytes.data(), kBlockBytes);
  lanes[0] ^= _mm_cvtsi64_si128(remainder);
  const auto* next = reinterpret_cast<const __m128i*>(bytes.data() + kBlockBytes);
  for (size_t count = bytes.size() / kBlockBytes - 1; count > 0; --count) {
    for (__m128i& lane : lanes)
      lane = _mm_clmulepi64_si128(lane, factors, 0x00) ^ _mm_clmulepi64_si128(lane, factors, 0x11) ^
             _mm_loadu_si128(next++);
  }
  return ExtendRemainder(0, std::as_bytes(std::span(lanes)));
}
#endif

}  // namespace

uint64_t ExtendCrc64Nvme(uint64_t crc, ByteSpan bytes) {
  uint64_t remainder = ~crc;
#if defined(__x86_64__)
  if (bytes.size() >= kBlockBytes && __builtin_cpu_supports("pclmul")) {
    remainder = FoldBlocks(remainder, bytes.first(bytes.size() / kBlockBytes * kBlockBytes));
    bytes = bytes.last(bytes.size() % kBlockBytes);
  }
#endif
  return ~ExtendRemainder(remainder, bytes);
}

}  // namespace stripecache
