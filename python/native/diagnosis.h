// The calls of the extension module that explain misses and summarize a client's calls.
#pragma once

#include <string>

#include "python_call.h"
#include "stripecache/client.h"

namespace stripecache {

// The result has the fields of stripecache.MissExplanation, or is None if the key has a value.
CallStarter PrepareExplainMiss(PythonCall& call, const Client& client, const std::string& key);
// The result has the fields of stripecache.Statistics.
pybind11::tuple GetStatistics(const Client& client);

}  // namespace stripecache
