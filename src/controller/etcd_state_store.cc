#include "controller/etcd_state_store.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <nlohmann/json.hpp>

#include "coding/checksum.h"
#include "common/text.h"
#include "common/units.h"
#include "controller/blocking_state_store.h"

namespace stripecache {
namespace {

using Json = nlohmann::json;

// etcd's default limit for a request is 1.5 MiB, including the keys.
constexpr size_t kMaxValueBytes = 1532 * kKiB;
constexpr std::string_view kPartsSignature = "stripecache state parts\n";

// Returns the string at `pointer`, or "" if there is none. The gateway omits fields that have their
// default value, and encodes 64-bit integers as strings and bytes as base64.
std::string GetString(const Json& reply, const char* pointer) {
  const Json::json_pointer path(pointer);
  return reply.contains(path) && reply[path].is_string() ? reply[path].get<std::string>() : "";
}

bool HasTransactionSucceeded(const Json& reply) {
  return reply.contains("succeeded") && reply["succeeded"] == Json(true);
}

// Returns the value in the reply to a range request, or "" if the key does not exist.
Result<std::string> DecodeValue(const Json& reply) {
  std::string value;
  if (absl::Base64Unescape(GetString(reply, "/kvs/0/value"), &value)) return value;
  return Status(StatusCode::kCorrupt, "etcd returned a value that is not base64");
}

Json MakePut(const std::string& base64_key, const std::string& value) {
  return {{"request_put", {{"key", base64_key}, {"value", absl::Base64Escape(value)}}}};
}

Json MakeDelete(const std::string& begin_key, const std::string& end_key) {
  return {{"request_delete_range",
           {{"key", absl::Base64Escape(begin_key)}, {"range_end", absl::Base64Escape(end_key)}}}};
}

struct Endpoint {
  std::string url;
  HttpServer server;
};

Result<Endpoint> ParseEndpoint(const std::string& url, const TlsFiles& tls_files) {
  const bool uses_tls = url.starts_with("https://");
  const std::string authority(
      absl::StripSuffix(absl::StripPrefix(url, uses_tls ? "https://" : "http://"), "/"));
  const size_t colon = authority.rfind(':');
  int port = 0;
  if (colon == 0 || colon == std::string::npos || authority.find('/') != std::string::npos ||
      !absl::SimpleAtoi(authority.substr(colon + 1), &port) || port < 1 || port > UINT16_MAX) {
    return MakeError(StatusCode::kInvalidArgument,
                     "etcd endpoint {} is not of the form https://HOST:PORT or http://HOST:PORT",
                     QuoteText(url));
  }
  if (uses_tls == tls_files.ca_file.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "etcd endpoint {} {}", QuoteText(url),
                     uses_tls ? "requires --etcd-ca-file"
                              : "must start with https://, because --etcd-ca-file is set");
  }
  std::string host = authority.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  HttpServer server{std::move(host), static_cast<uint16_t>(port)};
  if (uses_tls) server.tls_files = tls_files;
  return Endpoint{url, std::move(server)};
}

// The leader is the controller whose lease is attached to the leader key.
class EtcdStateStore final : public BlockingStateStore {
 public:
  EtcdStateStore(const HttpClient& http_client, std::vector<Endpoint> endpoints,
                 const EtcdOptions& options)
      : http_client_(http_client),
        endpoints_(std::move(endpoints)),
        request_timeout_(options.request_timeout),
        leader_key_(absl::Base64Escape(options.key_prefix + "leader")),
        state_key_(absl::Base64Escape(options.key_prefix + "state")),
        parts_prefix_(options.key_prefix + "state-parts"),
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
    ASSIGN_OR_RETURN(std::string value, DecodeValue(reply));
    if (!value.starts_with(kPartsSignature)) return value;
    const std::string state_id = value.substr(kPartsSignature.size());
    std::string state;
    for (size_t index = 0;; ++index) {
      // At a later revision, another save may have deleted the parts.
      const Json request = {{"key", GetPartKey(state_id, index)},
                            {"revision", GetString(reply, "/header/revision")}};
      ASSIGN_OR_RETURN(const Json part_reply, PostRequest("/v3/kv/range", request));
      ASSIGN_OR_RETURN(const std::string part, DecodeValue(part_reply));
      if (part.empty()) break;
      state += part;
    }
    if (state.empty()) return Status(StatusCode::kCorrupt, "etcd lacks the parts of the state");
    return state;
  }

