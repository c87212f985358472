// The state store of replicated controllers: two keys in etcd, through its JSON gateway.
#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include "controller/state_store.h"
#include "net/event_loop.h"

namespace stripecache {

struct EtcdOptions {
  std::vector<std::string> endpoints;  // Such as "http://10.0.0.1:2379".
  // Clusters that share an etcd need different prefixes.
  std::string key_prefix = "/stripecache/";
  // A standby takes over this long after the leader's last renewal.
  std::chrono::seconds lease_time_to_live = 5s;
  Duration request_timeout = 2s;
};

// Connects lazily. Fails with kInvalidArgument for a malformed endpoint. `loop` must outlive the
// store.
Result<std::unique_ptr<StateStore>> OpenEtcdStateStore(EventLoop& loop, const EtcdOptions& options);

}  // namespace stripecache
