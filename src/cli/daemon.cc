#include "cli/daemon.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <future>

#include "cli/core_dumps.h"
#include "cli/daemon_log.h"
#include "net/connection/zero_copy.h"
#include "protocol/data_messages.h"

namespace stripecache {
namespace {

// A loop that does not answer within this time is reported as not ready.
constexpr Duration kCollectionTimeout = 5s;
// Lets even a small node run 300 handshakes at once.
constexpr uint64_t kMinTlsBufferBytes = 16 * kMiB;
constexpr size_t kMaxClientReleaseCount = 64;
// Further gateways are not recorded, and longer names and errors are truncated.
constexpr size_t kMaxGatewayReportCount = 16;
constexpr size_t kMaxGatewayTextBytes = 512;

}  // namespace

Result<Address> ResolveOption(std::string_view name, const std::string& text) {
  Result<Address> address = ResolveAddress(text);
  if (address.IsOk()) return address;
  return MakeOptionError(name, address.GetStatus());
}

void AddDaemonOptions(Command& command, DaemonOptions* options) {
  command.AddConfigFileOption();
  command.AddOption("--listen", &options->listen_address, "An address off loopback requires tokens")
      .SetValueName("HOST:PORT");
  CredentialFiles& files = options->credential_files;
  command.AddOption("--read-token-file", &files.read_token_file, "Tokens that may read")
      .SetValueName("FILE");
  command.AddOption("--write-token-file", &files.write_token_file, "Tokens that may also write")
      .SetValueName("FILE");
  command
      .AddOption("--admin-token-file", &files.admin_token_file, "Tokens that may also remove nodes")
      .SetValueName("FILE");
  command
      .AddOption("--tls-certificate-file", &files.certificate.certificate_file,
                 "PEM certificate chain; default a self-signed certificate")
      .SetValueName("FILE");
  command
      .AddOption("--tls-key-file", &files.certificate.key_file,
                 "PEM private key of that certificate")
      .SetValueName("FILE");
  command
      .AddOption("--metrics-listen", &options->metrics_address,
                 "Serve /metrics, /live, /serving and /ready over HTTP")
      .SetValueName("HOST:PORT");
  command.AddOption("--log-level", &options->log_level, "Lowest level that is logged")
      .SetChoices({"debug", "info", "warning", "error"});
}

void InitializeDaemonProcess(const DaemonOptions& options) {
  StartDaemonLog(options.log_level);
  IgnorePipeSignal();
  DisableCoreDumps();
}

Result<std::unique_ptr<MetricsServer>> StartMetricsServer(const DaemonOptions& options,
                                                          const Credentials& credentials,
                                                          MetricsServer::Collector collector) {
  if (options.metrics_address.empty()) return std::unique_ptr<MetricsServer>();
  ASSIGN_OR_RETURN(const Address address,
                   ResolveOption("--metrics-listen", options.metrics_address));
  RETURN_IF_ERROR(credentials.ValidateListenAddress(address));
  const auto collect_all = [credentials,
                            collector = std::move(collector)]() -> Result<MetricsSnapshot> {
    ASSIGN_OR_RETURN(MetricsSnapshot snapshot, collector());
    snapshot.AddGauge("build_info", "1, with the release of the process", 1,
                      {{"version", GetReleaseVersion()}});
    snapshot.AddCounter("dropped_log_lines_total", "Log lines that standard error did not accept",
                        GetDroppedLogLineCount());
    snapshot.AddGauge("token_file_invalid",
                      "1 while a token or TLS file is invalid, so that its previous contents apply",
                      credentials.CheckFiles().IsOk() ? 0 : 1);
    return snapshot;
  };
  auto server = MetricsServer::Start(address, collect_all);
  if (!server.IsOk()) return MakeOptionError("--metrics-listen", server.GetStatus());
  return server;
}

void AddClusterDaemonOptions(Command& command, ClusterDaemonOptions* options) {
  AddDaemonOptions(command, options);
  command.AddTlsOptions(&options->tls);
  command
      .AddOption("--node-secret-file", &options->credential_files.node_secret_file,
                 "The secret that nodes and controllers share")
      .SetValueName("FILE");
  command
      .AddOption("--advertise", &options->advertised_address,
                 "The address that others connect to; default --listen")
      .SetValueName("HOST:PORT");
  command
      .AddOption("--controllers", &options->controller_addresses, "All controllers of the cluster")
      .SetValueName("HOST:PORT,...");
  command.AddOption("--network-delay", &options->network_delay, "For tests: delay of every reply");
  command
      .AddOption("--isolation-file", &options->isolation_file,
                 "For tests: SIGUSR1 stops all traffic if this file exists, and else resumes it")
      .SetValueName("FILE");
}

Result<std::unique_ptr<ClusterDaemon>> ClusterDaemon::Start(const ClusterDaemonOptions& options,
                                                            EventLoopOptions loop_options) {
  InitializeDaemonProcess(options);
  auto daemon = std::make_unique<ClusterDaemon>();
  daemon->options_ = options;
  ASSIGN_OR_RETURN(daemon->credentials_,
                   Credentials::LoadForServer(options.credential_files, options.tls));
  if (daemon->credentials_.IsAuthenticationRequired() &&
      options.credential_files.node_secret_file.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "a token file requires --node-secret-file");
  }
  ASSIGN_OR_RETURN(const Address listen_address, ResolveOption("--listen", options.listen_address));
  RETURN_IF_ERROR(daemon->credentials_.ValidateListenAddress(listen_address));
  // A missing library must fail the start, or the dry run of a reload, and not each connection.
  if (TlsContexts& tls = daemon->credentials_.GetTls(); tls.IsUsedFor(listen_address)) {
    RETURN_IF_ERROR(tls.GetServerContext().GetStatus());
    loop_options.max_buffered_bytes = std::max(loop_options.max_buffered_bytes, kMinTlsBufferBytes);
  }
  Address& advertised_address = daemon->advertised_address_ = listen_address;
  if (!options.advertised_address.empty()) {
    ASSIGN_OR_RETURN(advertised_address, ResolveOption("--advertise", options.advertised_address));
  }
  if (IsWildcardAddress(advertised_address)) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "other machines cannot connect to {}: set --advertise to this machine's address",
        FormatAddress(advertised_address));
  }

  loop_options.credentials = daemon->credentials_;
  loop_options.credentials.SetNamedTokenLookup(
      std::bind_front(&AccessTable::FindToken, daemon->access_table_));
  loop_options.added_round_trip = options.network_delay;
  ASSIGN_OR_RETURN(daemon->loop_, EventLoop::Create(std::move(loop_options)));
  EventLoop& loop = *daemon->loop_;
  if (!options.isolation_file.empty()) {
    loop.SetIsolated(access(options.isolation_file.c_str(), F_OK) == 0);
    loop.HandleSignal(SIGUSR1, [&loop, path = options.isolation_file] {
      const bool is_isolated = access(path.c_str(), F_OK) == 0;
      loop.SetIsolated(is_isolated);
      spdlog::warn("fault injection: isolation {}", is_isolated ? "started" : "ended");
    });
  }
  daemon->dispatcher_.RegisterHandler<DescribeDaemonRequest>(
      [self = daemon.get()](auto, const auto& responder) {
        responder.SendReply(self->DescribeDaemon());
      });
  daemon->dispatcher_.RegisterHandler<ReportGatewayErrorRequest>(
      [self = daemon.get()](const auto& request, const auto& responder) {
        self->RecordGatewayError(request.error);
        responder.SendReply({});
      });
  const Result<Address> bound_address =
      loop.Listen(listen_address, std::bind_front(&ClusterDaemon::HandleRequest, daemon.get()));
  if (!bound_address.IsOk()) return MakeOptionError("--listen", bound_address.GetStatus());
  daemon->listen_address_ = *bound_address;
  if (advertised_address.port == 0) advertised_address.port = bound_address->port;
  spdlog::info("stripecache {} is listening on {}, advertised as {}", GetReleaseVersion(),
               FormatAddress(*bound_address), FormatAddress(advertised_address));
  return daemon;
}

