// Keeps the addresses of a list of host names current, without blocking its callers.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "common/time.h"
#include "net/address.h"

namespace stripecache {

// Thread-safe. A forked child must not use its parent's instance.
class NameResolver {
 public:
  explicit NameResolver(std::vector<ResolvedName> names);

  // Returns the latest results at once, and resolves the names again on another thread if those are
  // a few seconds old. A name whose lookup fails keeps its addresses.
  std::vector<ResolvedName> GetNames() const;
  std::vector<Address> GetAddresses() const { return ListAddresses(GetNames()); }

 private:
  // Shared with the thread, which may outlive the resolver.
  struct State {
    std::mutex mutex;  // Guards the members below.
    std::vector<ResolvedName> names;
    TimePoint refresh_time = TimePoint::max();
  };

  static void RefreshNames(const std::shared_ptr<State>& state, std::vector<ResolvedName> names);

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace stripecache
