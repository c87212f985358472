// The subcommand that lists keys.

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>

#include "cli/key_json.h"
#include "cli/subcommands.h"
#include "cli/value_io.h"
#include "common/text.h"

namespace stripecache {
namespace {

using Json = nlohmann::ordered_json;
// By key or common prefix. The latter has no object.
using Rows = std::map<std::string_view, const ListedObject*>;

struct ListArguments {
  ClientOptions client_options;
  ListQuery query;
  std::optional<int> limit;
  bool is_long = false;
  bool is_json = false;
};

std::string FormatAsText(const Rows& rows, bool is_long) {
  std::string text;
  for (const auto& [name, object] : rows) {
    if (is_long && object != nullptr) {
      text +=
          fmt::format("{}  {:>10}  ", FormatWallTime(object->creation_time), object->size_bytes);
    } else if (is_long) {
      text += fmt::format("{:<20}  {:>10}  ", "-", "-");
    }
    text += EscapeText(name) + "\n";
  }
  return text;
}

std::string FormatAsJson(const Rows& rows, bool is_long) {
  Json json = Json::array();
  for (const auto& [name, object] : rows) {
    const Json text = ConvertKeyToJson(name);
    if (!is_long) {
      json.push_back(text);
    } else if (object == nullptr) {
      json.push_back({{"common_prefix", text}});
    } else {
      json.push_back({{"key", text},
                      {"size", object->size_bytes},
                      {"version", object->version},
                      {"creation_time", FormatWallTime(object->creation_time)}});
    }
  }
  return json.dump(2) + "\n";
}

Status ListObjects(ListArguments arguments) {
  RETURN_IF_ERROR(RequireAddress(arguments.client_options));
  ASSIGN_OR_RETURN(const Client client, Client::Create(arguments.client_options));
  arguments.query.limit = arguments.limit;
  ASSIGN_OR_RETURN(const ListPage page, client.List(arguments.query));
  Rows rows;
  for (const ListedObject& object : page.objects)
    rows.emplace_hint(rows.end(), object.key, &object);
  for (const std::string& common_prefix : page.common_prefixes)
    rows.emplace(common_prefix, nullptr);
  return WriteStandardOutput(arguments.is_json ? FormatAsJson(rows, arguments.is_long)
                                               : FormatAsText(rows, arguments.is_long));
}

}  // namespace

void AddListCommand(Command& program) {
  Command command = program.AddSubcommand("list", "Print keys in sorted order");
  auto arguments = std::make_shared<ListArguments>();
  ListQuery& query = arguments->query;
  command.AddOption("PREFIX", &query.prefix, "Print only the keys that start with this");
  command.AddOption("--start-after", &query.start_after, "Print only what sorts after this")
      .SetValueName("KEY");
  command.AddOption("--limit", &arguments->limit, "Print at most this many keys and prefixes")
      .SetValueName("N")
      .SetRange(1, INT32_MAX);
  command.AddOption("--delimiter", &query.delimiter,
                    "Print keys only up to the first occurrence of this after PREFIX, once each");
  command.AddFlag("--long", &arguments->is_long, "Also print the creation time and the size");
  command.AddFlag("--json", &arguments->is_json, "Print a JSON array");
  command.AddClientOptions(&arguments->client_options);
  command.AddDeadlineOption(&arguments->client_options);
  command.SetAction([arguments] { return ListObjects(*arguments); });
}

}  // namespace stripecache
