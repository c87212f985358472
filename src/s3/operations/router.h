// Selects the operation for a request, and refuses whatever that operation would ignore.
#pragma once

#include "s3/operations/s3_call.h"

namespace stripecache {

// Returns the Host header in lower case, up to its first colon.
std::string GetHostName(const HttpRequest& request);

// Sets S3Call::bucket and S3Call::key, authorizes the key, and runs the operation. A request to the
// host BUCKET.`domain` has no bucket in its path.
Status RunOperation(S3Call& call, std::string_view domain);

}  // namespace stripecache
