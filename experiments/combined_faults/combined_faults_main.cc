// Measures get latency through pauses, reloads, a lost rack and joins on the simulator, which has
// no CPU time. Usage: combined_faults_experiment SEED STALLED_NODE_COUNT journal/combined-faults.md
// has the results.
#include <absl/strings/numbers.h>

#include <algorithm>
#include <cmath>
#include <list>
#include <map>

#include "simulation/simulated_cluster.h"

namespace stripecache {
namespace {

constexpr uint32_t kNodeCount = 200;
constexpr uint32_t kRackCount = 10;
constexpr int kObjectCount = 8000;
constexpr int kClientCount = 16;
constexpr int kGetsPerSecond = 1000;
constexpr int kFaultSecond = 15;
constexpr int kEndSecond = 75;

class Experiment {
 public:
  explicit Experiment(uint64_t seed) : cluster_(MakeOptions(seed)) {
    for (int index = 0; index < kClientCount; ++index)
      cluster_.AddClient(10s, {.share_transfers = false});
    const std::string value(256 * kKiB, 'v');
    for (int index = 0; index < kObjectCount; ++index) {
      const auto size_bytes =
          static_cast<size_t>(4 * kKiB * std::pow(64, index / (1.0 * kObjectCount)));
      const Write write{std::to_string(index), Segments{AsBytes(value).first(size_bytes)}};
      CHECK(cluster_.RunOperation<WriteOperation>(DrawClient(), write).IsOk());
    }
    for (uint32_t index = 0; index < kNodeCount; ++index) {
      (index % kRackCount == 0 ? lost_processes_ : surviving_processes_)
          .push_back(cluster_.GetNodes()[index].process);
    }
  }

  // The stalled nodes run for only half of every 200 ms, as on an overcommitted host.
  void RunGets(int stalled_node_count) {
    constexpr Duration kInterval = Duration(1s) / kGetsPerSecond;
    for (Duration time = 0s; time < kEndSecond * 1s; time += kInterval) {
      for (int index = 0; index < stalled_node_count; ++index) {
        if ((time + index * 37ms) % 200ms == 0s) PauseProcess(*surviving_processes_[index], 100ms);
      }
      if (time >= kFaultSecond * 1s) InjectFaults(time - kFaultSecond * 1s);
      StartGet(time / 1s);
      network_.RunFor(kInterval);
      std::erase_if(gets_, [](const Get& get) { return get.operation->IsDone(); });
    }
    network_.RunFor(20s);
  }

  void PrintReport() {
    // The clients learn their timeouts in the first seconds.
    for (const auto& [first, end] : {std::pair(5, kFaultSecond), {kFaultSecond, kEndSecond}}) {
      std::vector<Duration> all_latencies;
      double worst_ms = 0;
      for (int second = first; second < end; ++second) {
        worst_ms = std::max(worst_ms, ComputeQuantileMs(latencies_[second], 0.99));
        std::ranges::copy(latencies_[second], std::back_inserter(all_latencies));
      }
      fmt::print("p50 {:.2f} p99 {:.2f} p99.9 {:.1f} worst second {:.1f} ms | ",
                 ComputeQuantileMs(all_latencies, 0.5), ComputeQuantileMs(all_latencies, 0.99),
                 ComputeQuantileMs(all_latencies, 0.999), worst_ms);
    }
    fmt::print("{} hedges, {} spare requests\n", network_.GetCounter("get.hedge"),
               network_.GetCounter("get.spare_request"));
  }

 private:
  struct Get {
    std::string buffer;
    std::optional<ReadOperation> operation;
  };

  static SimulatedClusterOptions MakeOptions(uint64_t seed) {
    SimulatedClusterOptions options{
        .seed = seed,
        .node_count = kNodeCount,
        .rack_count = kRackCount,
        .parameters = {.group_count = 1024, .parity_chunk_count = 3, .scale_divisor = 256},
        .network = {.min_delay = 400us,
                    .max_delay = 800us,
                    .outlier_probability = 0.05,
                    .max_outlier_delay = 3ms,
                    .max_piece_bytes = kGiB}};
    // A node reads its chunks in 256 s, as in the profile combined-faults.
    options.node.maintenance.repair_bytes_per_second = kObjectCount * 80 * kKiB / kNodeCount / 256;
    return options;
  }

  static double ComputeQuantileMs(std::vector<Duration>& latencies, double fraction) {
    std::ranges::sort(latencies);
    return 1000 * ToSeconds(latencies.at(
                      static_cast<size_t>(fraction * static_cast<double>(latencies.size()))));
  }

  SimulatedClient& DrawClient() { return network_.DrawElement(cluster_.GetClients()); }

  void PauseProcess(SimulatedProcess& process, Duration duration) {
    if (process.IsPaused()) return;
    process.Pause();
    resume_timers_.push_back(timer_process_.StartTimer(duration, [&process] { process.Resume(); }));
  }

  // A reload is a pause of its measured median length.
  void InjectFaults(Duration time) {
    if (time % 250ms == 0s) PauseProcess(*network_.DrawElement(surviving_processes_), 500ms);
    if (time % 500ms == 0s) PauseProcess(*surviving_processes_[time / 500ms], 232ms);
    if (time == 5s) std::ranges::for_each(lost_processes_, &SimulatedProcess::Pause);
    for (uint32_t count = 0; time == 10s && count < kNodeCount / 10; ++count) cluster_.AddNode();
  }

  void StartGet(int64_t second) {
    Get& get = gets_.emplace_back();
    get.operation.emplace(DrawClient().GetContext(),
                          std::to_string(network_.DrawInteger(0, kObjectCount - 1)),
                          MakeGetOptions(get.buffer));
    get.operation->Start(
        [this, &get, second, start_time = network_.GetTime()](const auto& outcome) {
          CHECK(outcome.IsOk() && outcome->record.IsValue() &&
                get.buffer.find_first_not_of('v') == std::string::npos);
          latencies_[second].push_back(network_.GetTime() - start_time);
        });
  }

  SimulatedCluster cluster_;
  SimulatedNetwork& network_ = cluster_.GetNetwork();
  SimulatedProcess& timer_process_ = network_.AddProcess();
  std::vector<SimulatedProcess*> lost_processes_;
  std::vector<SimulatedProcess*> surviving_processes_;
  std::vector<Handle> resume_timers_;
  std::list<Get> gets_;
  std::map<int64_t, std::vector<Duration>> latencies_;  // By the second of the get's start.
};

}  // namespace
}  // namespace stripecache

int main(int argument_count, char** arguments) {
  uint64_t seed = 0;
  int stalled_node_count = 0;
  if (argument_count != 3 || !absl::SimpleAtoi(arguments[1], &seed) ||
      !absl::SimpleAtoi(arguments[2], &stalled_node_count) || stalled_node_count > 100) {
    fmt::print(stderr, "usage: {} SEED STALLED_NODE_COUNT, of at most 100\n", arguments[0]);
    return 2;
  }
  spdlog::set_level(spdlog::level::off);
  stripecache::Experiment experiment(seed);
  experiment.RunGets(stalled_node_count);
  experiment.PrintReport();
}
