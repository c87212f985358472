// Finds and takes the page faults of a destination before its bytes arrive.
#pragma once

#include "common/bytes.h"

namespace stripecache {

// Returns whether writing `bytes` will probably take many page faults. It samples a few pages.
bool HasAbsentPages(MutableByteSpan bytes);

// Overwrites one byte of each page. Unlike MADV_POPULATE_WRITE, that does not hold the lock of the
// address space, for which the process's other threads would wait.
void WriteToEachPage(MutableByteSpan bytes);

}  // namespace stripecache
