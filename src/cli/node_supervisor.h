// The first process of a container whose command is `stripecache node`.
#pragma once

namespace stripecache {

// A node's exit code if another container runs the node now. The supervisor then starts a standby.
inline constexpr int kHandoverExitCode = 75;

// Whether SuperviseNode has started this process.
bool HasNodeSupervisor();
// Whether it did so because the previous process exited with kHandoverExitCode.
bool HasHandedOver();

// Whether the kernel would kill the memory keeper when this process ends, because it is the first
// of its PID namespace. False after a reload, which must keep its process id.
bool NeedsNodeSupervisor();

// Runs `arguments` as a child, forwards every signal to it, and reaps orphans. Restarts a child
// that fails and leaves a memory keeper, unless a signal has asked it to stop or it keeps failing.
// Returns the child's exit code, or 128 plus the number of the signal that ended it.
int SuperviseNode(char** arguments);

}  // namespace stripecache
