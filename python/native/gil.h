// Runs client calls without the GIL, and lets their callbacks take it back.
#pragma once

#include <absl/cleanup/cleanup.h>

namespace stripecache {

void ReleaseGil();
// Requires an earlier ReleaseGil on this thread. Never returns if the interpreter is shutting down.
void AcquireGil();
bool IsGilReleased();

template <typename Function>
auto RunWithoutGil(const Function& function) {
  ReleaseGil();
  const absl::Cleanup acquire = AcquireGil;
  return function();
}

// Requires the GIL, or an enclosing RunWithoutGil.
template <typename Function>
auto RunWithGil(const Function& function) {
  if (!IsGilReleased()) return function();
  AcquireGil();
  const absl::Cleanup release = ReleaseGil;
  return function();
}

// Implements ClientOptions::is_interrupted: on the main thread, runs Python's signal handlers, and
// returns whether one raised. The exception stays set.
bool RunSignalHandlers();

}  // namespace stripecache
