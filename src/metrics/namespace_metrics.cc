#include "metrics/namespace_metrics.h"

#include <span>

#include "common/text.h"
#include "node/namespaces/namespace_tracker.h"

namespace stripecache {

void AddNamespaceMetrics(const NamespaceTracker& namespaces, MetricsSnapshot& snapshot) {
  using State = UsageCounter::NamespaceState;
  if (!namespaces.counter.HasNamespaces()) return;
  std::span<const State> states = namespaces.counter.GetNamespaces();
  // The other keys have the empty label, so a namespace with the empty prefix replaces them.
  if (states.front().prefix.empty()) states = states.first(states.size() - 1);
  const auto add_metric = [&](auto add_sample, std::string_view name, std::string_view help,
                              absl::FunctionRef<double(const State&)> get_value) {
    for (const State& state : states)
      (snapshot.*add_sample)(name, help, get_value(state), {{"prefix", EscapeText(state.prefix)}});
  };
  const auto add_gauge = std::bind_front(add_metric, &MetricsSnapshot::AddGauge);
  const auto add_counter = std::bind_front(add_metric, &MetricsSnapshot::AddCounter);
  const auto slot_count = static_cast<double>(namespaces.counter.GetSlotCount());
  const auto get_share = [slot_count](uint64_t NamespaceTotals::*field) {
    return [=](const State& state) {
      return static_cast<double>(state.counts.totals.*field) / slot_count;
    };
  };
  add_gauge("namespace_used_bytes", "This node's share of what counts toward the quota",
            get_share(&NamespaceTotals::used_bytes));
  add_gauge("namespace_objects", "This node's share of the objects",
            get_share(&NamespaceTotals::object_count));
  add_gauge("namespace_memory_bytes", "This node's share of the chunks and records",
            get_share(&NamespaceTotals::memory_bytes));
  add_gauge("namespace_quota_bytes", "The quota, or 0",
            [](const State& state) { return state.limits.quota_bytes; });
  add_gauge("namespace_reserve_bytes", "The reserve, or 0",
            [](const State& state) { return state.limits.reserve_bytes; });
  add_counter("namespace_hits_total", "Gets that found a value; one node counts each get",
              [](const State& state) { return state.events.hit_count; });
  add_counter("namespace_misses_total", "Gets that found no value; one node counts each get",
              [](const State& state) { return state.events.miss_count; });
  add_counter("namespace_evicted_misses_total", "The misses whose value had been evicted",
              [](const State& state) { return state.events.evicted_miss_count; });
  add_counter("namespace_quota_evictions_total", "Objects that this node evicted for the quota",
              [](const State& state) { return state.events.quota_eviction_count; });
  add_counter("namespace_memory_evictions_total", "Objects that this node evicted to free memory",
              [](const State& state) { return state.events.memory_eviction_count; });
  snapshot.AddGauge("namespace_reserve_factor",
                    "Below 1 if the reserves in use exceed the capacity",
                    namespaces.estimator.GetReserveFactor());
}

}  // namespace stripecache
