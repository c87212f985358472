#include "simulation/simulation.h"

#include "simulation/convergence.h"
#include "simulation/random_client.h"
#include "simulation/random_faults.h"
#include "simulation/random_lister.h"
#include "simulation/simulated_host_memory.h"

namespace stripecache {
namespace {

constexpr Duration kOperatorInterval = 5s;
constexpr Duration kRecoveryTimeout = 90s;
// Repair that has read nothing for this long may be waiting for free memory.
constexpr Duration kRepairStallTimeout = 20s;
// Three times what a node needs to decode all its chunks with k = 10.
constexpr Duration kRepairTimeout = 3 * 10 * 256s;
// With Scenario::has_early_fences, a checkpoint can fence a write in a cluster without faults.
constexpr int kMaxFencedWriteCount = 8;

Duration GetConvergenceTimeout(const Scenario& scenario) {
  // Small pages make a round take seconds, and it may repair or declare lost only one key.
  const bool is_repair_slow =
      std::cmp_less(scenario.cluster.node.maintenance.page_key_count, scenario.key_count);
  return kRecoveryTimeout + (is_repair_slow ? scenario.key_count * 7s : 0s);
}

class Simulation {
 public:
  Simulation(const Scenario& scenario, bool has_listings, bool has_host_cache)
      : scenario_(scenario),
        cluster_(scenario_.cluster),
        network_(cluster_.GetNetwork()),
        checker_(cluster_),
        faults_(scenario_, cluster_, checker_) {
    cluster_.LogEvent("{}", FormatScenario(scenario_));
    for (int index = 0; index < scenario_.client_count; ++index) AddClient(index > 1);
    if (has_host_cache) AddHostCache();
    if (has_listings) lister_.emplace(scenario_, cluster_, checker_);
  }
  ~Simulation() { network_.CrashAllProcesses(); }

  SimulationResult RunRounds() {
    VerifyRecovery();
    for (int round = 0; round < scenario_.round_count && !checker_.HasViolation(); ++round) {
      FillCache();
      checker_.GetEvictionLedger().StartRound();
      const bool has_writes = scenario_.fill_percent == 0 || network_.DrawBoolean(0.6);
      cluster_.LogEvent("a round {} writes starts", has_writes ? "with" : "without");
      for (RandomClient& client : clients_) client.StartCalls(has_writes, filler_count_);
      if (lister_) lister_->StartCalls();
      faults_.RunRound();
      if (lister_) lister_->StopCalls();
      for (RandomClient& client : clients_) client.StopCalls();
      WaitForClients();
      VerifyServiceWithoutOperator();
      VerifyRecovery();
    }
    for (RandomClient& client : clients_) client.AbandonWrite();
    if (lister_) lister_->CheckListings();
    cluster_.LogStores();
    return {checker_.FinishCheck(), network_.GetCounters(), network_.GetEventCount()};
  }

 private:
  void AddClient(bool may_be_read_only) {
    ClientTuning tuning;
    if (network_.DrawBoolean(0.3)) tuning.fixed_window_bytes = 16 * kMiB;
    if (network_.DrawBoolean(0.2)) tuning.fixed_window_bytes = 32 * kKiB;
    if (network_.DrawBoolean(0.3)) tuning.extra_member_count = 0;
    if (network_.DrawBoolean(0.4)) tuning.data_chunk_count = network_.DrawInteger(1, 3);
    const bool is_read_only = may_be_read_only && network_.DrawBoolean(0.3);
    SimulatedClient& client = cluster_.AddClient(
        scenario_.client_timeout, tuning, is_read_only ? Role::kRead : Role::kWrite, host_table_);
    for (uint64_t count = network_.DrawInteger(1, scenario_.max_thread_count); count > 0; --count) {
      clients_.emplace_back(scenario_, cluster_, checker_, client, is_read_only);
    }
  }

