#include "net/connection/send_queue.h"

#include <algorithm>

#include "net/connection/zero_copy.h"

namespace stripecache {
namespace {

// journal/transport.md compares frame sizes.
constexpr uint64_t kDataFrameBytes = kMiB;
static_assert(kDataFrameBytes <= kMaxDataFrameBytes);

// Beyond this many unacknowledged payloads, the queue copies.
constexpr size_t kMaxZeroCopyReferenceCount = 256;

constexpr size_t kMaxQueuedFrameBytes = 2 * kMaxMessageBodyBytes;
constexpr size_t kBackpressureFrameBytes = 64 * kKiB;
constexpr size_t kBackpressurePayloadCount = 64;

}  // namespace

Status SendQueue::EnqueueMessage(uint64_t call_id, const OutgoingMessage& message) {
  if (message.body.size() > kMaxMessageBodyBytes) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the body of message type {} has {} bytes, and the limit is {}", message.type,
                     message.body.size(), kMaxMessageBodyBytes);
  }
  const uint64_t payload_size = GetTotalSize(message.payload.segments);
  if (GetQueuedFrameBytes() + message.body.size() > kMaxQueuedFrameBytes ||
      (payload_size > 0 && payloads_.size() == kMaxPayloadCount)) {
    return MakeError(StatusCode::kOverloaded,
                     "the send queue is full with {} bytes and {} payloads", GetQueuedFrameBytes(),
                     payloads_.size());
  }
  if (queued_frames_.empty()) queued_frames_.reserve(message.body.size() + 4 * sizeof(FrameHeader));
  AppendChecksummedMessageFrame(queued_frames_, call_id, message.type, message.body, payload_size);
  has_urgent_bytes_ |= call_id != kNoticeId || !message.is_background;
  if (!pipe_retention_ && payload_size >= kMinZeroCopyBytes) pipe_retention_ = RetainPipes();
  if (payload_size > 0) {
    payloads_.insert(payloads_.end() - (payloads_.empty() ? 0 : 1),
                     {call_id, message.payload, 0, payload_size, message.is_background});
  }
  return {};
}

bool SendQueue::CancelPayload(uint64_t call_id, bool must_release) {
  const auto payload = std::ranges::find(payloads_, call_id, &OutgoingPayload::call_id);
  if (payload == payloads_.end()) return false;
  if (call_id == GetCurrentCallId()) {
    payload->end_offset = payload->offset + remaining_data_bytes_;
    if (!must_release) return true;
    const auto copy = std::make_shared<std::string>();
    for (const BufferAccess access(payload->payload.guard);
         const ByteSpan segment : GetReadableSegments(GetFrameSegments(), access)) {
      copy->append(AsText(segment));
    }
    payload->offset = 0;
    payload->end_offset = remaining_data_bytes_;
    is_frame_zero_copy_ = false;
    std::exchange(payload->payload, {{AsBytes(*copy)}, copy});
    return true;
  }
  const Payload released = std::move(payload->payload);  // Its owner may enqueue a message.
  payloads_.erase(payload);
  return true;
}

Status SendQueue::WriteToStream(ByteStream& stream, uint64_t max_bytes) {
  const uint64_t end_offset = sent_bytes_ + max_bytes;
  while (HasSendableBytes() && sent_bytes_ < end_offset) {
    StreamWrite write = PrepareWrite(stream);
    // TCP holds back a short segment for 200 ms if the promised bytes never come. The next payload
    // can be cancelled between two calls of WriteToStream, so it counts only within this one.
    write.has_more |= !write.data.empty() && payloads_.size() > 1 &&
                      sent_bytes_ + write.frames.size() + remaining_data_bytes_ < end_offset;
    write.MoveBytes(stream);
    RETURN_IF_ERROR(FinishWrite(write));
    if (!write.IsComplete()) break;
  }
  return {};
}

StreamWrite SendQueue::PrepareWrite(const ByteStream& stream) {
  if (remaining_data_bytes_ == 0 && batch_offset_ == 0 && !is_suspended_) StartBatch(stream);
  const ByteSpan frames = AsBytes(batch_).subspan(batch_offset_);
  if (remaining_data_bytes_ == 0) return {.frames = frames, .has_more = !has_urgent_bytes_};
  return {frames, GetFrameSegments(), payloads_.back().payload.guard, is_frame_zero_copy_};
}

Status SendQueue::FinishWrite(const StreamWrite& write) {
  ConsumeSentBytes(write.written_bytes);
  if (payloads_.empty()) pipe_retention_ = nullptr;
  if (payloads_.empty() && GetQueuedFrameBytes() == 0) has_urgent_bytes_ = false;
  return write.status;
}

