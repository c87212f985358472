// The profile `combined-faults`: a full cache without faults, and then with several at once.
#pragma once

#include <array>
#include <string_view>

#include "bench/workload.h"

namespace stripecache {

inline constexpr auto kCombinedFaultNames =
    std::to_array<std::string_view>({"pause", "upgrade", "backfill", "rack", "join"});

// Sets the options in which the profile differs from the others. Requires the cluster's size.
Status CompleteCombinedFaultOptions(BenchOptions& options);

// Makes the keys of `workload` the objects in use, and adds what fills the cache, the writes of new
// objects, the backfill and the faults that no other profile has.
void AddCombinedFaults(const BenchOptions& options, Workload& workload);

}  // namespace stripecache
