// What the daemons share: options, logging, credentials, the event loop and the listener.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "access/access_table.h"
#include "cli/command.h"
#include "metrics/metrics_server.h"
#include "net/loop/event_loop.h"
#include "protocol/daemon_messages.h"

namespace stripecache {

inline constexpr std::string_view kDefaultControllerAddress = "127.0.0.1:7400";
inline constexpr std::string_view kDefaultNodeAddress = "127.0.0.1:7401";

// The options of every daemon.
struct DaemonOptions {
  std::string listen_address;
  CredentialFiles credential_files;
  // Serves metrics and readiness. Off by default, because it needs a port and a thread in each
  // process. See journal/metrics-endpoint.md.
  std::string metrics_address;
  std::string log_level = "info";
};

// Adds --config, --listen, the three client token files, the certificate files, --metrics-listen
// and
// --log-level.
void AddDaemonOptions(Command& command, DaemonOptions* options);

// Resolves `text`, the value of the option `name`.
Result<Address> ResolveOption(std::string_view name, const std::string& text);

// Sends the log to standard error, ignores SIGPIPE, and disables core dumps.
void InitializeDaemonProcess(const DaemonOptions& options);

// Returns null if options.metrics_address is empty.
Result<std::unique_ptr<MetricsServer>> StartMetricsServer(const DaemonOptions& options,
                                                          const Credentials& credentials,
                                                          MetricsServer::Collector collector);

// The options of a node or a controller.
struct ClusterDaemonOptions : DaemonOptions {
  std::string advertised_address;
  std::string controller_addresses;
  TlsOptions tls;
  Duration network_delay{0};
  std::string isolation_file;
};

void AddClusterDaemonOptions(Command& command, ClusterDaemonOptions* options);

// The process of a node or a controller. It listens once Start has returned.
class ClusterDaemon {
 public:
  static Result<std::unique_ptr<ClusterDaemon>> Start(const ClusterDaemonOptions& options,
                                                      EventLoopOptions loop_options);

  EventLoop& GetLoop() { return *loop_; }
  const Address& GetListenAddress() const { return listen_address_; }
  const Credentials& GetCredentials() const { return credentials_; }
  // The listener accepts the tokens of this table.
  const std::shared_ptr<AccessTable>& GetAccessTable() const { return access_table_; }
  const Address& GetAdvertisedAddress() const { return advertised_address_; }

  // Runs the loop until `is_done`. All callbacks run on the calling thread. `on_start` is the last
  // step before the loop, which does not run if it fails.
  Status ServeRequests(RequestCallback request_callback,
                       std::function<MetricsSnapshot()> collect_metrics,
                       const std::function<bool()>& is_done,
                       const std::function<Status()>& on_start = {});

 private:
  struct GatewayReport {
    std::string token_file_error;
    TimePoint expiry_time;
  };

  PayloadReceiver HandleRequest(const IncomingMessage& message,
                                std::shared_ptr<ReplyChannel> channel);
  DaemonDescription DescribeDaemon() const;
  void RecordGatewayError(const GatewayError& error);

  ClusterDaemonOptions options_;
  Credentials credentials_;
  const std::shared_ptr<AccessTable> access_table_ = std::make_shared<AccessTable>();
  Address listen_address_;
  Address advertised_address_;
  Dispatcher dispatcher_;
  RequestCallback request_callback_;
  std::map<Release, TimePoint> client_request_times_;     // The latest of each release.
  std::map<std::string, GatewayReport> gateway_reports_;  // By gateway_name.
  std::unique_ptr<EventLoop> loop_;
};

}  // namespace stripecache