bool SendQueue::HasSendableBytes() const {
  return !batch_.empty() || (!is_suspended_ && (!queued_frames_.empty() || !payloads_.empty()));
}

uint64_t SendQueue::GetSendablePayloadBytes() const {
  uint64_t size = 0;
  for (const OutgoingPayload& payload : payloads_) size += payload.end_offset - payload.offset;
  return is_suspended_ ? 0 : size;
}

bool SendQueue::HasBackpressure() const {
  return GetQueuedFrameBytes() > kBackpressureFrameBytes ||
         payloads_.size() > kBackpressurePayloadCount;
}

uint64_t SendQueue::GetAllocatedBytes() const {
  return batch_.capacity() + queued_frames_.capacity() +
         payloads_.capacity() * sizeof(OutgoingPayload) +
         zero_copy_references_.capacity() * sizeof(ZeroCopyReference);
}

void SendQueue::StartBatch(const ByteStream& stream) {
  if (batch_.empty()) {
    batch_.swap(queued_frames_);
  } else {
    batch_.append(std::exchange(queued_frames_, {}));
  }
  if (payloads_.empty()) return;
  auto next = std::ranges::find(payloads_, false, &OutgoingPayload::is_background);
  if (next == payloads_.end()) next = payloads_.begin();
  std::rotate(next, next + 1, payloads_.end());
  const OutgoingPayload& current = payloads_.back();
  remaining_data_bytes_ = std::min(kDataFrameBytes, current.end_offset - current.offset);
  is_frame_zero_copy_ = remaining_data_bytes_ >= kMinZeroCopyBytes &&
                        stream.CanWriteByReference() && AddZeroCopyReference();
  AppendFrameHeader(batch_, {.kind = FrameKind::kData,
                             .flags = is_frame_zero_copy_ ? kZeroCopyFlag : uint8_t{0},
                             .body_size = static_cast<uint32_t>(remaining_data_bytes_),
                             .id = current.call_id});
}

bool SendQueue::AddZeroCopyReference() {
  const OutgoingPayload& current = payloads_.back();
  const auto& count = current.payload.zero_copy_reference_count;
  if (count == nullptr || zero_copy_references_.size() == kMaxZeroCopyReferenceCount) return false;
  auto reference = std::ranges::find_if(zero_copy_references_, [&](const ZeroCopyReference& other) {
    return other.call_id == current.call_id && other.count == count;
  });
  if (reference == zero_copy_references_.end()) {
    ++*count;
    reference = zero_copy_references_.insert(reference, {current.call_id, count});
  }
  reference->end_offset = sent_bytes_ + batch_.size() + sizeof(FrameHeader) + remaining_data_bytes_;
  return true;
}

Status SendQueue::HandleAcknowledgement(uint64_t consumed_bytes) {
  if (consumed_bytes > sent_bytes_) {
    return MakeError(StatusCode::kCorrupt,
                     "malformed frame: {} bytes are acknowledged, but only {} were sent",
                     consumed_bytes, sent_bytes_);
  }
  std::erase_if(zero_copy_references_, [&](const ZeroCopyReference& reference) {
    const bool is_consumed = reference.end_offset <= consumed_bytes;
    if (is_consumed) --*reference.count;
    return is_consumed;
  });
  return {};
}

Segments SendQueue::GetFrameSegments() const {
  const OutgoingPayload& current = payloads_.back();
  return SliceSegments(current.payload.segments, current.offset, remaining_data_bytes_);
}

void SendQueue::ConsumeSentBytes(size_t size) {
  sent_bytes_ += size;
  const size_t batch_bytes = std::min(size, batch_.size() - batch_offset_);
  batch_offset_ += batch_bytes;
  if (batch_offset_ == batch_.size()) {
    std::string().swap(batch_);  // An idle connection keeps no buffer.
    batch_offset_ = 0;
  }
  if (size == batch_bytes) return;
  OutgoingPayload& current = payloads_.back();
  const size_t data_bytes = size - batch_bytes;
  current.offset += data_bytes;
  remaining_data_bytes_ -= data_bytes;
  if (current.payload.sent_byte_count) *current.payload.sent_byte_count += data_bytes;
  if (current.offset < current.end_offset) return;
  const Payload released = std::move(current.payload);  // Its owner may enqueue a message.
  payloads_.pop_back();
  if (payloads_.empty()) payloads_.shrink_to_fit();
}

}  // namespace stripecache
