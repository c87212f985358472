// Teaches the eviction policy from the sets and gets that reach a node.
#pragma once

#include <string_view>

#include "node/store/object_store.h"

namespace stripecache {

class AccessTracker {
 public:
  explicit AccessTracker(ObjectStore& store) : store_(store) {}

  // Reports a writer's commit, after the store has merged `record`.
  void RecordCommit(GroupIndex /*group*/, std::string_view /*key*/, const Record& /*record*/) {}
  // Reports a get of a key whose gets all reach this node.
  void RecordRead(GroupIndex group, std::string_view key) { store_.RecordRead(group, key); }

 private:
  ObjectStore& store_;
};

}  // namespace stripecache
