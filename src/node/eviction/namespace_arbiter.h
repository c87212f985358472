// Decides which namespace loses an object when a node is short of memory.
#pragma once

#include <vector>

#include "node/eviction/namespace_sampler.h"
#include "node/namespaces/namespace_tracker.h"

namespace stripecache {

// Without namespaces, it admits every candidate and changes no value.
class NamespaceArbiter {
 public:
  NamespaceArbiter(NodeContext& context, NamespaceTracker& namespaces,
                   const AccessTracker& accesses, const ObjectRemover& remover)
      : context_(context),
        namespaces_(namespaces),
        accesses_(accesses),
        sampler_(context, namespaces.counter, accesses, remover) {}

  bool HasNamespaces() const { return namespaces_.counter.HasNamespaces(); }
  // Whether repair can evict nothing in the namespace of `key`.
  bool IsReserved(std::string_view key) const;
  // Sets the namespace and the charged size of `candidate`. Returns false if a reserve protects it.
  bool AdmitCandidate(EvictionCandidate& candidate, const EntryHeader& header,
                      EvictionCause cause) const;
  // Gives the candidates of each namespace its own hit densities, in the order of their retention
  // values. A recompute cost thus decides which object of a namespace goes, but not which
  // namespace.
  void RankNamespacesFirst(std::vector<EvictionCandidate>& candidates) const;
  // Compares a victim with a further sample of its namespace, if it has had few other candidates.
  void ReplaceExpensiveVictims(std::vector<EvictionCandidate>& victims, EvictionCause cause) const;
  // Removes the victims that, together with earlier ones, would reach into a reserve. The first
  // stays.
  void LimitVictims(std::vector<EvictionCandidate>& victims, EvictionCause cause) const;
  // Call before `victim` is evicted.
  void RecordEviction(const EvictionCandidate& victim);

  // Call if a sample of the whole node had no victim. Samples one of the namespaces that exceed
  // their reserves, and returns no victims once it has had no success with any of them.
  VictimSelection SelectBeyondReserves(uint64_t size_bytes, EvictionCause cause);
  // Call only after that, and if sets would otherwise wait forever. Selects from the namespace that
  // uses the largest part of its reserve, so that all reserves shrink in proportion.
  std::vector<EvictionCandidate> SelectWithinReserves(uint64_t size_bytes, EvictionCause cause);

 private:
  // Returns the namespaces with a value here, by falling ReserveGuard::GetReserveRatio.
  std::vector<size_t> ListNamespaces(bool exceeds_reserve, EvictionCause cause) const;
  std::vector<EvictionCandidate> SampleNamespace(size_t index, uint64_t size_bytes) const;

  NodeContext& context_;
  NamespaceTracker& namespaces_;
  const AccessTracker& accesses_;
  NamespaceSampler sampler_;
  size_t failed_sample_count_ = 0;
};

}  // namespace stripecache
