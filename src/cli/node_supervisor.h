// The first process of a container whose command is `stripecache node`.
#pragma once

namespace stripecache {

// Whether the kernel would kill the memory keeper when this process ends, because it is the first
// of its PID namespace. False after a reload, which must keep its process id.
bool NeedsNodeSupervisor();

// Runs `arguments` as a child, forwards every signal to it, and reaps orphans. Restarts a child
// that fails and leaves a memory keeper, unless a signal has asked it to stop or it keeps failing.
// Returns the child's exit code, or 128 plus the number of the signal that ended it.
int SuperviseNode(char** arguments);

}  // namespace stripecache
