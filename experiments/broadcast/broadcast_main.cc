// Simulates a broadcast with the production nodes and clients. See journal/broadcast.md.
//
//   broadcast_experiment nodes=200 hosts=1000 size_kib=65536 replica_mb=8 copies=4 paused=2
#include <absl/strings/str_split.h>

#include <map>
#include <numeric>

#include "simulation/broadcast.h"

namespace stripecache {
namespace {

using Arguments = std::map<std::string, double>;

void RunExperiment(const Arguments& arguments) {
  const auto get_count = [&](const char* name) { return static_cast<int>(arguments.at(name)); };
  const auto divisor = static_cast<uint32_t>(get_count("divisor"));
  BroadcastOptions options{
      .seed = static_cast<uint64_t>(get_count("seed")),
      .node_count = static_cast<uint32_t>(get_count("nodes")),
      .host_count = get_count("hosts"),
      .size_bytes = get_count("size_kib") * kKiB / divisor,
      .scale_divisor = divisor,
      .host_bytes_per_second = BroadcastOptions().host_bytes_per_second / divisor,
      .node_bytes_per_second = static_cast<uint64_t>(arguments.at("node_gbit") * 1e9 / 8 / divisor),
      .replica_limit_bytes = static_cast<uint64_t>(arguments.at("replica_mb") * 1e6 / divisor)};
  options.hot_replicas.burst_read_count = get_count("burst_reads");
  options.hot_replicas.max_copy_count = get_count("copies");
  Broadcast broadcast(options);
  const Duration lone_latency = broadcast.RunGets(1, 0s).latencies.back();
  SimulatedNetwork& network = broadcast.GetCluster().GetNetwork();
  network.RunFor(1s);
  for (int i = 0; i < get_count("paused"); ++i) broadcast.ListOtherNodes()[i]->process->Pause();
  const Handle timer = network.AddProcess().StartTimer(get_count("pause_ms") * 1ms, [&] {
    for (int i = 0; i < get_count("paused_holders"); ++i) broadcast.GetHolder(i).process->Pause();
  });
  const uint64_t hedge_count = network.GetCounter("get.hedge");
  const BroadcastResult result = broadcast.RunGets(options.host_count, get_count("start_ms") * 1ms);
  CHECK(result.correct_count == options.host_count);
  const auto& sent = result.node_sent_bytes;
  const double total_bytes = std::accumulate(sent.begin(), sent.end(), 0.0);
  fmt::print(
      "lone {:.1f} ms, p50 {:.1f}, last {:.1f}; top 13 nodes {:.0f}%, sent/value {:.2f}, busiest "
      "link {:.0f} ms; {} hedges, {} fills, {} failed\n",
      ToSeconds(lone_latency) * 1e3, ToSeconds(result.latencies[options.host_count / 2]) * 1e3,
      ToSeconds(result.latencies.back()) * 1e3,
      100 * std::accumulate(sent.begin(), sent.begin() + 13, 0.0) / total_bytes,
      total_bytes / static_cast<double>(options.size_bytes * options.host_count),
      1e3 * static_cast<double>(sent[0]) / static_cast<double>(options.node_bytes_per_second),
      network.GetCounter("get.hedge") - hedge_count, network.GetCounter("hot.fill"),
      network.GetCounter("hot.fill_failed"));
}

}  // namespace
}  // namespace stripecache

int main(int argument_count, char** words) {
  spdlog::set_level(spdlog::level::off);
  const stripecache::HotReplicaOptions defaults;
  stripecache::Arguments arguments = {{"seed", 1},
                                      {"nodes", 100},
                                      {"hosts", 100},
                                      {"size_kib", 65536},
                                      {"node_gbit", 10},
                                      {"replica_mb", 8},
                                      {"start_ms", 2},
                                      {"paused", 0},
                                      {"paused_holders", 0},
                                      {"pause_ms", 15},
                                      {"divisor", 1},
                                      {"burst_reads", defaults.burst_read_count},
                                      {"copies", defaults.max_copy_count}};
  for (const char* word : std::span(words, argument_count).subspan(1)) {
    const std::pair<std::string, std::string> assignment = absl::StrSplit(word, '=');
    arguments.at(assignment.first) = std::stod(assignment.second);
  }
  stripecache::RunExperiment(arguments);
}
