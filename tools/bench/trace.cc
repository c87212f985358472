#include "bench/trace.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>

#include "bench/csv.h"
#include "common/text.h"
#include "stripecache/client.h"

namespace stripecache {
namespace {

using Fields = std::vector<std::string>;

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
constexpr uint64_t kMaxTimeMicroseconds = 86'400'000'000;  // One day.

// Accepts "1048576.0" and "1.5e6", which data frames and spreadsheets write for integers.
Result<double> ParseNumber(std::string_view column_name, const std::string& text,
                           uint64_t maximum) {
  double value = 0;
  if (!absl::SimpleAtod(text, &value) || !(value >= 0 && value <= static_cast<double>(maximum))) {
    return MakeError(kInvalid, "{} is {}; expected a number from 0 to {} without separators",
                     column_name, QuoteText(text), maximum);
  }
  return value;
}

Result<uint32_t> ParseInteger(std::string_view column_name, const std::string& text,
                              uint32_t maximum) {
  ASSIGN_OR_RETURN(const double value, ParseNumber(column_name, text, maximum));
  // "4.000" means 4,000 in many locales.
  if (value != std::floor(value) || (text.size() <= 7 && text.ends_with(".000") && value > 0)) {
    return MakeError(kInvalid, "{} is {}; expected an integer without separators", column_name,
                     QuoteText(text));
  }
  return static_cast<uint32_t>(value);
}

Result<Duration> ParseMicroseconds(std::string_view column_name, const std::string& text) {
  ASSIGN_OR_RETURN(const double value, ParseNumber(column_name, text, kMaxTimeMicroseconds));
  return Duration(std::llround(value * 1000));
}

Result<OperationType> ParseOperationType(const std::string& text) {
  const std::string name = absl::AsciiStrToLower(text);
  if (name == "get") return OperationType::kGet;
  if (name == "set") return OperationType::kSet;
  if (name == "delete") return OperationType::kDelete;
  return MakeError(kInvalid, "op is {}; expected get, set or delete", QuoteText(text));
}

Result<FaultAction> ParseFaultAction(const std::string& text) {
  for (const FaultAction action : {FaultAction::kPause, FaultAction::kKill, FaultAction::kRestart,
                                   FaultAction::kIsolate, FaultAction::kAdd}) {
    if (GetFaultActionName(action) == absl::AsciiStrToLower(text)) return action;
  }
  return MakeError(kInvalid, "action is {}; expected pause, kill, restart, isolate or add",
                   QuoteText(text));
}

class OperationReader {
 public:
  explicit OperationReader(std::vector<std::string>& keys) : keys_(keys) {}

  Result<std::vector<ScheduledOperation>> ReadOperations(const std::filesystem::path& path,
                                                         bool is_timed) {
    std::vector<ScheduledOperation> operations;
    RETURN_IF_ERROR(ReadCsvFile(path, {"time_us", "op", "key", "size"},
                                [&](const Fields& fields) -> Status {
                                  ASSIGN_OR_RETURN(ScheduledOperation operation,
                                                   ParseOperation(fields, is_timed));
                                  if (is_timed)
                                    RETURN_IF_ERROR(ParseIssuer(fields[4], fields[5], operation));
                                  operations.push_back(operation);
                                  return {};
                                },
                                {"host_index", "process_index"}));
    return operations;
  }

  // Replaces the trace's indexes, which may have gaps, with consecutive ones in the same order.
  Status NumberHostsAndProcesses(Workload& workload) {
    if (!has_hosts_.value_or(false) && !has_processes_.value_or(false)) return {};
    for (auto& [host_label, processes] : process_indexes_) {
      workload.host_labels.push_back(host_label);
      int process_count = 0;
      for (auto& [process_label, index] : processes) index = process_count++;
      if (*has_processes_) {
        workload.processes_per_host = std::max(workload.processes_per_host, process_count);
      }
    }
    const std::vector<uint32_t>& labels = workload.host_labels;
    if (labels.size() > kMaxClientHostCount ||
        labels.size() * workload.processes_per_host > kMaxTraceProcessCount) {
      return MakeError(kInvalid,
                       "trace.csv has {} hosts of up to {} processes; expected at most {} hosts "
                       "and {} processes in total",
                       labels.size(), std::max(workload.processes_per_host, 1), kMaxClientHostCount,
                       kMaxTraceProcessCount);
    }
    for (ScheduledOperation& operation : workload.operations) {
      operation.process_index = process_indexes_[operation.host_index][operation.process_index];
      operation.host_index =
          static_cast<int>(std::ranges::lower_bound(labels, operation.host_index) - labels.begin());
    }
    return {};
  }

 private:
  Result<ScheduledOperation> ParseOperation(const Fields& fields, bool is_timed) {
    ScheduledOperation operation;
    if (is_timed || !fields[0].empty()) {
      ASSIGN_OR_RETURN(operation.time, ParseMicroseconds("time_us", fields[0]));
    }
    ASSIGN_OR_RETURN(operation.type, ParseOperationType(fields[1]));
    const std::string& key = fields[2];
    if (key.empty() || key.size() > kMaxKeyBytes) {
      return MakeError(kInvalid, "key has {} bytes; expected 1 to {}", key.size(), kMaxKeyBytes);
    }
    if (operation.type != OperationType::kDelete || !fields[3].empty()) {
      ASSIGN_OR_RETURN(operation.size_bytes, ParseInteger("size", fields[3], kMaxValueBytes));
    }
    const auto [entry, is_new] = key_indexes_.try_emplace(key, keys_.size());
    if (is_new) keys_.push_back(key);
    operation.key_index = entry->second;
    return operation;
  }

