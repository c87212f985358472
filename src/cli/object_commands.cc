// The subcommands that read and write objects: set, get, delete and inspect.

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/subcommands.h"
#include "cli/value_io.h"
#include "client/runtime/buffer_pool.h"
#include "client/token_description.h"
#include "common/standard_error.h"
#include "common/text.h"
#include "common/units.h"
#include "protocol/record.h"

namespace stripecache {
namespace {

using Json = nlohmann::ordered_json;

struct ObjectArguments {
  ClientOptions client_options;
  std::string key;
  std::string prefix;
  std::string path{kStandardStreamPath};
  SetOptions set_options;
  std::string compression = "auto";
  uint64_t offset = 0;
  uint64_t length = kMaxValueBytes;
  bool is_json = false;
  bool is_traced = false;
  bool is_dry_run = false;
};

using ObjectAction = std::function<Status(const Client&, const ObjectArguments&)>;

void SetObjectAction(Command& command, const std::shared_ptr<ObjectArguments>& arguments,
                     ObjectAction action) {
  command.AddClientOptions(&arguments->client_options);
  command.AddDeadlineOption(&arguments->client_options);
  command.SetAction([arguments, action = std::move(action)]() -> Status {
    RETURN_IF_ERROR(RequireAddress(arguments->client_options));
    const auto trace = std::make_shared<std::optional<CallTrace>>();
    if (arguments->is_traced)
      arguments->client_options.on_read_trace = [trace](const CallTrace& ended) { *trace = ended; };
    ASSIGN_OR_RETURN(const Client client, Client::Create(arguments->client_options));
    Status status = action(client, *arguments);
    if (*trace) WriteStandardError(FormatCallTrace(**trace), std::nullopt);
    return status;
  });
}

Status MakeMissError(std::string_view key, std::string_view reason) {
  return MakeError(StatusCode::kMiss, "miss for key {}: {}", QuoteText(key), reason);
}

Status SetObject(const Client& client, const ObjectArguments& arguments) {
  ASSIGN_OR_RETURN(const InputValue value, ReadInputValue(arguments.path));
  SetOptions options = arguments.set_options;
  ASSIGN_OR_RETURN(options.compression, ParseCompression(arguments.compression));
  return client.Set(arguments.key, value.bytes, options);
}

Result<Value> ReadValue(const Client& client, const ObjectArguments& arguments) {
  if (arguments.offset == 0 && arguments.length >= kMaxValueBytes) return client.Get(arguments.key);
  // Only the pages that the range fills become resident.
  ASSIGN_OR_RETURN(Buffer buffer, AllocatePooledBuffer(std::min(arguments.length, kMaxValueBytes)));
  const ValueRange range{arguments.offset, buffer.bytes};
  ASSIGN_OR_RETURN(ObjectInfo info, client.GetRanges(arguments.key, {&range, 1}));
  const uint64_t size =
      std::min(arguments.length, info.size_bytes - std::min(arguments.offset, info.size_bytes));
  return Value{std::move(info), buffer.bytes.first(size), std::move(buffer.owner)};
}

Status GetObject(const Client& client, const ObjectArguments& arguments) {
  const Result<Value> value = ReadValue(client, arguments);
  if (value.GetCode() == StatusCode::kMiss) {
    return MakeMissError(arguments.key, value.GetStatus().GetMessage());
  }
  RETURN_IF_ERROR(value.GetStatus());
  return WriteOutputValue(arguments.path, value->bytes);
}

// `access` names the key or the prefix.
Status PrintDeletedKeys(const Client& client, const KeyAccess& access) {
  const bool is_prefix = access.mode == KeyAccess::Mode::kDeletePrefix;
  RETURN_IF_ERROR(ValidateKey(access.key));
  ASSIGN_OR_RETURN(const TokenGrant grant, FetchOwnGrant(client));
  if (!grant.AllowsAccess(access)) {
    return MakeError(StatusCode::kUnauthenticated, "the token may not delete the {} {}",
                     is_prefix ? "prefix" : "key", QuoteText(access.key));
  }
  ListPage page;
  if (is_prefix) {
    ASSIGN_OR_RETURN(page, client.List({.prefix = std::string(access.key)}));
  } else if (const Result<ObjectInfo> info = client.Stat(access.key);
             info.GetCode() != StatusCode::kMiss) {
    RETURN_IF_ERROR(info.GetStatus());
    page.objects.push_back({std::string(access.key), info->size_bytes});
  }
  std::string text;
  uint64_t size_bytes = 0;
  for (const ListedObject& object : page.objects) {
    text += EscapeText(object.key) + "\n";
    size_bytes += object.size_bytes;
  }
  const size_t key_count = page.objects.size();
  return WriteStandardOutput(text + fmt::format("would delete {} key{} with {}\n", key_count,
                                                key_count == 1 ? "" : "s", FormatSize(size_bytes)));
}

Status DeleteObjectsWithPrefix(const Client& client, const ObjectArguments& arguments) {
  const std::string& prefix = arguments.prefix;
  // An unset shell variable must not empty the cache.
  if (prefix.empty()) return MakeError(StatusCode::kInvalidArgument, "--prefix must not be empty");
  if (arguments.is_dry_run)
    return PrintDeletedKeys(client, {KeyAccess::Mode::kDeletePrefix, prefix});
  ASSIGN_OR_RETURN(const uint64_t key_count, client.DeletePrefix(prefix));
  return WriteConfirmation(fmt::format("deleted {} key{}\n", key_count, key_count == 1 ? "" : "s"));
}

Json ConvertToSeconds(std::optional<Duration> duration) {
  return duration ? Json(ToSeconds(*duration)) : Json();
}

std::string FormatInspectionAsJson(const Inspection& inspection) {
  const std::string& cause = inspection.eviction_cause;
  Json json = {{"miss_reason", inspection.miss_reason},
               {"eviction_cause", cause.empty() ? Json() : Json(cause)},
               {"seconds_since_removal", ConvertToSeconds(inspection.time_since_removal)},
               {"history_seconds", ConvertToSeconds(inspection.history_duration)},
               {"has_tombstone", inspection.has_tombstone}};
  if (const auto& info = inspection.info) {
    json = {{"size", info->size_bytes},
            {"stored_size", info->stored_size_bytes},
            {"version", info->version},
            {"k", info->data_chunk_count},
            {"m", info->parity_chunk_count},
            {"content_type", EscapeText(info->content_type)},
            {"creation_time", FormatWallTime(info->creation_time)},
            {"ttl_seconds", ConvertToSeconds(info->time_to_live)},
            {"recompute_cost_seconds", ConvertToSeconds(info->recompute_cost)}};
  }
  json["group"] = inspection.group;
  json["members"] = inspection.member_node_ids;
  json["chunks"] = Json::array();
  for (const ChunkLocation& chunk : inspection.chunks) {
    json["chunks"].push_back({{"index", chunk.index}, {"node_id", chunk.node_id}});
  }
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string FormatInspectionAsText(const Inspection& inspection) {
  std::string text;
  const auto add_row = [&text](std::string_view name, std::string_view value) {
    text += fmt::format("{:<16}{}\n", name, EscapeText(value));
  };
  if (const auto& info = inspection.info) {
    add_row("size", fmt::format("{} ({} bytes)", FormatSize(info->size_bytes), info->size_bytes));
    add_row("stored size", FormatSize(info->stored_size_bytes));
    add_row("version", info->version);
    add_row("coding", fmt::format("k={} m={}", info->data_chunk_count, info->parity_chunk_count));
    add_row("created", FormatWallTime(info->creation_time));
    if (!info->content_type.empty()) add_row("content type", info->content_type);
    if (info->time_to_live) add_row("expires in", FormatDuration(*info->time_to_live));
    if (info->recompute_cost) add_row("recompute cost", FormatDuration(*info->recompute_cost));
  } else {
    add_row("miss reason", inspection.miss_reason);
    if (inspection.miss_reason == GetRecordKindName(RecordKind::kEvicted))
      add_row("eviction cause",
              inspection.eviction_cause.empty() ? "no longer known" : inspection.eviction_cause);
    if (inspection.time_since_removal)
      add_row("removed", FormatDuration(*inspection.time_since_removal) + " ago");
    if (inspection.history_duration) {
      add_row(
          "history",
          fmt::format("no value was removed in the last {}; earlier removals are no longer known",
                      FormatDuration(*inspection.history_duration)));
    }
  }
  add_row("group", std::to_string(inspection.group));
  add_row("members", fmt::format("{}", fmt::join(inspection.member_node_ids, " ")));
  for (const ChunkLocation& chunk : inspection.chunks) {
    add_row(fmt::format("chunk {}", chunk.index), chunk.node_id);
  }
  return text;
}

Status InspectObject(const Client& client, const ObjectArguments& arguments) {
  ASSIGN_OR_RETURN(const Inspection inspection, client.Inspect(arguments.key));
  RETURN_IF_ERROR(WriteStandardOutput(arguments.is_json ? FormatInspectionAsJson(inspection)
                                                        : FormatInspectionAsText(inspection)));
  return inspection.info ? Status() : MakeMissError(arguments.key, inspection.miss_reason);
}

Option AddKeyArgument(Command& command, ObjectArguments& arguments) {
  return command.AddOption("KEY", &arguments.key, "1 to 1,024 bytes");
}

void AddSetCommand(Command& program) {
  Command command = program.AddSubcommand("set", "Store a value");
  auto arguments = std::make_shared<ObjectArguments>();
  AddKeyArgument(command, *arguments).SetRequired();
  command.AddOption("FILE", &arguments->path, "The value, at most 1 GiB; - is standard input");
  command.AddOption("--ttl", &arguments->set_options.time_to_live, "Time until the object expires");
  command.AddOption(
      "--recompute-cost", &arguments->set_options.recompute_cost,
      "Time needed to recompute the value, which eviction weighs; unknown by default");
  command.AddOption("--compression", &arguments->compression, "The codec, if the value shrinks")
      .SetChoices({"auto", "none", "lz4", "zstd"});
  SetObjectAction(command, arguments, SetObject);
}

void AddGetCommand(Command& program) {
  Command command = program.AddSubcommand("get", "Read a value");
  auto arguments = std::make_shared<ObjectArguments>();
  AddKeyArgument(command, *arguments).SetRequired();
  command.AddOption("-o,--output", &arguments->path, "Replaced on a hit; - is standard output")
      .SetValueName("FILE");
  command.AddSizeOption("--offset", &arguments->offset, "The first byte to read");
  command.AddSizeOption("--length", &arguments->length, "The most bytes to read");
  command.AddFlag("--trace", &arguments->is_traced,
                  "Print the time by request, node and phase to standard error");
  SetObjectAction(command, arguments, GetObject);
}

void AddDeleteCommand(Command& program) {
  Command command = program.AddSubcommand("delete", "Delete a key, or all keys with a prefix");
  auto arguments = std::make_shared<ObjectArguments>();
  const Option key = AddKeyArgument(command, *arguments);
  const Option prefix = command.AddOption("--prefix", &arguments->prefix, "Must not be empty")
                            .SetValueName("PREFIX")
                            .ExcludeOption(key);
  command.AddFlag("--dry-run", &arguments->is_dry_run, "Only print the keys that would be deleted");
  SetObjectAction(command, arguments, [=](const Client& client, const ObjectArguments& parsed) {
    if (key.IsPresent() && parsed.is_dry_run)
      return PrintDeletedKeys(client, {KeyAccess::Mode::kWrite, parsed.key});
    if (key.IsPresent()) return client.Delete(parsed.key);
    if (prefix.IsPresent()) return DeleteObjectsWithPrefix(client, parsed);
    return MakeError(StatusCode::kInvalidArgument, "KEY or --prefix is required");
  });
}

void AddInspectCommand(Command& program) {
  Command command = program.AddSubcommand("inspect", "Show where the chunks of an object are");
  auto arguments = std::make_shared<ObjectArguments>();
  AddKeyArgument(command, *arguments).SetRequired();
  command.AddFlag("--json", &arguments->is_json, "Print a JSON object");
  SetObjectAction(command, arguments, InspectObject);
}

}  // namespace

void AddObjectCommands(Command& program) {
  AddSetCommand(program);
  AddGetCommand(program);
  AddDeleteCommand(program);
  AddListCommand(program);
  AddInspectCommand(program);
}

}  // namespace stripecache
