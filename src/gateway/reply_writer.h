// Encodes replies in RESP2 or RESP3.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "gateway/socket_stream.h"

namespace stripecache {

class ReplyWriter {
 public:
  explicit ReplyWriter(SocketStream& stream) : stream_(stream) {}

  SocketStream& GetStream() { return stream_; }
  int GetProtocolVersion() const { return protocol_version_; }
  void SetProtocolVersion(int version) { protocol_version_ = version; }

  void WriteSimpleString(std::string_view text) { WriteLine('+', text); }
  void WriteInteger(int64_t value) { WriteLine(':', value); }
  void WriteNull() { stream_.WriteBytes(protocol_version_ == 3 ? "_\r\n" : "$-1\r\n"); }
  void WriteArrayHeader(size_t element_count) { WriteLine('*', element_count); }
  void WriteMapHeader(size_t pair_count) {
    protocol_version_ == 3 ? WriteLine('%', pair_count) : WriteArrayHeader(2 * pair_count);
  }

  void WriteBulkString(std::string_view bytes) {
    StartBulkString(bytes.size()).WriteBytes(bytes);
    FinishBulkString();
  }

  // Between these calls, write `size_bytes` bytes to the returned stream.
  SocketStream& StartBulkString(uint64_t size_bytes) {
    WriteLine('$', size_bytes);
    return stream_;
  }
  void FinishBulkString() { stream_.WriteBytes("\r\n"); }

  // `message` starts with an error code, such as ERR.
  void WriteError(std::string message) {
    std::ranges::replace_if(
        message, [](char byte) { return byte == '\r' || byte == '\n'; }, ' ');
    WriteLine('-', message);
  }
  void WriteError(const Status& status) {
    WriteError(fmt::format("{} {}", GetErrorCode(status.GetCode()), status.GetMessage()));
  }

 private:
  static std::string_view GetErrorCode(StatusCode code) {
    switch (code) {
      case StatusCode::kRefused:
        return "REFUSED";
      case StatusCode::kOutcomeUnknown:
        return "OUTCOMEUNKNOWN";
      case StatusCode::kUnavailable:
        return "UNAVAILABLE";
      case StatusCode::kUnauthenticated:
        return "NOPERM";
      case StatusCode::kOverloaded:
        return "OOM";
      default:
        return "ERR";
    }
  }

  template <typename T>
  void WriteLine(char type, const T& value) {
    stream_.WriteBytes(fmt::format("{}{}\r\n", type, value));
  }

  SocketStream& stream_;
  int protocol_version_ = 2;
};

}  // namespace stripecache
