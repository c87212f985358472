#include "net/connection/stream_transfer.h"

#include <algorithm>
#include <array>
#include <climits>

#include "net/connection/frame.h"

namespace stripecache {
namespace {

// The sink verifies each read while it is still in the core's cache.
constexpr size_t kMaxBytesPerRead = 512 * kKiB;

using IoVectors = absl::InlinedVector<iovec, 8>;

void AppendIoVector(IoVectors& vectors, ByteSpan bytes) {
  if (bytes.empty() || vectors.size() == IOV_MAX) return;
  vectors.push_back({const_cast<std::byte*>(bytes.data()), bytes.size()});
}

size_t GetSize(const Result<size_t>& result, Status& status) {
  status = result.GetStatus();
  return result.IsOk() ? *result : 0;
}

void ReadFrames(ByteStream& stream, StreamRead& read) {
  std::array<char, StreamRead::kMaxInputBytes> buffer;
  iovec vector{buffer.data(), read.max_input_bytes};
  read.input.assign(buffer.data(), GetSize(stream.ReadBytes({&vector, 1}), read.status));
  read.may_have_more = read.input.size() == vector.iov_len;
}

void FillSink(ByteStream& stream, StreamRead& read) {
  std::array<char, sizeof(FrameHeader)> next_header;
  while (read.data_bytes < read.frame_bytes) {
    const MutableByteSpan buffer = read.sink->GetBuffer();
    if (buffer.empty()) {
      read.status = {StatusCode::kCorrupt, "the payload is larger than its buffer"};
      return;
    }
    // The read that ends a frame also gets the next header, so a payload is never copied twice.
    const size_t remaining_size = read.frame_bytes - read.data_bytes;
    const size_t expected_size = std::min({buffer.size(), remaining_size, kMaxBytesPerRead});
    std::array vectors = {
        iovec{buffer.data(), expected_size},
        iovec{next_header.data(), expected_size == remaining_size ? next_header.size() : 0}};
    const size_t size = GetSize(stream.ReadBytes(vectors), read.status);
    const size_t data_size = std::min(size, expected_size);
    if (data_size > 0) read.sink->CommitBytes(data_size);
    read.data_bytes += data_size;
    read.input.assign(next_header.data(), size - data_size);
    if (size < expected_size) return;
  }
  read.may_have_more = read.input.size() == next_header.size();
}

}  // namespace

void StreamRead::MoveBytes(ByteStream& stream) {
  if (frame_bytes == 0) return ReadFrames(stream, *this);
  const BufferAccess access(guard);
  if (sink != nullptr && access.IsAllowed()) return FillSink(stream, *this);
  is_discarded = true;
  data_bytes = GetSize(stream.DiscardBytes(frame_bytes), status);
  may_have_more = data_bytes == frame_bytes;
}

void StreamWrite::MoveBytes(ByteStream& stream) {
  IoVectors vectors;
  AppendIoVector(vectors, frames);
  // `frames` are freed after the call, so they are always copied.
  if (is_zero_copy && !frames.empty()) {
    written_bytes = GetSize(stream.WriteBytes(vectors, {.has_more = true}), status);
    if (written_bytes < frames.size()) return;
    vectors.clear();
  }
  const BufferAccess access(guard);
  for (const ByteSpan segment : GetReadableSegments(data, access)) AppendIoVector(vectors, segment);
  written_bytes += GetSize(stream.WriteBytes(vectors, {has_more, is_zero_copy}), status);
}

Segments GetReadableSegments(const Segments& segments, const BufferAccess& access) {
  static constinit std::array<std::byte, kMiB> zeros{};
  if (access.IsAllowed()) return segments;
  return {ByteSpan(zeros).first(GetTotalSize(segments))};
}

void StreamTransfer::MoveBytes() {
  const std::lock_guard lock(mutex_);
  if (connection_ == nullptr) return;
  std::visit([this](auto& operation) { operation.MoveBytes(stream_); }, operation_);
}

StreamTransfer::Operation& StreamTransfer::Reclaim() {
  const std::lock_guard lock(mutex_);
  connection_ = nullptr;
  return operation_;
}

}  // namespace stripecache
