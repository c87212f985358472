// Converts statuses to Python exceptions. Every function requires the GIL.
#pragma once

#include <pybind11/pybind11.h>

#include <functional>
#include <string>

#include "stripecache/status.h"

namespace stripecache {

// Messages and content types may contain bytes that are not UTF-8.
pybind11::object DecodeText(const std::string& text);

// An exception that a signal handler left set takes precedence over `status`.
void RaiseIfError(const Status& status);

template <typename T>
T GetValueOrRaise(Result<T> result) {
  RaiseIfError(result.GetStatus());
  return *std::move(result);
}

// Returns the result of `function`, or the exception that it raises.
pybind11::object GetResultOrException(const std::function<pybind11::object()>& function);

}  // namespace stripecache
