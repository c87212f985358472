// The request that describes the process of a node or a controller (message type 69).
#pragma once

#include <string>
#include <vector>

#include "common/release.h"
#include "protocol/rpc.h"

namespace stripecache {

struct ClientActivity {
  Release release;
  Duration idle_time{0};  // Since a client of this release last read or wrote.

  STRIPECACHE_SIZED_FIELDS(release, idle_time)
};

// The default describes a daemon of the first release, which does not serve the request.
struct DaemonDescription {
  Release release;
  FeatureLevel max_feature_level = FeatureLevel::kLevel1;
  // Why a token file is invalid, so that its previous tokens still apply. Empty if all are valid.
  std::string token_file_error;
  std::vector<ClientActivity> clients;

  STRIPECACHE_FIELDS(release, max_feature_level, token_file_error, clients)
};

struct DescribeDaemonRequest {
  static constexpr uint16_t kType = 69;
  static constexpr Role kRole = Role::kRead;
  using Reply = DaemonDescription;

  STRIPECACHE_FIELDS()
};

}  // namespace stripecache
