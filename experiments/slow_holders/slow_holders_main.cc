// Measures open-loop gets of 1 to 64 MiB in the simulator while some nodes are slow.
//
// Usage: slow_holders_experiment lan|vm LOAD healthy|capped|starved|jittery [SEED]
// LOAD is the offered fraction of each host's link. See journal/slowest-holder.md.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <list>

#include "simulation/simulated_cluster.h"

namespace stripecache {
namespace {

constexpr int kNodeCount = 100;
constexpr int kHostCount = 16;
constexpr int kKeyCount = 37;
constexpr size_t kGetCount = 1000;
constexpr size_t kWarmUpGetCount = 100;

class SlowHolders {
 public:
  SlowHolders(bool is_lan, uint64_t seed)
      : link_rate_(is_lan ? 1'250'000'000 : 500'000'000),
        cluster_({.seed = seed,
                  .node_count = kNodeCount,
                  .parameters = {.group_count = 32, .parity_chunk_count = 3},
                  .network = {.min_delay = is_lan ? 50us : 1ms,
                              .max_delay = is_lan ? 100us : 1500us,
                              .max_piece_bytes = kGiB},
                  .node = {.memory_bytes = 200 * kMiB}}) {
    for (char& byte : bytes_) byte = static_cast<char>(network_.DrawInteger(0, 255));
    SimulatedClient& writer = cluster_.AddClient();
    for (int index = 0; index < kKeyCount; ++index) {
      const Write write{std::to_string(index), Segments{AsBytes(GetValue(index))}};
      CHECK(cluster_.RunOperation<WriteOperation>(writer, write).IsOk());
    }
    cluster_.GetControllers().front().Crash();  // The members stay fixed.
    for (int index = 0; index < kHostCount; ++index) {
      hosts_.push_back(&cluster_.AddClient(10s, {.share_transfers = false}));
      hosts_.back()->process.SetLink({link_rate_});
    }
  }

  // A tenth of the nodes are `capped` at 4% of the link's rate, or `starved` of a core for 30%
  // of the time. With `jittery`, every node is for 3%.
  void SlowDownNodes(std::string_view condition) {
    for (int index = 0; SimulatedNode & node : cluster_.GetNodes()) {
      const bool is_slow = index++ % 10 == 0;
      node.process->SetLink({link_rate_ / (is_slow && condition == "capped" ? 25 : 1), kGiB});
      if (is_slow && condition == "starved") SchedulePause(*node.process, 15ms, 35ms);
      if (condition == "jittery") SchedulePause(*node.process, 6ms, 200ms);
    }
  }

  void RunGets(double load) {
    double mean_bytes = 0;
    for (int index = 0; index < kKeyCount; ++index)
      mean_bytes += static_cast<double>(GetValue(index).size()) / kKeyCount;
    const Duration mean_gap = std::chrono::duration_cast<Duration>(
        mean_bytes / (load * static_cast<double>(link_rate_) * kHostCount) * 1s);
    std::mt19937_64 random(1);  // Every variant gets the same arrivals.
    for (size_t count = 0; count < kGetCount; ++count) {
      const double gap = std::exponential_distribution()(random);
      network_.RunFor(std::chrono::duration_cast<Duration>(gap * mean_gap));
      SimulatedClient& host = *hosts_[random() % kHostCount];
      StartGet(host, static_cast<int>(random() % kKeyCount), count >= kWarmUpGetCount);
      std::erase_if(gets_, [](const Get& get) { return get.operation->IsDone(); });
    }
    CHECK(network_.RunUntil([&] { return latencies_.size() == kGetCount - kWarmUpGetCount; }));
  }

  void PrintResult() {
    std::ranges::sort(latencies_);
    const auto get_percentile = [&](size_t percent) {
      return 1e3 * ToSeconds(latencies_[latencies_.size() * percent / 100]);
    };
    uint64_t link_bytes = 0;
    for (const SimulatedClient* host : hosts_)
      link_bytes += host->process.GetIncomingLink().GetByteCount();
    fmt::print(
        "p50 {:.1f} p90 {:.1f} p99 {:.1f} ms, link bytes {:.3f}x, decoded rows for each MiB "
        "{:.2f}\n",
        get_percentile(50), get_percentile(90), get_percentile(99),
        static_cast<double>(link_bytes) / static_cast<double>(value_bytes_),
        static_cast<double>(network_.GetCounter("get.decoded_row") * kMiB) /
            static_cast<double>(value_bytes_));
  }

 private:
  struct Get {
    std::string buffer;
    std::optional<ReadOperation> operation;
  };

  std::string_view GetValue(int index) const {
    const auto size_bytes = static_cast<size_t>(kMiB * std::exp2(6.0 * index / (kKeyCount - 1)));
    return std::string_view(bytes_).substr(index, size_bytes);
  }

  void SchedulePause(SimulatedProcess& node, Duration max_pause, Duration max_gap) {
    const Duration gap = network_.DrawDuration(0s, max_gap);
    const Duration pause = network_.DrawDuration(0s, max_pause);
    timers_.push_back(clock_.StartTimer(gap, [&node] { node.Pause(); }));
    timers_.push_back(clock_.StartTimer(gap + pause, [=, this, &node] {
      node.Resume();
      SchedulePause(node, max_pause, max_gap);
    }));
  }

  void StartGet(SimulatedClient& host, int index, bool is_measured) {
    Get& get = gets_.emplace_back();
    value_bytes_ += GetValue(index).size();
    get.operation.emplace(host.GetContext(), std::to_string(index), MakeGetOptions(get.buffer));
    get.operation->Start([=, this, &get, start_time = network_.GetTime()](const auto& outcome) {
      CHECK(outcome.IsOk() && get.buffer == GetValue(index));
      if (is_measured) latencies_.push_back(network_.GetTime() - start_time);
    });
  }

  const uint64_t link_rate_;
  std::string bytes_ = std::string(64 * kMiB + kKeyCount, '\0');
  SimulatedCluster cluster_;
  SimulatedNetwork& network_ = cluster_.GetNetwork();
  SimulatedProcess& clock_ = network_.AddProcess();
  std::vector<SimulatedClient*> hosts_;
  std::vector<Handle> timers_;
  std::list<Get> gets_;
  std::vector<Duration> latencies_;
  uint64_t value_bytes_ = 0;
};

}  // namespace
}  // namespace stripecache

int main(int argc, char** argv) {
  CHECK(argc >= 4);
  spdlog::set_level(spdlog::level::off);
  stripecache::SlowHolders experiment(argv[1] == std::string_view("lan"),
                                      argc > 4 ? std::stoull(argv[4]) : 1);
  experiment.SlowDownNodes(argv[3]);
  experiment.RunGets(std::stod(argv[2]));
  experiment.PrintResult();
}
