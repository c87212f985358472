// Encodes configurations as a ConfigurationList, without copying them into one.
#pragma once

#include <vector>

#include "placement/cluster_map.h"

namespace stripecache {

struct ConfigurationListView {
  std::vector<const GroupConfiguration*> configurations;

  void WriteTo(ByteWriter& writer) const;
};

}  // namespace stripecache
