// Encodes a stripe on worker threads in batches of rows, so that its upload can start early.
#pragma once

#include <functional>

#include "client/runtime/client_context.h"
#include "coding/stripe_codec.h"

namespace stripecache {

class IncrementalEncoder {
 public:
  // Starts at once. `on_progress` runs as a callback after GetEncodedBytes has risen; a small value
  // is encoded in the constructor instead. `value_guard` is null unless `value` is the caller's
  // memory. `value` and `parity_buffer` must outlive the encoder.
  IncrementalEncoder(const ClientContext& context, const Stripe& stripe, const Segments& value,
                     BufferGuard* value_guard, MutableByteSpan parity_buffer,
                     std::function<void()> on_progress);
  IncrementalEncoder(const IncrementalEncoder&) = delete;
  IncrementalEncoder& operator=(const IncrementalEncoder&) = delete;

  // Returns the length of the encoded prefix of each chunk.
  uint64_t GetEncodedBytes() const { return encoded_bytes_; }
  const EncodedChunk& GetChunk(int chunk_index) const { return encoder_.GetChunks()[chunk_index]; }
  // Requires that every row is encoded.
  uint64_t ComputeObjectChecksum() const { return encoder_.ComputeObjectChecksum(); }
  // Ends all access to the value.
  void CancelEncoding() { tasks_ = {}; }

 private:
  void EncodeNextRows();

  Environment& environment_;
  const uint64_t value_bytes_;
  const uint64_t call_bytes_;
  const uint64_t chunk_bytes_;
  BufferGuard* const value_guard_;
  const std::function<void()> on_progress_;
  StripeEncoder encoder_;
  uint64_t encoded_bytes_ = 0;
  Handle tasks_;
};

}  // namespace stripecache