PayloadReceiver ClusterDaemon::HandleRequest(const IncomingMessage& message,
                                             std::shared_ptr<ReplyChannel> channel) {
  if (message.type == DescribeDaemonRequest::kType ||
      message.type == ReportGatewayErrorRequest::kType) {
    return dispatcher_.HandleRequest(message, std::move(channel));
  }
  if (message.type == ReadRequest::kType || message.type == ReserveRequest::kType) {
    client_request_times_[message.sender_release] = loop_->GetTime();
    // The lowest releases are those that an operator looks for.
    if (client_request_times_.size() > kMaxClientReleaseCount) {
      client_request_times_.erase(std::prev(client_request_times_.end()));
    }
  }
  return request_callback_(message, std::move(channel));
}

DaemonDescription ClusterDaemon::DescribeDaemon() const {
  DaemonDescription description{GetOwnRelease(), kMaxFeatureLevel,
                                credentials_.CheckFiles().GetMessage()};
  for (const auto& [release, request_time] : client_request_times_) {
    description.clients.push_back({release, loop_->GetTime() - request_time});
  }
  for (const auto& [name, report] : gateway_reports_) {
    if (loop_->GetTime() < report.expiry_time)
      description.gateway_errors.push_back({name, report.token_file_error});
  }
  return description;
}

