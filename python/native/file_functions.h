// The functions with which memoize observes and checks the files of a call.
#pragma once

#include <pybind11/pybind11.h>

namespace stripecache {

// Defines the functions about files that _native.pyi describes.
void DefineFileFunctions(pybind11::module_& module);

}  // namespace stripecache