  // The cache holds 1 to 8 of the largest values.
  void AddHostCache() {
    const uint64_t unit_bytes = scenario_.max_value_bytes / 32 + 1;
    const uint64_t unit_count = 32 << network_.DrawInteger(0, 3);
    host_memory_ = std::make_shared<SimulatedHostMemory>(network_, unit_bytes, unit_count,
                                                         network_.DrawBoolean(0.3) ? 0.05 : 0);
    host_cache_.emplace(host_memory_, unit_bytes * unit_count);
    for (SimulatedClient& client : cluster_.GetClients()) {
      client.process.ShareClock(cluster_.GetClients().front().process);
      client.state.get_host_cache = [this] { return &*host_cache_; };
    }
    ScheduleHostCacheFault(/*may_damage=*/network_.DrawBoolean(0.3));
  }

  void ScheduleHostCacheFault(bool may_damage) {
    SimulatedProcess& process = cluster_.GetClients().front().process;
    host_cache_timer_ = process.StartTimer(network_.DrawDuration(1ms, 2s), [=, this, &process] {
      const HostMemory::Layout& layout = host_memory_->GetLayout();
      if (may_damage)
        host_memory_->DamageByte(
            network_.DrawInteger(0, layout.unit_bytes * layout.headers.size() - 1));
      host_memory_->has_room = network_.DrawBoolean(0.95);
      host_cache_->ReleaseMemory(process.GetTime());
      ScheduleHostCacheFault(may_damage);
    });
  }

  void WaitForClients() {
    const auto are_idle = [&] {
      return std::ranges::all_of(clients_, &RandomClient::IsIdle) &&
             (!lister_ || lister_->IsIdle());
    };
    if (!network_.RunUntil(are_idle, kRecoveryTimeout)) {
      checker_.ReportViolation("blocked_call",
                               "a call does not return although the faults have ended");
    }
  }

  void VerifyServiceWithoutOperator() {
    const auto is_serving = [](const SimulatedController& entry) {
      return entry.controller->IsLeader() && entry.controller->GetStatus().IsServing();
    };
    const TimePoint deadline = network_.GetTime() + kRecoveryTimeout;
    do {
      // A reset that was accepted during the faults can start after them, on members that are gone.
      if (checker_.HasViolation() || !faults_.HasTolerableLosses()) return;
      if (network_.GetTime() >= deadline) {
        return checker_.ReportViolation("blocked_group", "a group waits for an operator");
      }
      network_.RunFor(kOperatorInterval);
    } while (std::ranges::none_of(cluster_.GetControllers(), is_serving));
    VerifyGets(0, scenario_.key_count);
  }

  void VerifyGets(int first_key_index, int key_count) {
    for (int count = 0; count < key_count; ++count) {
      network_.DrawElement(clients_).VerifyGet(first_key_index + count);
      WaitForClients();
    }
  }

  void VerifyWrite(int key_index, CallType type) {
    RandomClient& candidate = network_.DrawElement(clients_);
    RandomClient& writer = candidate.IsReadOnly() ? clients_.front() : candidate;
    for (int count = 0; count < kMaxFencedWriteCount; ++count) {
      writer.VerifyWrite(key_index, type);
      WaitForClients();
      if (checker_.HasViolation() || writer.HasLastCallSucceeded()) return;
    }
    checker_.ReportViolation(
        "failed_write", fmt::format("{} consecutive writes of {} were fenced", kMaxFencedWriteCount,
                                    GetScenarioKey(key_index)));
  }

