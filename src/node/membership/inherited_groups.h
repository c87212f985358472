// The groups whose chunks a node has from a crashed predecessor, until a configuration names it.
#pragma once

#include <vector>

#include "node/node_context.h"

namespace stripecache {

// While the list is not empty, the controller puts the node in its predecessor's slots, or makes it
// a chunk source.
class InheritedGroups {
 public:
  InheritedGroups() = default;
  // Lists the groups of `store`, which has no records. Drops those without chunks.
  InheritedGroups(ClusterId cluster_id, ObjectStore& store);

  bool IsEmpty() const { return groups_.empty(); }
  ClusterId GetClusterId() const { return cluster_id_; }

  // Each drops the chunks that the cluster can no longer use. Call them before the table changes.
  void JoinCluster(ClusterId cluster_id, ObjectStore& store);
  void ApplyConfiguration(const GroupConfiguration& configuration, NodeContext& context);

  STRIPECACHE_FIELDS(cluster_id_, groups_)

 private:
  struct Group {
    GroupIndex index = 0;
    uint32_t generation = 0;

    STRIPECACHE_FIELDS(index, generation)
  };

  ClusterId cluster_id_{};
  std::vector<Group> groups_;  // Sorted by index.
};

}  // namespace stripecache
