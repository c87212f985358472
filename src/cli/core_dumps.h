// Keeps the keys, values and tokens in a daemon's memory off the disk when the daemon crashes.
#pragma once

namespace stripecache {

// Makes a fatal signal print a stack trace instead of dumping core. Call it on the main thread.
void DisableCoreDumps();

}  // namespace stripecache
