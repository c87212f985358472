// Hosts in network namespaces, each with a rate-limited link to one switch.
//
// The kernel removes everything when the processes that use it have ended, so nothing needs
// cleanup. journal/network-model.md explains and validates the model.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "bench/network/delay_line.h"
#include "bench/network/link.h"
#include "local_cluster/network_namespace.h"

namespace stripecache {

struct NetworkOptions {
  std::vector<LinkOptions> server_links;  // One for each host.
  std::vector<LinkOptions> client_links;
  uint64_t switch_buffer_bytes = 0;  // Of each port.
};

class EmulatedNetwork {
 public:
  // Requires root and iproute2. The caller must have no other thread.
  static Result<std::unique_ptr<EmulatedNetwork>> Create(const NetworkOptions& options);

  std::vector<NetworkHost> GetServerHosts() const { return GetHosts(/*is_client=*/false); }
  std::vector<NetworkHost> GetClientHosts() const { return GetHosts(/*is_client=*/true); }

  // Until this call, links have no rate limit, delay or loss, which keeps the preload short.
  Status ApplyLinkOptions();

  // Returns the counts since ApplyLinkOptions.
  Result<NetworkCounters> ReadCounters() const;
  // Returns the highest number of established connections from one client host to one address.
  Result<int> CountConnectionsPerServer() const;

 private:
  struct Port {
    std::string device_name;  // In the switch.
    NetworkHost host;
    LinkOptions link;
    bool is_client = false;
  };

  Result<NetworkHost> CreateHost(std::string ip);
  Status AddPort(const LinkOptions& link, bool is_client);
  Status CreateDelayLine(const Port& port);
  Status ConfigureDevices() const;
  std::vector<NetworkHost> GetHosts(bool is_client) const;
  Result<uint64_t> CountRetransmissions() const;

  uint64_t switch_buffer_bytes_ = 0;
  std::vector<FileDescriptor> namespaces_;
  NetworkHost switch_;
  std::vector<Port> ports_;
  std::list<DelayLine> delay_lines_;
  uint64_t initial_retransmission_count_ = 0;
};

}  // namespace stripecache
