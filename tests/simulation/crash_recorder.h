// Records what a memory keeper would have after each instruction of an operation of its node.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "node/node.h"
#include "storage/process_memory.h"

namespace stripecache {

// Needs the trap flag. The runtime of a sanitizer does not allow a signal at every instruction.
#ifdef __x86_64__
inline constexpr bool kCanTraceInstructions = !kHasShadowMemory;
#else
inline constexpr bool kCanTraceInstructions = false;
#endif

// Returns each distinct state in order. The first precedes `operation`, and the last follows it.
// Without kCanTraceInstructions, there are no others. `node` must have a map and all its memory.
std::vector<Predecessor> RecordCrashStates(Node& node, absl::FunctionRef<void()> operation);

}  // namespace stripecache
