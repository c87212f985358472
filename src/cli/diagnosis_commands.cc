// The subcommands that show who uses the memory and the network: usage and top.

#include <fmt/format.h>

#include "cli/key_json.h"
#include "cli/subcommands.h"
#include "cli/value_io.h"
#include "client/diagnosis/traffic_operation.h"
#include "client/diagnosis/usage_operation.h"
#include "client/runtime/call_runner.h"
#include "client/token_description.h"
#include "common/table.h"
#include "common/units.h"

namespace stripecache {
namespace {

using Json = nlohmann::ordered_json;

struct DiagnosisArguments {
  ClientOptions client_options;
  std::string prefix;
  int depth = 1;
  std::optional<int> limit;
  Duration interval = 2s;
  bool is_json = false;
};

template <typename OperationType, typename... Arguments>
typename OperationType::Outcome RunInScope(const DiagnosisArguments& parsed,
                                           const Arguments&... arguments) {
  if (parsed.prefix.size() > kMaxKeyBytes) {
    return MakeError(StatusCode::kInvalidArgument, "PREFIX of {} bytes exceeds the limit of {}",
                     parsed.prefix.size(), kMaxKeyBytes);
  }
  RETURN_IF_ERROR(RequireAddress(parsed.client_options));
  ASSIGN_OR_RETURN(const Client client, Client::Create(parsed.client_options));
  ASSIGN_OR_RETURN(const TokenGrant grant, FetchOwnGrant(client));
  const KeyScope scope = RestrictScope(grant, parsed.prefix, parsed.depth);
  CallRunner& runner = client.GetCallRunner();
  return runner.RunCall<typename OperationType::Outcome>([&](const auto& on_done, CallWaiter&) {
    return runner.StartOperation<OperationType>({}, on_done, scope, arguments...);
  });
}

// Returns up to `limit` entries, those with the highest `weight` first.
template <typename Totals, typename Weight>
std::vector<NamedTotals<Totals>> SelectHeaviest(const std::map<std::string, Totals>& totals_by_name,
                                                Weight weight, std::optional<int> limit) {
  std::vector<NamedTotals<Totals>> entries;
  entries.reserve(totals_by_name.size());
  for (const auto& [name, totals] : totals_by_name) entries.push_back({name, totals});
  std::ranges::stable_sort(entries, std::greater(),
                           [&](const auto& entry) { return std::invoke(weight, entry.totals); });
  entries.resize(std::min<size_t>(entries.size(), limit.value_or(INT32_MAX)));
  return entries;
}

// The quotes tell a name from the label of the total, and show an empty one.
std::string FormatName(std::string_view name) { return "'" + EscapeText(name) + "'"; }

Json ConvertUsageToJson(Json json, const UsageTotals& totals) {
  json.update({{"object_count", totals.object_count},
               {"logical_bytes", totals.logical_bytes},
               {"used_bytes", totals.used_bytes},
               {"memory_bytes", totals.memory_bytes}});
  return json;
}

Status PrintUsage(const DiagnosisArguments& arguments) {
  ASSIGN_OR_RETURN(const UsageByDirectory usage, RunInScope<UsageOperation>(arguments));
  UsageTotals total;
  for (const auto& [name, totals] : usage) total.AddTotals(totals);
  const auto entries = SelectHeaviest(usage, &UsageTotals::memory_bytes, arguments.limit);
  if (arguments.is_json) {
    Json json = ConvertUsageToJson(Json::object(), total);
    Json& prefixes = json["prefixes"] = Json::array();
    for (const auto& [name, totals] : entries)
      prefixes.push_back(ConvertUsageToJson({{"prefix", ConvertKeyToJson(name)}}, totals));
    return WriteStandardOutput(json.dump(2) + "\n");
  }
  Table rows = {{"MEMORY", "USED", "LOGICAL", "OBJECTS", "PREFIX"}};
  const auto add_row = [&rows](std::string label, const UsageTotals& totals) {
    rows.push_back({FormatSize(totals.memory_bytes), FormatSize(totals.used_bytes),
                    FormatSize(totals.logical_bytes), std::to_string(totals.object_count),
                    std::move(label)});
  };
  for (const auto& [name, totals] : entries) add_row(FormatName(name), totals);
  add_row("total", total);
  return WriteStandardOutput(FormatTable(rows));
}

struct TrafficSection {
  const char* json_name;
  const char* entry_name;
  const char* column_name;
  TrafficReport::TotalsByName TrafficReport::*totals_by_name;
};

constexpr std::array kTrafficSections = {
    TrafficSection{"prefixes", "prefix", "PREFIX", &TrafficReport::directories},
    TrafficSection{"keys", "key", "KEY", &TrafficReport::keys},
    TrafficSection{"nodes", "id", "NODE", &TrafficReport::nodes}};

class TrafficFormatter {
 public:
  TrafficFormatter(const TrafficReport& report, const DiagnosisArguments& arguments)
      : report_(report), arguments_(arguments) {}

