#include "metrics/metrics_snapshot.h"

#include <prometheus/text_serializer.h>

namespace stripecache {

using prometheus::MetricType;

MetricsSnapshot::MetricsSnapshot(bool is_serving, Status readiness)
    : is_serving_(is_serving), readiness_(std::move(readiness)) {
  AddGauge("ready", "1 if /ready succeeds", readiness_.IsOk() ? 1 : 0);
}

void MetricsSnapshot::AddGauge(std::string_view name, std::string_view help, double value,
                               Labels labels) {
  AddSample(name, help, MetricType::Gauge, std::move(labels)).gauge.value = value;
}

void MetricsSnapshot::AddCounter(std::string_view name, std::string_view help, double value,
                                 Labels labels) {
  AddSample(name, help, MetricType::Counter, std::move(labels)).counter.value = value;
}

void MetricsSnapshot::AddHistogram(std::string_view name, std::string_view help,
                                   prometheus::ClientMetric::Histogram histogram, Labels labels) {
  AddSample(name, help, MetricType::Histogram, std::move(labels)).histogram = std::move(histogram);
}

void MetricsSnapshot::AddEventCounters(const std::map<std::string, uint64_t>& counters) {
  for (const auto& [event, count] : counters) {
    AddCounter("events_total", "Internal events, present from their first occurrence", count,
               {{"event", event}});
  }
}

std::string MetricsSnapshot::FormatText() const {
  return prometheus::TextSerializer().Serialize(families_);
}

prometheus::ClientMetric& MetricsSnapshot::AddSample(std::string_view name, std::string_view help,
                                                     MetricType type, Labels labels) {
  const std::string full_name = "stripecache_" + std::string(name);
  if (families_.empty() || families_.back().name != full_name) {
    families_.push_back({full_name, std::string(help), type});
  }
  prometheus::ClientMetric& sample = families_.back().metric.emplace_back();
  sample.label = std::move(labels);
  return sample;
}

}  // namespace stripecache
