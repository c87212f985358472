#include "compression/block_codec.h"

#include <lz4.h>

#include <cstring>
#include <new>

#include "common/status.h"

namespace stripecache {
namespace {

enum class PlaneCodec : uint8_t { kRaw, kConstant, kLz4, kZstd };

// A plane's header is its encoded size, shifted left by kCodecBitCount, plus its codec.
using PlaneHeader = uint32_t;
constexpr int kCodecBitCount = 2;
constexpr int kZstdLevel = 1;
// A plane that shrinks by less than this fraction is stored raw, which decodes faster.
constexpr size_t kMinSavingDivisor = 32;
// Beyond this ratio, zstd saves few bytes and takes two to four times as long as LZ4.
constexpr size_t kSufficientLz4Ratio = 64;
// Short matches in a plane of numbers are mostly accidental, and decode slower than their literals.
// journal/compression.md has the measurements.
constexpr int kMinFilteredMatchBytes = 7;

char* AsCharacters(MutableByteSpan bytes) { return reinterpret_cast<char*>(bytes.data()); }

// Returns 0 if the result does not fit in `output`.
size_t CompressWithLz4(ByteSpan plane, MutableByteSpan output) {
  return LZ4_compress_default(AsText(plane).data(), AsCharacters(output), plane.size(),
                              output.size());
}

}  // namespace

size_t BlockEncoder::EncodeBlock(ByteSpan block, Filter filter, MutableByteSpan output) {
  CHECK(block.size() <= kCompressionBlockBytes, "block has {} bytes", block.size());
  const size_t plane_bytes = block.size() / filter.element_bytes;
  ByteSpan planes = block.first(plane_bytes * filter.element_bytes);
  if (filter.element_bytes > 1) {
    const MutableByteSpan filtered(workspace_->planes.data(), planes.size());
    ApplyFilter(filter, planes, filtered);
    planes = filtered;
  }
  output[0] = static_cast<std::byte>(std::ranges::find(kFilters, filter) - kFilters.begin());
  size_t size = 1;
  for (size_t offset = 0; offset < planes.size(); offset += plane_bytes) {
    size +=
        EncodePlane(planes.subspan(offset, plane_bytes), filter != Filter(), output.subspan(size));
  }
  return std::ranges::copy(block.subspan(planes.size()), output.data() + size).out - output.data();
}

size_t BlockEncoder::EncodePlane(ByteSpan plane, bool is_filtered, MutableByteSpan output) {
  const MutableByteSpan body = output.subspan(sizeof(PlaneHeader));
  const auto finish_plane = [&](PlaneCodec codec, ByteSpan encoded) {
    const PlaneHeader header = encoded.size() << kCodecBitCount | static_cast<uint8_t>(codec);
    std::memcpy(output.data(), &header, sizeof header);
    if (encoded.data() != body.data()) std::memcpy(body.data(), encoded.data(), encoded.size());
    return sizeof header + encoded.size();
  };
  if (IsConstantPlane(plane)) return finish_plane(PlaneCodec::kConstant, plane.first(1));
  const bool allows_zstd = compression_ != Compression::kLz4;
  const size_t max_size = plane.size() - plane.size() / kMinSavingDivisor;
  const size_t max_lz4_size = allows_zstd ? plane.size() / kSufficientLz4Ratio : max_size;
  if (const size_t size = CompressWithLz4(plane, body.first(max_lz4_size)); size > 0) {
    return finish_plane(PlaneCodec::kLz4, body.first(size));
  }
  const size_t size = allows_zstd ? CompressWithZstd(plane, is_filtered, body.first(max_size)) : 0;
  if (size == 0) return finish_plane(PlaneCodec::kRaw, plane);
  return finish_plane(PlaneCodec::kZstd, body.first(size));
}

size_t BlockEncoder::CompressWithZstd(ByteSpan plane, bool is_filtered, MutableByteSpan output) {
  if (!workspace_->zstd) workspace_->zstd.reset(ZSTD_createCCtx());
  ZSTD_CCtx* context = workspace_->zstd.get();
  if (context == nullptr) return 0;
  ZSTD_CCtx_reset(context, ZSTD_reset_session_and_parameters);
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, kZstdLevel);
  if (is_filtered) ZSTD_CCtx_setParameter(context, ZSTD_c_minMatch, kMinFilteredMatchBytes);
  const size_t size =
      ZSTD_compress2(context, output.data(), output.size(), plane.data(), plane.size());
  return ZSTD_isError(size) != 0 ? 0 : size;
}

bool BlockDecoder::DecodeBlock(ByteSpan encoded, MutableByteSpan block) {
  CHECK(block.size() <= kCompressionBlockBytes, "block has {} bytes", block.size());
  if (encoded.empty() || static_cast<size_t>(encoded[0]) >= kFilters.size()) return false;
  const Filter filter = kFilters[static_cast<size_t>(encoded[0])];
  encoded = encoded.subspan(1);
  const size_t plane_bytes = block.size() / filter.element_bytes;
  const MutableByteSpan elements = block.first(plane_bytes * filter.element_bytes);
  MutableByteSpan planes = elements;
  if (filter.element_bytes > 1) planes = {workspace_->planes.data(), elements.size()};
  for (size_t offset = 0; offset < planes.size(); offset += plane_bytes) {
    if (!DecodePlane(encoded, planes.subspan(offset, plane_bytes))) return false;
  }
  if (encoded.size() != block.size() - elements.size()) return false;
  if (filter.element_bytes > 1) ReverseFilter(filter, planes, elements);
  std::ranges::copy(encoded, block.data() + elements.size());
  return true;
}

bool BlockDecoder::DecodePlane(ByteSpan& encoded, MutableByteSpan plane) {
  PlaneHeader header = 0;
  if (encoded.size() < sizeof header) return false;
  std::memcpy(&header, encoded.data(), sizeof header);
  if (header >> kCodecBitCount > encoded.size() - sizeof header) return false;
  const ByteSpan body = encoded.subspan(sizeof header, header >> kCodecBitCount);
  encoded = encoded.subspan(sizeof header + body.size());
  switch (static_cast<PlaneCodec>(header % (1 << kCodecBitCount))) {
    case PlaneCodec::kRaw:
      if (body.size() != plane.size()) return false;
      std::memcpy(plane.data(), body.data(), body.size());
      return true;
    case PlaneCodec::kConstant:
      if (body.size() != 1) return false;
      std::memset(plane.data(), static_cast<int>(body[0]), plane.size());
      return true;
    case PlaneCodec::kLz4:
      return LZ4_decompress_safe(AsText(body).data(), AsCharacters(plane), body.size(),
                                 plane.size()) == std::ssize(plane);
    case PlaneCodec::kZstd:
      break;
  }
  if (!workspace_->zstd) workspace_->zstd.reset(ZSTD_createDCtx());
  if (!workspace_->zstd) throw std::bad_alloc();
  return ZSTD_decompressDCtx(workspace_->zstd.get(), plane.data(), plane.size(), body.data(),
                             body.size()) == plane.size();
}

}  // namespace stripecache
