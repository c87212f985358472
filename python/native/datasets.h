// The classes of the extension module that give the file system the rules of client/datasets.
#pragma once

#include <pybind11/pybind11.h>

#include "stripecache/client.h"

namespace stripecache {

void DefineDatasetClasses(pybind11::module_& module, pybind11::class_<Client>& client);

}  // namespace stripecache
