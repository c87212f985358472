// Collects the writes to a file as the parts of one value.
#pragma once

#include <pybind11/pybind11.h>

namespace stripecache {

void DefineValuePartsClass(pybind11::module_& module);

}  // namespace stripecache
