#include "diagnosis.h"

#include <pybind11/stl.h>

#include "common/time.h"
#include "errors.h"

namespace stripecache {
namespace py = pybind11;
namespace {

py::object ConvertInspection(Result<Inspection> outcome) {
  const Inspection inspection = GetValueOrRaise(std::move(outcome));
  if (inspection.info) return py::none();
  const auto convert_duration = [](std::optional<Duration> duration) {
    return duration ? std::optional(ToSeconds(*duration)) : std::nullopt;
  };
  const std::string& cause = inspection.eviction_cause;
  return py::make_tuple(inspection.miss_reason, cause.empty() ? py::none() : py::cast(cause),
                        convert_duration(inspection.time_since_removal),
                        convert_duration(inspection.history_duration));
}

py::tuple ConvertLatency(const LatencySummary& latency) {
  return py::make_tuple(ToSeconds(latency.p50), ToSeconds(latency.p99), ToSeconds(latency.p999),
                        ToSeconds(latency.max));
}

}  // namespace

CallStarter PrepareExplainMiss(PythonCall& call, const Client& client, const std::string& key) {
  return [&] {
    return client.InspectAsync(key, call.MakeCallback<Result<Inspection>>(ConvertInspection));
  };
}

py::tuple GetStatistics(const Client& client) {
  const ClientStatistics counts = RunWithoutGil([&] { return client.GetStatistics(); });
  return py::make_tuple(
      py::make_tuple(counts.hit_count, counts.host_cache_hit_count, counts.miss_count,
                     counts.miss_counts_by_reason, counts.failed_get_count, counts.read_bytes,
                     counts.set_count, counts.failed_set_count, counts.written_bytes),
      ConvertLatency(counts.get_latency), ConvertLatency(counts.set_latency));
}

}  // namespace stripecache
