#include "compression/block_codec.h"

#include <lz4.h>

#include <cstring>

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

char* AsCharacters(MutableByteSpan bytes) { return reinterpret_cast<char*>(bytes.data()); }

}  // namespace

BlockEncoder::BlockEncoder(Compression compression) {
  if (compression == Compression::kLz4) return;
  zstd_.reset(ZSTD_createCCtx());
  CHECK(zstd_ != nullptr);
}

size_t BlockEncoder::EncodeBlock(ByteSpan block, Filter filter, MutableByteSpan output) {
  const size_t plane_bytes = block.size() / filter.element_bytes;
  ByteSpan planes = block.first(plane_bytes * filter.element_bytes);
  if (filter.element_bytes > 1) {
    planes_.resize(planes.size());
    ApplyFilter(filter, planes, planes_);
    planes = planes_;
  }
  output[0] = static_cast<std::byte>(std::ranges::find(kFilters, filter) - kFilters.begin());
  size_t size = 1;
  for (size_t offset = 0; offset < planes.size(); offset += plane_bytes) {
    size += EncodePlane(planes.subspan(offset, plane_bytes), output.subspan(size));
  }
  return std::ranges::copy(block.subspan(planes.size()), output.data() + size).out - output.data();
}

size_t BlockEncoder::EncodePlane(ByteSpan plane, MutableByteSpan output) {
  const MutableByteSpan body = output.subspan(sizeof(PlaneHeader));
  const auto finish_plane = [&](PlaneCodec codec, ByteSpan encoded) {
    const PlaneHeader header = encoded.size() << kCodecBitCount | static_cast<uint8_t>(codec);
    std::memcpy(output.data(), &header, sizeof header);
    if (encoded.data() != body.data()) std::memcpy(body.data(), encoded.data(), encoded.size());
    return sizeof header + encoded.size();
  };
  if (std::memcmp(plane.data(), plane.data() + 1, plane.size() - 1) == 0) {
    return finish_plane(PlaneCodec::kConstant, plane.first(1));
  }
  const size_t size =
      CompressPlane(plane, body.first(plane.size() - plane.size() / kMinSavingDivisor));
  if (size == 0) return finish_plane(PlaneCodec::kRaw, plane);
  return finish_plane(zstd_ ? PlaneCodec::kZstd : PlaneCodec::kLz4, body.first(size));
}

size_t BlockEncoder::CompressPlane(ByteSpan plane, MutableByteSpan output) {
  if (!zstd_)
    return LZ4_compress_default(AsText(plane).data(), AsCharacters(output), plane.size(),
                                output.size());
  const size_t size = ZSTD_compressCCtx(zstd_.get(), output.data(), output.size(), plane.data(),
                                        plane.size(), kZstdLevel);
  return ZSTD_isError(size) != 0 ? 0 : size;
}

bool BlockDecoder::DecodeBlock(ByteSpan encoded, MutableByteSpan block) {
  if (encoded.empty() || static_cast<size_t>(encoded[0]) >= kFilters.size()) return false;
  const Filter filter = kFilters[static_cast<size_t>(encoded[0])];
  encoded = encoded.subspan(1);
  const size_t plane_bytes = block.size() / filter.element_bytes;
  const MutableByteSpan elements = block.first(plane_bytes * filter.element_bytes);
  MutableByteSpan planes = elements;
  if (filter.element_bytes > 1) {
    planes_.resize(elements.size());
    planes = planes_;
  }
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
  if (!zstd_) zstd_.reset(ZSTD_createDCtx());
  CHECK(zstd_ != nullptr);
  return ZSTD_decompressDCtx(zstd_.get(), plane.data(), plane.size(), body.data(), body.size()) ==
         plane.size();
}

}  // namespace stripecache
