#include "gil.h"

#include <Python.h>
#include <unistd.h>

#include <utility>

namespace stripecache {
namespace {

thread_local PyThreadState* released_thread_state = nullptr;

}  // namespace

void ReleaseGil() { released_thread_state = PyEval_SaveThread(); }

void AcquireGil() {
  try {
    PyEval_RestoreThread(std::exchange(released_thread_state, nullptr));
  } catch (...) {
    // During shutdown, Python before 3.14 ends daemon threads here with pthread_exit. Unwinding
    // further would abort the process in the first destructor.
    for (;;) pause();
  }
}

bool IsGilReleased() { return released_thread_state != nullptr; }

bool RunSignalHandlers() {
  return gettid() == getpid() &&
         RunWithGil([] { return PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0; });
}

}  // namespace stripecache
