// Starts a set or a delete as a public call.
#pragma once

#include "client/runtime/call_runner.h"
#include "client/write/write_operation.h"

namespace stripecache {

// OperationType takes a Write, as WriteOperation does.
template <typename OperationType>
Call StartWriteOperation(CallRunner& runner, Write write,
                         Callback<typename OperationType::Outcome> on_done) {
  Status validation = ValidateWrite(write);
  if (validation.IsOk() && write.value)
    write.codec = ChooseCodec(*write.value, write.options.compression);
  return runner.StartOperation<OperationType>(std::move(validation), std::move(on_done),
                                              std::move(write));
}

inline Call StartWrite(CallRunner& runner, Write write, Callback<Status> on_done) {
  return StartWriteOperation<WriteOperation>(
      runner, std::move(write), [on_done = std::move(on_done)](const Result<Version>& version) {
        on_done(version.GetStatus());
      });
}

}  // namespace stripecache
