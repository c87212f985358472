#include "bench/report.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <nlohmann/json.hpp>

#include "bench/combined_fault_report.h"
#include "bench/latency_distribution.h"
#include "bench/link_report.h"
#include "bench/statistics.h"
#include "common/units.h"

namespace stripecache {
namespace {

using Json = nlohmann::ordered_json;

uint64_t SumTransferredBytes(const SampleList& samples, TimePoint end_time = TimePoint::max()) {
  uint64_t size_bytes = 0;
  for (const Sample* sample : samples) {
    if (sample->outcome == SampleOutcome::kOk && sample->verified_time <= end_time) {
      size_bytes += sample->size_bytes;
    }
  }
  return size_bytes;
}

class ReportBuilder {
 public:
  ReportBuilder(const BenchOptions& options, const Measurement& measurement)
      : options_(options),
        measurement_(measurement),
        end_time_(measurement.start_time + measurement.scheduled_duration) {
    for (const Sample& sample : measurement.samples) {
      if (sample.type == OperationType::kGet) gets_of_all_phases_.push_back(&sample);
      if (sample.phase == SamplePhase::kReconnection) reconnections_.push_back(&sample);
      // After an overloaded warm-up, its backlog takes a part of the measured time.
      if (sample.phase == SamplePhase::kWarmUp && sample.call_time >= measurement.start_time &&
          sample.outcome == SampleOutcome::kOk) {
        (sample.type == OperationType::kGet ? backlog_get_bytes_ : backlog_set_bytes_) +=
            sample.size_bytes;
        ++backlog_count_;
      }
      if (sample.phase != SamplePhase::kMeasurement) continue;
      SampleList& writes = sample.type == OperationType::kSet ? sets_ : deletes_;
      (sample.type == OperationType::kGet ? gets_ : writes).push_back(&sample);
      // An open loop lasts until its backlog is empty.
      if (!options.saturate) end_time_ = std::max(end_time_, sample.verified_time);
    }
  }

  Json BuildJson() const {
    Json report = {{"backend", measurement_.backend_description},
                   {"notes", measurement_.notes},
                   {"parameters", DescribeParameters()},
                   {"elapsed_seconds", GetElapsedSeconds()},
                   {"preload",
                    {{"seconds", ToSeconds(measurement_.preload_duration)},
                     {"errors", measurement_.preload_failure_count}}},
                   {"get", DescribeGets()},
                   {"set", DescribeWrites(sets_, backlog_set_bytes_)},
                   {"delete", DescribeWrites(deletes_)},
                   {"faults", measurement_.fault_counts},
                   {"cpu", DescribeCpuUsage()},
                   {"memory",
                    {{"node_pss_bytes", measurement_.node_pss_bytes},
                     {"max_node_peak_resident_bytes", measurement_.max_node_peak_resident_bytes},
                     {"client_pss_bytes", measurement_.client_pss_bytes}}},
                   {"counters", measurement_.client_counters}};
    if (!measurement_.node_loads.empty()) {
      report["balance"] = {{"sent_max_over_mean", GetMaxOverMean(&NodeLoad::sent_bytes)},
                           {"used_max_over_mean", GetMaxOverMean(&NodeLoad::used_bytes)}};
      for (const NodeLoad& load : measurement_.node_loads) {
        report["balance"]["node_sent_bytes"].push_back(load.sent_bytes);
      }
    }
    if (measurement_.node_pss_bytes > 0 && options_.trace_directory.empty() &&
        !options_.skip_preload && !options_.HasCombinedFaults()) {
      report["memory"]["node_pss_over_logical_bytes"] =
          DivideOrZero(measurement_.node_pss_bytes, measurement_.preloaded_bytes);
    }
    if (options_.HasCombinedFaults()) {
      report["combined_faults"] = BuildCombinedFaultReport(options_, measurement_);
    } else if (options_.HasLinks()) {
      report["link"] = BuildLinkReport(options_, measurement_);
    }
    for (size_t i = 0; i < measurement_.hosts.size(); ++i)
      report["hosts"].push_back(DescribeHost(i));
    if (options_.reconnect) report["reconnect"] = DescribeCalls(reconnections_);
    return report;
  }

 private:
  double GetElapsedSeconds() const { return ToSeconds(end_time_ - measurement_.start_time); }

