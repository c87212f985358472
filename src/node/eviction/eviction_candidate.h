// The values that a node has sampled or selected for eviction.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "placement/cluster_map.h"

namespace stripecache {

struct EvictionCandidate {
  GroupIndex group = 0;
  std::string key;
  double retention_value = 0;
  uint64_t chunk_bytes = 0;
  // The remaining fields are set only if the cluster has namespaces.
  size_t namespace_index = 0;
  uint64_t charged_bytes = 0;
  double hit_density = 0;  // The retention value at a recompute cost of 1.
  // Set by NamespaceArbiter::RankNamespacesFirst: the retention value before it, and the number of
  // candidates of the namespace.
  double value_in_namespace = 0;
  size_t compared_count = 0;
};

struct VictimSelection {
  std::vector<EvictionCandidate> victims;  // The least valuable first.
  // Sampled objects whose gets this node does not see, so that only another member can rank them.
  std::vector<EvictionCandidate> unobserved;
  // Set, without victims, if the samples were unusually valuable. The caller selects again.
  bool needs_more_samples = false;
};

}  // namespace stripecache
