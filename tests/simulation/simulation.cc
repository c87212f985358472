#include "simulation/simulation.h"

#include "simulation/convergence.h"
#include "simulation/random_client.h"
#include "simulation/random_faults.h"

namespace stripecache {
namespace {

constexpr Duration kOperatorInterval = 5s;
constexpr Duration kRecoveryTimeout = 90s;

Duration GetConvergenceTimeout(const Scenario& scenario) {
  // Small pages make a round take seconds, and it may repair or declare lost only one key.
  const bool is_repair_slow =
      std::cmp_less(scenario.cluster.node.maintenance.page_key_count, scenario.key_count);
  return kRecoveryTimeout + (is_repair_slow ? scenario.key_count * 7s : 0s);
}

class Simulation {
 public:
  explicit Simulation(uint64_t seed)
      : scenario_(DrawScenario(seed)),
        cluster_(scenario_.cluster),
        network_(cluster_.GetNetwork()),
        checker_(cluster_, scenario_.has_memory_pressure),
        faults_(scenario_, cluster_, checker_) {
    cluster_.LogEvent("{}", FormatScenario(scenario_));
    for (int index = 0; index < scenario_.client_count; ++index) AddClient(index > 1);
  }
  ~Simulation() { network_.CrashAllProcesses(); }

  SimulationResult RunRounds() {
    VerifyRecovery();
    for (int round = 0; round < scenario_.round_count && !checker_.HasViolation(); ++round) {
      for (RandomClient& client : clients_) client.StartCalls();
      faults_.RunRound();
      for (RandomClient& client : clients_) client.StopCalls();
      WaitForClients();
      VerifyServiceWithoutOperator();
      VerifyRecovery();
    }
    for (RandomClient& client : clients_) client.AbandonWrite();
    cluster_.LogStores();
    return {checker_.FinishCheck(), network_.GetCounters(), network_.GetEventCount()};
  }

 private:
  void AddClient(bool may_be_read_only) {
    ClientTuning tuning;
    tuning.detect_loopback = network_.DrawBoolean(0.3);
    if (network_.DrawBoolean(0.2)) tuning.fixed_window_bytes = 32 * kKiB;
    if (network_.DrawBoolean(0.3)) tuning.extra_member_count = 0;
    if (network_.DrawBoolean(0.4)) tuning.data_chunk_count = network_.DrawInteger(1, 3);
    const bool is_read_only = may_be_read_only && network_.DrawBoolean(0.3);
    SimulatedClient& client = cluster_.AddClient(scenario_.client_timeout, tuning,
                                                 is_read_only ? Role::kRead : Role::kWrite);
    for (uint64_t count = network_.DrawInteger(1, scenario_.max_thread_count); count > 0; --count) {
      clients_.emplace_back(scenario_, cluster_, checker_, client, is_read_only);
    }
  }

  void WaitForClients() {
    const auto are_idle = [&] { return std::ranges::all_of(clients_, &RandomClient::IsIdle); };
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
    for (int key_index = 0; key_index < scenario_.key_count; ++key_index) {
      network_.DrawElement(clients_).VerifyGet(key_index);
      WaitForClients();
    }
  }

  void VerifyRecovery() {
    if (checker_.HasViolation()) return;
    const TimePoint deadline = network_.GetTime() + GetConvergenceTimeout(scenario_);
    Status status;
    do {
      faults_.RunOperatorCommands();
      status = WaitForConvergence(cluster_, kOperatorInterval);
    } while (!status.IsOk() && network_.GetTime() < deadline);
    if (!status.IsOk()) return checker_.ReportViolation("no_convergence", status.GetMessage());
    cluster_.LogEvent("the cluster has converged");
    checker_.GetChunkLedger().ObserveRepairs(/*has_converged=*/true);
    for (int key_index = 0; key_index < scenario_.key_count; ++key_index) {
      network_.DrawElement(clients_).VerifyGet(key_index);
      WaitForClients();
      RandomClient& writer = network_.DrawElement(clients_);
      (writer.IsReadOnly() ? clients_.front() : writer).VerifySet(key_index);
      WaitForClients();
    }
  }

  const Scenario scenario_;
  SimulatedCluster cluster_;
  SimulatedNetwork& network_;
  PromiseChecker checker_;
  RandomFaults faults_;
  std::deque<RandomClient> clients_;
};

}  // namespace

SimulationResult RunSimulation(uint64_t seed) { return Simulation(seed).RunRounds(); }

}  // namespace stripecache
