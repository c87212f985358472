#include "controller/etcd_state_store.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <httplib.h>

#include <nlohmann/json.hpp>

#include "common/text.h"
#include "controller/blocking_state_store.h"

namespace stripecache {
namespace {

using Json = nlohmann::json;

// Returns the string at `pointer`, or "" if there is none. The gateway omits fields that have their
// default value, and encodes 64-bit integers as strings and bytes as base64.
std::string GetString(const Json& reply, const char* pointer) {
  const Json::json_pointer path(pointer);
  return reply.contains(path) && reply[path].is_string() ? reply[path].get<std::string>() : "";
}

bool HasTransactionSucceeded(const Json& reply) {
  return reply.contains("succeeded") && reply["succeeded"] == Json(true);
}

struct Endpoint {
  std::string url;
  std::unique_ptr<httplib::Client> client;
};

Result<Endpoint> CreateEndpoint(const std::string& url, Duration timeout) {
  const std::string authority(absl::StripSuffix(absl::StripPrefix(url, "http://"), "/"));
  const size_t colon = authority.rfind(':');
  int port = 0;
  if (colon == 0 || colon == std::string::npos || authority.find('/') != std::string::npos ||
      !absl::SimpleAtoi(authority.substr(colon + 1), &port) || port < 1 || port > UINT16_MAX) {
    return MakeError(StatusCode::kInvalidArgument,
                     "etcd endpoint {} is not of the form http://HOST:PORT", QuoteText(url));
  }
  std::string host = authority.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  auto client = std::make_unique<httplib::Client>(host, port);
  client->set_connection_timeout(timeout);
  client->set_read_timeout(timeout);
  client->set_write_timeout(timeout);
  return Endpoint{url, std::move(client)};
}

// The leader is the controller whose lease is attached to the leader key.
class EtcdStateStore final : public BlockingStateStore {
 public:
  EtcdStateStore(std::vector<Endpoint> endpoints, const EtcdOptions& options)
      : endpoints_(std::move(endpoints)),
        leader_key_(absl::Base64Escape(options.key_prefix + "leader")),
        state_key_(absl::Base64Escape(options.key_prefix + "state")),
        lease_time_to_live_(options.lease_time_to_live) {}

  // Revoking the lease lets a standby take over without waiting for its expiry.
  ~EtcdStateStore() override {
    if (!lease_id_.empty()) std::ignore = PostRequest("/v3/lease/revoke", {{"ID", lease_id_}});
  }

  Result<bool> AcquireLeadership() override {
    RETURN_IF_ERROR(RenewLease());
    const Json is_vacant = {{"key", leader_key_}, {"target", "CREATE"}, {"create_revision", "0"}};
    const Json put = {
        {"request_put", {{"key", leader_key_}, {"value", GetLeaderValue()}, {"lease", lease_id_}}}};
    const Json get = {{"request_range", {{"key", leader_key_}}}};
    ASSIGN_OR_RETURN(const Json reply,
                     PostRequest("/v3/kv/txn", {{"compare", Json::array({is_vacant})},
                                                {"success", Json::array({put})},
                                                {"failure", Json::array({get})}}));
    return HasTransactionSucceeded(reply) ||
           GetString(reply, "/responses/0/response_range/kvs/0/value") == GetLeaderValue();
  }

  Result<std::string> LoadState() override {
    ASSIGN_OR_RETURN(const Json reply, PostRequest("/v3/kv/range", {{"key", state_key_}}));
    std::string state;
    if (!absl::Base64Unescape(GetString(reply, "/kvs/0/value"), &state)) {
      return Status(StatusCode::kCorrupt, "etcd returned a value that is not base64");
    }
    return state;
  }

  Status SaveState(const std::string& state) override {
    const Json is_leader = {{"key", leader_key_}, {"target", "VALUE"}, {"value", GetLeaderValue()}};
    const Json put = {{"request_put", {{"key", state_key_}, {"value", absl::Base64Escape(state)}}}};
    ASSIGN_OR_RETURN(const Json reply,
                     PostRequest("/v3/kv/txn", {{"compare", Json::array({is_leader})},
                                                {"success", Json::array({put})}}));
    if (HasTransactionSucceeded(reply)) return {};
    return {StatusCode::kConflict, "this controller no longer holds the leader key in etcd"};
  }

 private:
  std::string GetLeaderValue() const { return absl::Base64Escape(lease_id_); }

  Status RenewLease() {
    if (!lease_id_.empty()) {
      ASSIGN_OR_RETURN(const Json reply, PostRequest("/v3/lease/keepalive", {{"ID", lease_id_}}));
      // An expired lease has a TTL of 0.
      if (!GetString(reply, "/result/TTL").empty()) return {};
    }
    ASSIGN_OR_RETURN(const Json reply,
                     PostRequest("/v3/lease/grant", {{"TTL", lease_time_to_live_.count()}}));
    lease_id_ = GetString(reply, "/ID");
    return lease_id_.empty() ? Status(StatusCode::kCorrupt, "etcd granted no lease") : Status();
  }

  // Tries each endpoint once, starting with the last one that answered.
  Result<Json> PostRequest(const std::string& path, const Json& request) {
    const std::string body = request.dump();
    Status status;
    for (size_t attempt = 0; attempt < endpoints_.size(); ++attempt) {
      const Endpoint& endpoint = endpoints_[endpoint_index_];
      const httplib::Result response = endpoint.client->Post(path, body, "application/json");
      if (response && response->status == 200) {
        Json reply = Json::parse(response->body, nullptr, /*allow_exceptions=*/false);
        if (reply.is_object() && !reply.contains("error")) return reply;
      }
      status = MakeError(
          StatusCode::kUnavailable, "etcd request {}{} failed: {}", EscapeText(endpoint.url), path,
          response
              ? fmt::format("HTTP status {}, body {}", response->status, QuoteText(response->body))
              : httplib::to_string(response.error()) + " error");
      endpoint_index_ = (endpoint_index_ + 1) % endpoints_.size();
    }
    return status;
  }

  const std::vector<Endpoint> endpoints_;
  const std::string leader_key_;
  const std::string state_key_;
  const std::chrono::seconds lease_time_to_live_;
  size_t endpoint_index_ = 0;
  std::string lease_id_;
};

}  // namespace

Result<std::unique_ptr<StateStore>> OpenEtcdStateStore(EventLoop& loop,
                                                       const EtcdOptions& options) {
  if (options.endpoints.empty()) {
    return Status(StatusCode::kInvalidArgument, "the list of etcd endpoints is empty");
  }
  std::vector<Endpoint> endpoints;
  for (const std::string& url : options.endpoints) {
    ASSIGN_OR_RETURN(endpoints.emplace_back(), CreateEndpoint(url, options.request_timeout));
  }
  return MakeAsynchronousStore(loop,
                               std::make_unique<EtcdStateStore>(std::move(endpoints), options));
}

}  // namespace stripecache
