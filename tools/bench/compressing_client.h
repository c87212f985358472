// Compresses each value on the calling thread, as the usual Valkey and memcached clients can.
#pragma once

#include <memory>

#include "bench/backend.h"

namespace stripecache {

// options.compression is "lz4" or "zstd" (level 1). Bytes that do not shrink are stored unchanged.
std::unique_ptr<BackendClient> CreateCompressingClient(const BenchOptions& options,
                                                       std::unique_ptr<BackendClient> client);

}  // namespace stripecache
