// Compresses the value of one set on worker threads.
#pragma once

#include <functional>
#include <optional>

#include "client/runtime/client_context.h"
#include "compression/compressed_value.h"

namespace stripecache {

// Returns kLz4, kZstd, or kNone if `value` is not expected to shrink. Takes at most a millisecond.
Compression ChooseCodec(const Segments& value, Compression compression);

// Destruction cancels it, and frees the stored bytes.
class ValueCompressor {
 public:
  // `output` has ValueEncoder::GetMaxStoredSize bytes. `on_done` runs as a callback, and receives
  // the stored bytes, or nothing if the value did not shrink enough. They are incomplete if the
  // call has been cancelled.
  ValueCompressor(const ClientContext& context, const Segments& value, Compression codec,
                  Buffer output, std::function<void(std::optional<Segments>)> on_done);

 private:
  const Buffer output_;
  ValueEncoder encoder_;
  Handle tasks_;
};

}  // namespace stripecache
