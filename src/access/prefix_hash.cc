#include "access/prefix_hash.h"

#include <xxhash.h>

namespace stripecache {

uint64_t HashPrefixes(const AccessTable::NamespaceMap& namespaces) {
  uint64_t hash = 0;
  for (const auto& [prefix, limits] : namespaces)
    hash = XXH3_64bits_withSeed(prefix.data(), prefix.size(), hash);
  return hash;
}

}  // namespace stripecache
