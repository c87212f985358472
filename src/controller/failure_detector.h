// Probes silent nodes, directly and through relays, and turns the outcomes into FailureEvidence.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "controller/indirect_prober.h"
#include "controller/node_table.h"

namespace stripecache {

// What was known when a probe started. Its reply cannot be older than that.
struct ProbeTarget {
  Address address;
  // The reply of another incarnation proves these dead.
  std::vector<IncarnationId> earlier_incarnations;
  // The reply of one of these can prove that it has restarted with its memory.
  std::vector<IncarnationId> stopping_incarnations;
};

class FailureDetector {
 public:
  // Gets each reply to a probe, and the relay that has carried it, if any. It must reset the
  // evidence of the incarnation that has answered.
  using ReplyCallback =
      std::function<void(const ProbeTarget&, const SelfReport&, const std::optional<Address>&)>;

  FailureDetector(Environment& environment, const ControllerOptions& options, NodeTable& table,
                  ReplyCallback on_reply);

  // An indirect probe follows when the direct one fails, or has had no answer by the next tick.
  void StartProbe(const Address& address);
  // Call once per tick_interval. Returns the part of the tick that counts against silent nodes.
  Duration AdvanceTimeouts(GroupMembershipPredicate is_in_group);

 private:
  struct Probe {
    ProbeTarget target;
    Duration age{0};
    // The probe has failed, and its entry delays the next one until it expires.
    bool is_backing_off = false;
    Handle call;
  };

  ProbeTarget DescribeTarget(const Address& address) const;
  void StartIndirectProbe(const Address& address);
  void HandleProbeResponse(const Address& address, const Response<IdentifyRequest>& response);
  void HandleIndirectResponse(const ProbeTarget& target, const Address& relay,
                              const Response<IdentifyRequest>& response);
  void ConfirmFailures(const ProbeTarget& target);
  void ExpireProbes();
  Duration ComputeSuspicionIncrement(GroupMembershipPredicate is_in_group) const;

  Environment& environment_;
  const ControllerOptions& options_;
  const FailureDetectionOptions& timeouts_;
  NodeTable& table_;
  const ReplyCallback on_reply_;
  std::map<Address, Probe> probes_;
  IndirectProber indirect_prober_{environment_, options_};
};

}  // namespace stripecache
