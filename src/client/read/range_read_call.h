// Starts a range read as a public call.
#pragma once

#include "client/read/scratch_allocator.h"
#include "client/runtime/call_runner.h"

namespace stripecache {

// Like Client::GetRangesAsync, but also fails with kOverloaded at the limit of `scratch_allocator`.
// Defined in client_async.cc.
Call StartRangeRead(CallRunner& runner, std::string_view key, std::span<const ValueRange> ranges,
                    std::string_view version, ScratchAllocator scratch_allocator,
                    Callback<Result<ObjectInfo>> on_done);

}  // namespace stripecache
