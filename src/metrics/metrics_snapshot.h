// The metrics and the readiness of a daemon at one time.
#pragma once

#include <prometheus/metric_family.h>

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace stripecache {

// Names get the prefix "stripecache_". Samples with one name must be added consecutively.
class MetricsSnapshot {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  explicit MetricsSnapshot(bool is_ready);

  void AddGauge(std::string_view name, std::string_view help, double value, Labels labels = {});
  void AddCounter(std::string_view name, std::string_view help, double value, Labels labels = {});
  void AddHistogram(std::string_view name, std::string_view help,
                    prometheus::ClientMetric::Histogram histogram, Labels labels = {});
  // Adds the counters of an Environment or a Client as events_total{event=NAME}.
  void AddEventCounters(const std::map<std::string, uint64_t>& counters);

  bool IsReady() const { return is_ready_; }
  // Returns the Prometheus text format.
  std::string FormatText() const;

 private:
  prometheus::ClientMetric& AddSample(std::string_view name, std::string_view help,
                                      prometheus::MetricType type, Labels labels);

  bool is_ready_;
  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace stripecache
