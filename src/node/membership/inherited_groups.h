// The groups whose chunks a node has from a crashed predecessor, until a configuration names it.
#pragma once

#include <string_view>
#include <vector>

#include "node/node_context.h"
#include "node/store/inventory_writer.h"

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

  // The latest incarnations that have had this memory, from the oldest. Unlike the groups, they
  // pass to the next process at the end of the inventory, which a crash also leaves.
  // For an inventory that lists none. Call it before ReadPredecessors.
  void SetPredecessor(IncarnationId incarnation) { predecessors_ = {incarnation}; }
  const std::vector<IncarnationId>& GetPredecessors() const { return predecessors_; }
  void ReadPredecessors(std::string_view inventory, IncarnationId self);
  void WritePredecessors(const InventoryWriter& writer, IncarnationId self) const;
  // Whether `holder` is another incarnation of the node that now runs as `self`.
  bool IsPredecessor(const Member& holder, const Member& self) const;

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
  std::vector<IncarnationId> predecessors_;
};

}  // namespace stripecache
