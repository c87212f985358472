// One read or write of a connection's stream, which any thread can run without the loop's state.
#pragma once

#include <cstdint>
#include <mutex>
#include <string>
#include <variant>

#include "net/connection/byte_stream.h"
#include "net/environment.h"

namespace stripecache {

class Connection;

// Reads as much as has arrived: of the current data frame, or else of the next frames.
struct StreamRead {
  static constexpr size_t kMaxInputBytes = 32 * kKiB;

  void MoveBytes(ByteStream& stream);

  size_t frame_bytes = 0;  // The rest of the data frame, or 0 between frames.
  size_t max_input_bytes = kMaxInputBytes;
  PayloadSink* sink = nullptr;  // Without it, the data frame is discarded.
  BufferGuard* guard = nullptr;

  size_t data_bytes = 0;  // Read from the data frame.
  bool is_discarded = false;
  std::string input;  // The bytes that follow the data frame.
  bool may_have_more = false;
  Status status;
};

// Writes as much as the socket takes.
struct StreamWrite {
  void MoveBytes(ByteStream& stream);
  bool IsComplete() const { return written_bytes == frames.size() + GetTotalSize(data); }

  ByteSpan frames;
  Segments data;  // The body of the last frame.
  BufferGuard* guard = nullptr;
  bool is_zero_copy = false;
  bool has_more = false;  // See WriteOptions.

  size_t written_bytes = 0;
  Status status;
};

// Returns `segments`, or as many zeros once `access` is denied. Requires at most 1 MiB.
Segments GetReadableSegments(const Segments& segments, const BufferAccess& access);

// Owns the stream from its creation until Reclaim. It only borrows memory, so any thread may
// destroy it.
class StreamTransfer {
 public:
  using Operation = std::variant<StreamRead, StreamWrite>;

  // `payload_bytes` remain of the payloads that the transfer is a part of.
  StreamTransfer(Connection& connection, ByteStream& stream, Operation operation,
                 uint64_t payload_bytes)
      : connection_(&connection),
        stream_(stream),
        payload_bytes_(payload_bytes),
        operation_(std::move(operation)) {}

  // These three are thread-safe. MoveBytes does nothing after Reclaim.
  void MoveBytes();
  uint64_t GetPayloadBytes() const { return payload_bytes_; }
  bool IsWrite() const { return std::holds_alternative<StreamWrite>(operation_); }

  // These two belong to the loop. Reclaim waits if MoveBytes is running, and returns the operation
  // with its results, which show no bytes if it has not run. GetConnection is null afterwards.
  Operation& Reclaim();
  Connection* GetConnection() const { return connection_; }

 private:
  std::mutex mutex_;  // Held during MoveBytes.
  Connection* connection_;
  ByteStream& stream_;
  const uint64_t payload_bytes_;
  Operation operation_;
};

}  // namespace stripecache
