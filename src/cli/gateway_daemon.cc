#include "cli/gateway_daemon.h"

#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sys/utsname.h>

#include <atomic>
#include <csignal>
#include <cstdlib>

#include "admin/token_file_reporter.h"
#include "cli/memory_option.h"
#include "client/host_cache/process_host_cache.h"
#include "net/connection/socket.h"

namespace stripecache {
namespace {

constexpr Duration kReadinessTimeout = 2s;

std::atomic<bool> is_stop_requested = false;

// The host cache must fit beside the values in transit, which can grow faster than it shrinks.
void SetDefaultHostCacheSize(uint64_t memory_bytes, const HostMemoryLimit& limit) {
  const uint64_t spare_bytes = std::max(limit.GetRecommendedBytes(), memory_bytes) - memory_bytes;
  setenv(kHostCacheSizeVariable, std::to_string(std::min(memory_bytes / 8, spare_bytes)).c_str(),
         0);
}

// The gateway is ready while the cluster answers a read.
MetricsSnapshot CollectGatewayMetrics(const GatewayContext& gateway, const Client& probe_client) {
  const StatusCode probe_code = probe_client.Stat("gateway-readiness-probe").GetCode();
  const bool is_serving = probe_code == StatusCode::kMiss || probe_code == StatusCode::kOk;
  MetricsSnapshot snapshot(
      is_serving,
      is_serving ? Status() : Status(StatusCode::kNotReady, "the cluster answers no read"));
  const GatewayCounters& counters = gateway.counters;
  snapshot.AddGauge("gateway_connections", "Open connections", counters.open_connection_count);
  snapshot.AddGauge("gateway_buffered_bytes", "Bytes that count toward --memory",
                    gateway.budget.GetUsedBytes());
  snapshot.AddCounter("gateway_rejected_connections_total", "Connections beyond --max-connections",
                      counters.rejected_connection_count);
  snapshot.AddCounter("gateway_authentication_failures_total", "Wrong tokens",
                      counters.authentication_failure_count);
  snapshot.AddCounter("gateway_commands_total", "Commands or S3 requests received",
                      counters.command_count);
  snapshot.AddCounter("gateway_failed_commands_total", "Commands or S3 requests that failed",
                      counters.failed_command_count);
  snapshot.AddCounter("gateway_hits_total", "Values returned", counters.hit_count);
  snapshot.AddCounter("gateway_misses_total", "Reads of a value that missed", counters.miss_count);
  snapshot.AddEventCounters(gateway.client.GetCounters());
  return snapshot;
}

}  // namespace

Status RunGatewayDaemon(const GatewayDaemonOptions& options, const GatewayProtocol& protocol) {
  if (options.gateway.memory_bytes < GatewayOptions::kMinMemoryBytes) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--memory of {} bytes is below the minimum of {} MiB",
                     options.gateway.memory_bytes, GatewayOptions::kMinMemoryBytes / kMiB);
  }
  InitializeDaemonProcess(options.daemon);
  const HostMemoryLimit limit = ReadHostMemoryLimit();
  RETURN_IF_ERROR(ValidateMemoryOption(options.gateway.memory_bytes, limit));
  SetDefaultHostCacheSize(options.gateway.memory_bytes, limit);
  std::signal(SIGHUP, SIG_IGN);  // It reloads a node, whose program has the same name.
  // By default the threshold rises to 32 MiB, and each thread's arena keeps freed buffers below it.
  mallopt(M_MMAP_THRESHOLD, kMiB);
  // With an arena for each thread, all of them would keep their own free memory.
  mallopt(M_ARENA_MAX, 2);
  ASSIGN_OR_RETURN(
      Credentials credentials,
      Credentials::LoadForServer(options.daemon.credential_files, {options.client.tls.mode}));
  if (options.requires_token) credentials.RequireAuthentication();
  ASSIGN_OR_RETURN(const Address address, ResolveAddress(options.daemon.listen_address));
  RETURN_IF_ERROR(credentials.ValidateListenAddress(address));
  if (credentials.GetTls().IsUsedFor(address))
    RETURN_IF_ERROR(credentials.GetTls().GetServerContext().GetStatus());
  if (!options.client.token_file.empty() && !credentials.IsAuthenticationRequired()) {
    return {StatusCode::kInvalidArgument,
            "--token-file requires --read-token-file, --write-token-file or --require-token; "
            "otherwise any local user could access the cluster without a token"};
  }
  ClientOptions client_options = options.client;
  // Bounds the parity of a GET that has no room to reserve it.
  client_options.tuning = "parity_rows=32";
  ASSIGN_OR_RETURN(const Client client, Client::Create(client_options));
  ClientOptions probe_options = client_options;
  probe_options.timeout = kReadinessTimeout;
  ASSIGN_OR_RETURN(const Client probe_client, Client::Create(probe_options));
  GatewayContext gateway{options.gateway, client, {credentials, probe_client}};

  for (const int number : {SIGINT, SIGTERM}) {
    std::signal(number, [](int) { is_stop_requested = true; });
  }
  const Result<Listener> listener = OpenListener(address);
  if (!listener.IsOk()) return {StatusCode::kInvalidArgument, listener.GetStatus().GetMessage()};
  const auto collect_metrics = [&] { return CollectGatewayMetrics(gateway, probe_client); };
  ASSIGN_OR_RETURN(const auto metrics_server,
                   StartMetricsServer(options.daemon, credentials, collect_metrics));
  utsname host{};
  uname(&host);
  ASSIGN_OR_RETURN(const std::jthread reporter,
                   StartTokenFileReporter(
                       options.client, credentials,
                       fmt::format("{} on {}", FormatAddress(listener->address), host.nodename)));
  spdlog::info("the gateway is listening on {}", FormatAddress(listener->address));
  RunGatewayServer(gateway, protocol, listener->socket.Get(),
                   [] { return is_stop_requested.load(); });
  spdlog::info("stopping");
  return {};
}

void AddGatewayOptions(Command& command, GatewayDaemonOptions* options) {
  AddDaemonOptions(command, &options->daemon);
  command.AddFlag("--require-token", &options->requires_token,
                  "Without token files: serve only clients with a named token");
  command.AddFlag("--allow-plain-text", &options->gateway.allows_plain_text,
                  "Serve clients without TLS, also off loopback");
  command.AddClientOptions(&options->client);
  command.AddDeadlineOption(&options->client);
  LowerDefaultMemory(options->gateway.memory_bytes);
  command.AddSizeOption("--memory", &options->gateway.memory_bytes,
                        "Limit on the values in transit; further requests wait");
  command
      .AddOption("--max-connections", &options->gateway.max_connection_count,
                 "Limit on the connections of clients")
      .SetRange(1, 100000);
}

}  // namespace stripecache
