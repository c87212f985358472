// A client's copy of the cluster map.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "placement/cluster_map.h"
#include "protocol/map_version.h"

namespace stripecache {

struct MapUpdate;

using ConfigurationPointer = std::shared_ptr<const GroupConfiguration>;

// An outdated view is safe, because members reject or correct an old epoch.
class ClusterView {
 public:
  // Returns nothing until the first MergeMap.
  std::optional<ClusterParameters> GetParameters() const;
  FeatureLevel GetFeatureLevel() const;
  // Requires a map.
  ConfigurationPointer GetConfiguration(GroupIndex group) const;
  // Returns the address of `member` if the map does not list its incarnation.
  std::string GetNodeId(const Member& member) const;
  // See MapStamp.
  uint64_t GetGenerationSum() const { return generation_sum_; }
  size_t GetNodeCount() const { return nodes_.size(); }
  const std::vector<Address>& GetControllers() const { return controllers_; }
  // Returns the controllers and a few nodes that `random` selects, or nothing without a map.
  std::vector<Address> SampleMapSources(uint64_t random) const;

  // Fails if `map` belongs to another cluster than the view.
  // Adopts the newer configurations, and even an older one in place of one of `failing_epochs`: the
  // only node that had that epoch may have died. Returns whether a configuration changed.
  Result<bool> MergeMap(ClusterMap map, const std::map<GroupIndex, Epoch>& failing_epochs = {});
  // Like MergeMap. Requires a map.
  Result<bool> MergeUpdate(MapUpdate update, FeatureLevel feature_level,
                           const std::map<GroupIndex, Epoch>& failing_epochs);
  // The view has every change of the map up to this version.
  MapVersion GetVersion() const { return version_; }
  // Call after merging the reply, of `version`, to a request for the changes after `known`.
  void RecordVersion(const MapVersion& known, const MapVersion& version);
  // Moves the view to the cluster of `map`. The previous group indexes stay valid, and the new
  // members reject the operations in progress.
  void ReplaceCluster(ClusterMap map) { AdoptMap(std::move(map), {}); }
  // Returns a shared copy of `configuration`, or null if it is malformed.
  ConfigurationPointer MergeConfiguration(GroupConfiguration configuration);

 private:
  Status ValidateParameters(const ClusterParameters& parameters) const;
  bool AdoptMap(ClusterMap map, const std::map<GroupIndex, Epoch>& failing_epochs);
  void ReplaceConfiguration(ConfigurationPointer& known, ConfigurationPointer configuration);

  MapVersion version_;
  std::optional<ClusterParameters> parameters_;
  FeatureLevel feature_level_ = FeatureLevel::kLevel1;
  std::vector<Address> controllers_;
  std::vector<NodeInfo> nodes_;
  std::vector<ConfigurationPointer> groups_;
  uint64_t generation_sum_ = 0;
};

}  // namespace stripecache