  void FillCache() {
    if (scenario_.fill_percent == 0) return;
    const auto has_reached_85_percent = [](const SimulatedNode& node) {
      if (!node.node) return false;
      const NodeStatistics statistics = node.GetStore().GetStatistics();
      return statistics.resident_bytes * 100 >= statistics.memory_bytes * 85;
    };
    const uint64_t eviction_count = network_.GetCounter("eviction.evicted");
    while (!checker_.HasViolation() && network_.GetCounter("eviction.evicted") == eviction_count &&
           (scenario_.fill_percent == 100 ||
            std::ranges::none_of(cluster_.GetNodes(), has_reached_85_percent))) {
      VerifyWrite(scenario_.key_count + filler_count_++, CallType::kSet);
      if (filler_count_ > 10'000)
        checker_.ReportViolation("failed_write", "sets do not fill the cache");
    }
    // Lets the last evictions finish. A node may postpone them by 5 s.
    const uint64_t postponement_count = network_.GetCounter("eviction.postponed");
    network_.RunFor(2s);
    if (network_.GetCounter("eviction.postponed") > postponement_count) network_.RunFor(5s);
  }

  void DeleteHalfOfFillers() {
    cluster_.LogEvent("deleting objects, because repair lacks memory");
    cluster_.GetClients().front().process.CountEvent("simulation.repair_without_memory");
    for (int count = (filler_count_ - deleted_filler_count_) / 2; count > 0; --count) {
      const int key_index = scenario_.key_count + deleted_filler_count_++;
      VerifyGets(key_index, 1);
      VerifyWrite(key_index, CallType::kDelete);
    }
  }

  uint64_t GetSentBytes() {
    uint64_t size_bytes = 0;
    for (const SimulatedNode& node : cluster_.GetNodes()) {
      if (node.node) size_bytes += node.GetStore().GetChunkStore().GetSentBytes();
    }
    return size_bytes;
  }

  Status WaitForRepair() {
    const TimePoint deadline =
        network_.GetTime() +
        (scenario_.fill_percent > 0 ? kRepairTimeout : GetConvergenceTimeout(scenario_));
    for (Duration stall_time{0};;) {
      faults_.RunOperatorCommands();
      const uint64_t sent_bytes = GetSentBytes();
      // A full cache makes each check expensive.
      if (filler_count_ > 0) network_.RunFor(kOperatorInterval);
      Status status = WaitForConvergence(cluster_, filler_count_ > 0 ? 0s : kOperatorInterval);
      stall_time = GetSentBytes() == sent_bytes ? stall_time + kOperatorInterval : 0s;
      if (status.IsOk() || checker_.HasViolation() || network_.GetTime() >= deadline) return status;
      if (stall_time < kRepairStallTimeout) continue;
      const Status exhaustion = CheckMemoryExhaustion(cluster_);
      if (exhaustion.IsOk()) {
        cluster_.LogEvent("{}", status.GetMessage());
        DeleteHalfOfFillers();
        stall_time = 0s;
      } else if (stall_time >= GetConvergenceTimeout(scenario_)) {
        return MakeError(status.GetCode(), "{}, although {}", status.GetMessage(),
                         exhaustion.GetMessage());
      }
    }
  }

  void VerifyRecovery() {
    if (checker_.HasViolation()) return;
    const Status status = WaitForRepair();
    if (!status.IsOk()) return checker_.ReportViolation("no_convergence", status.GetMessage());
    cluster_.LogEvent("the cluster has converged");
    checker_.GetChunkLedger().ObserveRepairs(/*has_converged=*/true);
    VerifyGets(scenario_.key_count, filler_count_);
    for (int key_index = 0; key_index < scenario_.key_count; ++key_index) {
      VerifyGets(key_index, 1);
      VerifyWrite(key_index, CallType::kSet);
    }
  }

  const Scenario scenario_;
  SimulatedCluster cluster_;
  // The clients' clocks are unrelated, so each finds the others' entries invalid.
  const std::shared_ptr<HostTable> host_table_ = std::make_shared<HostTable>();
  SimulatedNetwork& network_;
  PromiseChecker checker_;
  RandomFaults faults_;
  std::shared_ptr<SimulatedHostMemory> host_memory_;
  std::optional<HostCache> host_cache_;
  Handle host_cache_timer_;
  std::deque<RandomClient> clients_;
  std::optional<RandomLister> lister_;
  int filler_count_ = 0;
  int deleted_filler_count_ = 0;
};

}  // namespace

SimulationResult RunSimulation(uint64_t seed, bool has_listings, bool has_host_cache) {
  Scenario scenario = DrawScenario(seed);
  // A listing of one group sends no ListGroupsRequest.
  uint32_t& group_count = scenario.cluster.parameters.group_count;
  if (has_listings && group_count == 1) group_count = 4;
  // More gets then overlap.
  if (has_host_cache) scenario.max_thread_count = 6;
  return Simulation(scenario, has_listings, has_host_cache).RunRounds();
}

}  // namespace stripecache
