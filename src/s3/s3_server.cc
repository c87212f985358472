#include "s3/s3_server.h"

#include <spdlog/spdlog.h>

#include "common/text.h"
#include "s3/operations/router.h"

namespace stripecache {
namespace {

// Longer than the time for which clients keep an idle connection.
constexpr Duration kIdleTimeout = 10min;
constexpr size_t kMaxDatasetsCount = 256;

// Any web page can make a browser send a request to loopback. If the page's own name resolves to
// loopback, the browser sends that name, and no Origin.
Status RefuseWebPage(const HttpRequest& request, std::string_view domain) {
  const std::string name = '.' + GetHostName(request);
  const bool is_address =
      name.starts_with(".[") || name.find_first_not_of(".0123456789") == std::string::npos;
  if (!is_address && !name.ends_with(".localhost") && !name.ends_with(fmt::format(".{}", domain))) {
    return MakeError(S3Error::kAccessDenied,
                     "a gateway without tokens serves the host {} only if that is its --domain",
                     QuoteText(name.substr(1)));
  }
  if (!request.headers.contains("origin")) return {};
  return MakeError(S3Error::kAccessDenied, "a gateway without tokens serves no web page");
}

XmlWriter DescribeError(const Status& status) {
  const std::string& message = status.GetMessage();
  XmlWriter xml("Error");
  xml.AddElement("Code", GetS3ErrorCode(status).name);
  xml.AddElement("Message", status.GetCode() == StatusCode::kMiss
                                ? "The specified key does not exist."
                            : IsValidUtf8(message) ? message
                                                   : EscapeText(message));
  return xml;
}

}  // namespace

class S3Server::Connection {
 public:
  Connection(S3Server& server, GatewayContext& gateway, int socket, ConnectionToken& token)
      : server_(server),
        gateway_(gateway),
        token_(token),
        stream_(socket, gateway.options.stall_timeout, gateway.read_ahead_account),
        allows_plain_text_(gateway.AllowsPlainText(socket)) {
    // RunCall refuses plain text, with an error that an S3 client can read.
    stream_.AcceptTls(gateway.credentials.GetTls(), /*allows_plain_text=*/true);
  }

  void ServeRequests() {
    while (WaitForRequest() && ServeRequest()) continue;
    stream_.FinishOutput();
  }

 private:
  bool WaitForRequest() {
    stream_.SetDeadline(std::chrono::steady_clock::now() + kIdleTimeout);
    const bool has_input = !input_.GetBytes().empty() || stream_.WaitForRequest().IsOk();
    stream_.SetDeadline(TimePoint::max());
    return has_input;
  }

  Result<size_t> ReceiveBytes(MutableByteSpan destination) {
    Result<size_t> size = stream_.ReadSome(destination);
    if (size.IsOk()) return size;
    return MakeError(S3Error::kRequestTimeout, "the request is incomplete: {}",
                     size.GetStatus().GetMessage());
  }

  // Returns whether the connection can serve another request.
  bool ServeRequest() {
    HttpRequestReader reader(input_);
    S3Call call{gateway_, memory_, stream_, reader};
    ++gateway_.counters.command_count;
    const Status status = RunCall(call);
    if (status.IsOk()) return call.KeepsConnection();
    const S3ErrorCode code = GetS3ErrorCode(status);
    if (status.GetCode() != StatusCode::kMiss) ++gateway_.counters.failed_command_count;
    spdlog::debug("{} {} failed with {}: {}", EscapeText(call.request.method),
                  QuoteText(call.request.path), code.name, status.GetMessage());
    // A body that is shorter than its Content-Length is the only way left to report the error.
    if (call.has_started_response) return false;
    XmlWriter xml = DescribeError(status);
    return call.SendXml(xml, code.http_status).IsOk() && call.KeepsConnection();
  }