  // The first row decides whether the column is in use.
  static Result<int> ParseOptionalIndex(std::string_view column_name, const std::string& text,
                                        std::optional<bool>& is_used) {
    if (is_used == text.empty()) {
      return MakeError(kInvalid, "{} is {}; expected a value in every row or in none", column_name,
                       QuoteText(text));
    }
    ASSIGN_OR_RETURN(const uint32_t index, ParseInteger(column_name, text.empty() ? "0" : text,
                                                        std::numeric_limits<int>::max()));
    is_used = !text.empty();
    return static_cast<int>(index);
  }

  Status ParseIssuer(const std::string& host_text, const std::string& process_text,
                     ScheduledOperation& operation) {
    ASSIGN_OR_RETURN(operation.host_index, ParseOptionalIndex("host_index", host_text, has_hosts_));
    ASSIGN_OR_RETURN(operation.process_index,
                     ParseOptionalIndex("process_index", process_text, has_processes_));
    process_indexes_[operation.host_index].try_emplace(operation.process_index);
    return {};
  }

  std::vector<std::string>& keys_;
  absl::flat_hash_map<std::string, uint32_t> key_indexes_;
  std::optional<bool> has_hosts_;
  std::optional<bool> has_processes_;
  std::map<int, std::map<int, int>> process_indexes_;  // By host_index and process_index.
};

// Increments `node_count` for an added node.
Status AppendFault(const Fields& fields, int& node_count, std::vector<ScheduledFault>& faults) {
  ASSIGN_OR_RETURN(const Duration time, ParseMicroseconds("time_us", fields[0]));
  ASSIGN_OR_RETURN(const FaultAction action, ParseFaultAction(fields[1]));
  if (action == FaultAction::kAdd) {
    ++node_count;
    faults.push_back({time, action, 1});
    return {};
  }
  ASSIGN_OR_RETURN(const uint32_t node_index,
                   ParseInteger("node_index", fields[2], node_count - 1));
  ASSIGN_OR_RETURN(const Duration duration,
                   ParseMicroseconds("duration_us", fields[3].empty() ? "0" : fields[3]));
  faults.push_back({time, action, static_cast<int>(node_index)});
  if (duration > 0s && (action == FaultAction::kPause || action == FaultAction::kIsolate)) {
    faults.push_back({time + duration,
                      action == FaultAction::kPause ? FaultAction::kResume : FaultAction::kHeal,
                      static_cast<int>(node_index)});
  }
  return {};
}

// Merges overlapping pauses or isolations of one node, and simultaneous additions.
std::vector<ScheduledFault> MergeFaults(const std::vector<ScheduledFault>& sorted_faults) {
  std::vector<ScheduledFault> merged;
  std::map<int, int> pause_depths;
  std::map<int, int> isolation_depths;
  for (const ScheduledFault& fault : sorted_faults) {
    if (fault.action == FaultAction::kPause) ++pause_depths[fault.operand];
    if (fault.action == FaultAction::kIsolate) ++isolation_depths[fault.operand];
    if (fault.action == FaultAction::kResume && --pause_depths[fault.operand] > 0) continue;
    if (fault.action == FaultAction::kHeal && --isolation_depths[fault.operand] > 0) continue;
    if (fault.action == FaultAction::kAdd && !merged.empty() &&
        merged.back().action == FaultAction::kAdd && merged.back().time == fault.time) {
      ++merged.back().operand;
    } else {
      merged.push_back(fault);
    }
  }
  return merged;
}

}  // namespace

Result<std::vector<ScheduledFault>> ReadTraceFaults(const std::filesystem::path& directory,
                                                    int node_count) {
  std::vector<ScheduledFault> faults;
  const std::filesystem::path path = directory / "faults.csv";
  if (std::error_code ignored; !std::filesystem::exists(path, ignored)) return faults;
  RETURN_IF_ERROR(
      ReadCsvFile(path, {"time_us", "action", "node_index", "duration_us"},
                  [&](const Fields& fields) { return AppendFault(fields, node_count, faults); }));
  std::ranges::stable_sort(faults, {}, &ScheduledFault::time);
  return MergeFaults(faults);
}

Result<Workload> ReadTrace(const std::filesystem::path& directory) {
  Workload workload;
  OperationReader reader(workload.keys);
  std::error_code ignored;
  if (const auto path = directory / "preload.csv"; std::filesystem::exists(path, ignored)) {
    ASSIGN_OR_RETURN(workload.preload, reader.ReadOperations(path, /*is_timed=*/false));
  }
  ASSIGN_OR_RETURN(workload.operations,
                   reader.ReadOperations(directory / "trace.csv", /*is_timed=*/true));
  if (workload.keys.empty()) {
    return MakeError(kInvalid, "{} has no row in trace.csv or preload.csv", directory.string());
  }
  std::ranges::stable_sort(workload.operations, {}, &ScheduledOperation::time);
  if (!workload.operations.empty()) workload.duration = workload.operations.back().time;
  RETURN_IF_ERROR(reader.NumberHostsAndProcesses(workload));
  return workload;
}

}  // namespace stripecache