  Json DescribeHost(size_t host_index) const {
    const HostMeasurement& host = measurement_.hosts[host_index];
    Json description = {{"host_index", host.label},
                        {"peak_host_cache_bytes", host.peak_host_cache_bytes},
                        {"pss_bytes", host.pss_bytes}};
    if (!measurement_.network) return description;
    const LinkCounters& first = measurement_.network->initial_counters.client_links[host_index];
    const LinkCounters& last = measurement_.network->final_counters.client_links[host_index];
    description["link_received_bytes"] = last.to_host.sent_bytes - first.to_host.sent_bytes;
    description["link_sent_bytes"] = last.from_host.sent_bytes - first.from_host.sent_bytes;
    return description;
  }

  Json DescribeParameters() const {
    Json parameters = {{"nodes", options_.node_count},
                       {"memory_bytes", options_.node_memory_bytes},
                       {"threads", options_.thread_count},
                       {"sparse_check", options_.use_sparse_check},
                       {"client_processes", measurement_.client_process_count},
                       {"duration_seconds", ToSeconds(measurement_.scheduled_duration)}};
    if (options_.backend == "stripecache") parameters["sharing"] = options_.sharing;
    if (options_.trace_directory.empty()) {
      parameters.update({{"profile", options_.profile},
                         {"logical_bytes", options_.logical_bytes},
                         {"min_size_bytes", options_.min_size_bytes},
                         {"max_size_bytes", options_.max_size_bytes},
                         {"rate", options_.saturate ? Json() : Json(measurement_.rate)},
                         {"ratio", options_.ratio},
                         {"seed", options_.seed}});
    }
    return parameters;
  }

  Json DescribeCalls(const SampleList& samples, uint64_t backlog_bytes = 0) const {
    Json calls = LatencyDistribution(samples).GetSummary();
    calls["errors"] = CountOutcome(samples, SampleOutcome::kError) +
                      CountOutcome(samples, SampleOutcome::kNotStarted);
    calls["bytes_per_second"] =
        DivideOrZero(SumTransferredBytes(samples, end_time_) + backlog_bytes, GetElapsedSeconds());
    return calls;
  }

  Json DescribeGets() const {
    Json gets = DescribeCalls(gets_, backlog_get_bytes_);
    const size_t unexpected_miss_count = CountOutcome(gets_, SampleOutcome::kUnexpectedMiss);
    const size_t stale_count = CountOutcome(gets_of_all_phases_, SampleOutcome::kStale);
    gets["hits"] = CountOutcome(gets_, SampleOutcome::kOk);
    gets["misses"] = CountOutcome(gets_, SampleOutcome::kMiss) + unexpected_miss_count;
    gets["unexpected_misses"] = unexpected_miss_count;
    gets["wrong"] = CountOutcome(gets_of_all_phases_, SampleOutcome::kCorrupt) + stale_count;
    gets["stale"] = stale_count;
    const auto received = measurement_.client_counters.find("net.received_bytes");
    if (received != measurement_.client_counters.end()) {
      gets["received_over_value_bytes"] =
          DivideOrZero(received->second, SumTransferredBytes(gets_) + backlog_get_bytes_);
    }
    gets.update(DescribeLatencies(gets_));
    return gets;
  }

  Json DescribeWrites(const SampleList& samples, uint64_t backlog_bytes = 0) const {
    Json writes = DescribeCalls(samples, backlog_bytes);
    writes["refused"] = CountOutcome(samples, SampleOutcome::kRefused);
    writes.update(DescribeLatencies(samples));
    return writes;
  }

  Json DescribeLatencies(const SampleList& samples) const {
    const auto summarize = [&](TimePoint Sample::*from, TimePoint Sample::*to) {
      return LatencyDistribution(samples, from, to).GetSummary();
    };
    const Json windows = DescribeWindows(samples);
    double worst_p99_ms = 0;
    for (const Json& window : windows)
      worst_p99_ms = std::max<double>(worst_p99_ms, window["p99_ms"]);

    Json latencies = {{"worst_window_p99_ms", worst_p99_ms},
                      {"start_delay", summarize(&Sample::scheduled_time, &Sample::call_time)},
                      {"call", summarize(&Sample::call_time, &Sample::return_time)},
                      {"check", summarize(&Sample::return_time, &Sample::verified_time)},
                      {"size_classes", DescribeSizeClasses(samples)},
                      {"windows", windows},
                      {"curve", LatencyDistribution(samples).GetCurve()}};
    if (options_.trace_directory.empty()) latencies.update(DescribeEvent(samples));
    return latencies;
  }

