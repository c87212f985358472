// The implementation of the public Lease: renews a grant on the client's loop until its release.
#pragma once

#include <memory>

#include "client/lease/lease_round.h"
#include "stripecache/lease.h"

namespace stripecache {

// `grant` is an error if the caller computes without excluding other clients.
std::unique_ptr<Lease> CreateLease(Client client, Result<LeaseGrant> grant);

}  // namespace stripecache
