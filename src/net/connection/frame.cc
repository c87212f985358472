#include "net/connection/frame.h"

#include <xxhash.h>

#include <cstring>

namespace stripecache {
namespace {

Status ValidateBodySize(const FrameHeader& header, std::string_view name, size_t min_size,
                        size_t max_size) {
  if (header.body_size >= min_size && header.body_size <= max_size) return {};
  return MakeError(StatusCode::kCorrupt,
                   "malformed frame: {} frame has body_size {}, outside the range {} to {}", name,
                   header.body_size, min_size, max_size);
}

Status ValidateHeader(const FrameHeader& header, size_t max_message_body_bytes) {
  switch (header.kind) {
    case FrameKind::kMessage:
      return ValidateBodySize(header, "message", sizeof(uint64_t),
                              sizeof(uint64_t) + max_message_body_bytes);
    case FrameKind::kData:
      return ValidateBodySize(header, "data", 1, kMaxDataFrameBytes);
    default:
      return ValidateBodySize(header, "control", 0, kMaxControlBodyBytes);
  }
}

}  // namespace

void AppendFrameHeader(std::string& output, const FrameHeader& header) {
  output.append(reinterpret_cast<const char*>(&header), sizeof header);
}

std::string EncodeFrame(FrameKind kind, uint64_t id, std::string_view body, uint8_t flags) {
  std::string output;
  AppendFrameHeader(
      output,
      {.kind = kind, .flags = flags, .body_size = static_cast<uint32_t>(body.size()), .id = id});
  output.append(body);
  return output;
}

void AppendMessageFrame(std::string& output, uint64_t call_id, uint16_t message_type,
                        std::string_view body, uint64_t payload_size) {
  AppendFrameHeader(output, {.kind = FrameKind::kMessage,
                             .message_type = message_type,
                             .body_size = static_cast<uint32_t>(sizeof payload_size + body.size()),
                             .id = call_id});
  output.append(reinterpret_cast<const char*>(&payload_size), sizeof payload_size);
  output.append(body);
}

void AppendChecksummedMessageFrame(std::string& output, uint64_t call_id, uint16_t message_type,
                                   std::string_view body, uint64_t payload_size) {
  AppendFrameHeader(output, {.kind = FrameKind::kCancel, .flags = kChecksumFlag});
  const size_t offset = output.size();
  AppendMessageFrame(output, call_id, message_type, body, payload_size);
  const uint64_t checksum = XXH3_64bits(&output[offset], output.size() - offset);
  // `id` is the last field of the first header.
  std::memcpy(&output[offset - sizeof checksum], &checksum, sizeof checksum);
}

Result<std::optional<Frame>> FrameParser::ParseFrame(std::string_view& input,
                                                     size_t max_message_body_bytes) {
  constexpr std::optional<Frame> kIncomplete;
  if (input.empty()) return kIncomplete;
  FrameHeader header = remaining_data_;
  if (header.body_size == 0) {
    // The first byte is enough to reject another protocol, whose request may be under 16 bytes.
    const auto kind = static_cast<FrameKind>(input.front());
    if (kind < FrameKind::kHello || kind > FrameKind::kAcknowledge) {
      return MakeError(StatusCode::kCorrupt,
                       "malformed frame: kind {} is not part of the stripecache protocol",
                       static_cast<int>(kind));
    }
    if (input.size() < sizeof header) return kIncomplete;
    std::memcpy(&header, input.data(), sizeof header);
    RETURN_IF_ERROR(ValidateHeader(header, max_message_body_bytes));
    if (header.kind != FrameKind::kData && input.size() < sizeof header + header.body_size) {
      return kIncomplete;
    }
    if (header.kind == FrameKind::kCancel && (header.flags & kChecksumFlag) != 0) {
      message_checksum_ = header.id;
    } else if (header.kind == FrameKind::kMessage && message_checksum_ &&
               *message_checksum_ != XXH3_64bits(input.data(), sizeof header + header.body_size)) {
      return MakeError(StatusCode::kCorrupt, "a message of type {} does not match its checksum",
                       header.message_type);
    }
    input.remove_prefix(sizeof header);
  }
  const Frame frame{header, input.substr(0, header.body_size)};
  input.remove_prefix(frame.body.size());
  remaining_data_ = header;
  SkipDataBytes(frame.body.size());
  return std::optional(frame);
}

}  // namespace stripecache
