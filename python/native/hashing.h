// The loops over bytes and elements in the keys of memoized calls.
#pragma once

#include <pybind11/pybind11.h>

namespace stripecache {

// Defines compute_fingerprint and has_one_type, which _native.pyi describes.
void DefineHashingFunctions(pybind11::module_& module);

}  // namespace stripecache
