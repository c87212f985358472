// Lets a PayloadSink receive into the CPU cache, and write its destination without reading it.
//
// The kernel's copy loads each destination line before it overwrites it. Staging costs a second
// copy, but saves that third of the memory traffic, which limits throughput when all cores are
// busy. See journal/transport.md.
#pragma once

#include <memory>

#include "common/bytes.h"

namespace stripecache {

// Returns false for a payload that is small enough to be useful in the cache, and on processors for
// which CopyNonTemporal is an ordinary copy.
bool ShouldStagePayload(uint64_t size_bytes);

// Returns the calling thread's buffer of 256 KiB.
MutableByteSpan GetStagingBuffer();
// Exchanges that buffer with `buffer`, which starts out null. A loop lends its own to the thread
// that drives it, so that a program's many threads do not each keep one.
void SwapStagingBuffer(std::shared_ptr<void>& buffer);

// Like memcpy, but the stores bypass the caches. They precede all later stores of this thread.
void CopyNonTemporal(ByteSpan source, std::byte* destination);

}  // namespace stripecache