  // A final fraction of a second joins the previous window, so that its p99 has enough samples.
  Json DescribeWindows(const SampleList& samples) const {
    const int64_t last_second =
        std::max<int64_t>((measurement_.scheduled_duration + 100ms) / 1s, 1) - 1;
    std::map<int64_t, SampleList> samples_by_second;
    for (const Sample* sample : samples) {
      const int64_t second = (sample->scheduled_time - measurement_.start_time) / 1s;
      samples_by_second[std::min(second, last_second)].push_back(sample);
    }
    return DescribeGroups(samples_by_second, "second");
  }

  // The upper bounds are the powers of 4.
  static Json DescribeSizeClasses(const SampleList& samples) {
    std::map<int64_t, SampleList> samples_by_bound;
    for (const Sample* sample : samples) {
      const auto bit_count = std::bit_width(std::max(sample->size_bytes, 1U) - 1);
      samples_by_bound[int64_t{1} << (bit_count + bit_count % 2)].push_back(sample);
    }
    return DescribeGroups(samples_by_bound, "max_size_bytes");
  }

  static Json DescribeGroups(const std::map<int64_t, SampleList>& groups, const char* key_name) {
    Json descriptions = Json::array();
    for (const auto& [key, samples] : groups) {
      descriptions.push_back({{key_name, key}, {"bytes", SumTransferredBytes(samples)}});
      descriptions.back().update(LatencyDistribution(samples).GetSummary());
    }
    return descriptions;
  }

  Json DescribeEvent(const SampleList& samples) const {
    SampleList before;
    SampleList after;
    for (const Sample* sample : samples) {
      if (sample->key_index < static_cast<uint32_t>(options_.hot_object_count)) continue;
      const bool is_before =
          sample->scheduled_time < measurement_.start_time + *options_.event_time;
      (is_before ? before : after).push_back(sample);
    }
    return {{"before_event", LatencyDistribution(before).GetSummary()},
            {"after_event", LatencyDistribution(after).GetSummary()}};
  }

  Json DescribeCpuUsage() const {
    const double total_seconds =
        ToSeconds(measurement_.client_cpu_time + measurement_.node_cpu_time +
                  measurement_.controller_cpu_time);
    size_t operation_count = backlog_count_;
    for (const SampleList* samples : {&gets_, &sets_, &deletes_}) {
      operation_count += samples->size() - CountOutcome(*samples, SampleOutcome::kNotStarted);
    }
    const uint64_t size_bytes = SumTransferredBytes(gets_) + SumTransferredBytes(sets_) +
                                backlog_get_bytes_ + backlog_set_bytes_;
    return {{"client_seconds", ToSeconds(measurement_.client_cpu_time)},
            {"node_seconds", ToSeconds(measurement_.node_cpu_time)},
            {"controller_seconds", ToSeconds(measurement_.controller_cpu_time)},
            {"machine_busy_cores",
             DivideOrZero(ToSeconds(measurement_.machine_cpu_time), GetElapsedSeconds())},
            {"us_per_operation", DivideOrZero(total_seconds * 1e6, operation_count)},
            {"client_seconds_per_gb",
             DivideOrZero(ToSeconds(measurement_.client_cpu_time) * 1e9, size_bytes)},
            {"seconds_per_gb", DivideOrZero(total_seconds * 1e9, size_bytes)}};
  }

  double GetMaxOverMean(uint64_t NodeLoad::*field) const {
    uint64_t maximum = 0;
    uint64_t sum = 0;
    for (const NodeLoad& load : measurement_.node_loads) {
      maximum = std::max(maximum, load.*field);
      sum += load.*field;
    }
    return DivideOrZero(maximum * measurement_.node_loads.size(), sum);
  }

