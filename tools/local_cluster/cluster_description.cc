#include "local_cluster/cluster_description.h"

#include <nlohmann/json.hpp>

#include "common/file.h"
#include "common/text.h"

namespace stripecache {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NetworkHost, ip, namespace_path)

namespace {

using Json = nlohmann::ordered_json;

Json EncodeDaemon(const LocalDaemon& daemon) {
  return {{"id", daemon.id},
          {"address", daemon.address},
          {"pid", daemon.process.pid},
          {"start_stamp", daemon.process.start_stamp}};
}

LocalDaemon DecodeDaemon(const Json& json) {
  return {json.at("id"), json.at("address"), {json.at("pid"), json.at("start_stamp")}};
}

Json EncodeOptions(const LocalClusterOptions& options) {
  return {{"executable_path", options.executable_path},
          {"node_count", options.node_count},
          {"memory_bytes", options.memory_bytes},
          {"parity_chunk_count", options.parity_chunk_count.value()},
          {"rack_count", options.rack_count},
          {"zone_count", options.zone_count},
          {"group_count", options.group_count},
          {"scale_divisor", options.scale_divisor},
          {"network_delay_ns", options.network_delay.count()},
          {"node_arguments", options.node_arguments},
          {"controller_arguments", options.controller_arguments},
          {"controller_host", nlohmann::json(options.controller_host)},
          {"node_hosts", nlohmann::json(options.node_hosts)}};
}

ClusterDescription DecodeDescription(const Json& json) {
  const nlohmann::json options = json.at("options");
  ClusterDescription description{
      .options = {.executable_path = options.at("executable_path"),
                  .node_count = options.at("node_count"),
                  .memory_bytes = options.at("memory_bytes"),
                  .parity_chunk_count = options.at("parity_chunk_count").get<int>(),
                  .rack_count = options.at("rack_count"),
                  .zone_count = options.value("zone_count", 0),
                  .group_count = options.at("group_count"),
                  .scale_divisor = options.at("scale_divisor"),
                  .network_delay = Duration(options.at("network_delay_ns").get<int64_t>()),
                  .has_gateway = !json.at("gateway").is_null(),
                  .has_s3_gateway = !json.value("s3_gateway", Json()).is_null(),
                  .controller_count = static_cast<int>(json.at("controllers").size()),
                  .node_arguments = options.at("node_arguments"),
                  .controller_arguments = options.at("controller_arguments"),
                  .controller_host = options.value("controller_host", NetworkHost()),
                  .node_hosts = options.value("node_hosts", std::vector<NetworkHost>())},
      .address = json.at("address"),
      .created_directory_count = json.at("created_directory_count")};
  for (const Json& controller : json.at("controllers")) {
    description.controllers.push_back(DecodeDaemon(controller));
  }
  for (const Json& node : json.at("nodes")) {
    const Json zone = node.value("zone", Json());
    description.nodes.push_back({DecodeDaemon(node), node.at("index"), node.at("rack"),
                                 node.at("memory_bytes"),
                                 zone.is_null() ? "" : zone.get<std::string>()});
  }
  if (description.options.has_gateway) description.gateway = DecodeDaemon(json.at("gateway"));
  if (description.options.has_s3_gateway)
    description.s3_gateway = DecodeDaemon(json.at("s3_gateway"));
  return description;
}

}  // namespace

std::vector<LocalDaemon> ListDaemons(const ClusterDescription& description) {
  std::vector<LocalDaemon> daemons = description.controllers;
  daemons.insert(daemons.end(), description.nodes.begin(), description.nodes.end());
  if (description.gateway) daemons.push_back(*description.gateway);
  if (description.s3_gateway) daemons.push_back(*description.s3_gateway);
  return daemons;
}

std::string JoinControllerAddresses(const ClusterDescription& description) {
  std::string addresses;
  for (const LocalDaemon& controller : description.controllers) {
    addresses += (addresses.empty() ? "" : ",") + controller.address;
  }
  return addresses;
}

std::optional<std::string> FindOptionValue(const std::vector<std::string>& arguments,
                                           const std::string& name) {
  for (size_t index = 0; index < arguments.size(); ++index) {
    if (arguments[index].starts_with(name + "=")) return arguments[index].substr(name.size() + 1);
    if (arguments[index] == name && index + 1 < arguments.size()) return arguments[index + 1];
  }
  return std::nullopt;
}

Result<ClusterDescription> ReadClusterDescription(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string contents, ReadFile(path));
  try {
    return DecodeDescription(Json::parse(contents));
  } catch (const Json::exception& error) {
    return MakeError(StatusCode::kInvalidArgument, "{} does not describe a local cluster: {}",
                     QuoteText(path.native()), EscapeText(error.what()));
  }
}

Status WriteClusterDescription(const std::filesystem::path& path,
                               const ClusterDescription& description) {
  const auto& gateway = description.gateway;
  const auto& s3_gateway = description.s3_gateway;
  Json json = {{"address", description.address},
               {"gateway_address", gateway ? Json(gateway->address) : Json()},
               {"s3_address", s3_gateway ? Json(s3_gateway->address) : Json()},
               {"created_directory_count", description.created_directory_count},
               {"options", EncodeOptions(description.options)},
               {"gateway", gateway ? EncodeDaemon(*gateway) : Json()},
               {"s3_gateway", s3_gateway ? EncodeDaemon(*s3_gateway) : Json()},
               {"controllers", Json::array()},
               {"nodes", Json::array()}};
  for (const LocalDaemon& controller : description.controllers) {
    json["controllers"].push_back(EncodeDaemon(controller));
  }
  for (const LocalNode& node : description.nodes) {
    Json entry = EncodeDaemon(node);
    entry.update({{"index", node.index},
                  {"rack", node.rack},
                  {"zone", node.zone.empty() ? Json() : Json(node.zone)},
                  {"memory_bytes", node.memory_bytes}});
    json["nodes"].push_back(std::move(entry));
  }
  try {
    return WriteFileAtomically(path, json.dump(2) + "\n");
  } catch (const Json::type_error& error) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the executable path and the daemon arguments must be UTF-8: {}",
                     error.what());
  }
}

}  // namespace stripecache
