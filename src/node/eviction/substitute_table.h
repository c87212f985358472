// Lists a node's substitutes: the chunks that it decoded in place of originals on absent nodes.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <string>
#include <vector>

#include "node/node_context.h"

namespace stripecache {

struct Substitute {
  std::string key;
  ChunkId chunk;
  int8_t redundancy = 0;  // Of the stripe without this chunk. Must be positive.

  STRIPECACHE_FIELDS(key, chunk, redundancy)
};

// A substitute may be freed only while its group lacks no other nodes than when it was decoded,
// because a further failure may have made it indispensable.
class SubstituteTable {
 public:
  explicit SubstituteTable(NodeContext& context);

  // Has no effect unless the map shows an absent holder in `group`.
  void AddSubstitute(GroupIndex group, Substitute substitute);
  // Frees substitutes of about `size_bytes`, or as many as one callback allows, starting with the
  // most redundant stripes. Returns false if none may be freed.
  bool FreeSubstitutes(uint64_t size_bytes);
  // Returns the nodes that `group` must not release, because they have the originals of substitutes
  // that this node may soon have to free.
  std::vector<Address> ListRetainedSources(GroupIndex group);

  void WriteSnapshot(ByteWriter& writer) const;
  // Returns false if the input is invalid. An empty input, as release 0.2.0 leaves, is valid.
  bool RestoreSnapshot(ByteReader& reader);

 private:
  using AddressSet = absl::btree_set<Address>;
  using NodeSet = absl::flat_hash_set<IncarnationId>;

  // The substitutes of one group that were decoded while the same holders were absent.
  struct Outage {
    AddressSet absent_holders;  // By address, because a restarted node inherits the originals.
    std::vector<IncarnationId> present_members;
    TimePoint last_absence_time;
    size_t slot_count = 0;
    std::vector<Substitute> substitutes;  // In the order of repair, so roughly by redundancy.
  };

  NodeSet ListReachableNodes() const;
  // Omits the nodes whose capacity will not return.
  AddressSet ListAbsentHolders(GroupIndex group, const NodeSet& reachable) const;
  bool HasFurtherFailure(GroupIndex group, const Outage& outage, const NodeSet& reachable) const;
  // Makes the substitutes ordinary chunks once their originals are back in use or are gone.
  void RemoveEndedOutages(GroupIndex group);

  NodeContext& context_;
  std::multimap<GroupIndex, Outage> outages_;  // Only of held groups.
};

}  // namespace stripecache
