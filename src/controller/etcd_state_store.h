// The state store of replicated controllers: keys in etcd, through its JSON gateway.
#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include "controller/state_store.h"
#include "http_client/http_client.h"
#include "net/loop/event_loop.h"

namespace stripecache {

struct EtcdOptions {
  std::vector<std::string> endpoints;  // Such as "https://10.0.0.1:2379".
  // With a ca_file, every endpoint must use https, and without one, http.
  TlsFiles tls_files;
  // Clusters that share an etcd need different prefixes.
  std::string key_prefix = "/stripecache/";
  // A standby takes over this long after the leader's last renewal.
  std::chrono::seconds lease_time_to_live = 5s;
  Duration request_timeout = 2s;
};

// Connects lazily. Fails with kInvalidArgument for a malformed endpoint or TLS file. `loop` must
// outlive the store.
Result<std::unique_ptr<StateStore>> OpenEtcdStateStore(EventLoop& loop, const EtcdOptions& options);

}  // namespace stripecache
