// The cluster map that a controller serves, whole or as the changes after a version.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/map_change_index.h"

namespace stripecache {

class MapPublisher {
 public:
  MapPublisher(ClusterMap map, uint64_t term);

  const ClusterMap& GetMap() const { return map_; }
  MapVersion GetVersion() const { return changes_.GetVersion(); }
  // The revision of the last change to a group.
  uint64_t GetGroupRevision() const { return group_revision_; }
  // See MapChangeIndex.
  std::optional<size_t> CountChanges(const MapVersion& known) const {
    return changes_.CountChanges(known);
  }
  // Returns what changed after `known`: everything if that is from another term.
  MapUpdate BuildUpdate(const MapVersion& known) const;
  GetEncodedMapRequest::Reply BuildReply(const GetEncodedMapRequest& request);

  // `nodes` is sorted by node_id.
  void PublishNodes(std::vector<NodeInfo> nodes);
  void PublishControllers(const std::vector<Address>& controllers);
  // Does nothing if the map has this epoch.
  void PublishConfiguration(const GroupConfiguration& configuration);
  // Does nothing unless `level` exceeds that of the map.
  void RaiseFeatureLevel(FeatureLevel level);

 private:
  void StartRevision();

  ClusterMap map_;
  MapChangeIndex changes_;
  uint64_t group_revision_ = 1;
  std::string encoded_map_;  // Empty if the map has changed since the last request for all of it.
};

}  // namespace stripecache