void ClusterDaemon::RecordGatewayError(const GatewayError& error) {
  const TimePoint now = loop_->GetTime();
  const std::string name = error.gateway_name.substr(0, kMaxGatewayTextBytes);
  std::erase_if(gateway_reports_, [&](const auto& entry) {
    return entry.first == name || entry.second.expiry_time <= now;
  });
  if (gateway_reports_.size() == kMaxGatewayReportCount) return;
  gateway_reports_[name] = {error.token_file_error.substr(0, kMaxGatewayTextBytes),
                            now + kGatewayErrorLifetime};
}

Status ClusterDaemon::ServeRequests(RequestCallback request_callback,
                                    std::function<MetricsSnapshot()> collect_metrics,
                                    const std::function<bool()>& is_done,
                                    const std::function<Status()>& on_start) {
  request_callback_ = std::move(request_callback);
  const auto collect_on_loop = [this, collect_metrics = std::move(collect_metrics)] {
    MetricsSnapshot snapshot = collect_metrics();
    snapshot.AddGauge("connections", "Open connections", loop_->GetConnectionCount());
    snapshot.AddCounter("network_sent_bytes_total", "Bytes written to sockets",
                        loop_->GetSentBytes());
    snapshot.AddGauge("longest_stall_seconds",
                      "Longest time between two polls of the sockets in the last 90 s",
                      ToSeconds(loop_->GetLongestStall()));
    snapshot.AddEventCounters(loop_->GetCounters());
    return snapshot;
  };
  const auto collect_from_thread = [this, collect_on_loop]() -> Result<MetricsSnapshot> {
    const auto task = std::make_shared<std::packaged_task<MetricsSnapshot()>>(collect_on_loop);
    std::future<MetricsSnapshot> snapshot = task->get_future();
    loop_->Post([task] { (*task)(); });
    if (snapshot.wait_for(kCollectionTimeout) == std::future_status::ready) return snapshot.get();
    return MakeError(StatusCode::kUnavailable, "the event loop does not respond");
  };
  ASSIGN_OR_RETURN(const auto metrics_server,
                   StartMetricsServer(options_, credentials_, collect_from_thread));
  if (on_start) RETURN_IF_ERROR(on_start());
  loop_->RunUntil(is_done);
  spdlog::info("stopping");
  return {};
}

}  // namespace stripecache
