// The revision at which each entry of a server's cluster map last changed.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "protocol/map_messages.h"

namespace stripecache {

// The contents of a server's map.
struct MapContents {
  const ClusterParameters& parameters;
  const std::vector<Address>& controllers;
  const std::vector<NodeInfo>& nodes;
  FeatureLevel feature_level;
  std::function<const GroupConfiguration&(GroupIndex)> get_configuration;
};

class MapChangeIndex {
 public:
  MapVersion GetVersion() const { return version_; }
  // Starts the changes from `base` to `version`. The earlier ones become unknown unless `base` is
  // the present version.
  void StartVersion(const MapVersion& base, const MapVersion& version);

  void RecordGroup(GroupIndex group) { SetGroupRevision(group, version_.revision); }
  // The group counts as changed after every version, until the next RecordGroup.
  void RecordUnpublishedGroup(GroupIndex group) { SetGroupRevision(group, UINT64_MAX); }
  void RecordNode(const std::string& node_id) { node_revisions_[node_id] = version_.revision; }
  // Call when a node may have left the list.
  void RecordAllNodes();

  // Returns the number of nodes and groups that changed after `known`, if the index covers it.
  std::optional<size_t> CountChanges(const MapVersion& known) const;
  // Returns the entries that changed after `known`, or all if the index does not cover it.
  MapUpdate BuildUpdate(const MapVersion& known, const MapContents& map) const;
  // Returns nothing if the whole map, whose encoding is cached, is the better answer.
  std::optional<GetEncodedMapRequest::Reply> BuildReply(const GetEncodedMapRequest& request,
                                                        const MapContents& map) const;

 private:
  bool CoversVersion(const MapVersion& known) const;
  size_t CountChangedGroups(uint64_t revision) const;
  bool HasGroupChanged(GroupIndex group, uint64_t revision) const;
  void SetGroupRevision(GroupIndex group, uint64_t revision);

  MapVersion version_;
  uint64_t oldest_revision_ = 0;  // The index has every change after this one.
  uint64_t all_nodes_revision_ = 0;
  absl::btree_map<std::string, uint64_t> node_revisions_;  // Those after all_nodes_revision_.
  std::vector<uint64_t> group_revisions_;                  // Ends after the last changed group.
};

}  // namespace stripecache
