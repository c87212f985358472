// Implements FormatCallTrace.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "common/table.h"
#include "common/text.h"
#include "common/units.h"
#include "stripecache/call_trace.h"

namespace stripecache {
namespace {

using Outcome = RequestTrace::Outcome;

std::string FormatMilliseconds(std::optional<Duration> time) {
  return time ? fmt::format("{:.2f}", 1e3 * ToSeconds(*time)) : "-";
}

std::string DescribeOutcome(const RequestTrace& request) {
  std::string text = request.outcome == Outcome::kCompleted   ? "completed"
                     : request.outcome == Outcome::kCancelled ? "cancelled"
                                                              : "failed";
  if (request.outcome != Outcome::kCompleted) text += " at " + FormatMilliseconds(request.end_time);
  if (request.replacement_time)
    text = fmt::format("replaced at {}, {}", FormatMilliseconds(request.replacement_time), text);
  return request.error.empty() ? text : text + ": " + EscapeText(request.error);
}

// A read that has its answer did not need the requests that it cancelled without replacing them.
Duration GetWaitTime(const CallTrace& trace, const RequestTrace& request) {
  const bool has_answer = trace.status.IsOk() || trace.status.GetCode() == StatusCode::kMiss;
  if (has_answer && request.outcome == Outcome::kCancelled && !request.replacement_time) return 0s;
  return request.end_time - request.send_time;
}

std::vector<std::pair<std::string_view, Duration>> ListPhases(const CallTrace& trace) {
  std::vector<std::pair<std::string_view, Duration>> phases = {{"startup", trace.startup_time}};
  Duration other_time = trace.total_time - trace.startup_time;
  for (size_t index = 0; index < kReadPhaseNames.size(); ++index) {
    phases.emplace_back(kReadPhaseNames[index], trace.phases.phase_times[index]);
    other_time -= phases.back().second;
  }
  phases.emplace_back("other", other_time);
  return phases;
}

std::string FormatNodes(const CallTrace& trace) {
  struct NodeTotals {
    int request_count = 0;
    int replaced_count = 0;
    int failed_count = 0;
    uint64_t received_bytes = 0;
    Duration max_wait_time{0};
    Duration handshake_time{0};
  };
  std::map<std::string, NodeTotals> totals_by_node;
  for (const RequestTrace& request : trace.requests) {
    NodeTotals& totals = totals_by_node[request.node_id];
    ++totals.request_count;
    totals.replaced_count += request.replacement_time ? 1 : 0;
    totals.failed_count += request.outcome == Outcome::kFailed ? 1 : 0;
    totals.received_bytes += request.received_bytes;
    totals.max_wait_time = std::max(totals.max_wait_time, GetWaitTime(trace, request));
    totals.handshake_time = std::max(totals.handshake_time, request.handshake_time);
  }
  std::vector<std::pair<std::string, NodeTotals>> nodes(totals_by_node.begin(),
                                                        totals_by_node.end());
  std::ranges::stable_sort(nodes, std::greater(),
                           [](const auto& node) { return node.second.max_wait_time; });
  Table rows = {{"NODE", "REQUESTS", "BYTES", "LONGEST_MS", "CONNECT_MS", "REPLACED", "FAILED"}};
  for (const auto& [node_id, totals] : nodes) {
    rows.push_back({EscapeText(node_id), std::to_string(totals.request_count),
                    std::to_string(totals.received_bytes), FormatMilliseconds(totals.max_wait_time),
                    FormatMilliseconds(totals.handshake_time),
                    std::to_string(totals.replaced_count), std::to_string(totals.failed_count)});
  }
  return FormatTable(rows);
}

std::string FormatRequests(const CallTrace& trace) {
  constexpr std::array kKindNames = {"record", "chunk", "replica"};
  Table rows = {{"NODE", "REQUEST", "CHUNK", "OFFSET", "BYTES", "SENT_MS", "FIRST_BYTE_MS",
                 "LAST_BYTE_MS", "OUTCOME"}};
  for (const RequestTrace& request : trace.requests) {
    rows.push_back({EscapeText(request.node_id), kKindNames[static_cast<size_t>(request.kind)],
                    request.chunk_index ? std::to_string(*request.chunk_index) : "-",
                    request.chunk_index ? std::to_string(request.offset) : "-",
                    request.received_bytes == request.size_bytes
                        ? std::to_string(request.size_bytes)
                        : fmt::format("{}/{}", request.received_bytes, request.size_bytes),
                    FormatMilliseconds(request.send_time),
                    FormatMilliseconds(request.first_byte_time),
                    FormatMilliseconds(request.last_byte_time), DescribeOutcome(request)});
  }
  return FormatTable(rows);
}

}  // namespace

std::string FormatCallTrace(const CallTrace& trace) {
  const auto phases = ListPhases(trace);
  Table rows = {{"PHASE", "TIME_MS"}};
  for (const auto& [name, time] : phases) {
    if (time > 0s) rows.push_back({std::string(name), FormatMilliseconds(time)});
  }
  const auto& [phase_name, phase_time] =
      *std::ranges::max_element(phases, {}, [](const auto& phase) { return phase.second; });
  std::string summary =
      fmt::format("read of {}: {} in {} ms\nslowest phase: {}, {} ms\n", QuoteText(trace.key),
                  GetStatusCodeName(trace.status.GetCode()), FormatMilliseconds(trace.total_time),
                  phase_name, FormatMilliseconds(phase_time));
  if (trace.requests.empty()) return FormatTable(rows) + "\n" + summary;
  const RequestTrace& slowest = *std::ranges::max_element(
      trace.requests, {}, [&](const RequestTrace& request) { return GetWaitTime(trace, request); });
  return fmt::format("{}\n{}\n{}\n{}slowest node: {} ({}), {} ms for one request, {}\n",
                     FormatRequests(trace), FormatNodes(trace), FormatTable(rows), summary,
                     EscapeText(slowest.node_id), slowest.address,
                     FormatMilliseconds(GetWaitTime(trace, slowest)), DescribeOutcome(slowest));
}

}  // namespace stripecache