  const BenchOptions& options_;
  const Measurement& measurement_;
  TimePoint end_time_;
  SampleList gets_of_all_phases_;
  SampleList reconnections_;
  // Of the successful warm-up calls that started during the measurement.
  size_t backlog_count_ = 0;
  uint64_t backlog_get_bytes_ = 0;
  uint64_t backlog_set_bytes_ = 0;
  SampleList gets_;
  SampleList sets_;
  SampleList deletes_;
};

std::string FormatLatencyRow(const std::string& label, const Json& calls) {
  std::string row = fmt::format("{:<14}{:>10}", label, calls["count"].get<uint64_t>());
  for (const char* field : {"p50_ms", "p99_ms", "p999_ms", "max_ms", "worst_window_p99_ms"}) {
    if (!calls.contains(field)) return row + "\n";
    const double latency_ms = calls[field];
    row += fmt::format("{:>11.3f}", latency_ms == kInfiniteLatency ? INFINITY : latency_ms);
  }
  return row + fmt::format("{:>12}/s\n", FormatSize(calls["bytes_per_second"]));
}

// Returns text such as "hits 12, misses 0".
std::string FormatFields(const Json& object, std::initializer_list<const char*> names) {
  std::string text;
  for (const char* name : names) {
    if (!object.contains(name)) continue;
    const Json& value = object[name];
    text += fmt::format(
        "{}{} {}", text.empty() ? "" : ", ", name,
        value.is_number_float() ? fmt::format("{:.3f}", value.get<double>()) : value.dump());
  }
  return text;
}

}  // namespace

Json BuildBenchReport(const BenchOptions& options, const Measurement& measurement) {
  return ReportBuilder(options, measurement).BuildJson();
}

std::string FormatBenchReport(const Json& report) {
  std::string text;
  const auto append_line = [&](std::string_view label, const std::string& fields) {
    if (!fields.empty()) text += fmt::format("{:<9}{}\n", label, fields);
  };
  append_line("backend", report["backend"]);
  append_line("run", FormatFields(report["parameters"],
                                  {"profile", "nodes", "threads", "duration_seconds", "sharing"}));
  for (const Json& note : report["notes"]) append_line("note", note);

  text += fmt::format("\n{:<14}{:>10}{:>11}{:>11}{:>11}{:>11}{:>11}{:>14}\n", "latency (ms)",
                      "count", "p50", "p99", "p99.9", "max", "worst p99", "throughput");
  for (const char* name : {"get", "set", "delete", "reconnect"}) {
    if (!report.contains(name) || report[name]["count"] == 0) continue;
    text += FormatLatencyRow(name, report[name]);
    for (const Json& size_class : report[name].value("size_classes", Json::array())) {
      text += FormatLatencyRow("  <= " + FormatSize(size_class["max_size_bytes"]), size_class);
    }
  }
  text += "\n";
  append_line("get", FormatFields(report["get"], {"hits", "misses", "unexpected_misses", "wrong",
                                                  "errors", "received_over_value_bytes"}));
  append_line("set", FormatFields(report["set"], {"refused", "errors"}));
  const Json link = report.value("link", Json());
  append_line("link", FormatFields(link, {"rate", "client_hosts", "useful_share_in",
                                          "useful_share_out", "wasted_fraction"}));
  append_line("",
              FormatFields(link, {"drops", "retransmitted_segments", "connections_per_server"}));
  for (const char* name : {"get", "set"}) {
    if (!link.contains(name)) continue;
    append_line("", fmt::format("{}: link_time_ms {}; over_link_time {}", name,
                                FormatFields(link[name]["link_time_ms"], {"p50", "p99"}),
                                FormatFields(link[name]["over_link_time"], {"p50", "p90", "p99"})));
  }
  append_line("preload", FormatFields(report["preload"], {"seconds", "errors"}));
  append_line("faults",
              FormatFields(report["faults"], {"pause", "isolate", "kill", "kill_holders", "restart",
                                              "reload", "add", "drain", "failed"}));
  append_line("cpu", FormatFields(report["cpu"],
                                  {"us_per_operation", "seconds_per_gb", "client_seconds",
                                   "node_seconds", "controller_seconds", "machine_busy_cores"}));
  append_line("memory", fmt::format("node Pss {}, client Pss {}",
                                    FormatSize(report["memory"]["node_pss_bytes"]),
                                    FormatSize(report["memory"]["client_pss_bytes"])));
  append_line("", FormatFields(report["memory"], {"node_pss_over_logical_bytes"}));
  for (const Json& host : report.value("hosts", Json::array())) {
    append_line("host", FormatFields(host, {"host_index", "link_received_bytes", "link_sent_bytes",
                                            "peak_host_cache_bytes", "pss_bytes"}));
  }
  append_line("balance", FormatFields(report.value("balance", Json()),
                                      {"sent_max_over_mean", "used_max_over_mean"}));
  if (report.contains("combined_faults"))
    text += FormatCombinedFaultReport(report["combined_faults"]);
  return text;
}

}  // namespace stripecache
