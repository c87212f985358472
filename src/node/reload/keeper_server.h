// What a memory keeper does once its node has ended or called exec.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <string>

#include "common/time.h"

namespace stripecache {

class MemoryPool;
class Node;

// What a node shares with its keeper. Each pointer is null until its target is complete.
struct KeptState {
  std::atomic<MemoryPool*> pool = nullptr;
  // Set when the node starts to serve. Until then, the inventory of its predecessor applies.
  std::atomic<const Node*> node = nullptr;
  // Set after the node's last callback.
  std::atomic<const std::string*> snapshot = nullptr;
  // Renewed by the node every second, because a stopped keeper learns of the exit late.
  std::atomic<TimePoint> resumption_deadline = TimePoint::min();
  // Both are complete before `node` is set. The first starts the crash state, and the second is for
  // a CrashStateWriter.
  std::string encoded_options;
  mutable std::string crash_state_buffer;
};

// How long the program that the node has executed may take to connect.
inline constexpr Duration kSuccessorStartupTimeout = 5min;

struct KeeperServerOptions {
  pid_t node_pid = -1;  // Set if the node is the keeper's parent.
  Duration retention{0};
  int listener = -1;
};

// Serves `state` to one process of the same user after another. Returns when nothing is left, when
// a successor asks for that, or when neither the node nor a successor has run for
// options.retention. Neither allocates nor locks, because the node may have ended at any
// instruction.
void ServeSuccessors(const KeptState& state, const KeeperServerOptions& options);

}  // namespace stripecache