  // A state that exceeds one request goes to several keys, and then their id to the state key.
  Status SaveState(const std::string& state) override {
    const std::string parts_begin = parts_prefix_ + "/";
    const std::string parts_end = parts_prefix_ + "0";  // '0' follows '/'.
    if (state.size() <= kMaxValueBytes) {
      return WriteAsLeader({MakePut(state_key_, state), MakeDelete(parts_begin, parts_end)});
    }
    const std::string state_id = fmt::format("{:016x}", ExtendChecksum(0, AsBytes(state)));
    for (size_t index = 0; index * kMaxValueBytes < state.size(); ++index) {
      const std::string part = state.substr(index * kMaxValueBytes, kMaxValueBytes);
      RETURN_IF_ERROR(WriteAsLeader({MakePut(GetPartKey(state_id, index), part)}));
    }
    return WriteAsLeader({MakePut(state_key_, std::string(kPartsSignature) + state_id),
                          MakeDelete(parts_begin, parts_begin + state_id),
                          MakeDelete(parts_begin + state_id + "0", parts_end)});
  }

 private:
  std::string GetLeaderValue() const { return absl::Base64Escape(lease_id_); }
  std::string GetPartKey(const std::string& state_id, size_t index) const {
    return absl::Base64Escape(fmt::format("{}/{}/{}", parts_prefix_, state_id, index));
  }

  // Applies `operations` in one transaction.
  Status WriteAsLeader(std::initializer_list<Json> operations) {
    const Json is_leader = {{"key", leader_key_}, {"target", "VALUE"}, {"value", GetLeaderValue()}};
    ASSIGN_OR_RETURN(const Json reply,
                     PostRequest("/v3/kv/txn", {{"compare", Json::array({is_leader})},
                                                {"success", Json::array_t(operations)}}));
    if (HasTransactionSucceeded(reply)) return {};
    return {StatusCode::kConflict, "this controller no longer holds the leader key in etcd"};
  }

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
      const Result<std::string> response =
          http_client_.PostJson(endpoint.server, path, body, request_timeout_);
      if (response.IsOk()) {
        Json reply = Json::parse(*response, nullptr, /*allow_exceptions=*/false);
        if (reply.is_object() && !reply.contains("error")) return reply;
      }
      status = MakeError(
          StatusCode::kUnavailable, "etcd request {}{} failed: {}", EscapeText(endpoint.url), path,
          response.IsOk() ? QuoteText(*response) : response.GetStatus().GetMessage());
      endpoint_index_ = (endpoint_index_ + 1) % endpoints_.size();
    }
    return status;
  }

  const HttpClient& http_client_;
  const std::vector<Endpoint> endpoints_;
  const Duration request_timeout_;
  const std::string leader_key_;
  const std::string state_key_;
  const std::string parts_prefix_;  // Unlike the keys, it is not in base64.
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
    ASSIGN_OR_RETURN(endpoints.emplace_back(), ParseEndpoint(url, options.tls_files));
  }
  ASSIGN_OR_RETURN(const HttpClient* http_client, LoadHttpClient());
  if (!options.tls_files.ca_file.empty()) {
    RETURN_IF_ERROR(http_client->ValidateTlsFiles(options.tls_files));
  }
  return MakeAsynchronousStore(
      loop, std::make_unique<EtcdStateStore>(*http_client, std::move(endpoints), options));
}

}  // namespace stripecache
