// The cluster map that a controller serves, whole to clients and incrementally to nodes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/membership_messages.h"

namespace stripecache {

class MapPublisher {
 public:
  MapPublisher(ClusterMap map, uint64_t term);

  const ClusterMap& GetMap() const { return map_; }
  MapVersion GetVersion() const { return version_; }
  // The revision of the last change to a group.
  uint64_t GetGroupRevision() const;
  // Cached until the next change.
  const std::string& GetEncodedMap();
  // Returns what changed after `known`: everything if that is from another term.
  std::optional<MapUpdate> BuildUpdate(const MapVersion& known) const;

  // `nodes` is sorted by node_id.
  void PublishNodes(std::vector<NodeInfo> nodes);
  void PublishControllers(const std::vector<Address>& controllers);
  // Does nothing if the map has this epoch.
  void PublishConfiguration(const GroupConfiguration& configuration);
  // Does nothing unless `level` exceeds that of the map.
  void RaiseFeatureLevel(FeatureLevel level);

 private:
  uint64_t StartRevision();

  ClusterMap map_;
  MapVersion version_;
  std::vector<uint64_t> node_revisions_;   // Parallel to map_.nodes.
  std::vector<uint64_t> group_revisions_;  // Parallel to map_.groups.
  uint64_t node_removal_revision_ = 1;
  std::string encoded_map_;
};

}  // namespace stripecache
