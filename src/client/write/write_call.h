// Starts a set or a delete as a public call.
#pragma once

#include "client/runtime/call_runner.h"
#include "client/write/write_operation.h"

namespace stripecache {

inline Call StartWrite(CallRunner& runner, Write write, Callback<Status> on_done) {
  Status validation = ValidateWrite(write);
  if (validation.IsOk() && write.value)
    write.codec = ChooseCodec(*write.value, write.options.compression);
  return runner.StartOperation<WriteOperation>(
      std::move(validation),
      [on_done = std::move(on_done)](const Result<Version>& version) {
        on_done(version.GetStatus());
      },
      std::move(write));
}

}  // namespace stripecache
