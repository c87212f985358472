// Identifies a set of namespaces, so that messages can refer to each by its index.
#pragma once

#include "access/access_table.h"

namespace stripecache {

// Ignores the limits. Returns 0 if `namespaces` is empty.
uint64_t HashPrefixes(const AccessTable::NamespaceMap& namespaces);

}  // namespace stripecache
