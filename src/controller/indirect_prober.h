// Probes an address through other nodes, when the controller's own probe gets no answer.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "controller/registered_node.h"
#include "protocol/membership_messages.h"

namespace stripecache {

class IndirectProber {
 public:
  using Callback = std::function<void(const Address& relay, const Response<IdentifyRequest>&)>;

  IndirectProber(Environment& environment, const ControllerOptions& options)
      : environment_(environment), options_(options) {}

  // A probe lasts for call_timeout or until EndProbe, also if every relay has failed.
  bool HasProbe(const Address& address) const { return probes_.contains(address); }
  // The relays are those of `nodes` that the controller has most recently heard directly.
  // `callback` gets each one's response.
  void StartProbe(const Address& address, std::span<const RegisteredNode> nodes,
                  const Callback& callback);
  // Returns a random one of `nodes` whose heartbeats arrive directly.
  std::optional<Address> ChooseHeartbeatRelay(std::span<const RegisteredNode> nodes) const;
  void EndProbe(const Address& address) { probes_.erase(address); }
  // Call once per tick_interval.
  void ExpireProbes();

 private:
  struct Probe {
    Duration age{0};
    std::vector<Handle> calls;
  };

  Environment& environment_;
  const ControllerOptions& options_;
  std::map<Address, Probe> probes_;
};

}  // namespace stripecache
