// The metrics and the readiness of a daemon at one time.
#pragma once

#include <prometheus/metric_family.h>

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace stripecache {

// Names get the prefix "stripecache_". Samples with one name must be added consecutively.
class MetricsSnapshot {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // `is_serving` is the result of /serving, and `readiness` that of /ready.
  MetricsSnapshot(bool is_serving, Status readiness);

  void AddGauge(std::string_view name, std::string_view help, double value, Labels labels = {});
  void AddCounter(std::string_view name, std::string_view help, double value, Labels labels = {});
  void AddHistogram(std::string_view name, std::string_view help,
                    prometheus::ClientMetric::Histogram histogram, Labels labels = {});
  // Adds the counters of an Environment or a Client as events_total{event=NAME}.
  void AddEventCounters(const std::map<std::string, uint64_t>& counters);

  bool IsServing() const { return is_serving_; }
  const Status& GetReadiness() const { return readiness_; }
  // Returns the Prometheus text format.
  std::string FormatText() const;

 private:
  prometheus::ClientMetric& AddSample(std::string_view name, std::string_view help,
                                      prometheus::MetricType type, Labels labels);

  bool is_serving_;
  Status readiness_;
  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace stripecache
