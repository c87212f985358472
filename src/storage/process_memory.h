// The memory use of this process, as the operating system counts it.
#pragma once

#include <cstdint>

namespace stripecache {

// The shadow memory of a sanitizer would exceed any limit.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
inline constexpr bool kHasShadowMemory = true;
#else
inline constexpr bool kHasShadowMemory = false;
#endif

// Returns the resident set size, shared libraries included.
uint64_t ReadResidentBytes();
// Returns the part of it that maps files, which other processes share.
uint64_t ReadFileResidentBytes();

// Unmaps the pages of code and constants, which fault in again from the page cache if they are
// used. Call it after startup: the pages that only initialization needed then stop counting as
// resident.
void ReleaseCodePages();

}  // namespace stripecache