  Status RunCall(S3Call& call) {
    ASSIGN_OR_RETURN(call.request, call.reader.ReadHead());
    if (!stream_.UsesTls() && !allows_plain_text_)
      return MakeError(S3Error::kAccessDenied,
                       "use HTTPS, or start the gateway with --allow-plain-text");
    if (Status status = AuthenticateCall(call); !status.IsOk()) {
      if (GetS3ErrorCode(status).http_status < 500)
        ++gateway_.counters.authentication_failure_count;
      return status;
    }
    call.datasets = server_.GetDatasets(gateway_.client, call.peer);
    return RunOperation(call, server_.options_.domain);
  }

  Status AuthenticateCall(S3Call& call) {
    ASSIGN_OR_RETURN(const std::optional<RequestSignature> signature,
                     ParseSignature(call.request, std::chrono::system_clock::now()));
    const std::optional<TokenId> id =
        signature ? ParseS3AccessKey(signature->access_key) : std::nullopt;
    if (!id) return AdmitAnonymousCall(call, signature);
    const std::pair signer_name(*id, signature->day);
    if (!signer_ || signer_name != signer_name_ || gateway_.credentials.IsRevoked(signer_->peer)) {
      ASSIGN_OR_RETURN(signer_, gateway_.credentials.FindS3Signer(*id, signature->day));
      signer_name_ = signer_name;
    }
    if (!signer_) {
      return MakeError(S3Error::kInvalidAccessKeyId,
                       "the token of the access key {} is unknown or revoked, or the gateway's own "
                       "token lacks one of its prefixes",
                       signature->access_key);
    }
    RETURN_IF_ERROR(
        call.verifier.emplace(*signature, signer_->date_key).VerifyRequest(call.request));
    call.peer = signer_->peer;
    token_.SetPeer(call.peer);
    return {};
  }

  Status AdmitAnonymousCall(S3Call& call, const std::optional<RequestSignature>& signature) const {
    const HttpRequest& request = call.request;
    if (const std::optional<Peer> peer = gateway_.credentials.GetAnonymousPeer()) {
      RETURN_IF_ERROR(RefuseWebPage(request, server_.options_.domain));
      call.peer = *peer;
      return {};
    }
    if (signature)
      return MakeError(S3Error::kInvalidAccessKeyId,
                       "the access key is not one that `stripecache token s3-keys` prints");
    if (request.headers.contains("authorization") || request.query.contains("Signature")) {
      // Some clients change their signature version after this text.
      return MakeError(S3Error::kInvalidRequest,
                       "The authorization mechanism you have provided is not supported. Please use "
                       "AWS4-HMAC-SHA256.");
    }
    return MakeError(S3Error::kAccessDenied, "the request is not signed");
  }

  S3Server& server_;
  GatewayContext& gateway_;
  ConnectionToken& token_;
  BudgetAccount memory_{gateway_.budget};
  SocketStream stream_;
  InputBuffer input_{std::bind_front(&Connection::ReceiveBytes, this)};
  const bool allows_plain_text_;
  // Of the latest signed request.
  std::pair<TokenId, std::chrono::sys_days> signer_name_;
  std::optional<S3Signer> signer_;
};

GatewayProtocol S3Server::GetProtocol() {
  const auto serve_connection = [this](GatewayContext& gateway, int socket, uint64_t,
                                       ConnectionToken& token) {
    Connection(*this, gateway, socket, token).ServeRequests();
  };
  const std::string document =
      DescribeError({StatusCode::kOverloaded, "the gateway has reached --max-connections"})
          .FinishDocument();
  return {serve_connection,
          FormatResponseHead(
              503, {{"Connection", "close"}, {"Content-Length", std::to_string(document.size())}}) +
              document};
}

std::shared_ptr<Datasets> S3Server::GetDatasets(const Client& client, const Peer& peer) {
  const std::string name = peer.DescribeToken();
  const std::lock_guard lock(mutex_);
  if (datasets_.size() == kMaxDatasetsCount && !datasets_.contains(name))
    datasets_.erase(std::ranges::min_element(
        datasets_, {}, [](const auto& entry) { return entry.second.use_time; }));
  auto& [datasets, use_time] = datasets_[name];
  if (!datasets) datasets = std::make_shared<Datasets>(client);
  use_time = std::chrono::steady_clock::now();
  return datasets;
}

}  // namespace stripecache
