// Commits writes only with proof that their client was connected once they had their versions.
#pragma once

#include <functional>
#include <vector>

#include "client/write/write_operation.h"

namespace stripecache {

// Commits no write before all are ready and `confirm` has succeeded, which runs once on the calling
// thread. `check_caller` is that of Write, and saves the upload of a write that is already known to
// be abandoned. Returns the version of the first write. Requires that `writes` is not empty.
Result<Version> RunConfirmedWrites(const Client& client, std::vector<Write> writes,
                                   const std::function<Status()>& check_caller,
                                   const std::function<Status()>& confirm);

}  // namespace stripecache
