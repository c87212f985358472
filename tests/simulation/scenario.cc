#include "simulation/scenario.h"

#include <cmath>

namespace stripecache {
namespace {

// Tables of 1 to 64 MiB that compress eightfold. A node holds about 100 of their chunks.
constexpr uint32_t kTableScaleDivisor = 128;
constexpr uint64_t kMinTableBytes = kMiB / 8 / kTableScaleDivisor;
constexpr uint64_t kFilledMemoryBytes = 256 * kKiB;

class Chooser {
 public:
  explicit Chooser(uint64_t seed) : random_(~seed) {}

  template <typename T>
  T ChooseValue(std::initializer_list<T> values) {
    return values.begin()[random_() % values.size()];
  }
  bool ChooseOneIn(uint64_t count) { return random_() % count == 0; }

 private:
  std::mt19937_64 random_;
};

// Small groups reach rare quorum states sooner, so most seeds use them.
void DrawTopology(Chooser& chooser, SimulatedClusterOptions& cluster) {
  const auto slot_count = chooser.ChooseValue<uint32_t>({3, 3, 3, 3, 4, 4, 5, 5, 5, 6, 7, 8, 16});
  const uint32_t max_parity = std::min(3U, (slot_count - 1) / 2);
  cluster.controller.max_slot_count = slot_count;
  cluster.parameters.parity_chunk_count = chooser.ChooseValue({1U, max_parity, max_parity});
  cluster.parameters.group_count = chooser.ChooseValue({1, 1, 1, 2, 4});
  if (slot_count <= 4 && chooser.ChooseOneIn(20)) cluster.parameters.group_count = 16;
  cluster.parameters.scale_divisor = chooser.ChooseValue({1, 4096});
  cluster.node_count = std::max(2U * cluster.parameters.parity_chunk_count + 1,
                                slot_count + chooser.ChooseValue({-2, 0, 1, 2, 3, 4}));
  cluster.rack_count = chooser.ChooseValue({1, 2, 3, 8, 1000, 1000});
  cluster.single_node_rack_count = chooser.ChooseValue({0, 0, 1, 2});
  cluster.controller_count = chooser.ChooseValue({1, 2, 2});
}

void DrawNetwork(Chooser& chooser, NetworkOptions& network) {
  network.max_delay = chooser.ChooseValue<Duration>({1ms, 5ms, 20ms, 20ms});
  network.outlier_probability = chooser.ChooseValue({0.0, 0.01, 0.1});
  network.max_outlier_delay = 50ms;
  network.max_clock_offset = 1000h;
  network.absent_page_probability = 0.3;
}

// The intervals are a fifth to a twentieth of the defaults, so that a round has several changes.
void DrawMembership(Chooser& chooser, ControllerOptions& controller, MembershipOptions& node) {
  controller.failure_detection = {
      .probe_delay = 350ms,
      .unreachable_timeout = 200ms,
      .replacement_timeout = chooser.ChooseValue<Duration>({200ms, 200ms, 1s}),
      .dead_timeout = chooser.ChooseValue<Duration>({1s, 4s, 30min, 30min, 30min}),
      .max_unconfirmed_outage = 4s,
      .slow_timeout = 400ms,
      .quarantine_timeout = chooser.ChooseValue<Duration>({600ms, 2s}),
      .short_run_limit = 6s,
      .min_stable_run = 1s};
  controller.tick_interval = 50ms;
  controller.call_timeout = 500ms;
  controller.store_interval = 100ms;
  controller.map_store_interval = chooser.ChooseValue<Duration>({0s, 2s});
  controller.recovery_delay = chooser.ChooseValue<Duration>({0s, 300ms});
  controller.preemption_backoff = chooser.ChooseValue<Duration>({100ms, 1s});
  controller.max_preemption_backoff = 4s;
  controller.rebalance_delay = chooser.ChooseValue<Duration>({0s, 300ms});
  controller.map_block_size = 5;
  controller.max_direct_map_change_count = 0;
  node.max_unconfirmed_outage = controller.failure_detection.max_unconfirmed_outage;
  node.heartbeat_interval = 200ms;
  node.drain_stall_timeout = chooser.ChooseValue<Duration>({500ms, 3s});
  node.retry_interval = 100ms;
  node.ping_interval = chooser.ChooseValue<Duration>({400ms, 2s, 2s});
  node.heartbeat_timeout = 400ms;
  node.transfer_page_key_count = chooser.ChooseValue({1, 512});
}

void DrawMaintenance(Chooser& chooser, bool has_early_fences, NodeOptions& node) {
  MaintenanceOptions& maintenance = node.maintenance;
  maintenance.busy_round_interval = chooser.ChooseValue<Duration>({30ms, 200ms});
  maintenance.idle_round_interval = 1s;
  maintenance.takeover_delay = chooser.ChooseValue<Duration>({20ms, 400ms});
  maintenance.call_timeout = chooser.ChooseValue<Duration>({300ms, 1s});
  maintenance.fence_delay = has_early_fences ? chooser.ChooseValue<Duration>({1ms, 200ms}) : 3s;
  maintenance.silent_source_timeout = chooser.ChooseValue<Duration>({1ms, 1s});
  maintenance.silent_member_timeout = chooser.ChooseValue<Duration>({300ms, 6s});
  maintenance.page_key_count = chooser.ChooseValue({1, 2, 1024});
  maintenance.max_assigned_task_count = chooser.ChooseValue({1, 256});
  maintenance.max_queued_task_count = chooser.ChooseValue({2, 2048});
  node.storage.superseded_chunk_grace = chooser.ChooseValue<Duration>({0s, 500ms, 500ms});
  if (chooser.ChooseOneIn(3)) {
    node.hot_replicas = {.window = 100ms,
                         .min_reads_per_second = 2,
                         .min_bytes_per_second = 1,
                         .overload_bytes_per_second = 100,
                         .burst_bytes_per_second = 1e5,
                         .burst_read_count = 1,
                         .max_copy_count = 1,
                         .chunk_bytes_fraction = 100,
                         .idle_timeout = 300ms};
  }
}

void DrawWorkload(Chooser& chooser, Scenario& scenario) {
  scenario.client_count = chooser.ChooseValue({2, 3, 4});
  scenario.max_thread_count = chooser.ChooseValue({2, 2, 2, 6});
  scenario.key_count = chooser.ChooseValue({1, 2, 4, 12});
  scenario.max_value_bytes = chooser.ChooseValue({100, 4000, 30000});
  scenario.max_call_interval = chooser.ChooseValue<Duration>({200ms, 500ms, 2s});
  scenario.client_timeout = scenario.has_unlimited_faults && chooser.ChooseOneIn(2) ? 1s : 10s;
  scenario.set_probability = chooser.ChooseValue({0.05, 0.2, 0.5});
  scenario.delete_probability = chooser.ChooseValue({0.0, 0.03, 0.15});
  scenario.lease_probability = chooser.ChooseValue({0.0, 0.0, 0.4});
  scenario.time_to_live_probability = chooser.ChooseValue({0.0, 0.0, 0.4});
  scenario.abandon_probability = chooser.ChooseValue({0.0, 0.1, 0.6});
  if (scenario.fill_percent == 0 && chooser.ChooseOneIn(5)) {
    // Chunks of several checksum blocks.
    scenario.max_value_bytes = 16 * kBlockBytes;
    scenario.max_call_interval = 2s;
  } else if (scenario.fill_percent == 100 && chooser.ChooseOneIn(3)) {
    scenario.key_count = 40;
    scenario.max_value_bytes = 8 * kKiB;
    scenario.set_probability = 0.5;
  } else if (scenario.fill_percent > 0) {
    scenario.max_value_bytes = std::min(scenario.max_value_bytes, 8 * kKiB);
  }
  scenario.stable_key_count = chooser.ChooseValue({0, 1, 3});
  scenario.key_count += scenario.stable_key_count;
  scenario.cluster.network.max_piece_bytes = scenario.max_value_bytes / chooser.ChooseValue({1, 8});
}

// Copying a node takes as long as it does with 96 GB.
void DrawFilledCache(Chooser& chooser, SimulatedClusterOptions& cluster) {
  cluster.node.memory_bytes = kFilledMemoryBytes;
  cluster.node.maintenance.repair_bytes_per_second = kFilledMemoryBytes / 256;
  cluster.node.maintenance.page_key_count = chooser.ChooseValue({32, 1024});
  cluster.node.maintenance.max_assigned_task_count = chooser.ChooseValue({4, 256});
  cluster.parameters.scale_divisor = kTableScaleDivisor;
  cluster.network.max_piece_bytes = chooser.ChooseValue({4 * kKiB, 64 * kKiB});
  // Only a node with slots in several groups can be asked to store more than fits.
  if (cluster.node_count > cluster.controller.max_slot_count && chooser.ChooseOneIn(2)) {
    cluster.parameters.group_count = std::max(cluster.parameters.group_count, 4U);
  }
}

// Three zones with more than m slots each are the case that needs the chunk limit.
void DrawZones(Chooser& chooser, SimulatedClusterOptions& cluster) {
  cluster.zone_count = chooser.ChooseValue({2, 3, 3, 3, 3, 4, 5});
  cluster.node.maintenance.silent_zone_timeout = cluster.node.maintenance.silent_member_timeout / 4;
  if (chooser.ChooseOneIn(3)) return;
  const uint32_t slot_count = chooser.ChooseValue({6, 6, 6, 9});
  cluster.parameters.parity_chunk_count = chooser.ChooseValue({1U, 1U, slot_count / 3 - 1});
  cluster.controller.max_slot_count = slot_count;
  cluster.node_count = slot_count + chooser.ChooseValue({0, 1, 3, 4});
}

}  // namespace

Scenario DrawScenario(uint64_t seed) {
  Chooser chooser(seed);
  Scenario scenario{.cluster = {.seed = seed}};
  scenario.round_count = chooser.ChooseValue({1, 2});
  scenario.round_duration = chooser.ChooseValue<Duration>({3s, 6s});
  scenario.has_unlimited_faults = !chooser.ChooseOneIn(3);
  scenario.has_early_fences = scenario.has_unlimited_faults || chooser.ChooseOneIn(2);
  scenario.max_fault_interval = chooser.ChooseValue<Duration>({200ms, 600ms, 2s});
  // In a nearly empty cache, changes finish fast enough for one round to have many of them.
  scenario.fill_percent = chooser.ChooseValue({85, 85, 85, 100, 100, 100, 0, 0});
  DrawTopology(chooser, scenario.cluster);
  DrawNetwork(chooser, scenario.cluster.network);
  DrawMembership(chooser, scenario.cluster.controller, scenario.cluster.node.membership);
  if (seed % 4 == 3) scenario.cluster.controller.min_batched_change_count = 1;
  DrawMaintenance(chooser, scenario.has_early_fences, scenario.cluster.node);
  DrawWorkload(chooser, scenario);
  if (scenario.fill_percent > 0) DrawFilledCache(chooser, scenario.cluster);
  if (scenario.fill_percent == 100)
    scenario.new_filler_probability = chooser.ChooseValue({0.0, 0.7});
  // Enough sets at once that their uploads wait for memory.
  if (scenario.new_filler_probability > 0 && chooser.ChooseOneIn(3)) scenario.max_thread_count = 12;
  if (chooser.ChooseOneIn(4)) DrawZones(chooser, scenario.cluster);
  return scenario;
}

uint64_t DrawFillerSize(const Scenario& scenario, const ClientTuning& tuning,
                        SimulatedNetwork& network) {
  const double exponent = static_cast<double>(network.DrawInteger(0, 600)) / 100;
  const auto size_bytes = static_cast<uint64_t>(kMinTableBytes * std::exp2(exponent));
  // If the group's size or `tuning` lowers k, the value has fewer chunks of the same size.
  const SimulatedClusterOptions& cluster = scenario.cluster;
  const uint64_t chunk_count = std::clamp<uint64_t>(size_bytes / (4 * kMinTableBytes), 4, 10);
  const uint32_t parity_count = cluster.parameters.parity_chunk_count;
  const uint64_t max_chunk_count =
      std::min({cluster.node_count, cluster.controller.max_slot_count,
                cluster.zone_count >= 3 ? 3 * parity_count : UINT32_MAX}) -
      parity_count;
  return size_bytes *
         std::min<uint64_t>(tuning.data_chunk_count.value_or(chunk_count), max_chunk_count) /
         chunk_count;
}

std::string GetScenarioKey(int key_index) { return fmt::format("key-{}", key_index); }

bool KeepsObjectInEveryGroup(const Scenario& scenario) {
  const uint32_t group_count = scenario.cluster.parameters.group_count;
  std::set<GroupIndex> groups;
  for (int count = 1; count <= scenario.stable_key_count; ++count) {
    groups.insert(GetGroupIndex(GetScenarioKey(scenario.key_count - count), group_count));
  }
  return scenario.fill_percent > 0 || groups.size() == group_count;
}

std::string FormatScenario(const Scenario& scenario) {
  const SimulatedClusterOptions& cluster = scenario.cluster;
  return fmt::format(
      "{} controllers, {} nodes, {} zones, N = {}, m = {}, {} groups, {} keys, unlimited faults: "
      "{}, "
      "{}% full, dead timeout {} s, max delay {} s, fence delay {} s, timeout {} s, "
      "{} keys per page, {} tasks per round",
      cluster.controller_count, cluster.node_count, cluster.zone_count,
      cluster.controller.max_slot_count, cluster.parameters.parity_chunk_count,
      cluster.parameters.group_count, scenario.key_count, scenario.has_unlimited_faults,
      scenario.fill_percent, ToSeconds(cluster.controller.failure_detection.dead_timeout),
      ToSeconds(cluster.network.max_delay), ToSeconds(cluster.node.maintenance.fence_delay),
      ToSeconds(scenario.client_timeout), cluster.node.maintenance.page_key_count,
      cluster.node.maintenance.max_assigned_task_count);
}

}  // namespace stripecache
