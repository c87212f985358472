// Orders the outgoing frames of one connection and writes them to its socket.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "net/connection/byte_stream.h"
#include "net/connection/frame.h"
#include "net/connection/stream_transfer.h"
#include "net/environment.h"

namespace stripecache {

// Between two data frames, all other queued frames are sent first. Payloads take turns frame by
// frame, and background payloads wait while there is a foreground one.
class SendQueue {
 public:
  // Fails with kInvalidArgument if the body is too large, or with kOverloaded if the queue is full.
  Status EnqueueMessage(uint64_t call_id, const OutgoingMessage& message);
  // A frame that is not urgent waits like a background notice; see protocol/background_notice.h.
  void EnqueueFrame(std::string_view frame, bool is_urgent = true) {
    queued_frames_.append(frame);
    has_urgent_bytes_ |= is_urgent;
  }
  // Handshake frames precede all others, and are sent even while the queue is suspended.
  void EnqueueHandshakeFrame(std::string_view frame) {
    batch_.append(frame);
    has_urgent_bytes_ = true;
  }
  void SetSuspended(bool is_suspended) { is_suspended_ = is_suspended; }

  // Ends the payload of `call_id` after its current frame. With `must_release`, the rest of that
  // frame is copied, so that the payload is not read again. Returns false if it was already sent.
  bool CancelPayload(uint64_t call_id, bool must_release);

  // Writes until the queue is empty, the socket is full, or at least `max_bytes` are written.
  Status WriteToStream(ByteStream& stream, uint64_t max_bytes);
  // One step of WriteToStream, in two halves. Between them, handshake frames must not be enqueued,
  // nor the payload of GetCurrentCallId be cancelled. Requires HasSendableBytes.
  StreamWrite PrepareWrite(const ByteStream& stream);
  Status FinishWrite(const StreamWrite& write);

  // Drops the zero-copy references to the first `consumed_bytes` of the stream. References that are
  // never acknowledged are never dropped, because the kernel may keep the pages after close().
  Status HandleAcknowledgement(uint64_t consumed_bytes);
  bool HasZeroCopyReferences() const { return !zero_copy_references_.empty(); }

  // Returns the call whose data frame is in progress, or kNoticeId.
  uint64_t GetCurrentCallId() const {
    return remaining_data_bytes_ > 0 ? payloads_.back().call_id : kNoticeId;
  }
  bool HasSendableBytes() const;
  uint64_t GetSendablePayloadBytes() const;
  // Returns true if the peer should not be allowed to cause more replies.
  bool HasBackpressure() const;
  uint64_t GetSentBytes() const { return sent_bytes_; }
  uint64_t GetAllocatedBytes() const;

 private:
  struct OutgoingPayload {
    uint64_t call_id = 0;
    Payload payload;
    uint64_t offset = 0;  // Of the next byte to send.
    uint64_t end_offset = 0;
    bool is_background = false;
  };

  struct ZeroCopyReference {
    uint64_t call_id = 0;
    std::shared_ptr<std::atomic<uint32_t>> count;
    uint64_t end_offset = 0;  // In the stream.
  };

  size_t GetQueuedFrameBytes() const { return batch_.size() + queued_frames_.size(); }
  void StartBatch(const ByteStream& stream);
  // Covers the data frame that StartBatch is about to add. Returns false if it must be copied.
  bool AddZeroCopyReference();
  // Returns the unsent bytes of the current data frame.
  Segments GetFrameSegments() const;
  void ConsumeSentBytes(size_t size);

  // The bytes whose order is fixed: whole frames, then possibly the header of a data frame, whose
  // body is the next remaining_data_bytes_ of payloads_.back().
  std::string batch_;
  size_t batch_offset_ = 0;
  uint64_t remaining_data_bytes_ = 0;
  bool is_frame_zero_copy_ = false;

  std::string queued_frames_;
  std::vector<OutgoingPayload> payloads_;
  std::vector<ZeroCopyReference> zero_copy_references_;
  std::shared_ptr<void> pipe_retention_;  // Held while a zero-copy payload is being sent.
  uint64_t sent_bytes_ = 0;
  bool is_suspended_ = false;
  bool has_urgent_bytes_ = false;  // Since the queue was last empty.
};

}  // namespace stripecache
