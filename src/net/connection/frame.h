// The frames of a connection, and their incremental parser. See docs/internals/wire-protocol.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/serialization.h"

namespace stripecache {

enum class FrameKind : uint8_t {
  kHello = 1,
  kWelcome = 2,
  kProof = 3,
  kError = 4,        // The reason why the sender closes the connection.
  kMessage = 5,      // A request or a reply: the 64-bit payload size, then the message body.
  kData = 6,         // The next bytes of a message's payload.
  kCancel = 7,       // Ends the payload transfers of a call.
  kAcknowledge = 8,  // `id` is the count of bytes that the sender has read from the connection.
};

// The sender passed the frame's bytes to the kernel by reference, and expects a kAcknowledge frame.
inline constexpr uint8_t kZeroCopyFlag = 1;
// In a kCancel frame: `id` is the checksum of the next kMessage frame. Releases up to 0.3.0 reject
// a new FrameKind, but ignore the cancellation of an unknown call.
inline constexpr uint8_t kChecksumFlag = 2;
// In a kError frame: the server would accept a connection with TLS.
inline constexpr uint8_t kTlsRequiredFlag = 4;
// The call id of a request that gets no reply.
inline constexpr uint64_t kNoticeId = 0;

inline constexpr size_t kMaxControlBodyBytes = kKiB;
inline constexpr size_t kMaxClientRequestBodyBytes = 256 * kKiB;
inline constexpr size_t kMaxMessageBodyBytes = 16 * kMiB;
inline constexpr size_t kMaxDataFrameBytes = 4 * kMiB;
// Unfinished payloads in each direction of one connection.
inline constexpr size_t kMaxPayloadCount = 1024;

struct FrameHeader {
  FrameKind kind{};
  uint8_t flags = 0;
  uint16_t message_type = 0;
  uint32_t body_size = 0;
  uint64_t id = 0;
};
static_assert(sizeof(FrameHeader) == 16);

struct Frame {
  FrameHeader header;
  std::string_view body;
};

struct ErrorFrameBody {
  StatusCode code = StatusCode::kOk;
  std::string message;

  STRIPECACHE_FIELDS(code, message)
};

void AppendFrameHeader(std::string& output, const FrameHeader& header);
std::string EncodeFrame(FrameKind kind, uint64_t id, std::string_view body = {}, uint8_t flags = 0);
void AppendMessageFrame(std::string& output, uint64_t call_id, uint16_t message_type,
                        std::string_view body, uint64_t payload_size);
// Like AppendMessageFrame, but first appends the frame with kChecksumFlag.
void AppendChecksummedMessageFrame(std::string& output, uint64_t call_id, uint16_t message_type,
                                   std::string_view body, uint64_t payload_size);

// Performs no I/O and buffers nothing: the caller keeps the bytes that are not consumed.
class FrameParser {
 public:
  // Removes the next frame from the front of `input`, or returns nothing if it is incomplete. A
  // kData frame is returned in pieces as they arrive. The first piece may be empty, and in each one
  // header.body_size counts the bytes from its start to the end of the frame. Fails with kCorrupt
  // as soon as a header is invalid, or if a kMessage frame does not match its checksum.
  Result<std::optional<Frame>> ParseFrame(std::string_view& input, size_t max_message_body_bytes);

  // Describes the rest of the current kData frame. body_size is 0 between frames.
  const FrameHeader& GetRemainingData() const { return remaining_data_; }
  // Reports that the caller has read `size` of those bytes by other means.
  void SkipDataBytes(size_t size) { remaining_data_.body_size -= size; }

 private:
  FrameHeader remaining_data_;
  // Never reset, because a peer that sends one checksum sends one for every message.
  std::optional<uint64_t> message_checksum_;
};

}  // namespace stripecache
