// The calls of the extension module that list keys.
#pragma once

#include <optional>
#include <string>

#include "python_call.h"
#include "stripecache/client.h"

namespace stripecache {

CallStarter PrepareListKeys(PythonCall& call, const Client& client, const std::string& prefix);
// The arguments are those of ListQuery.
CallStarter PrepareListPage(PythonCall& call, const Client& client, const std::string& prefix,
                            const std::string& start_after, const std::optional<uint64_t>& limit,
                            const std::string& delimiter);

// The listings of memoize, which include lost files.
enum class EntrySelection : uint8_t { kAll, kAny };

CallStarter PrepareEntryListing(PythonCall& call, const Client& client, const std::string& prefix,
                                EntrySelection selection);

template <EntrySelection kSelection>
CallStarter PrepareListEntries(PythonCall& call, const Client& client, const std::string& prefix) {
  return PrepareEntryListing(call, client, prefix, kSelection);
}

}  // namespace stripecache
