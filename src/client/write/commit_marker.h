// Nodes before release 0.3.1 store no pending commit. For a computed result, the client stores a
// commit marker there instead: the tombstone of a longer key in the same group, with the write's
// version. Each prefix delete of the key lists it until the floor reaches that version.
#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "protocol/data_messages.h"

namespace stripecache {

// Returns the key for which `key` is a commit marker, if it is one.
std::optional<std::string_view> ParseCommitMarker(std::string_view key);

// Sends a `request` with precedes_commit and a lease. The response reports the lease as valid only
// if the member had a pending commit or a commit marker at that time. `call` owns the steps.
void ConfirmLeasedReservation(Environment& environment, uint32_t group_count, Handle& call,
                              const Address& address, const ReserveRequest& request,
                              const std::function<void(Response<ReserveRequest>)>& on_response);

}  // namespace stripecache
