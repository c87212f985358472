// Tells the cluster about a gateway's invalid token file, because `status` knows no gateways.
#pragma once

#include <string>
#include <thread>

#include "net/auth/credentials.h"
#include "stripecache/client.h"

namespace stripecache {

// Starts a thread that sends ReportGatewayErrorRequest to the seeds of `options` for as long as a
// file of `accepted_credentials` is invalid.
Result<std::jthread> StartTokenFileReporter(const ClientOptions& options,
                                            Credentials accepted_credentials,
                                            std::string gateway_name);

}  // namespace stripecache
