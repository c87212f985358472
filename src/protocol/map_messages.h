// The requests by which clients and nodes get the changes of the cluster map.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/membership_messages.h"

namespace stripecache {

// A GetMapRequest from a client that may have a map. Release 0.3.1 answers with the whole map.
struct GetMapChangesRequest : GetMapRequest {
  // Has either `map` or `update`.
  struct Reply {
    std::optional<ClusterMap> map;
    MapVersion version;  // The default if the server does not know it.
    std::optional<MapUpdate> update;
    FeatureLevel feature_level = FeatureLevel::kLevel1;

    bool ReadFrom(ByteReader& reader) {
      ByteReader rest = reader;
      uint32_t map_size = 0;
      if (!rest.ReadFields(map_size)) return false;
      if (map_size == 0) return rest.ReadFields(version, update, feature_level) && update;
      if (!reader.ReadFields(map.emplace(), kAppended, version)) return false;
      feature_level = map->feature_level;
      return true;
    }
  };

  bool is_cluster_id_only = false;  // See GetClusterIdRequest.
  MapVersion known;
  std::vector<GroupIndex> required_groups;  // An update has these even if they have not changed.

  STRIPECACHE_FIELDS(kAppended, is_cluster_id_only, kAppended, known, required_groups)
};

// All forms of GetMapRequest, as a server handles them.
struct GetEncodedMapRequest : GetMapChangesRequest {
  struct Reply {
    std::string encoded_map;  // A cached result of EncodeClusterMap, or empty with `update`.
    MapVersion version;
    std::optional<MapUpdate> update;
    FeatureLevel feature_level = FeatureLevel::kLevel1;

    STRIPECACHE_FIELDS(encoded_map, version, update, feature_level)
  };

  Reply MakeReply(const std::string& encoded_map, const MapVersion& version) const {
    return {is_cluster_id_only ? encoded_map.substr(0, sizeof(ClusterId)) : encoded_map, version};
  }
};

// The MapUpdate of a HeartbeatReply, as a distributor passes it on.
struct ForwardedUpdate {
  MapVersion base;  // It applies to the versions from this one up to `version`.
  MapVersion version;
  std::string encoded_update;

  STRIPECACHE_FIELDS(base, version, encoded_update)
};

// Node to its distributor: returns the recent updates that end after `known`, oldest first. For the
// default `known`, any node returns its whole published map as one update, if it has that.
struct GetForwardedUpdatesRequest {
  static constexpr uint16_t kType = 220;
  static constexpr Role kRole = Role::kNode;
  using Reply = std::vector<ForwardedUpdate>;

  MapVersion known;

  STRIPECACHE_FIELDS(known)
};

}  // namespace stripecache
