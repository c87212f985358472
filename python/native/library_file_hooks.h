// Records the paths that compiled libraries pass to the C library, for which Python has no event.
#pragma once

#include <cstdint>
#include <vector>

#include "file_access.h"

namespace stripecache {

struct LibraryFileAccess {
  uintptr_t context_id = 0;  // From GetContextId, on the thread that made the access.
  FileAccess access;
};

// Identifies the calling thread's contextvars.Context. 0 on a thread that Python does not know.
// Does not need the GIL.
uintptr_t GetContextId();

// Hooks the libraries that were loaded since the previous call. Requires the GIL.
void InstallLibraryFileHooks();

// While recording is off, a hook only forwards its call. Thread-safe, like the following.
void SetFileRecording(bool is_enabled);
bool IsFileRecordingEnabled();

// Returns and removes the recorded accesses. Of equal ones, only the first is recorded.
std::vector<LibraryFileAccess> TakeLibraryFileAccesses();

// While it exists, the calling thread's accesses are not recorded. The C++ standard library is
// hooked too, and file_access.h uses it.
class RecordingPause {
 public:
  RecordingPause();
  RecordingPause(const RecordingPause&) = delete;
  RecordingPause& operator=(const RecordingPause&) = delete;
  ~RecordingPause();
};

}  // namespace stripecache
