// Asks a quorum of nodes what tokens may do.
#pragma once

#include <vector>

#include "protocol/access_messages.h"
#include "stripecache/client.h"

namespace stripecache {

// A token that one of those nodes knows as revoked has no grant. Fails with kInvalidArgument on
// nodes of release 0.3.1.
Call DescribeTokensAsync(const Client& client, std::vector<TokenId> ids,
                         Callback<Result<DescribeTokensReply>> on_done);
// `s3_day` is that of DescribeTokensRequest.
Result<DescribeTokensReply> DescribeTokens(const Client& client, const std::vector<TokenId>& ids,
                                           std::optional<uint32_t> s3_day = std::nullopt);
// Returns what the client's own token may do.
Result<TokenGrant> FetchOwnGrant(const Client& client);

}  // namespace stripecache
