// The requests that describe the processes of daemons (message types 69 and 147).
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

struct GatewayError {
  std::string gateway_name;
  std::string token_file_error;

  STRIPECACHE_SIZED_FIELDS(gateway_name, token_file_error)
};

// The default describes a daemon of the first release, which does not serve the request.
struct DaemonDescription {
  Release release;
  FeatureLevel max_feature_level = FeatureLevel::kLevel1;
  // Why a token file is invalid, so that its previous tokens still apply. Empty if all are valid.
  std::string token_file_error;
  std::vector<ClientActivity> clients;
  std::vector<GatewayError> gateway_errors;  // Reported within kGatewayErrorLifetime.

  STRIPECACHE_FIELDS(release, max_feature_level, token_file_error, clients, kAppended,
                     gateway_errors)
};

struct DescribeDaemonRequest {
  static constexpr uint16_t kType = 69;
  static constexpr Role kRole = Role::kRead;
  using Reply = DaemonDescription;

  STRIPECACHE_FIELDS()
  static KeyAccess GetKeyAccess() { return {}; }
};

inline constexpr Duration kGatewayErrorLifetime = 5s;

// Gateway to its seeds, repeatedly while the error lasts.
struct ReportGatewayErrorRequest {
  static constexpr uint16_t kType = 147;
  static constexpr Role kRole = Role::kRead;
  using Reply = EmptyReply;

  GatewayError error;

  STRIPECACHE_FIELDS(error)
  static KeyAccess GetKeyAccess() { return {}; }
};

}  // namespace stripecache
