#include "bench/link_report.h"

#include <nlohmann/json.hpp>

#include "bench/statistics.h"

namespace stripecache {
namespace {

using Json = nlohmann::ordered_json;

Json DescribeQuantiles(std::vector<double> values) {
  std::ranges::sort(values);
  return {{"p50", GetQuantile(values, 0.5)},
          {"p90", GetQuantile(values, 0.9)},
          {"p99", GetQuantile(values, 0.99)},
          {"max", GetQuantile(values, 1)}};
}

// Adds nothing to `link` if no measured call has `type`.
void DescribeLinkTimes(const LinkOptions& options, std::span<const Sample> samples,
                       OperationType type, Json& link) {
  std::vector<double> link_times_ms;
  std::vector<double> ratios;
  for (const Sample& sample : samples) {
    if (sample.type != type || sample.phase != SamplePhase::kMeasurement) continue;
    const double link_seconds = 8.0 * sample.size_bytes / options.bits_per_second;
    const double seconds =
        ToSeconds(sample.return_time - sample.scheduled_time - options.round_trip);
    link_times_ms.push_back(1e3 * link_seconds);
    ratios.push_back(sample.outcome == SampleOutcome::kOk ? DivideOrZero(seconds, link_seconds)
                                                          : kInfiniteLatency);
  }
  if (ratios.empty()) return;
  link[std::string(GetOperationName(type))] = {{"link_time_ms", DescribeQuantiles(link_times_ms)},
                                               {"over_link_time", DescribeQuantiles(ratios)}};
}

// A TUN device has no Ethernet header. The rest is IPv4, and TCP with timestamps.
double SumClientPayloadBytes(const LinkOptions& link, const NetworkCounters& counters) {
  const double header_bytes = link.NeedsDelayLine() ? 52 : 66;
  QueueCounters sum = counters.to_clients;
  sum.Add(counters.from_clients);
  return sum.sent_bytes - header_bytes * sum.sent_packet_count;
}

uint64_t SumDrops(const NetworkCounters& counters) {
  return counters.to_clients.drop_count + counters.from_clients.drop_count +
         counters.to_servers.drop_count;
}

Json DescribeCounters(const LinkOptions& link, const NetworkMeasurement& network,
                      double useful_bytes) {
  const NetworkCounters& first = network.initial_counters;
  const NetworkCounters& last = network.final_counters;
  const double payload_bytes =
      SumClientPayloadBytes(link, last) - SumClientPayloadBytes(link, first);
  const double wasted_bytes = std::max(payload_bytes - useful_bytes, 0.0);
  return {{"payload_over_useful_bytes", DivideOrZero(payload_bytes, useful_bytes)},
          {"wasted_bytes", std::llround(wasted_bytes)},
          {"wasted_fraction", DivideOrZero(wasted_bytes, useful_bytes)},
          {"drops", SumDrops(last) - SumDrops(first)},
          {"retransmitted_segments",
           last.retransmitted_segment_count - first.retransmitted_segment_count},
          {"connections_per_server", network.max_connections_per_server}};
}

}  // namespace

Json BuildLinkReport(const BenchOptions& options, const Measurement& measurement) {
  double received_bytes = 0;
  double sent_bytes = 0;
  const TimePoint start_time = measurement.start_time - options.warm_up;
  TimePoint end_time = start_time;
  for (const Sample& sample : measurement.samples) {
    if (sample.phase == SamplePhase::kPreload) continue;
    end_time = std::max(end_time, sample.return_time);
    if (sample.outcome != SampleOutcome::kOk) continue;
    if (sample.type == OperationType::kGet) {
      received_bytes += sample.size_bytes;
    } else {
      sent_bytes += sample.size_bytes * measurement.redundancy_factors.at(sample.key_index);
    }
  }
  const LinkOptions& client_link = options.client_link;
  const double capacity_bytes = ToSeconds(end_time - start_time) * options.client_host_count *
                                client_link.bits_per_second / 8;
  Json link = {{"rate", FormatLinkRate(client_link.bits_per_second)},
               {"bits_per_second", client_link.bits_per_second},
               {"round_trip_ms", 1e3 * ToSeconds(client_link.round_trip)},
               {"client_hosts", options.client_host_count},
               {"useful_share_in", DivideOrZero(received_bytes, capacity_bytes)},
               {"useful_share_out", DivideOrZero(sent_bytes, capacity_bytes)}};
  if (measurement.network) {
    link.update(DescribeCounters(client_link, *measurement.network, received_bytes + sent_bytes));
  }
  for (const OperationType type : {OperationType::kGet, OperationType::kSet}) {
    DescribeLinkTimes(client_link, measurement.samples, type, link);
  }
  return link;
}

}  // namespace stripecache