  std::string FormatAsJson() const {
    Json json =
        ConvertToJson({{"interval_seconds", ToSeconds(arguments_.interval)}}, report_.total);
    for (const TrafficSection& section : kTrafficSections) {
      Json& entries = json[section.json_name] = Json::array();
      for (const auto& [name, totals] : SelectEntries(section))
        entries.push_back(ConvertToJson({{section.entry_name, ConvertKeyToJson(name)}}, totals));
    }
    json["is_approximate"] = report_.is_approximate;
    Json& missing_nodes = json["missing_nodes"] = Json::array();
    for (const auto& [node_id, failure] : report_.failures)
      missing_nodes.push_back(ConvertKeyToJson(node_id));
    return json.dump(2) + "\n";
  }

  std::string FormatAsText() const {
    std::string text;
    for (const TrafficSection& section : kTrafficSections) {
      Table rows = {{"READ/S", "WRITTEN/S", "HITS/S", "MISSES/S", "SETS/S", section.column_name}};
      for (const auto& [name, totals] : SelectEntries(section))
        rows.push_back(FormatRow(FormatName(name), totals));
      if (text.empty()) rows.push_back(FormatRow("total", report_.total));
      text += (text.empty() ? "" : "\n") + FormatTable(rows);
    }
    if (report_.is_approximate)
      text +=
          "note: nodes saw too many names, so the rates of keys and prefixes are lower bounds\n";
    for (const auto& [node_id, failure] : report_.failures) {
      text += fmt::format("warning: the keys of node {} are missing: {}\n", QuoteText(node_id),
                          EscapeText(failure.GetMessage()));
    }
    return text;
  }

 private:
  std::vector<NamedTotals<TrafficTotals>> SelectEntries(const TrafficSection& section) const {
    return SelectHeaviest(report_.*section.totals_by_name, &TrafficTotals::GetWeight,
                          arguments_.limit);
  }
  double GetRate(uint64_t count) const {
    return static_cast<double>(count) / ToSeconds(arguments_.interval);
  }
  Json ConvertToJson(Json json, const TrafficTotals& totals) const {
    json.update({{"read_bytes_per_second", GetRate(totals.read_bytes)},
                 {"written_bytes_per_second", GetRate(totals.written_bytes)},
                 {"hits_per_second", GetRate(totals.hit_count)},
                 {"misses_per_second", GetRate(totals.miss_count)},
                 {"sets_per_second", GetRate(totals.set_count)}});
    return json;
  }
  std::vector<std::string> FormatRow(std::string label, const TrafficTotals& totals) const {
    const auto format_count = [this](uint64_t count) {
      return fmt::format("{:.1f}", GetRate(count));
    };
    return {FormatSize(static_cast<uint64_t>(GetRate(totals.read_bytes))),
            FormatSize(static_cast<uint64_t>(GetRate(totals.written_bytes))),
            format_count(totals.hit_count),
            format_count(totals.miss_count),
            format_count(totals.set_count),
            std::move(label)};
  }

  const TrafficReport& report_;
  const DiagnosisArguments& arguments_;
};

Status PrintTraffic(const DiagnosisArguments& arguments) {
  if (arguments.interval <= 0s || arguments.interval > kMaxTrafficInterval) {
    return MakeError(StatusCode::kInvalidArgument, "--interval must be positive and at most {:g} s",
                     ToSeconds(kMaxTrafficInterval));
  }
  ASSIGN_OR_RETURN(const TrafficReport report,
                   RunInScope<TrafficOperation>(arguments, arguments.interval,
                                                static_cast<uint32_t>(*arguments.limit)));
  const TrafficFormatter formatter(report, arguments);
  return WriteStandardOutput(arguments.is_json ? formatter.FormatAsJson()
                                               : formatter.FormatAsText());
}

void AddScopeOptions(Command& command, DiagnosisArguments& arguments) {
  command.AddOption("PREFIX", &arguments.prefix, "Count only the keys that start with this");
  command
      .AddOption("--depth", &arguments.depth,
                 "Group keys by this many /-separated parts after PREFIX")
      .SetValueName("N")
      .SetRange(0, kMaxKeyBytes);
  command.AddOption("--limit", &arguments.limit, "Print at most this many rows in a table")
      .SetValueName("N")
      .SetRange(1, INT32_MAX);
  command.AddFlag("--json", &arguments.is_json, "Print a JSON object");
  command.AddClientOptions(&arguments.client_options);
}

}  // namespace

void AddDiagnosisCommands(Command& program) {
  Command usage = program.AddSubcommand("usage", "Show which prefixes use the memory");
  const auto usage_arguments = std::make_shared<DiagnosisArguments>();
  AddScopeOptions(usage, *usage_arguments);
  usage.AddDeadlineOption(&usage_arguments->client_options);
  usage.SetAction([usage_arguments] { return PrintUsage(*usage_arguments); });

  Command top = program.AddSubcommand("top", "Show which prefixes and keys cause the traffic");
  const auto top_arguments = std::make_shared<DiagnosisArguments>(DiagnosisArguments{.limit = 10});
  top.AddOption("--interval", &top_arguments->interval, "How long the nodes count");
  AddScopeOptions(top, *top_arguments);
  top.SetAction([top_arguments] { return PrintTraffic(*top_arguments); });
}

}  // namespace stripecache
