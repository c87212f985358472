// Starts gets for a language binding, whose buffers its users cannot reach before the get ends.
#pragma once

#include <vector>

#include "client/read/get_operation.h"
#include "client/runtime/call_runner.h"

namespace stripecache {

// Like Client::GetAsync and Client::GetManyAsync. Defined in client_async.cc.
Call StartPrivateRead(CallRunner& runner, std::string_view key, PrivateBuffer buffer,
                      Callback<Result<Value>> on_done);
Call StartPrivateReads(CallRunner& runner, std::span<const std::string> keys,
                       const std::vector<PrivateBuffer>& buffers,
                       Callback<std::vector<Result<Value>>> on_done);

}  // namespace stripecache
